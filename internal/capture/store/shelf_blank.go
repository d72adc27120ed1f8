package store

import (
	"errors"
	"os"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/frame"
)

// isBlank reports whether a frame's payload is a block that has been erased. Those are all zeros, and no block has version 0.
func isBlank(payload []byte) bool { return len(payload) == 0 || payload[0] == 0 }

func writeBlank(file disk.File, at location) error {
	if at.size == 0 { // the opening or closing of a file's own index, whose tag must stay
		return nil
	}
	blank := make([]byte, frame.HeadSize+at.size)
	frame.Seal(blank, at.offset, 0)
	_, err := file.WriteAt(blank, at.offset)
	return err
}

// blank writes over some of a file's blocks, and first over their labels.
func (sh *shelf) blank(id fileID, blocks []location) error {
	if len(blocks) == 0 {
		return nil
	}
	file, err := sh.openToChange(id)
	if file == nil {
		return err
	}
	err = blankLabels(file, blocks)
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = writeBlank(file, blocks[i])
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

// openToChange returns nil if the file has gone.
func (sh *shelf) openToChange(id fileID) (disk.File, error) {
	defer sh.syncing.Take()() // or it might be made anew
	if _, err := sh.fs.Stat(sh.path(id)); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return sh.fs.OpenReadWrite(sh.path(id), "")
}
