package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Segments are System V's. Files in /dev/shm would share its size, which a
// container sets to 64 MB, and a store into a full one is a SIGBUS.

// key is never 0, which means IPC_PRIVATE.
func (t token) key() int { return int(binary.LittleEndian.Uint32(t[:])>>1 | 1) }

func createShared(t token) ([]byte, error) {
	const noReserve = 0o10000 // SHM_NORESERVE
	id, err := unix.SysvShmGet(t.key(), segmentBytes, unix.IPC_CREAT|unix.IPC_EXCL|noReserve|0o600)
	if err != nil {
		return nil, os.NewSyscallError("shmget", err)
	}
	whole, err := unix.SysvShmAttach(id, 0, 0)
	if err != nil {
		removeShared(t)
	}
	return whole, os.NewSyscallError("shmat", err)
}

func attachShared(t token) ([]byte, error) {
	id, err := unix.SysvShmGet(t.key(), 0, 0)
	if err != nil {
		return nil, err
	}
	var about unix.SysvShmDesc
	if _, err := unix.SysvShmCtl(id, unix.IPC_STAT, &about); err != nil || int(about.Perm.Cuid) != os.Geteuid() {
		return nil, fs.ErrPermission
	}
	return unix.SysvShmAttach(id, 0, 0)
}

func detachShared(whole []byte) error { return unix.SysvShmDetach(whole) }

func removeShared(t token) {
	if id, err := unix.SysvShmGet(t.key(), 0, 0); err == nil {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
}

// removeAbandoned frees the segments of killed processes whose spool files were deleted.
func removeAbandoned(unusedFor time.Duration) {
	table, _ := os.ReadFile("/proc/sysvipc/shm")
	for line := range strings.Lines(string(table)) {
		var key, id int
		var about unix.SysvShmDesc
		if _, err := fmt.Sscan(line, &key, &id); err != nil {
			continue
		}
		_, err := unix.SysvShmCtl(id, unix.IPC_STAT, &about)
		if err != nil || about.Segsz != segmentBytes || about.Nattch > 0 || int(about.Perm.Cuid) != os.Geteuid() || time.Since(time.Unix(about.Dtime, 0)) < unusedFor {
			continue
		}
		whole, err := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY)
		if err != nil {
			continue
		}
		path, _, _ := bytes.Cut(whole[pathAt:labelBytes], []byte{0})
		if bytes.HasPrefix(whole, []byte(magic)) && isGone(string(path)) && isGone(orphanName(string(path))) {
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
		}
		_ = detachShared(whole)
	}
}

func isGone(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
