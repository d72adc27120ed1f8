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
		{Replica: "a", Opened: then, Chart: restarted, records: 2, digests: []digest{1, 2}, saved: func() uint64 { return 1 }},
		{Replica: "a", Opened: then, Chart: lost, records: 4, digests: []digest{3, 4, 5, 6}, saved: func() uint64 { return 2 }},
		{Replica: "a", Opened: then, Chart: new(chart), records: 2, digests: []digest{5, 7}},
	}}
	for name, c := range map[string]struct {
		log   []digest
		sound bool
	}{
		"all":                                {[]digest{1, 2, 3, 4, 5, 6, 5, 7}, true},
		"only the saved":                     {[]digest{1, 2, 3, 4, 5, 7}, true},
		"a saved one is lost":                {[]digest{1, 2, 3, 5, 7}, false},
		"unsaved ones make up for the count": {[]digest{1, 2, 3, 4, 5, 6, 5}, false},
		"a spool that came back lost one":    {[]digest{1, 3, 4, 5, 6, 5, 7}, false},
		"a short log has a strange one":      {[]digest{1, 2, 3, 4, 9, 5, 7}, false},
		"one came twice":                     {[]digest{1, 2, 3, 4, 4, 5, 7}, false},
	} {
		figures := Figures{ReadBack: room.compare(map[string][]digest{"a": c.log}, time.Time{})}
		if err := figures.Err(); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
	Equal(t, "faults with no log", room.compare(nil, time.Time{}).Faults, 1)
}

func TestALogOfTheRightLengthMustHaveTheRightContents(t *testing.T) {
	id, a, b := history.ID{Origin: "ana", Seq: 1}, history.Change{Key: "a", After: []byte("1")}, history.Change{Key: "b", Before: []byte("2")}
	room := &truth{Room: "r", Runs: []*run{{Replica: "x", records: 1, Chart: new(chart), digests: []digest{eventDigest(id, []byte("{}"), []history.Change{b, a})}}}}
	faults := func(change func(*history.Record)) int {
		read := history.Record{Kind: history.Event, ID: id, Payload: []byte("{}"), Changes: []history.Change{a, b}}
		change(&read)
		return room.compare(map[string][]digest{"x": {recordDigest(&read)}}, time.Time{}).Faults
	}
	Equal(t, "faults as given", faults(func(*history.Record) {}), 0)
	Equal(t, "with another event", faults(func(r *history.Record) { r.ID.Seq++ }), 1)
	Equal(t, "with another payload", faults(func(r *history.Record) { r.Payload = []byte("[]") }), 1)
	Equal(t, "with another value before", faults(func(r *history.Record) { r.Changes[1].Before = nil }), 1)
	Equal(t, "with another value after", faults(func(r *history.Record) { r.Changes[0].After = []byte("3") }), 1)
}

func TestOnlyRecordsFromBeforeTheRetentionMayBeGone(t *testing.T) {
	start, r := time.Now().Add(-time.Hour), &run{Replica: "a", Chart: new(chart)}
	for minute := range 4 {
		r.noteAge(start.Add(time.Duration(minute) * time.Minute))
		r.records, r.digests = r.records+1, append(r.digests, digest(minute))
	}
	faults := func(log ...digest) int {
		return (&truth{Runs: []*run{r}}).compare(map[string][]digest{"a": log}, start.Add(90*time.Second)).Faults
	}
	Equal(t, "faults with all", faults(0, 1, 2, 3), 0)
	Equal(t, "without the old ones", faults(2, 3), 0)
	Equal(t, "without a young one", faults(3), 1)
}
