package store

import (
	"encoding/binary"

	"example.com/splitpoint/history"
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
