package store

import (
	"bufio"
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/frame"
)

// A quiet room's fresh blocks lie far apart, and at the peak a file has only two of them. To fill its block a merge
// must take far more than the system's cache holds, and a seek for each would outrun the disk. So while it lists
// them it writes a copy, in which each part of a source is in order of room. It then reads all parts side by side.
//
// The copy is only a cache. It has no name, is never synced, and whatever it can't give is read from its source.

// sortedName is the copy's for a moment.
const sortedName = "sorting.blocks"

// sortedCopy has frames as they lie in their sources, so each proves which it is. An erasure discards it.
type sortedCopy struct {
	mu   sync.Mutex
	file disk.File // or nil
	size int64
}

// create reports whether there is an empty one now.
func (c *sortedCopy) create(sh *shelf) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := sh.fs.PathJoin(sh.dir, sortedName)
	file, err := sh.fs.Create(path, "")
	if err != nil {
		return false
	}
	if sh.fs.Remove(path) != nil {
		_ = file.Close() // it is empty
		return false
	}
	c.file, c.size = file, 0
	return true
}

func (c *sortedCopy) discard() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file != nil {
		_ = c.file.Close() // nothing in it matters any more
		c.file = nil
	}
}

// append writes some blocks' frames, which lie in memory, and returns where they begin.
func (c *sortedCopy) append(blocks []unsortedBlock, memory []byte) (offset int64, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil {
		return 0, false
	}
	buffer := bufio.NewWriterSize(c.file, writeBytes)
	for _, b := range blocks {
		_, _ = buffer.Write(memory[b.from:b.to]) // Flush returns any error
	}
	offset, c.size = c.size, c.size+int64(len(memory))
	return offset, buffer.Flush() == nil
}

func (c *sortedCopy) read(b []byte, offset int64) (ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil {
		return false
	}
	n, _ := c.file.ReadAt(b, offset)
	return n == len(b)
}

// unsortedBlock is where a frame lies in a merge's memory.
type unsortedBlock struct {
	room     string
	from, to int
}

// addToCopy takes the block that was listed last.
func (l *lister) addToCopy(room string, at location, b Block) error {
	if l.memory == nil {
		l.memory = make([]byte, 0, l.bytesAtOnce()*9/8)
	}
	from := len(l.memory)
	l.memory = append(frame.AppendHead(l.memory, at.offset, uint64(b.Arrived.UnixNano()), b.Data), b.Data...)
	if l.store.options.Erased(room) { // the erasure may have been by before there was a copy to discard
		clear(l.memory[from:])
	}
	if l.unsorted = append(l.unsorted, unsortedBlock{room, from, len(l.memory)}); int64(len(l.memory)) < l.bytesAtOnce() {
		return nil
	}
	defer l.beginPart()
	return l.copyPart()
}

// copyPart writes the last part's blocks to the copy, in the order in which they will be read.
func (l *lister) copyPart() error {
	if len(l.unsorted) == 0 {
		return nil
	}
	return l.inTurn(func() error {
		slices.SortStableFunc(l.unsorted, func(a, b unsortedBlock) int { return strings.Compare(a.room, b.room) })
		sorted, part := &l.store.merger.sorted, &l.parts[len(l.parts)-1]
		if done, err := l.store.space.BookToFree(int64(len(l.memory))); err == nil {
			if l.store.hasRoomToMerge(l.unread) {
				part.next, part.isCopied = sorted.append(l.unsorted, l.memory)
			}
			done()
		}
		if l.unsorted, l.memory, l.sorts = l.unsorted[:0], l.memory[:0], part.isCopied; !l.sorts {
			sorted.discard()
		}
		return nil
	})
}

// readCopies fills in a part's next blocks from the copy, and reports whether it could.
func (m *merge) readCopies(h *hand, part *sourcePart, blocks []*storedBlock) bool {
	bytes := 0
	for _, b := range blocks {
		bytes += frame.HeadSize + b.at.size
	}
	frames, offset := h.space(bytes), part.next
	if part.next += int64(bytes); !m.store.merger.sorted.read(frames, offset) {
		return false
	}
	for _, b := range blocks {
		size := frame.HeadSize + b.at.size
		found, ok := frame.Parse(frames[:size:size], b.at.offset)
		if !ok {
			return false
		}
		b.Block, frames = blockIn(found), frames[size:]
	}
	return true
}
