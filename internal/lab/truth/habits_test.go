package truth_test

import (
	"context"
	"maps"
	"slices"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
)

// A style holds for a whole room. Real hosts have habits besides: each checks by its own timer and before it
// closes, moves while its room is idle, and gives a "from" or a listing with some records and not with others.

// roomWithHabits is a scenario's room with any of those.
func roomWithHabits(s scenario, seed uint64) *trial {
	t := newTrial(s, seed)
	if t.IntN(3) == 0 {
		t.restartWhileIdle(t.story)
	}
	if t.anyStyle(); t.IntN(4) == 0 {
		t.anyFeatures()
	}
	t.style.OwnHashOnChecks = t.style.Whole == 0 && (t.style.OwnHash || t.IntN(2) == 0)
	t.style.OwnHash = t.style.OwnHash && t.IntN(2) == 0
	for i := range t.story {
		if part := &t.story[i]; len(part.Acts) > 0 && t.IntN(2) == 0 {
			part.Acts = t.checkByTimer(part.Acts)
		}
	}
	if t.anyStart(); t.IntN(2) == 0 {
		t.styleEachRecord()
	}
	t.goesOn = true
	return t
}

// newSnapshot returns a number that no act has.
func newSnapshot(story sim.Story) (number int) {
	for _, part := range story {
		for _, a := range part.Acts {
			number = max(number, a.Snapshot+1)
		}
	}
	return number
}

// restartWhileIdle has one replica load its own state up to three times, with no event between. Each may become a move.
func (p *plan) restartWhileIdle(story sim.Story) {
	part := &story[p.IntN(len(story))]
	if len(part.Acts) == 0 {
		return
	}
	at := pick(p, 1+p.IntN(len(part.Acts)), len(part.Acts))
	for range 1 + p.IntN(3) {
		number := newSnapshot(story)
		part.Acts = slices.Insert(part.Acts, at, sim.Act{Kind: sim.Save, Snapshot: number}, sim.Act{Kind: sim.Load, Snapshot: number})
	}
}

// checkByTimer adds a check after about every so many acts, at times two in a row, and perhaps one at the end.
func (p *plan) checkByTimer(acts []sim.Act) (checked []sim.Act) {
	every := max(pick(p, 3, 10, 40), len(acts)/40)
	for i, a := range acts {
		checked = append(checked, a)
		if p.IntN(every) == 0 || (i == len(acts)-1 || acts[i+1].Kind == sim.Save) && p.IntN(2) == 0 {
			checked = append(checked, slices.Repeat([]sim.Act{{Kind: sim.Inspect}}, pick(p, 1, 1, 2))...)
		}
	}
	return checked
}

func (t *trial) styleEachRecord() {
	t.style.From, t.style.Listed = false, t.style.Listed && t.style.Whole > 0
	for _, part := range t.story {
		for i := range part.Acts {
			if a := &part.Acts[i]; a.Kind == sim.Load || a.Kind == sim.Save || a.Kind == sim.Inspect {
				a.Traced, a.Listed = t.IntN(3) > 0, t.IntN(3) == 0
			}
		}
	}
}

// questions are the aspects that only rooms with habits have.
var questions = map[string]aspect{
	"by_hashes": enacted((*trial).examineByHashes),
	"live":      enacted((*trial).examineLive),
	"readers": enacted(func(t *trial, ctx context.Context) *failure {
		return worse(t.askReaders(ctx, t.whole), t.askReaders(ctx, t.retained()))
	}),
	"skewed": enacted(func(t *trial, ctx context.Context) *failure {
		return t.askSkewed(ctx, pick(t.plan, t.whole, t.retained()))
	}),
	"in_flight": enacted((*trial).examineInFlight),
}

// No room may get a wrong answer, and at most one in fifty a weaker answer than its records allow.
func TestRoomsWithHabits(t *testing.T) {
	examineAll(t, allAspects(), smallScenarios(), roomWithHabits, 0.02)
}

func allAspects() map[string]aspect {
	all := maps.Clone(aspects)
	maps.Copy(all, questions)
	return all
}

// smallScenarios are all but the one whose cuts only cost time.
func smallScenarios() []scenario {
	return slices.DeleteFunc(slices.Concat(scenarios, aftermaths), func(s scenario) bool { return s.name == "thousands of origins" })
}

type pinnedRoom struct {
	aspect, scenario string
	seed             uint64
}

func examinePinned(t *testing.T, pins ...pinnedRoom) {
	all := smallScenarios()
	for _, pin := range pins {
		s := all[slices.IndexFunc(all, func(s scenario) bool { return s.testName() == pin.scenario })]
		failed := onAFakeClock(t, func(ctx context.Context) *failure { return allAspects()[pin.aspect](roomWithHabits(s, pin.seed), ctx) })
		if failed != nil {
			t.Errorf("%v: %s", pin, failed.String())
		}
	}
}

func TestAnOrderSplitWaitsForTheFlush(t *testing.T) {
	examinePinned(t, pinnedRoom{"in_flight", "merge_bug_here_and_there", 45000013}, pinnedRoom{"in_flight", "a_merge_bug_among_lives", 45000001})
}

func TestPinnedRoomsWithHabits(t *testing.T) {
	examinePinned(t, pinnedRoom{"listed", "a_fault_in_a_whole_state", 45000019}, pinnedRoom{"skewed", "healthy_lives", 45000008})
}

// The audit fails here unless a landing keeps the own hash that a check gives again.
func TestALandingKeepsAnOwnHashThatIsGivenAgain(t *testing.T) {
	const scenario = "after_a_skip_and_then_such_a_change"
	examinePinned(t, pinnedRoom{"whole", scenario, 71000232}, pinnedRoom{"whole", scenario, 71000326})
}

// The audit fails here unless the collator knows of a skip that a later restore's cut has claimed.
func TestALandingKeepsTheOwnHashesThatASkipMakesWait(t *testing.T) {
	const scenario = "after_a_skip_and_then_such_a_change"
	examinePinned(t, pinnedRoom{"whole", scenario, 71000002}, pinnedRoom{"whole", scenario, 74000139})
}

func TestOpenBugAClocksStepRefusesNoLateParent(t *testing.T) {
	expect.OpenBug(t, "clock-step-refuses-a-parent-that-follows-a-rollback")
	examinePinned(t, pinnedRoom{"skewed", "a_fault_among_lives_in_a_small_room", 45000014})
}

// Only the backstop keeps the sweeper from saying here that a drift lasts.
func TestAListingIsHeldToTheLastRecords(t *testing.T) {
	examinePinned(t, pinnedRoom{"listed", "each_migrates_in_its_own_time", 68100006})
}
