package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
)

// memoryPerListed bounds the blocks of one merge: four million as a rule.
const memoryPerListed = 256

// mergeSource is a file as it was when its merge began.
type mergeSource struct {
	blockFile
	unread int // blocks
}

// listedBlock is a location in half the bytes, since a merge lists millions.
type listedBlock struct {
	source, size uint32
	offset       int64
}

// roomBlocks are some of a room's blocks in a merge's sources, about in order of arrival.
type roomBlocks struct {
	room   string
	blocks []listedBlock
}

// storedBlock is one that has been read.
type storedBlock struct {
	Block
	at location
}

// listSources returns the files' blocks in order of room. With too many it leaves some series to the next merge.
func (m *merge) listSources(files []blockFile) (rooms []roomBlocks, _ error) {
	s := m.store
	slices.SortStableFunc(files, func(a, b blockFile) int { return cmp.Compare(a.earliest, b.earliest) })
	places, begun, listed := map[string]int{}, map[uint64]bool{}, int64(0)
	add := func(room string, at location) {
		place, known := places[room]
		if !known {
			place, room = len(rooms), strings.Clone(room)
			places[room], rooms = place, append(rooms, roomBlocks{room: room})
		}
		source := len(m.sources) - 1
		rooms[place].blocks = append(rooms[place].blocks, listedBlock{uint32(source), uint32(at.size), at.offset})
		m.sources[source].unread++
		m.unread, listed = m.unread+int64(at.size), listed+1
	}
	for _, f := range files {
		if listed > s.options.Memory/memoryPerListed && len(begun) > 1 && !begun[f.series] {
			continue
		}
		begun[f.series], m.sources = true, append(m.sources, mergeSource{blockFile: f})
		if err := m.listBlocks(f, add); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(rooms, func(a, b roomBlocks) int { return strings.Compare(a.room, b.room) })
	return rooms, nil
}

// listBlocks visits every block of a file, or fails.
func (m *merge) listBlocks(f blockFile, visit func(room string, at location)) error {
	s := m.store
	if err := m.inTurn(func() error { return nil }); err != nil {
		return err
	}
	if labelled, whole := s.shelf.labels(f.id); whole && f.series != 0 {
		for _, b := range labelled {
			visit(b.room, b.at)
		}
		return nil
	}
	bad, err := s.shelf.scan(f.id, 0, f.durable, func(at location, b Block) error {
		return m.inTurn(func() error { visit(block.RoomOf(b.Data[1:]), at); return nil })
	})
	if err == nil && bad > 0 {
		return unsoundSource{f.id}
	}
	return err
}

// takeBlocks splits off the first blocks, until they pass so many bytes. That may part a room's.
func takeBlocks(queue []roomBlocks, bytes int64) (taken, rest []roomBlocks) {
	for len(queue) > 0 && bytes > 0 {
		first, n := &queue[0], 0
		for ; n < len(first.blocks) && bytes > 0; n++ {
			bytes -= int64(first.blocks[n].size)
		}
		taken, first.blocks = append(taken, roomBlocks{first.room, first.blocks[:n]}), first.blocks[n:]
		if len(first.blocks) == 0 {
			queue = queue[1:]
		}
	}
	return taken, queue
}

// readBlocks returns each room's blocks. It reads them in the order in which they lie.
func (m *merge) readBlocks(rooms []roomBlocks) ([][]storedBlock, error) {
	stored := make([][]storedBlock, len(rooms))
	var all []*storedBlock
	for i, r := range rooms {
		stored[i] = make([]storedBlock, len(r.blocks))
		for n, b := range r.blocks {
			source := &m.sources[b.source]
			source.unread, m.unread = source.unread-1, m.unread-int64(b.size)
			stored[i][n].at = location{source.id, b.offset, int(b.size)}
			all = append(all, &stored[i][n])
		}
	}
	slices.SortFunc(all, func(a, b *storedBlock) int {
		return cmp.Or(a.at.file.compare(b.at.file), cmp.Compare(a.at.offset, b.at.offset))
	})
	var h hand
	defer h.close()
	for _, b := range all {
		var err error
		b.Block, err = m.store.shelf.get(&h, b.at)
		if errors.Is(err, errBlank) { // erased since it was listed
			b.Data = nil
		} else if errors.Is(err, frame.ErrDamaged) {
			return nil, unsoundSource{b.at.file}
		} else if err != nil {
			return nil, err
		}
	}
	for i := range stored {
		stored[i] = slices.DeleteFunc(stored[i], func(b storedBlock) bool { return b.Data == nil })
	}
	return stored, nil
}
