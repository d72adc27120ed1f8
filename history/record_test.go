package history

import (
	"bytes"
	"reflect"
	"testing"
)

func sample() Record {
	return Record{
		Pos: 7, ID: ID{"a", 4}, Parents: []ID{{"a", 3}, {"b", 2}}, Payload: []byte(`{"key":"likes","n":1,"op":"add"}`), Time: 1767225600e9,
		Changes: []Change{{Key: "likes", Before: []byte(`{"count":5}`), After: []byte(`{"count":6}`)}},
	}
}

// Stored logs rest on these two hashes, so they can never change.
func TestHashesAreFrozen(t *testing.T) {
	record := sample()
	if got := new(Chainer).NextRecord(ChainStart("r1", "b"), &record).String(); got != "762fe018ca3fffe132c4b2e571d02e99" {
		t.Errorf("the chain hash is %s", got)
	}
	if got := KeyHash("likes", []byte(`{"count":6}`)).String(); got != "9651f5b1ad2388f16a5b4b49e9b438fd" {
		t.Errorf("the key's hash is %s", got)
	}
}

func TestTheChainCoversAllContent(t *testing.T) {
	original, start := sample(), ChainStart("r1", "b")
	chain := new(Chainer).NextRecord(start, &original)
	for name, change := range map[string]func(*Record){
		"position": func(r *Record) { r.Pos++ },
		"id":       func(r *Record) { r.ID.Seq++ },
		"parents":  func(r *Record) { r.Parents = r.Parents[:1] },
		"payload":  func(r *Record) { r.Payload = []byte("1") },
		"before":   func(r *Record) { r.Changes[0].Before = nil },
		"after":    func(r *Record) { r.Changes[0].After = nil },
		"time":     func(r *Record) { r.Time++ },
		"build":    func(r *Record) { r.Extra = &Extra{Build: "v2"} },
		"source":   func(r *Record) { r.Extra = &Extra{From: Place{Replica: "b", Pos: 8}} },
	} {
		record := sample()
		if change(&record); new(Chainer).NextRecord(start, &record) == chain {
			t.Errorf("another %s gives the same chain", name)
		}
		read := Record{Pos: record.Pos}
		if err := read.ReadContent(record.AppendContent(nil)); err != nil || !reflect.DeepEqual(read, record) {
			t.Errorf("with another %s, the record reads back as %+v (%v)", name, read, err)
		}
	}
	if ChainStart("r", "1b") == start {
		t.Error("the room and the replica run together")
	}
}

func TestTheStateHashIgnoresOrder(t *testing.T) {
	x, y := []byte("1"), []byte("2")
	var empty StateHash
	one, other := empty.Replace("j", nil, x).Replace("k", nil, y), empty.Replace("k", nil, x).Replace("j", nil, x).Replace("k", x, y)
	if one != other || one == empty.Replace("j", nil, y).Replace("k", nil, x) || one.Replace("j", x, nil).Replace("k", y, nil) != empty {
		t.Error("the hash must follow the state, and nothing else")
	}
}

func TestParseID(t *testing.T) {
	if id, err := ParseID("host:8080:12"); err != nil || id != (ID{"host:8080", 12}) {
		t.Errorf("got %v, %v", id, err)
	}
	for _, text := range []string{"", "a", ":1", "a:", "a:0", "a:-1", "a:1.5", "a:99999999999999999999"} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("%q passes for an id", text)
		}
	}
}

func FuzzReadContent(f *testing.F) {
	record := sample()
	f.Add(record.AppendContent(nil))
	record.Kind, record.Extra = Restore, &Extra{Listed: true, Cut: []byte{0}}
	f.Add(record.AppendContent(nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		var first, second Record
		if first.ReadContent(content) != nil {
			return
		}
		if err := second.ReadContent(first.AppendContent(nil)); err != nil || !bytes.Equal(first.AppendContent(nil), second.AppendContent(nil)) {
			t.Fatalf("the record doesn't survive encoding: %v", err)
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	encoded, _ := (&Checkpoint{Pos: 1024, Cut: []byte{0}, Sight: Sight{Gapped: true}}).AppendBinary(nil)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Checkpoint
		if first.UnmarshalBinary(encoded) != nil {
			return
		}
		encoded, _ = first.AppendBinary(nil)
		if err := second.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("the checkpoint doesn't survive encoding: %v", err)
		}
	})
}
