package cli

import (
	"fmt"
	"strings"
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
				s.expect("bisect r a b --since T600 => 3 earlier")
				if export == "export r --since T600" { // the file knows only that some split is older
					s.expect("bisect r a c --since T600 => 3 a split may lie before the file's range")
				} else {
					s.expect("bisect r a c --since T600 => 0")
				}
			}
		})
	}
	t.Run("until it heals there, and isn't behind", func(t *testing.T) {
		newShell(t, newCounters("a: x1-6 lists=a,d \n b: x1 x2! x3 lists=a,b \n d: from=b:3 x4 from=a:4 x5-6 lists=a,d")).expect(`
			bisect r a b --json => 1 "healed":true
			bisect r a b --verbose => 1 damage is gone[^B]*Work`)
	})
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

func TestASplitOfOneReplicasLivesIsAfterTheBoundBeforeAPeerLoadsOne(t *testing.T) {
	for _, fault := range []string{"x2!", "x2 x2"} {
		newShell(t, newCounters("a: x1 "+fault+" from=a:1 x2 at=20 check y1 \n b: x1 from=a:"+fmt.Sprint(5+strings.Count(fault, " "))+" y1")).expect(`
			bisect r => 1 event x:2
			bisect r --until T10 => 0
			bisect r --since T11 => 1 event x:2
			bisect r --since T22 => 0`)
	}
}

func TestAPageFromBeforeALateLogsFirstCheckBlamesNobody(t *testing.T) {
	page := func(x, y int) string {
		return fmt.Sprintf("bisect r --hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": x, "y": 3}), hashOfCounts(map[string]int{"x": y, "y": 3}))
	}
	for room, want := range map[string]string{
		"a: y1-3_ x1-5_ x6-10 check \n b: y1-3_ x1-5_ x6-8 check":                   `3 \(earlier\)`,
		"a: y1-3_ x1-5_ x6-10 \n b: y1-3_ x1-5_ x6-8":                               `3 \(earlier\)`,
		"a: y1-3_ x1-3_ x4-10 check expire=2 \n b: y1-3_ x1-3_ x4-8 check expire=2": `3 \(expired\)`,
		"a: y1-3_ x1-10 y4 check \n b: y1-3_ x1-8 y4":                               `3 \(earlier\)`,
		"a: y1-3_ x1-5_ check x6-10 \n b: y1-3_ x1-5_ check x6-8":                   `0 b lacks event x:8`,
	} {
		newShell(t, newCounters(room)).expect(page(9, 7) + " => " + want)
	}
}

func TestAPageOfTwoStatesThatHadDriftedAlikeIsOnlyBehind(t *testing.T) {
	hash := func(x int) history.StateHash { return hashOfCounts(map[string]int{"x": x, "y": 7}) }
	newShell(t, newCounters("a: drift=y x1-5 check \n b: drift=y x1-3 check")).expect(fmt.Sprintf("bisect r --hash a=%s --hash b=%s => 0 b lacks event x:3", hash(4), hash(2)))
}

func TestALaggingHashAtAnUnknownEndIsRefused(t *testing.T) {
	page := fmt.Sprintf("bisect r --hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": 4}), hashOfCounts(map[string]int{"x": 3}))
	newShell(t, newCounters("a: x1-5 \n b: x1-3 sealed")).expect(page + ` => 3 from 4 on \(gap\)`)
	newShell(t, newCounters("a: x1-5 \n b: x1-3 live")).expect("export r => 0\n" + page + " => 0 b lacks event x:4")
	concurrent := fmt.Sprintf("bisect r --hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": 2, "y": 1}), hashOfCounts(map[string]int{"x": 3}))
	newShell(t, newCounters("a: x1-2 y1 x3-9 \n b: x1-9 y1")).expect("export r --until a:2 => 0\n" + concurrent + ` => 3 \(unflushed\)`)
}

// The page has b right after y:1, with y drifted.
func TestAPageIsNotPutBeforeARecordThatFoundTheKeySound(t *testing.T) {
	page := fmt.Sprintf("bisect r --hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": 1, "y": 1}), hashOfCounts(map[string]int{"x": 1, "y": 8}))
	for between, want := range map[string]string{
		"x2 drift=y y2":                 "1 b's state drifted",
		"x2 hash drift=y y2":            "2 nowhere",
		"x2 check drift=y y2":           "2 nowhere",
		"x2 hash drift=y hash":          "2 nowhere",
		"x2 drift=y hash hash":          "1 b's state drifted",
		"x2 drift=y drift hash hash y2": "1 b's state drifted",
	} {
		t.Run(between, func(t *testing.T) {
			newShell(t, newCounters("a: x1 y1 x2 y2 hash \n b: x1 y1 "+between)).expect(page + " => " + want)
		})
	}
}

