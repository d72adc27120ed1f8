package store

import (
	"errors"
	"os"

	"example.com/splitpoint/internal/disk"
	"example.com/splitpoint/internal/frame"
)

// hand is the file that one caller read from last. A quiet room's blocks are so
// small that opening their file costs more than reading them.
type hand struct {
	id     fileID
	file   disk.File
	memory *[]byte // if set, blocks are read into this, and last only until it is emptied
}

func (h *hand) close() {
	if h.file != nil {
		_ = h.file.Close() // it was only read
		h.file = nil
	}
}

func (h *hand) space(size int) []byte {
	if h.memory == nil || cap(*h.memory)-len(*h.memory) < size {
		return make([]byte, size)
	}
	start := len(*h.memory)
	*h.memory = (*h.memory)[:start+size]
	return (*h.memory)[start : start+size : start+size]
}

// get reads a block. A missing or short file is frame.ErrDamaged too. The hand may be nil.
func (sh *shelf) get(h *hand, at location) (Block, error) {
	if h == nil {
		h = new(hand)
		defer h.close()
	}
	if h.file == nil || h.id != at.file {
		h.close()
		file, err := sh.fs.Open(sh.path(at.file))
		if errors.Is(err, os.ErrNotExist) {
			return Block{}, frame.ErrDamaged
		} else if err != nil {
			return Block{}, err
		}
		h.id, h.file = at.file, file
	}
	found, err := frame.ReadInto(h.space(frame.HeadSize+at.size), h.file, at.offset)
	return blockIn(found), err
}
