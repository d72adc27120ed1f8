package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// The replicas' build adds ten where the reducer adds one. Then a snapshot with no `from` holds what the reducer would have given.
func TestASnapshotThatANewerReducerHasMadeConvictsNoEventThatAllAppliedAlike(t *testing.T) {
	for name, c := range map[string]struct {
		byOldBuild   int
		mended       string
		joins, named bool
		want         string
	}{
		"a replica reloads":  {1, "k=1", false, false, "undecided; suspect drift [k] between [2 3] healing unknown"},
		"it says from where": {1, "k=1", false, true, "drift [k] between [2 3]"},
		"a replica joins":    {5, "k=5", true, false, "reducer"},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			openEmpty(a, b)
			user := &actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}
			for range c.byOldBuild {
				d := user.make("k+1")
				a.botch(d, "k+10")
				b.botch(d, "k+10")
			}
			a.apply(user.make("n+1"))
			loader := b
			if c.joins {
				loader = p.cast("c")
			}
			loader.restores(a, c.mended, "state", c.named)
			Equal(t, "the answer", doubts(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), c.want)
		})
	}
}

// In one past, c opens with a snapshot that a newer reducer has made, and no replica got u:1 wrong.
// In the other, c applied u:1 as the reducer does before its log began, and the others are at fault.
func TestAJoinersSnapshotFromANewerReducerConvictsNoEvent(t *testing.T) {
	for name, replicas := range map[string]int{"one replica had the event": 1, "two had it alike": 2} {
		t.Run(name, func(t *testing.T) {
			past := func(rebuilt bool) (p *play, records [][]object) {
				p, a, b := newPlay()
				old, c := []*actor{a, b}[:replicas], p.cast("c")
				openEmpty(old...)
				user := &actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}
				changed, unchanged := user.make("k+1"), user.make("n+1")
				for _, replica := range old {
					replica.botch(changed, "k+10")
					replica.apply(unchanged)
				}
				if rebuilt {
					c.restores(a, "k=1", "state", false)
				} else {
					c.apply(changed, unchanged)
					beginCapture(c)
					c.log("restore", "state")
				}
				return p, [][]object{a.records, b.records, c.records}
			}
			p, records := past(true)
			_, twin := past(false)
			Equal(t, "the records of the two pasts", records, twin)
			answer := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
			if answer.Culprit != nil && answer.Culprit.Replica != "" {
				t.Fatalf("got %s, want a refusal or a drift on no replica", gist(answer))
			}
		})
	}
}
