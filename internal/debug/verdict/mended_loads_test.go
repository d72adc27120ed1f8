package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// The replicas' build adds ten where the reducer adds one. Then a snapshot with no `from` holds what the reducer would have given.
func TestASnapshotThatANewerReducerHasMadeConvictsNoEventThatAllAppliedAlike(t *testing.T) {
	for name, c := range map[string]struct {
		byOldBuild int
		mended     string
		joins      bool
		want       string
	}{
		"a replica reloads": {1, "k=1", false, "drift [k] between [2 3] healing unknown"},
		"a replica joins":   {5, "k=5", true, "reducer"},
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
			loader.restores(a, c.mended, "state", false)
			Equal(t, "the answer", gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), c.want)
		})
	}
}
