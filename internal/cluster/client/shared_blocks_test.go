package client

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
)

func TestTheReadersOfACrowdedBlockShareItsRecords(t *testing.T) {
	var written []history.Span
	for i := range sharedFrom {
		records := []history.Record{{Pos: 1, ID: history.ID{Origin: "p", Seq: 1}, Payload: []byte("1")}, {Pos: 2, ID: history.ID{Origin: "p", Seq: 2}, Payload: fmt.Append(nil, i)}}
		written = append(written, history.Span{Replica: fmt.Sprintf("r%02d", i), Epoch: 1, Records: records})
	}
	encoded := expect.Must(block.Append(nil, "room", written))
	var shared sharedBlocks
	read := func() []history.Span {
		spans := expect.Must(shared.spans(fetched{expect.Must(block.Open(encoded)), encoded}))
		expect.Equal(t, "spans", spans, expect.Must(block.Decode(encoded)))
		return spans
	}
	held := &read()[3].Records[1]
	runtime.GC()
	expect.Equal(t, "a second reader has the same record", &read()[3].Records[1] == held, true)
	gone := weak.Make(held)
	runtime.GC()
	expect.Equal(t, "it goes once nobody holds it", gone.Value() == nil, true)
	read()
}
