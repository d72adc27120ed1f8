package spool

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Segments are POSIX's, since macOS allows System V's a few megabytes in all.
// It can't list them, so one whose spool file was deleted stays until a reboot,
// and one can't do without its file.

// shm calls shm_open or shm_unlink, for which Go has no wrappers. A name has at most 31 bytes.
func shm(call uintptr, t token, flags int) (int, error) {
	name := fmt.Appendf(nil, "/splitpoint-%x\x00", t[:8])
	fd, _, errno := syscall.Syscall(call, uintptr(unsafe.Pointer(&name[0])), uintptr(flags), 0o600)
	if errno != 0 {
		return 0, os.NewSyscallError("shm_open", errno)
	}
	return int(fd), nil
}

func createShared(t token) (whole []byte, err error) {
	fd, err := shm(syscall.SYS_SHM_OPEN, t, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	if err = unix.Ftruncate(fd, segmentBytes); err == nil {
		whole, err = attachShared(t)
	}
	if err != nil {
		removeShared(t)
	}
	return whole, err
}

func attachShared(t token) ([]byte, error) {
	fd, err := shm(syscall.SYS_SHM_OPEN, t, unix.O_RDWR)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	return unix.Mmap(fd, 0, segmentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func detachShared(whole []byte) error { return unix.Munmap(whole) }

func removeShared(t token) { _, _ = shm(syscall.SYS_SHM_UNLINK, t, 0) }

func markShared(token, bool) bool   { return false }
func nameOrphans(string, *segment)  {}
func removeAbandoned(time.Duration) {}
