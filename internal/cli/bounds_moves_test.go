package cli

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

func TestAStateThatMovesOutOfSightStaysInUse(t *testing.T) {
	const room = "a: x1-3 x4@3601 lists=a,c,d \n c: x1-3 x4@3601 lists=a,c,d \n b: x1 x2! x3 %s lists=a,b,c \n d: at=3600 from=b:3 x4 lists=a,c,d"
	for name, last := range map[string]string{"from its last record": "", "from before its last check": "check"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, export := range []string{"export r", "export r --until T1200", "export r --since T600"} {
				s := newShell(t, newCounters(fmt.Sprintf(room, last)))
				s.expect(export + " => 0")
				for _, names := range []string{"", "a b", "a d"} {
					s.expect(fmt.Sprintf("bisect r %s --since T600 --until T1200 => 3 earlier", names))
					if export != "export r --since T600" {
						s.expect(fmt.Sprintf(`
							bisect r %s --json => 1 "healed":false
							bisect r %[1]s --until T1200 --json => 1 "healed":false
							bisect r %[1]s --until a:3 --json => 1 "healed":false`, names))
					}
				}
				s.expect(`
					bisect r a b --since T600 => 3 earlier
					bisect r a c --since T600 => 0`)
			}
		})
	}
	t.Run("and one that is dropped doesn't", func(t *testing.T) {
		newShell(t, newCounters("a: x1-4 lists=a,d \n b: x1 x2! x3 lists=a,b \n d: from=a:3 x4 lists=a,d")).expect(`
			bisect r a b --json => 1 "healed":true
			bisect r --until a:4 --json => 1 "healed":true`)
	})
}

func TestAPageOfADriftThatThePeerHasSinceLoaded(t *testing.T) {
	hash := func(x int) history.StateHash { return hashOfCounts(map[string]int{"x": x, "y": 2}) }
	for _, a := range []string{"from=b:5 y3", "from=b:3 x2 y3"} {
		newShell(t, newCounters("b: x1 y1 drift y2 x2 check y3 \n a: x1 y1-2 "+a)).expect(
			fmt.Sprintf("bisect r --hash a=%s --hash b=%s => 1 b's state drifted", hash(1), hash(8)))
	}
}

func TestADriftThatOnlyALaterMatchShowsIsAfterSince(t *testing.T) {
	const room = "b: x1 y1 drift z1 hash x2@20 y2 \n a: x1 y1 x2 from=b:4 x2@20 y2"
	newShell(t, newCounters(room)).expect(`
		bisect r => 1 b's state drifted
		bisect r --until T10 => 0
		bisect r --since T11 => 1 b's state drifted
		export r --since T11 => 0
		bisect r => 3 earlier`)
}

func TestASplitIsNamedAfterARangeWithNothingToCompare(t *testing.T) {
	r, bound := newBoundedRoom(t, 100363, 1), time.Date(2026, 1, 1, 0, 0, 0, 23e6, time.UTC)
	before := r.bisect(r.whole, verdict.Query{Until: verdict.Bound{Time: bound}})
	after := r.bisect(r.whole, verdict.Query{Since: verdict.Bound{Time: bound.Add(time.Nanosecond)}})
	Equal(t, "the first half", before.Reason, source.Disjoint)
	Equal(t, "the second", reportGist(after), reportGist(r.bisect(r.whole, verdict.Query{})))
}
