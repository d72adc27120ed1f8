package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestABoundBeforeALateParentThatARestartClaims(t *testing.T) {
	newShell(t, newCounters("a: x1-5 \n b: x1 x3 from=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r --until b:2 => 0")
}

func TestANamedReplicaThatMovedWithALateParent(t *testing.T) {
	newShell(t, newCounters("a: x1-5 \n b: x1 x3 \n c: from=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r a b => 0")
}

func TestATimeBeforeAMoveWithNoFromAndALateParent(t *testing.T) {
	newShell(t, newCounters("a: x1-3 x4@20 x5 \n b: x1 x3@4 \n c: at=10 load=b:2 x2 x4-5")).expect("bisect r => 0 \n bisect r --until T5 => 0")
}

func TestTwoMovesWithALateParent(t *testing.T) {
	newShell(t, newCounters("a: x1-5 members=a,d \n b: x1 x3 \n c: load=b:2/x:2 \n d: load=c:1/x:2 x2 x4-5")).expect("bisect r => 0")
}

func TestOneHeirDoesNotGoOnForTwoThatEndedWithAHole(t *testing.T) {
	const room = "a: x1-5 \n b: x1 x3 \n c: x1 x3 \n d: load=b:2/x:2 x2 x4-5"
	newShell(t, newCounters(room)).expect(`bisect r --json => 3 "reason":"undecided".*"suspect":\{"id":"x:2","kind":"skipped"`)
	newShell(t, newCounters(strings.Replace(room, "load=", "from=", 1))).expect("bisect r => 1 replica c skipped event x:2")
	newShell(t, newCounters(room+"\n e: load=c:2/x:2 x2 x4-5")).expect("bisect r => 0")
}

// hopping returns a room in which b applies x:3 without x:2 at second 4, and then restarts (r), moves (m) and
// applies another event (e). It returns the name that it has in the end.
func hopping(hops, restore, except, parent string) (room, name string) {
	name, pos, events := "b", 2, 0
	room = "b: x1 x3@4 at=10"
	for _, hop := range hops {
		load := fmt.Sprintf("%s=%s:%d%s", restore, name, pos, except)
		switch pos++; hop {
		case 'r':
			room += " " + load
		case 'm':
			name, pos = name+"b", 1
			room += fmt.Sprintf("\n %s: at=10 %s", name, load)
		case 'e':
			events++
			room += fmt.Sprint(" y", events)
		}
	}
	rest := fmt.Sprintf("y%d@20 x4-5", events+1)
	return fmt.Sprintf("a: x1-3 at=10 y1-%d at=20 x4-5\n %s %s %s", events+1, room, parent, rest), name
}

func TestAParentIsLateOrSkippedHoweverItsReplicaGoesOn(t *testing.T) {
	for hops := range strings.FieldsSeq("r m rr rm mr mm mmm mrm rer mem mme emm rem") {
		for _, restore := range []string{"from", "load"} {
			for _, except := range []string{"", "/x:2"} {
				for parent, want := range map[string]string{"x2": "0", "": "1 b skipped event x:2"} {
					room, name := hopping(hops, restore, except, parent)
					t.Run(fmt.Sprint(hops, " ", restore, except, " ", parent), func(t *testing.T) {
						t.Parallel()
						for _, members := range []string{"", " members=a," + name} {
							src := newCounters(room + members)
							for _, question := range []string{"", "a b", "--until b:2", "--until T5", "--until T10", "--until T11", "a b --until T5"} {
								newShell(t, src).expect("bisect r " + question + " => " + want)
							}
							for _, until := range []string{"b:2", "T5", "T10"} {
								newShell(t, src).expect("export r --until " + until + " => 0 \n bisect r => " + want)
							}
							hashes := fmt.Sprintf("--hash a=%s --hash b=%s --around T4", hashOfCounts(map[string]int{"x": 3}), hashOfCounts(map[string]int{"x": 2}))
							if newShell(t, src).expect("bisect r " + hashes + " => " + want); parent != "" {
								newShell(t, src).expect("bisect r a b --since T5 => 0 \n bisect r --since T11 => 0 \n diff r a b --at T5 => 0 \n diff r a b --at T10 => 0 \n diff r a b => 0")
							}
						}
					})
				}
			}
		}
	}
}

func TestAnExportKeepsTheParentThatAJoinerClaims(t *testing.T) {
	newShell(t, newCounters("a: x1-5 y1-4 \n b: x1 x3 x2 x4-5 y1-4 \n c: from=b:2 x4-5 y1-3 x2@30 y4")).
		expect("bisect r --until T5 => 0 \n export r --until T5 => 0 \n bisect r => 0")
}

func TestARollbackToBeforeALateParentThatItClaimsIsNoDrift(t *testing.T) {
	for _, room := range []string{"b: x1 x3 x2 load=b:2 x2 x4-5", "b: x1 x3 check x2 load=b:3 x2 x4-5", "b: x1 x3 x2 x4-5 \n c: load=b:2 x2 x4-5"} {
		newShell(t, newCounters("a: x1-3 y1-2 \n "+room)).expect("bisect r => 0")
	}
}

func TestBehindNamesALateParentThatARestartClaims(t *testing.T) {
	newShell(t, newCounters("a: x1 \n b: x1 x3 from=b:2 x2 x4")).expect(`bisect r --json => 0 "replica":"a","first":"x:2"`)
}

func TestALogThatIsSealedWithAYoungHoleHasSkippedNothing(t *testing.T) {
	for name, c := range map[string]struct{ room, commands string }{
		"one other": {"a: x1-9 \n b: x1-2 x4 sealed", `
			bisect r => 3 b lacks positions from 4 on \(gap\)
			bisect r --until a:4 => 3 \(gap\)
			export r --until a:4 => 0
			bisect r => 3 \(gap\)`},
		"a bound before its end": {"a: x1-9 \n b: x1-2 x4-8 sealed", `
			bisect r --until b:3 => 3 \(gap\)
			export r --until b:3 => 0
			bisect r => 3 \(gap\)`},
		"two others": {"a: x1-9 \n c: x1-9 \n b: x1-2 x4 sealed", `
			bisect r => 3 \(gap\)
			bisect r a c => 0
			bisect r a b => 3 \(gap\)`},
		"another split":       {"a: x1-9 \n c: x1-6 x7! x8-9 \n b: x1-2 x4 sealed", "bisect r => 3 (?s)\\(gap\\).*lead.*c misapplied event x:7\nbisect r a c => 1 c misapplied event x:7"},
		"after a move":        {"a: x1-9 \n b: x1-2 x4 \n c: from=b:3 sealed", "bisect r => 3 c lacks positions from 2 on"},
		"the hole has lasted": {"a: x1-24 \n b: x1-2 x4-20 sealed", "bisect r => 1 b skipped event x:3"},
		"its clock stepped":   {"a: x1-9 \n b: x1-2 x4 x5@20 sealed", "bisect r => 3 b lacks positions from 5 on \\(gap\\)"},
		"a copy keeps it":     {"a: x1-9 \n b: x1-2 x4 sealed \n c: from=b:3 x5-9", "bisect r => 1 skipped event x:3"},
	} {
		t.Run(name, func(t *testing.T) { newShell(t, newCounters(c.room)).expect(c.commands) })
	}
	hashes := fmt.Sprintf("--hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": 4}), hashOfCounts(map[string]int{"x": 3}))
	newShell(t, newCounters("a: x1-9 \n b: x1-2 x4 sealed")).expect("bisect r " + hashes + " => 3 b lacks positions from 4 on.*perhaps replica b skipped event x:3")
}

