package fleet

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

func TestALogMayLackOnlyWhatALostSpoolHadNotSaved(t *testing.T) {
	then := time.Now().Add(-time.Minute)
	lost, restarted := new(chart), new(chart)
	lost.begin(sickness{Ailment: isGone, Flushed: then, Began: then})
	restarted.begin(sickness{Ailment: isKilled, Flushed: then, Began: then, Ended: then})
	room := &truth{Room: "r", Runs: []*run{
		{Replica: "a", Opened: then, Chart: restarted, records: 10, saved: func() uint64 { return 8 }},
		{Replica: "a", Opened: then, Chart: lost, records: 10, saved: func() uint64 { return 7 }},
		{Replica: "a", Opened: then, Chart: new(chart), records: 10},
	}}
	for length, sound := range map[uint64]bool{26: false, 27: true, 30: true, 31: false} {
		figures := Figures{ReadBack: room.compare(map[string]uint64{"a": length})}
		if err := figures.Err(); (err == nil) != sound {
			t.Errorf("with %d records: %v", length, err)
		}
	}
	Equal(t, "faults with no log", room.compare(nil).Faults, 1)
}

func TestALogOfTheRightLengthMustHaveTheRightContents(t *testing.T) {
	id, a, b := history.ID{Origin: "ana", Seq: 1}, history.Change{Key: "a", After: []byte("1")}, history.Change{Key: "b", Before: []byte("2")}
	room := &truth{Room: "r", Runs: []*run{{Replica: "x", records: 1, digest: eventDigest(id, []byte("{}"), []history.Change{b, a})}}}
	faults := func(change func(*history.Record)) int {
		read := history.Record{Kind: history.Event, ID: id, Payload: []byte("{}"), Changes: []history.Change{a, b}}
		change(&read)
		return room.compareContents(map[string]uint64{"x": 1}, map[string]uint64{"x": recordDigest(&read)}).Faults
	}
	Equal(t, "faults as given", faults(func(*history.Record) {}), 0)
	Equal(t, "with another event", faults(func(r *history.Record) { r.ID.Seq++ }), 1)
	Equal(t, "with another payload", faults(func(r *history.Record) { r.Payload = []byte("[]") }), 1)
	Equal(t, "with another value before", faults(func(r *history.Record) { r.Changes[1].Before = nil }), 1)
	Equal(t, "with another value after", faults(func(r *history.Record) { r.Changes[0].After = []byte("3") }), 1)
}
