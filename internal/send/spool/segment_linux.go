package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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

// attachShared is for a segment whose owner has died. The system may take a moment to detach that, and then has no time for it yet.
func attachShared(t token) ([]byte, error) {
	id, err := unix.SysvShmGet(t.key(), 0, 0)
	if err != nil {
		return nil, err
	}
	whole, err := attach(id)
	if err == nil && bytes.HasPrefix(whole, []byte(magic)) {
		noteDeath(whole, time.Now())
	}
	return whole, err
}

// clockTick is how far behind the clock may be by which the system dates a detachment.
const clockTick = 10 * time.Millisecond

// attach is for every look into another's segment, since that erases the system's note of when its owner died.
func attach(id int) ([]byte, error) {
	about, ours := describe(id)
	if !ours {
		return nil, fs.ErrPermission
	}
	whole, err := unix.SysvShmAttach(id, 0, 0)
	// If another was looking in as the owner died, the last detachment is that one's, and no earlier than the death.
	hasDied := about.Dtime > 0 && (about.Lpid == about.Cpid || about.Nattch == 0)
	if err == nil && hasDied && bytes.HasPrefix(whole, []byte(magic)) {
		noteDeath(whole, time.Unix(about.Dtime, 0).Add(clockTick))
	}
	return whole, err
}

func detachShared(whole []byte) error { return unix.SysvShmDetach(whole) }

func removeShared(t token) {
	if id, err := unix.SysvShmGet(t.key(), 0, 0); err == nil {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
	}
}

const segmentTable = "/proc/sysvipc/shm"

// namelessMode is the permission to execute, which means nothing to System V. Unlike a label, it is read without attaching.
const namelessMode = 0o100

func markShared(t token, nameless bool) bool {
	id, err := unix.SysvShmGet(t.key(), 0, 0)
	return err == nil && unix.Access(segmentTable, unix.R_OK) == nil && setNameless(id, nameless)
}

func setNameless(id int, nameless bool) bool {
	about, ours := describe(id)
	if about.Perm.Mode &^= namelessMode; nameless {
		about.Perm.Mode |= namelessMode
	}
	if !ours {
		return false
	}
	_, err := unix.SysvShmCtl(id, unix.IPC_SET, &about)
	return err == nil
}

// describe also reports whether a segment may be a spool of this user's.
func describe(id int) (about unix.SysvShmDesc, ours bool) {
	_, err := unix.SysvShmCtl(id, unix.IPC_STAT, &about)
	return about, err == nil && about.Segsz == segmentBytes && int(about.Perm.Cuid) == os.Geteuid()
}

func isNameless(about unix.SysvShmDesc) bool { return about.Perm.Mode&namelessMode != 0 }

// listShared describes this user's segments, by id.
func listShared() map[int]unix.SysvShmDesc {
	table, _ := os.ReadFile(segmentTable)
	segments := map[int]unix.SysvShmDesc{}
	for line := range strings.Lines(string(table)) {
		var key, id int
		if _, err := fmt.Sscan(line, &key, &id); err != nil {
			continue
		} else if about, ours := describe(id); ours {
			segments[id] = about
		}
	}
	return segments
}

// missingFile returns the path in a segment's label, if the spool has no file there, and its header.
func missingFile(id int) (path string, header []byte, missing bool) {
	whole, err := attach(id)
	if err != nil {
		return "", nil, false
	}
	path, header, missing = labelledPath(whole), bytes.Clone(whole[labelBytes:][:pageBytes]), bytes.HasPrefix(whole, []byte(magic))
	_ = detachShared(whole)
	return path, header, missing && isGone(path) && isGone(withSuffix(path, orphanSuffix))
}

// nameOrphans gives an empty file to each of a folder's segments whose owner is dead, and that has none. Its owner
// never got one, or an adopter in another IPC namespace has sent what the file had, and deleted it.
// An owner that was killed while it waited for the disk lets go only after the disk has answered.
func nameOrphans(dir string, own *segment) {
	for id, about := range listShared() {
		sameFolder := int(about.Perm.Key)>>15 == own.token.key()>>15
		if int(about.Perm.Key) == own.token.key() || !isNameless(about) && (!sameFolder || about.Nattch > 0) {
			continue
		} else if path, header, _ := missingFile(id); filepath.Dir(path) != dir || !isNameless(about) && !bytes.Equal(header, own.page(0)) {
			continue
		}
		deadline := time.Now().Add(dyingTime)
		for ; isNameless(about) && mayBeOwned(about) && time.Now().Before(deadline); about, _ = describe(id) {
			time.Sleep(time.Millisecond)
		}
		if mayBeOwned(about) {
			continue
		} else if path, _, missing := missingFile(id); !missing || touch(path) == nil {
			setNameless(id, false)
		}
	}
}

// mayBeOwned doesn't go by attachments alone, since every recorder that starts attaches a nameless segment to read
// its label. The creator's pid is zero if it ran in a PID namespace that we can't see.
func mayBeOwned(about unix.SysvShmDesc) bool {
	if isNameless(about) && about.Cpid > 0 && errors.Is(unix.Kill(int(about.Cpid), 0), unix.ESRCH) {
		return false
	}
	return about.Nattch > 0
}

// removeAbandoned frees the segments of killed processes whose spool files were deleted.
func removeAbandoned(unusedFor time.Duration) {
	for id, about := range listShared() {
		if about.Nattch > 0 || isNameless(about) || time.Since(time.Unix(about.Dtime, 0)) < unusedFor {
			continue
		} else if path, _, missing := missingFile(id); missing {
			_ = os.Remove(tokenOf(path).tallyPath())
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
		}
	}
}

func touch(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}
