package block

import (
	"encoding/binary"

	"example.com/splitpoint/history"
)

func appendRecords(b []byte, spans []history.Span) []byte {
	var plain, content []byte
	for _, span := range spans {
		var time int64
		for i := range span.Records {
			r := &span.Records[i]
			content = r.AppendContent(content[:0])
			plain, time = binary.AppendVarint(appendText(plain, content), r.Time-time), r.Time
		}
	}
	return appendSection(b, plain)
}

func readRecords(encoded []byte, extents []Extent, spans []history.Span) bool {
	in := readSection(&column{rest: encoded}).expand()
	for i, e := range extents {
		spans[i].Records = make([]history.Record, e.Len())
		var time int64
		for j := range spans[i].Records {
			r := &spans[i].Records[j]
			if r.ReadContent(in.text()) != nil {
				return false
			}
			time += in.varint()
			r.Pos, r.Time = e.First+history.Pos(j), time
		}
	}
	return in.finished()
}
