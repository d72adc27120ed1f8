package store

import (
	"bytes"
	"encoding/binary"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// Package index lists the kinds of key. These put them together.

func namedKey(kind byte, name string) []byte { return append([]byte{kind}, name...) }

func roomPrefix(kind byte, room string) []byte {
	return field.Text(append(make([]byte, 0, 64), kind), room)
}

func runPrefix(kind byte, id RunID) []byte {
	return binary.BigEndian.AppendUint64(field.Text(roomPrefix(kind, id.Room), id.Replica), id.Epoch)
}

func appendPos(key []byte, pos history.Pos) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(pos))
}

// list is a forward walk on a caller's behalf. It reads a page at a time, so
// that a slow caller holds up neither compactions nor Close.
func (s *Store) list(w index.Range, visit func(key, value []byte) bool) error {
	const pageKeys, pageBytes = 256, 4 << 20
	for {
		if err := s.enter(); err != nil {
			return err
		}
		var page [][2][]byte
		size, more := 0, false
		err := s.index.Walk(w, func(key, value []byte) bool {
			page = append(page, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
			size += len(value)
			more = len(page) == pageKeys || size >= pageBytes
			return !more
		})
		s.leave()
		for _, pair := range page {
			if !visit(pair[0], pair[1]) {
				return nil
			}
		}
		if err != nil || !more {
			return err
		}
		w.Start = append(page[len(page)-1][0], 0)
	}
}
