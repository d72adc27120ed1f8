package disk

import (
	"bytes"
	"errors"
	"os"
)

// Spared is a small file of JSON that can be replaced on a full disk too. It has a spare beside it, and both are
// padded with spaces. With no room for a new file, the spare is written over and the two change names.
type Spared struct {
	Path string
	// Room is the size that they are padded to, at least.
	Room int
}

func (s Spared) spare() string { return s.Path + ".spare" }

// Write replaces the content at one stroke, and durably.
func (s Spared) Write(content []byte) error {
	padded := append(bytes.Clone(content), bytes.Repeat([]byte{' '}, max(s.Room-len(content), 0))...)
	err := WriteFile(s.Path, padded)
	if info, absent := os.Stat(s.spare()); err == nil && (absent != nil || info.Size() < int64(len(padded))) {
		_ = WriteFile(s.spare(), bytes.Repeat([]byte{' '}, len(padded))) // the next write tries again
	} else if Full(err) && absent == nil {
		err = s.swapIn(content, int(info.Size()))
	}
	return err
}

func (s Spared) swapIn(content []byte, spareSize int) error {
	spare, err := os.OpenFile(s.spare(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = spare.Write(append(bytes.Clone(content), bytes.Repeat([]byte{' '}, max(spareSize-len(content), 0))...))
	if err = errors.Join(err, spare.Sync(), spare.Close()); err != nil {
		return err
	}
	if err := exchange(s.spare(), s.Path); err != nil {
		return err
	}
	return SyncDir(OS(), OS().PathDir(s.Path))
}
