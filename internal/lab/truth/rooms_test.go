package truth_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// anyStart picks how the logs begin: with an event, or with a restore at the empty cut, of the empty
// state or of a stored one. One room in three also gets logs with no record, open or closed.
func (t *trial) anyStart() *trial {
	stored := []byte(`{"op":"batch","ops":[{"key":"k0","op":"set","ts":0,"value":"stored"},{"key":"k4","n":7,"op":"add"},{"key":"cold","n":7,"op":"add"}]}`)
	if t.style.Product == (sim.Board{}) {
		stored = sim.BoardOp{Op: "add", Card: "c0", N: 7}.Payload()
	}
	if t.IntN(2) == 0 {
		t.story = t.story.Opened(pick(t.plan, nil, stored))
	}
	for i := range pick(t.plan, 0, 0, 0, 0, 1, 2) {
		name := fmt.Sprint(pick(t.plan, "_", "z"), "blank", i) // before the other names, or after them
		t.story = append(t.story, sim.Part{Replica: name, Blank: true, Left: t.IntN(2) == 0})
	}
	return t
}

// newRoom is a scenario's room in any style, with any features and any start.
func newRoom(s scenario, seed uint64) *trial {
	t := newTrial(s, seed).anyStyle()
	if t.IntN(2) == 0 {
		t.anyFeatures()
	}
	t.goesOn = true
	return t.anyStart()
}

// aspects are the ways in which a new room is captured and asked about.
var aspects = map[string]aspect{
	"whole": (*trial).examine,
	"listed": enacted(func(t *trial, ctx context.Context) *failure {
		return worse(t.examineListings(ctx, t.whole), t.examineListings(ctx, t.retained()))
	}),
	"late_with_restores": lateAspect(false),
	"late_with_none":     lateAspect(true),
	"merged":             enacted((*trial).examineMerged),
	"strangers":          enacted((*trial).examineAmongStrangers),
}

type aspect = func(*trial, context.Context) *failure

func enacted(examine aspect) aspect {
	return func(t *trial, ctx context.Context) *failure {
		if !t.enact() {
			return noRoom
		}
		return examine(t, ctx)
	}
}

func lateAspect(unplaced bool) aspect {
	return enacted(func(t *trial, ctx context.Context) *failure {
		view := t.lateView()
		view.Unplaced = unplaced
		return t.examineLate(ctx, view)
	})
}

// worse returns the first wrong answer of two, or else the first miss.
func worse(first, second *failure) *failure {
	if first == nil || first.Miss && second != nil && !second.Miss {
		return second
	}
	return first
}

// rejected makes a failure of the judge's complaint about an answer, if it has one.
func (t *trial) rejected(m *truth.Mistake, view truth.View, answer string) *failure {
	if m == nil {
		return nil
	}
	m.Detail += "\nreport: " + answer
	return &failure{Mistake: *m, room: t.room, view: view}
}

// onAFakeClock runs a check in which a query's wait for a live log takes no time.
func onAFakeClock(t *testing.T, check func(context.Context) *failure) (failed *failure) {
	synctest.Test(t, func(t *testing.T) {
		failed = recovering(func() *failure { return check(t.Context()) })
	})
	return failed
}

// TestNewRooms is the whole campaign: each scenario's rooms, in each aspect.
func TestNewRooms(t *testing.T) { examineAll(t, aspects, scenarios, newRoom, 0) }

func examineAll(t *testing.T, aspects map[string]aspect, scenarios []scenario, newRoom func(scenario, uint64) *trial, missesAllowed float64) {
	for name, examine := range aspects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := newTally(t)
			all.missesAllowed = missesAllowed
			for _, s := range scenarios {
				all.eachSeed(t, s.testName(), func(seed uint64) *failure {
					return onAFakeClock(t, func(ctx context.Context) *failure {
						room := newRoom(s, seed)
						failed := examine(room, ctx)
						return room.shrink(ctx, fmt.Sprint(name, "-", s.testName(), "-", seed), worse(failed, room.missed))
					})
				})
			}
		})
	}
}

// What is left of these after shrinking is another case than the whole room.
func TestPinnedNewRooms(t *testing.T) {
	for _, pin := range []struct {
		aspect, scenario string
		seed             uint64
	}{
		{"late_with_none", "healthy_in_any_order_at_all", 86000011},
		{"listed", "a_fault_among_restarts", 95000012},
		{"late_with_restores", "two_builds", 82000022},
		{"whole", "one_bug_many_times", 730000049},
		{"whole", "one_bug_many_times", 730000057},
	} {
		failed := onAFakeClock(t, func(ctx context.Context) *failure {
			return aspects[pin.aspect](newRoom(scenarioNamed(pin.scenario), pin.seed), ctx)
		})
		if failed != nil {
			t.Errorf("%v: %s", pin, failed.String())
		}
	}
}

// Its two refusals give different suspects, which is a miss. Any wrong answer comes before that.
func TestAPinnedRoomThatIsStillMissedGetsNoWrongAnswer(t *testing.T) {
	failed := onAFakeClock(t, func(ctx context.Context) *failure {
		return aspects["late_with_none"](newRoom(scenarioNamed("healthy_in_any_order_at_all"), 95000010), ctx)
	})
	if failed != nil && !failed.Miss {
		t.Error(failed.String())
	}
}

// The sweeper first lists this room amid its backlog. Its healing is unknown where it might be false, which is a miss.
func TestALargeRoomWithAMergeIsNotListedAsHealed(t *testing.T) {
	failed := onAFakeClock(t, func(ctx context.Context) *failure {
		return aspects["merged"](newRoom(scenarioNamed("thousands_of_origins"), 67100001), ctx)
	})
	if failed != nil && failed.Class != "a needless doubt of healing" {
		t.Error(failed.String())
	}
}
