package pagecost_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/objects"
)

var (
	roomsFlag = flag.Uint64("rooms", 40, "small rooms to hold to the oracle")
	firstFlag = flag.Uint64("first", 1, "the first one's seed")
)

// gist is the part of an answer that no way of asking may change.
func gist(r *report.Report) string {
	text := fmt.Sprint(r.Outcome, " ", r.Reason)
	for _, c := range []*report.Culprit{r.Culprit, r.Lasting, r.Lead, r.Suspect} {
		if text += "; "; c != nil {
			text += string(Must(json.Marshal([]any{c.Kind, c.ID, c.With, c.Replica, c.Keys, c.Positions, c.Between, c.Healed})))
		}
	}
	return text
}

// upheaval is a small room with moves, resyncs and a few faults, most of them drifts. A sweeper comes by now and then.
func upheaval(t *testing.T, seed uint64) *room {
	dice := rand.New(rand.NewPCG(seed, 2))
	either := func() bool { return dice.IntN(2) == 0 }
	r := newRoom(habits{beganEmpty: dice.IntN(4) == 0, listsStates: either(), ownHashes: either(), omitsFrom: dice.IntN(3) == 0, keepsNames: either()}, seed, 16)
	r.pace = 2
	for range 3 + dice.IntN(10) {
		r.run(dice.IntN(1 + dice.IntN(40)))
		dice.Shuffle(len(r.replicas), func(i, j int) { r.replicas[i], r.replicas[j] = r.replicas[j], r.replicas[i] })
		switch dice.IntN(8) {
		case 0, 1:
			r.move(0)
		case 2:
			r.resync()
		case 3:
			r.replicas[0].logState(history.Check)
		case 4:
			r.place(1, r.replicas[0].snapshot())
		default:
			f := faults[dice.IntN(len(faults))]
			for again := 0; again < 2 && f.kind != "drift" || f.kind == "skipped"; again++ {
				f = faults[dice.IntN(len(faults))]
			}
			f.plant(r, dice.IntN(3))
		}
		if r.deliver(); either() {
			r.sweep(t.Context())
		}
	}
	r.run(dice.IntN(30))
	return r
}

// The short cuts must give the answer of a judge that has whole logs, wherever the rounds and the marks fall.
func TestShortCutsGiveTheOraclesAnswer(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1029} // whose marks have a drift that no two of the running replicas differ by
	for i := range *roomsFlag {
		seeds = append(seeds, *firstFlag+i)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { wantTheOraclesAnswer(t, upheaval(t, seed)) })
		})
	}
}

func wantTheOraclesAnswer(t *testing.T, r *room) {
	since := form{"since", func(ctx context.Context, src source.Source, _ *room, q verdict.Query) *report.Report {
		last := r.replicas[0].name
		q.Since = source.Bound{Replica: last, Pos: r.ends[last] - r.ends[last]/4}
		return Must(verdict.Bisect(ctx, src, q))
	}}
	for _, how := range append([]form{since}, forms[1:]...) {
		want := gist(how.ask(t.Context(), r, r, verdict.Query{Room: name, Reducer: objects.Reducer, Oracle: true}))
		for _, q := range []verdict.Query{{Pace: 2}, {Pace: 1, Exhaustive: true}} {
			q.Room, q.Reducer = name, objects.Reducer
			if got := gist(how.ask(t.Context(), r, r, q)); got != want {
				t.Errorf("asked %s at a pace of %d:\n got %s\nwant %s", how.name, q.Pace, got, want)
			}
		}
	}
}