func TestShowFindsALateParentThatARestartClaims(t *testing.T) {
	newShell(t, newCounters("a: x1-4 \n b: x1 x3 from=b:2 x2 x4 \n c: from=b:2 x4 \n d: from=b:4 x4")).expect(`
		show r x:2 => 0 b applied it at position 4.*c has not applied it.*d has it from a snapshot`)
}

func TestASpoiledMoveWithNoFromMakesNoSkipOfALateParent(t *testing.T) {
	newShell(t, newCounters("a: x1 x3 x2 x4-5 \n b: x1 x3 \n c: load=b:2!/x:2 x2 x4-5")).expect("bisect r --json => 3 .suspect.:..id.:null,.kind.:.drift")
}

func TestARestoreThatClaimsALateParentIsNoLastWord(t *testing.T) {
	newShell(t, newCounters("a: x1-3 check \n b: x1 x3 from=b:2 x4 x2")).expect("bisect r => 0")
}

func TestAMoveWhileAnExpiredParentIsLateAgrees(t *testing.T) {
	const rest = " expire=2 \n c: from=b:4/x:2 x2 x6-8"
	newShell(t, newCounters("a: x1-8 expire=2 \n b: x1 x3-5"+rest)).expect("bisect r => 0")
	newShell(t, newCounters("a: x1-8 expire=2 \n b: x1! x3-5"+rest)).expect(`bisect r => 3 \(expired\)`)
}

