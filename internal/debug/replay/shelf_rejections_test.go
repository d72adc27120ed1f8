package replay

import (
	"errors"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	stored "example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

var errThrown = errors.Join(reducer.ErrRejected)

// picky is a holder that first puts each event to a test.
type picky struct {
	holder
	test func(state, payload int) error
}

type pickyNumber struct {
	*heldNumber
	test func(state, payload int) error
}

func (p picky) Load(build string, state []byte) (reducer.Held, error) {
	held, err := p.holder.Load(build, state)
	return pickyNumber{held.(*heldNumber), p.test}, err
}

func (p pickyNumber) Apply(events ...reducer.Event) (hashes [][]byte, _ error) {
	for _, event := range events {
		if err := p.test(p.n, number(event.Payload)); err != nil {
			if errors.Is(err, errThrown) {
				*event.Threw = true
			}
			return nil, err
		}
		hashes = append(hashes, Must(p.heldNumber.Apply(event))...)
	}
	return hashes, nil
}

// ignoringLog has one snapshot, and events that add 2. Each tenth is to add 1, and the replica ignores it.
func ignoringLog(t *testing.T, a *adder, events int) []*timeline.Entry {
	src, n := &stored.Source{}, 0
	for i := range events {
		extra, payload, before := &history.Extra{Whole: true}, "1", a.hash(n)
		if i == 0 {
			extra.Snapshot = []byte("0")
		}
		if i%10 != 9 {
			payload, n = "2", n+2
		}
		Check(src.Append("r", "a", history.Record{
			ID: history.ID{Origin: "a", Seq: uint64(i + 1)}, Payload: []byte(payload), Extra: extra,
			Changes: []history.Change{{Key: history.WholeKey, Before: before, After: a.hash(n)}},
		}))
	}
	return Must(Must(timeline.Open(t.Context(), src, "r")).Logs[0].Range(1, history.Pos(events)))
}

func TestRejectedEventsCostNoReplayFromTheSnapshotEach(t *testing.T) {
	a := &adder{}
	log := ignoringLog(t, a, 1000)
	r := New(picky{holder{a}, func(_, payload int) error { return map[int]error{1: reducer.ErrRejected}[payload] }})
	for _, e := range log {
		Equal(t, "it is reproduced", Must(r.Verify(e)) == Right, e.Changed())
	}
	if r.Calls() > 6*int64(len(log)) {
		t.Errorf("%d replays for %d events", r.Calls(), len(log))
	}
}

func TestAStateThatNoReplicaHadEndsNoReplay(t *testing.T) {
	a, met := &adder{}, 0
	crashes := picky{holder{a}, func(state, _ int) error {
		if state%2 == 0 {
			return nil
		}
		met++
		return errors.New("an odd state")
	}}
	r := New(crashes)
	for _, e := range ignoringLog(t, a, 50) {
		Equal(t, "it is reproduced", Must(r.Verify(e)) == Right, e.Changed())
	}
	Equal(t, "events sent on the work of an ignored one", met, 0)

	r = New(crashes)
	for i, e := range record(t, a, []int{2, 2, 1, 2}, 100, 2) {
		Equal(t, "around a misapplied event", Must(r.Verify(e)), []Verdict{Right, Right, Wrong, Unknown}[i])
	}
}

func TestTheStateAfterAnIgnoredEventIsTheOneBeforeIt(t *testing.T) {
	a := &adder{}
	r := New(a)
	state, _, err := r.State(Must(r.AfterKey(ignoringLog(t, a, 10)[9], 0)))
	Check(err)
	Equal(t, "the state", string(state), "18")
}

func TestAHeldStateOutlastsARejectionThatThrew(t *testing.T) {
	a := &adder{}
	log := ignoringLog(t, a, 10)
	r := New(picky{holder{a}, func(state, _ int) error { return map[int]error{18: errThrown}[state] }})
	Equal(t, "a recorded rejection", Must(r.Verify(log[9])), Right)
	Equal(t, "one in another order", string(Must(r.ApplyWhole(BeforeKey(log[9], 0), log[0])).Seen), string(a.hash(18)))

	r = New(picky{holder{a}, func(int, int) error { return errThrown }})
	Equal(t, "of an event that the replica took", Must(r.Verify(log[0])), Wrong)
	Equal(t, "and from another state", Must(r.ApplyWhole(WholeValue(a.hash(7), []byte("7")), log[0])).Status, Rejected)
}

func TestAnIgnoredRepeatLeavesWhatNoHashCovers(t *testing.T) {
	a, src := &adder{hides: true}, &stored.Source{}
	for _, snapshot := range [][]byte{[]byte("0"), nil} {
		Check(src.Append("r", "a", history.Record{
			ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte("10"), Extra: &history.Extra{Whole: true, Snapshot: snapshot},
			Changes: []history.Change{{Key: history.WholeKey, Before: a.hash(0), After: a.hash(10)}},
		}))
	}
	repeat := Must(Must(timeline.Open(t.Context(), src, "r")).Logs[0].At(2))
	for _, product := range []reducer.Reducer{a, holder{a}} {
		r := ForReading(product)
		state, _, err := r.State(Must(r.AfterKey(repeat, 0)))
		Check(err)
		Equal(t, "the state", string(state), "10")
	}
}
