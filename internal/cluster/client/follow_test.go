package client

import (
	"bytes"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// No reply may make the client panic, or take memory without bound.
func FuzzFollowReply(f *testing.F) {
	record := history.Record{ID: history.ID{Origin: "a", Seq: 5}, Payload: []byte("1"), Changes: []history.Change{{Key: "k", After: []byte("2")}}}
	var seed protocol.FollowWriter
	seed.Reset()
	seed.Room()
	seed.End(1, 6, history.ChainHash{})
	seed.Loose(0, 5, 0, record.AppendContent(nil))
	seed.Loose(0, 6, 1, nil)
	seed.Finish()
	f.Add(seed.Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		answers, err := protocol.SplitFollowed(body, 1)
		if err != nil {
			return
		}
		sequels := []source.Sequel{{Replica: "a", From: 5}}
		run, end, chain := answers[0].End()
		sequels[0].Extend(end, chain)
		err = new(followMemory).fill(t.Context(), sequels, []uint64{run}, "r", &answers[0])
		if records := sequels[0].Records; len(records) > source.MaxSequel {
			t.Fatalf("room for %d records", len(records))
		} else if bytes.Equal(body, seed.Body) && (err != nil || records[0].ID != record.ID || records[1] != records[0]) {
			t.Fatalf("got %v, %v", records, err)
		}
	})
}
