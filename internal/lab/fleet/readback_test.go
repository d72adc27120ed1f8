package fleet

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestALogMayLackOnlyWhatALostSpoolHadNotSaved(t *testing.T) {
	then := time.Now().Add(-time.Minute)
	lost, restarted := new(chart), new(chart)
	lost.begin(sickness{Ailment: isGone, Flushed: then, Began: then})
	restarted.begin(sickness{Ailment: isKilled, Flushed: then, Began: then, Ended: then})
	room := &truth{Room: "r", Runs: []*run{
		{Replica: "a", Opened: then, Chart: restarted, records: 10, savedAtDeath: 8},
		{Replica: "a", Opened: then, Chart: lost, records: 10, savedAtDeath: 18}, // seven records, after a gap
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
