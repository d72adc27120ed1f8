package client

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
)

// No reply may make the client panic, or put a record in another's place.
func FuzzFollowReply(f *testing.F) {
	record := history.Record{ID: history.ID{Origin: "a", Seq: 5}, Payload: []byte("1"), Changes: []history.Change{{Key: "k", After: []byte("2")}}}
	content := field.Text(nil, record.AppendContent(nil))
	f.Add(protocol.Encode(protocol.FollowReply{Ends: []protocol.End{{Pos: 6}}, Loose: []protocol.Loose{{From: 5, Contents: append(content, content...)}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var reply protocol.FollowReply
		sequels := []source.Sequel{{Replica: "a", From: 5}}
		if protocol.Decode(encoded, &reply) != nil || len(reply.Ends) != 1 || fill(sequels, "r", &reply) != nil {
			return
		}
		for i, r := range sequels[0].Records {
			if r.Pos != 0 && r.Pos != history.Pos(5+i) {
				t.Fatalf("position %d lies at %d", r.Pos, 5+i)
			}
		}
	})
}
