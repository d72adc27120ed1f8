package cli

import (
	"path/filepath"
	"testing"
)

// gapBetweenSplits has b misapply x:3, a lose its position 7, and c misapply y:4.
const gapBetweenSplits = "a: x1-6 z1~ z2 check y1-6 \n b: x1-2 x3! x4-6 z1-2 y1-6 \n c: x1-6 z1-2 y1-3 y4! y5-6"

func TestANarrowedAnswerSaysSoInItsHeadline(t *testing.T) {
	newShell(t, newCounters(gapBetweenSplits)).expect(`
		bisect r --until a:2 => 0 ^room r: agree: no split in the records read of replicas a, b and c, only from the start through a:2; outside that, replica a lacks position 7\n
		bisect r b c => 1 ^room r: split: replica b misapplied event x:3; compared only replicas b and c, from the start through the end, without a; outside that, replica a lacks position 7\n
		bisect r b c --until b:2 --json => 0 "narrowed":\{"compared":\[\{"replica":"b","from":1,"to":2\},\{"replica":"c","from":1,"to":2\}\],"left_out":\[\{"replica":"a","from":1,"to":15\}\],"missing":\[\{"replica":"a","from":7,"to":7\}\]\}`)
	newShell(t, newCounters(twoIncidents)).expect(`
		bisect r c b a => 1 ^room r: split: replica b misapplied event x:3\n`)
}

func TestAnIncidentIsProvedInTheWholeRangeAroundIt(t *testing.T) {
	newShell(t, newCounters(gapBetweenSplits)).expect(`
		bisect r --incident x:3 => 1 ^room r: split: replica b misapplied event x:3; compared only replicas a, b and c, from the start through a:6; outside that, replica a lacks position 7\n
		bisect r --incident y:4 => 1 ^room r: split: replica c misapplied event y:4; compared only [^\n]* through the end; outside that, replica a lacks position 7\n`)

	// It lies before more gaps than a lead is sought behind.
	newShell(t, newCounters("a: x1-4 z1~ check z2~ check z3~ check z4~ check z5~ check z6~ check z7~ check z8~ check z9~ check z10 \n b: x1-2 x3! x4 z1-10")).expect(`
		bisect r --incident x:3 => 1 ^room r: split: replica b misapplied event x:3; compared only`)
}

func TestNoStepLeadsFromAKnownSplitToAgreement(t *testing.T) {
	// The two replicas that are whole agree.
	newShell(t, newCounters("a: x1-6 \n b: x1 x2! x3 x4~ x5-6 \n c: x1-6")).expect(`
		bisect r => 3 A lead[^\n]*event x:2.*Next\n  # the whole range that proves the lead\n[^#]*# what is saved`)
	// The only whole range ends before the incident, which its two replicas' last states prove.
	newShell(t, newCounters("a: x1-6 \n b: x1-2 x3~ x4~ x5~ x6~ check \n c: x1-4 x5! x6")).expect(`
		bisect r --incident x:5 => 1 ^room r: split: replica c misapplied event x:5; compared only the lineages of a:6 and c:6, from the start, without b`)
	// After a resync they don't.
	newShell(t, newCounters("a: x1-6 \n b: x1-2 x3~ x4~ x5~ x6~ check \n c: x1-4 x5! x6 from=a:6")).expect(`
		bisect r --incident x:5 => 3 A lead[^\n]*event x:5.*Next\n  # the lead's event[^#]*# only the 2 replicas that are whole[^#]*# what is saved`)
}

func TestALeadCanBeSavedAsACase(t *testing.T) {
	s, saved := newShell(t, newCounters(gapBetweenSplits)), filepath.Join(t.TempDir(), "case")
	s.expect("bisect r --case " + saved + " => 3 wrote")
	s.file = saved
	s.expect(`
		bisect => 1 ^room r: split: replica c misapplied event y:4.*an earlier one has not been ruled out.*lead of a refusal`)
}