func TestAReplicaThatMayHaveLeftAfterTheRangeIsInUse(t *testing.T) {
	const room = "a: x1-3 %s lists=a,c \n c: x1-3 %[1]s lists=a,c \n b: x1 x2! x3 lists=a,b,c"
	for _, export := range []string{"export r", "export r --until T1200"} {
		newShell(t, newCounters(fmt.Sprintf(room, "x4@3601"))).expect(export + ` => 0
			bisect r --since T600 --until T1200 => 3 earlier
			bisect r a b --since T600 --until T1200 => 3 earlier
			bisect r a c --since T600 --until T1200 => 0
			bisect r --until T1200 --json => 1 "healed":false
			bisect r --until a:3 --json => 1 "healed":false`)
	}
	newShell(t, newCounters(fmt.Sprintf(room, "x4@900 x5@3601"))).expect(`
		bisect r --json => 1 "healed":true
		bisect r --until a:4 --json => 1 "healed":true
		bisect r --since T600 --until T1200 => 0`)
}

func TestTheRangeBeforeARollbackEndsBeforeIt(t *testing.T) {
	newShell(t, newCounters("a: x1-3 from=a:1 x2-3 \n b: x1 x2 drift x3")).expect(`
		bisect r --since a:4 => 3 the range before this one.*--until a:3
		bisect r --until a:3 => 1
		bisect r --until a:4 => 0`)
}

func TestNoDiffIsSuggestedThatCannotShowTheSplit(t *testing.T) {
	for _, seed := range []uint64{200032, 201103} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newBoundedRoom(t, seed, 2).checkSuggestions() })
	}
}

func TestANamedReplicasSplitLastsOnItsHeir(t *testing.T) {
	const peers = "a: x1-2 y1 x3@100 members=a,b2,c \n c: x1-2 y1 x3@100 \n"
	for name, room := range map[string]string{
		"a restart and a move with no from":       peers + "b: x1 x2! y1 load=b:3 \n b2: at=90 load=b:4 x3",
		"a rollback and a move with no from":      peers + "b: x1 x2! y1 z1 load=b:3 \n b2: at=90 load=b:5 x3",
		"a third replica held the same state":     "a: x1-2 y1 x3@100 members=a,aa,b2 \n aa: x1 x2! y1 load=a:3 x3@100 \n b: x1 x2! y1 \n b2: at=90 from=b:3 x3",
		"the peer loaded the heir, and went back": "b: x1 x2! y1 \n b2: from=b:3 x3@100 \n a: x1-2 y1 from=b2:1 from=a:3 x3@100 members=a,b2",
	} {
		t.Run(name, func(t *testing.T) {
			newShell(t, newCounters(room)).expect(`
				bisect r => 1 healed +no
				bisect r a b => 1 healed +no
				bisect r a b --since T50 => 3 earlier`)
		})
	}
	// With no `from`, the heir may be the third replica's, and the spoiled load a merge.
	newShell(t, newCounters("a: x1-2 y1 x3@100 members=a,aa,b2 \n aa: x1 x2! y1 load=a:3 x3@100 \n b: x1 x2! y1 \n b2: at=90 load=b:3 x3")).expect("bisect r a b => 1 healed +unknown")
	newShell(t, newCounters("a: x1-2 y1 x3 members=a,b2,c \n c: x1-2 y1 x3 \n b: x1-2 load=a:3! \n b2: load=b:3 x3")).expect("bisect r a b => 3 perhaps replicas a and b drifted")
	newShell(t, newCounters("a: x1-2 y1 x3 members=a,b2,c \n c: x1-2 y1 x3 \n b: x1-2 from=a:3! \n b2: load=b:3 x3")).expect("bisect r a b => 1 healed +no")
	newShell(t, newCounters(peers+"b: x1 x2! y1 load=b:3 \n b2: at=90 load=b:4 load=a:3 x3")).expect("bisect r a b => 1 healed +yes")
}

func TestARangeAfterAReloadIsWholeOnceTheStayBeforeHasExpired(t *testing.T) {
	const room = "a: x1-4 from=a:4 x5-9 expire=4 \n b: x1-4 from=b:4 x5 %s x7-9 expire=4"
	newShell(t, newCounters(fmt.Sprintf(room, "x6"))).expect(`
		bisect r --until a:8 => 0
		bisect r --since a:6 --until a:8 => 0
		bisect r --until a:5 => 0
		cat r b --until a:8 => 0 positions \[5 6 7 8\]
		replay r b --until a:8 => 0 6 7 8\]
		export r --until a:8 => 0
		bisect r => 0`)
	newShell(t, newCounters(fmt.Sprintf(room, "x6!"))).expect("bisect r --until a:8 => 1 b misapplied event x:6")
	for b, until := range map[string]string{"x1-4 from=a:8 x9": "a:6", "x1-4 from=b:4 x5-9": "a:3"} {
		newShell(t, newCounters("a: x1-9 \n b: "+b+" expire=4")).expect(fmt.Sprintf(`
			bisect r --until %s => 3 lacks positions 1-4 \(expired\)
			cat r b --until %[1]s => 3 expired`, until))
	}
}

