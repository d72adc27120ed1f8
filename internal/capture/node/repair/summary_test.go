package repair

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// roomOf has a run for each byte. Its bits are the positions from 1 to 8, of which 4 is damaged.
func roomOf(runs []byte) store.Room {
	log := store.Log{Replica: "a"}
	for i, bits := range runs {
		run := store.Run{Epoch: uint64(i + 1)}
		for pos := history.Pos(1); pos <= 8; pos++ {
			if bits>>(pos-1)&1 == 1 {
				run.Extents = append(run.Extents, store.Extent{From: pos, To: pos})
			}
		}
		if bits&8 != 0 {
			run.Damaged = []store.Stretch{{From: 4, To: 4}}
		}
		log.Runs = append(log.Runs, run)
	}
	return store.Room{Logs: []store.Log{log}}
}

func FuzzSummary(f *testing.F) {
	f.Add([]byte{0xff, 0, 0x3c, 7, 0xf7}, []byte{0x0f, 1, 0, 7, 0x62})
	f.Fuzz(func(t *testing.T, theirs, mine []byte) {
		lackedBySummary(protocol.Summary{Held: cbor.ByteString(theirs)}, store.Excerpt{Room: roomOf(mine)}) // any bytes will do

		placesIn(nil, protocol.Summary{Held: cbor.ByteString(theirs)})

		runs := min(len(theirs), len(mine))
		var want []protocol.Part
		for i := range runs {
			var lacked succession.Set
			for pos := history.Pos(1); pos <= 8; pos++ {
				if (theirs[i]&^mine[i]&^8)>>(pos-1)&1 == 1 {
					lacked = lacked.Union(succession.Between(pos, pos))
				}
			}
			// Holes are joined across what both hold.
			var joined succession.Set
			for _, offered := range readable(&roomOf(theirs[i : i+1]).Logs[0].Runs[0]) {
				if within := lacked.Intersect(succession.Set{offered}); len(within) > 0 {
					joined = joined.Union(succession.Between(within[0].From, within[len(within)-1].To))
				}
			}
			want = append(want, protocol.PartsOf(protocol.LogID{Room: "r", Replica: "a"}, uint64(i+1), joined)...)
		}
		if got, ok := lackedBySummary(summarize("r", roomOf(theirs[:runs])), store.Excerpt{Room: roomOf(mine[:runs])}); !ok || !slices.Equal(got, want) {
			t.Errorf("got %v, %v, want %v", got, ok, want)
		}
	})
}
