package truth_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// lentHoles are scenarios in which time decides who skipped an event. One replica goes on without it, and lends that state.
// Then any of them may wait, get the event, load another's state, or be put back on an older one and catch up.
var lentHoles = []scenario{
	{"a lent hole", anything, lendAHole(false)},
	{"a lent hole, and its lender is rolled back", anything, lendAHole(true)},
}

// hole is an event that some of a playwright's replicas go without.
type hole struct {
	*playwright
	event sim.Act
	saved []savedState // the first is from before the event
}

type savedState struct {
	number int
	held   map[history.ID]bool
}

// withheld is among the events that a replica takes itself to have, if it goes without the hole's.
var withheld = history.ID{Origin: "withheld"}

func lendAHole(rollsBack bool) func(*plan) {
	return func(p *plan) {
		p.improvise(func(w *playwright) {
			w.doAnything(w.IntN(3))
			h, lender := &hole{playwright: w}, w.anyReplica()
			h.save(w.anyReplica())
			h.event = w.add("own", 1)
			h.withhold(lender)
			w.deliver(h.event)
			w.deliver(w.anyEvent())
			h.wait()
			loader := w.IntN(min(len(w.story), len(w.held)+1))
			if loader == lender {
				loader = (lender + 1) % len(w.held)
			}
			w.load(loader, lender, sim.Act{})
			for range w.IntN(3) {
				h.anyStep()
			}
			if rollsBack {
				h.wait()
				h.rollBack(lender, h.saved[0])
			}
			for range 1 + w.IntN(5) {
				h.anyStep()
			}
			w.deliver(w.anyEvent())
		})
	}
}

func (h *hole) withhold(replica int) {
	h.held[replica][h.event.ID], h.held[replica][withheld] = true, true
}

func (h *hole) save(replica int) {
	state := savedState{newSnapshot(h.story), maps.Clone(h.held[replica])}
	h.do(replica, sim.Act{Kind: sim.Save, Snapshot: state.number})
	h.saved = append(h.saved, state)
}

// wait lets no time pass, or some with many events, with a few, or with none.
func (h *hole) wait() {
	pause := pick(h.plan, time.Second, time.Second, 8*time.Second)
	for range pick(h.plan, 0, 0, 2, 14) {
		h.now += int64(pause / tick)
		h.deliver(h.anyEvent())
	}
	if h.IntN(8) == 0 {
		h.now += int64(20 * time.Second / tick)
	}
}

func (h *hole) rollBack(replica int, to savedState) {
	h.do(replica, sim.Act{Kind: sim.Load, Snapshot: to.number})
	if h.held[replica] = maps.Clone(to.held); !to.held[h.event.ID] && h.IntN(6) == 0 {
		h.withhold(replica)
	}
	h.deliver()
}

func (h *hole) anyStep() {
	switch replica := h.anyReplica(); h.IntN(8) {
	case 0:
		h.save(replica)
	case 1:
		h.rollBack(replica, pick(h.plan, h.saved...))
	case 2: // a restart, which may become a move
		h.load(replica, replica, sim.Act{})
	case 3: // a resync or a join
		h.load(h.IntN(min(len(h.story), len(h.held)+1)), replica, sim.Act{})
	case 4:
		if h.held[replica][withheld] {
			delete(h.held[replica], withheld)
			h.do(replica, h.event)
		}
	default:
		h.wait()
	}
}

func roomWithALentHole(s scenario, seed uint64) *trial {
	t := newTrial(s, seed).anyStyle()
	t.story, t.goesOn = t.story.Opened(nil), true
	return t
}

// askWithSteppingClocks holds the answer to the judge of the real times.
func (t *trial) askWithSteppingClocks(ctx context.Context) *failure {
	other := t.withSkewedClocks()
	r := expect.Must(verdict.Bisect(ctx, expect.Must(other.capture(ctx, t.whole, unswept)), query(other.room, t.whole)))
	m := t.judge.Check(r, t.whole)
	if m != nil && m.Class == "behind has another time" { // which those clocks gave, and which is judged last
		return nil
	}
	return other.rejected(m, t.whole, answer(r))
}

// Many of these rooms are refused: an old hole that a rollback ends is not named by itself, nor a loader whose cut claims the event.
func TestLentHoles(t *testing.T) {
	asked := map[string]aspect{"whole": aspects["whole"], "listed": aspects["listed"], "by_hashes": questions["by_hashes"], "live": questions["live"], "steps": enacted((*trial).askWithSteppingClocks)}
	examineAll(t, asked, lentHoles, roomWithALentHole, 0.15)
}

// These once blamed a loader for its lender's old hole, or took a hole that was loaded twice for a healed skip and a lasting one.
func TestPinnedLentHoles(t *testing.T) {
	for scenario, seeds := range [][]uint64{{14, 49, 58, 102, 276}, {5, 9, 32, 134, 269}} {
		for _, seed := range seeds {
			failed := onAFakeClock(t, func(ctx context.Context) *failure {
				return roomWithALentHole(lentHoles[scenario], seed).examine(ctx)
			})
			if failed != nil && !failed.Miss {
				t.Errorf("%s, seed %d: %s", lentHoles[scenario].name, seed, failed.String())
			}
		}
	}
}
