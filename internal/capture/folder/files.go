// Package folder is `--local FOLDER`: one copy of captured history, with no
// network, written by one process and read by any number at once.
//
//	blocks    frames (package frame), each a block, in the order they came
//	catalog   frames, each a commit: claims, and which block holds which records
//	status    one frame, rewritten in place: how long the catalog is at least,
//	          and the writer's latest vouch
//
// A commit syncs its blocks, then its catalog frame, and then writes the
// status. So each file proves the one above it whole: bytes past what it
// promises are a torn tail, and anything less is damage.
//
// The writer holds a lock on the folder itself, which tells readers that it lives.
package folder

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/frame"
)

const (
	blocksFile  = "blocks"
	catalogFile = "catalog"
	statusFile  = "status"

	// version is the tag of every new frame. Those of version 1 hold older kinds of items, and those of 2 older claims.
	version = 3
)

// Owns reports whether a folder keeps history under this name.
func Owns(name string) bool { return name == blocksFile || name == catalogFile || name == statusFile }

// Errors of opening a folder.
var (
	ErrNotCapture = errors.New("not a folder that `splitpoint record --local` wrote")
	ErrInUse      = errors.New("another process is recording to this folder")
	ErrDamaged    = errors.New("the folder's catalog is damaged")
	errVersion    = errors.New("the folder was written by a later version of splitpoint")
)

// status is the status file's payload, in little-endian. It fits in one sector,
// so that a power loss leaves the old or the new.
type status struct {
	ID      [16]byte // random: tells this folder from all others
	Catalog int64
	Session protocol.Session
	Vouched uint64 // the serial of the last token that the session echoed
	Issued  int64  // when that was issued, in Unix nanoseconds on this machine
}

func (s status) write(file *os.File) error {
	framed, err := binary.Append(frame.Begin(nil), binary.LittleEndian, s)
	if err != nil {
		return err
	}
	frame.Seal(framed, 0, version)
	_, err = file.WriteAt(framed, 0)
	return err
}

// readStatus fails with frame.ErrDamaged for a file that is missing, too.
func readStatus(dir string) (s status, err error) {
	// A read may meet a write half done.
	for try := range 4 {
		time.Sleep(time.Duration(try) * time.Millisecond)
		var payload []byte
		if payload, err = readFrame(filepath.Join(dir, statusFile), 0, binary.Size(s)); err == nil {
			_, err = binary.Decode(payload, binary.LittleEndian, &s)
		}
		if !errors.Is(err, frame.ErrDamaged) || (try > 0 && !hasWriter(dir)) {
			break
		}
	}
	return s, err
}

func readFrame(path string, offset int64, size int) ([]byte, error) {
	file := openFrames(path)
	defer file.close()
	return file.read(location{offset, size})
}

// frames is a file that is open for the reads of one call. Each read meets any error of opening it.
type frames struct {
	file *os.File
	err  error
}

func openFrames(path string) frames {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		err = frame.ErrDamaged
	}
	return frames{file, err}
}

func (f frames) read(at location) ([]byte, error) {
	if f.err != nil {
		return nil, f.err
	}
	return payloadAt(f.file, at.offset, at.size)
}

func (f frames) close() {
	if f.err == nil {
		f.file.Close()
	}
}

func payloadAt(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	found, err := frame.Read(file, offset, size)
	if err == nil && found.Tag > version {
		return nil, errVersion
	}
	return found.Payload, err
}

// scanFile visits a file's sound frames from an offset on. A missing file has none.
func scanFile(path string, from int64, visit func(frame.Frame) error) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for found, err := range frame.Scan(file, from, info.Size()) {
		if err == nil && found.Tag > version {
			err = errVersion
		}
		if err == nil {
			err = visit(found)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unused reports whether nothing was ever committed to a folder.
func unused(dir string) bool {
	for _, name := range []string{blocksFile, catalogFile, statusFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); (err == nil && info.Size() > 0) || (err != nil && !errors.Is(err, os.ErrNotExist)) {
			return false
		}
	}
	return true
}

func writerLock(dir string) *flock.Flock { return flock.New(dir, flock.SetFlag(os.O_RDONLY)) }

func hasWriter(dir string) bool {
	lock := writerLock(dir)
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}
