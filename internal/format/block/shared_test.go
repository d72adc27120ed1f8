package block

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"weak"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

func TestTheReadersOfACrowdedBlockShareItsRecords(t *testing.T) { testSharing(t, sharedFrom, 1) }

func TestTheReadersOfAHeavyBlockShareItsRecords(t *testing.T) { testSharing(t, 4, sharedWeight) }

func testSharing(t *testing.T, logs, payloadBytes int) {
	var written []history.Span
	for i := range logs {
		records := []history.Record{
			{Pos: 1, ID: history.ID{Origin: "p", Seq: 1}, Payload: bytes.Repeat([]byte("1"), payloadBytes)},
			{Pos: 2, ID: history.ID{Origin: "p", Seq: 2}, Payload: fmt.Append(nil, i)},
		}
		written = append(written, history.Span{Replica: fmt.Sprintf("r%02d", i), Epoch: 1, Records: records})
	}
	encoded := expect.Must(Append(nil, "room", written))
	var shared Shared
	read := func() []history.Span {
		spans := expect.Must(shared.Spans(expect.Must(Open(encoded)), encoded))
		expect.Equal(t, "spans", spans, expect.Must(Decode(encoded)))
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