func TestACheckMakesNoLineageWholeAcrossAGap(t *testing.T) {
	page := func(replica string, x int) string {
		return fmt.Sprintf("bisect r --hash a=%s --hash %s=%s", hashOfCounts(map[string]int{"x": 8}), replica, hashOfCounts(map[string]int{"x": x}))
	}
	newShell(t, newCounters("a: x1-8 \n b: x1 x2-4~ check x5 \n c: from=b:6 x6-8")).expect(`
		bisect r a c => 3 b lacks positions 2-4 \(gap\)
		bisect r a c --since a:6 => 0
		` + page("c", 7) + ` => 3 b lacks positions 2-4 \(gap\)
		` + page("b", 5) + ` => 3 b lacks positions 2-4 \(gap\)
		` + page("b", 5) + ` --since b:6 => 0 b lacks event x:6`)
	newShell(t, newCounters("a: x1-8 \n b: x1 x2-4~ check x5 x6! x7 \n c: from=b:8 x8")).expect(`
		bisect r a c --json => 3 "lead":\{"id":"x:6"
		` + page("b", 107) + ` => 3 x:6.*proves the lead.*--hash.*--since b:5
		` + page("b", 107) + ` --since b:5 => 1 b misapplied event x:6`)
	newShell(t, newCounters("a: x1-8 \n b: x1 x2-4~ check from=a:4 x5 \n c: from=b:7 x6-8")).expect("bisect r a c => 0 \n" + page("b", 5) + " => 0")
}

func TestAWholeStateWithNoSnapshotDoesNotBlameTheReducer(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(`{"room":"r","replica":"a","pos":1,"restore":{"cut":{"p":1},"whole":{"hash":"h1"}}}
{"room":"r","replica":"b","pos":1,"id":"q:1","payload":0,"whole":{"before":"h0","after":"h2","state":0}}
`, 0, `"saved"`, "record", "--complete")
	c.run("", 2, "no saved record on the way to position 1 has a snapshot", "state", "r", "a")
	c.run("", 2, "the reducer doesn't reproduce", "state", "r", "b")
}

func TestALaterBoundRevivesNoReplicaThatHasLeft(t *testing.T) {
	const replaced = "a: x1-3 at=30 check %s lists=a,b2,c \n c: x1-3 at=30 check %[1]s lists=a,b2,c \n b: x1-2 x3! lists=a,b,c \n b2: at=20 from=a:3 check %[1]s lists=a,b2,c"
	for _, room := range []string{fmt.Sprintf(replaced, ""), fmt.Sprintf(replaced, "x4@900"), "a: x1-3 lists=a,c \n c: x1-3 lists=a,c \n b: x1-2 x3! lists=a,b,c"} {
		newShell(t, newCounters(room)).expect(`
			bisect r --until T600 --json => 1 "healed":true
			bisect r a b --until T600 --json => 1 "healed":true
			bisect r --since T25 --until T600 => 0
			export r --until T600 => 0
			bisect r --since T25 => 0`)
	}
	newShell(t, newCounters(fmt.Sprintf(replaced, ""))).expect(`
		bisect r --until T15 --json => 1 "healed":false
		bisect r --since T10 --until T15 => 3 earlier`)
}

func TestAPredecessorIsNoSuccessor(t *testing.T) {
	newShell(t, newCounters("z: x1 lists=a,z,c \n a: x1-3 x4@900 lists=a,c \n c: x1-3 x4@900 lists=a,c \n b: from=z:1 x2 x3! lists=a,b,c")).expect(`
		bisect r --until T600 --json => 1 "healed":false
		bisect r --since T25 --until T600 => 3 earlier
		bisect r a b --since T25 --until T600 => 3 earlier`)
}

func TestANamedPairKeepsAReplicaInUseThatTheWholeRoomDoes(t *testing.T) {
	newShell(t, newCounters("a: x1-3 lists=a,c \n c: x1-3 at=900 check lists=a,c \n b: x1-2 x3! lists=a,b,c")).expect(`
		bisect r --since T25 --until T600 => 3 earlier
		bisect r a b --since T25 --until T600 => 3 earlier`)
}