func TestOneHeirDoesNotGoOnForAnotherThatNeverGetsTheParent(t *testing.T) {
	const room = "a: x1-3 \n b: x1 x3 \n c: x1 x3 \n e: load=c:2/x:2 x2 \n "
	for _, other := range []string{"d: load=b:2/x:2", "b: load=b:2/x:2"} {
		newShell(t, newCounters(room+other)).expect(`bisect r --json => 3 "reason":"undecided".*"suspect":\{"id":"x:2","kind":"skipped"`)
		newShell(t, newCounters(strings.ReplaceAll(room+other, "load=", "from="))).expect("bisect r => 1 replica b skipped event x:2")
	}
}

func TestAJoinerMakesUpNoSkipOfAMemberThatStays(t *testing.T) {
	hashes := fmt.Sprintf("--hash a=%s --hash b=%s", hashOfCounts(map[string]int{"x": 3}), hashOfCounts(map[string]int{"x": 2}))
	for _, restore := range []string{"load=b:2", "from=b:2/x:2"} {
		for listed, want := range map[string]string{"a,b,j": "1 b skipped event x:2", "a,j": "0"} {
			room := fmt.Sprintf("a: x1-3 members=%[1]s lists=%[1]s \n b: x1 x3 \n j: %[2]s x2 lists=%[1]s", listed, restore)
			for _, question := range []string{"", "--until T90", hashes} {
				newShell(t, newCounters(room)).expect("bisect r " + question + " => " + want)
			}
		}
	}
}

func TestTheLineOfAReplicaThatHasMovedKeepsNoOtherInUse(t *testing.T) {
	newShell(t, newCounters(`a: x1-3 members=a,d,e lists=a,d,e
		b: x1 x3 lists=a,b,e
		c: x1-3 lists=a,b,c
		e: from=c:3 lists=a,d,e
		d: from=b:2/x:2 x2 lists=a,d,e`)).expect("bisect r => 0 \n bisect r --until T90 => 0")
}

func TestALateParentThatAnExpiredRestoreClaimsIsRefused(t *testing.T) {
	newShell(t, newCounters("a: x1-8 expire=2 \n b: x1 x3 from=b:2 x4 x2 x5-8 expire=4")).expect(`bisect r => 3 \(expired\)`)
}

func TestAParentThatComesAfterAGapAndAReloadWasNotSkipped(t *testing.T) {
	for rest, want := range map[string]string{"x2 x5": " => 3 b lacks position 3", "x5": " => 1 b skipped event x:2"} {
		newShell(t, newCounters("a: x1-5 \n b: x1 x3 x4~ check=/x:2 from=b:4/x:2 "+rest)).expect("bisect r --until b:2" + want)
	}
}
