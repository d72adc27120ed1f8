package verdict_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// tossing is compute, but "x?" adds 1 to x, or else 100 at every so many calls. So each phase is another run's luck.
func tossing(period, phase int64) func(reducer.Event, reducer.State) error {
	var calls atomic.Int64
	return func(event reducer.Event, state reducer.State) error {
		for _, word := range words(event) {
			if key, tosses := strings.CutSuffix(word, "?"); tosses {
				n := map[bool]int{false: 1, true: 100}[calls.Add(1)%period == phase]
				state.Set(key, fmt.Append(nil, number(string(state.Get(key)))+n))
			}
		}
		return compute(event, state)
	}
}

// wantWhateverTheLuck asks in every way, and reads the listing, under each phase of some odds.
func (p *play) wantWhateverTheLuck(t *testing.T, want, listed string) {
	t.Helper()
	for _, period := range []int64{2, 3, 8} {
		for phase := range period {
			p.rule = tossing(period, phase)
			p.want(t, want)
			var splits []string
			swept := p.sweep(t, p.capture())
			for _, c := range swept.Splits {
				splits = append(splits, fmt.Sprint(c.Kind, " ", c.ID, " ", c.Nondeterministic))
			}
			Equal(t, "the listing", strings.Join(splits, "; "), listed)
			Equal(t, "whether the reducer is called wrong", swept.WrongReducer, false)
			if c := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit; c != nil {
				Equal(t, "the mark", c.Nondeterministic, strings.HasSuffix(listed, "true"))
			}
			if t.Failed() {
				t.Fatalf("with odds of one in %d, at phase %d", period, phase)
			}
		}
	}
}

func newTossingPlay() (p *play, a, b *actor) {
	p, a, b = newPlay()
	p.rule = tossing(2, -1) // the replicas add 1, unless they botch it
	openEmpty(a, b)
	return p, a, b
}

func TestTwoOutcomesFromOneInputAreTheFinding(t *testing.T) {
	p, a, b := newTossingPlay()
	c := p.cast("c")
	openEmpty(c)
	for i := range 30 {
		d := a.make("x?")
		if c.apply(d); i == 20 {
			b.botch(d, "x+100")
		} else {
			b.apply(d)
		}
	}
	p.wantWhateverTheLuck(t, "disputed a:21 [x]", "disputed a:21 true")
}

func TestTwoOutcomesOfAWholeStateAreTheFinding(t *testing.T) {
	tossedWholeState().wantWhateverTheLuck(t, "disputed a:3 [*]", "disputed a:3 true")
}

func TestTwoOutcomesAreTheFindingWhereEventsCrossed(t *testing.T) {
	p, a, b := newTossingPlay()
	b.apply(a.make("x+1"), a.make("x?"))
	add, toss := b.make("x+5"), a.make("x?")
	a.apply(add)
	b.botch(toss, "x+100")
	b.apply(a.make("x?"), a.make("x?"))
	p.wantWhateverTheLuck(t, "disputed a:3 [x]", "disputed a:3 true")
}

func TestAReplaysLuckIsNoSplit(t *testing.T) {
	p, a, b := newTossingPlay()
	exchange(a, b, 6, func(int) string { return "x?" }, func(int, deed) bool { return false })
	p.wantWhateverTheLuck(t, "agree", "")

	b.botch(a.make("y+1"), "y+2")
	p.wantWhateverTheLuck(t, "misapplied a:7 on b [y]", "misapplied a:7 false")
}

func TestABlamedReplicasEventWasReplayedManyTimes(t *testing.T) {
	p, a, b := newTossingPlay()
	b.botch(a.make("x+1"), "x+2")
	r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	Equal(t, "the replays", r.Culprit.Evidence.Replays, replay.Repeats)
	Equal(t, "whether they are counted", r.Replayed >= replay.Repeats, true)
}

// oneProcess keeps all its held states in a copy of the reducer that has one outcome, as a command does for a lone caller.
type oneProcess struct {
	reducer.Reducer
	keeper reducer.Reducer
}

func (o oneProcess) Load(_ string, state []byte) (reducer.Held, error) {
	return &keptState{o.keeper, state}, nil
}

type keptState struct {
	keeper reducer.Reducer
	state  []byte
}

func (k *keptState) Apply(events ...reducer.Event) (hashes [][]byte, _ error) {
	for _, event := range events {
		keys := []history.Change{{Key: history.WholeKey, Before: k.state, After: k.state}, {Key: replay.HashKey}}
		if err := k.keeper.Apply(event, keys); err != nil {
			return nil, err
		}
		k.state, hashes = keys[0].After, append(hashes, keys[1].After)
	}
	return hashes, nil
}

func (k *keptState) Save() ([]byte, error) { return k.state, nil }

func (*keptState) Close() {}

func tossedWholeState() *play {
	p, a, b := newPlay()
	p.rule, a.whole, b.whole = tossing(2, -1), true, true
	b.apply(a.make("x+1"), a.make("y+1"))
	b.botch(a.make("x?"), "x+100")
	return p
}

func wantNobodyBlamed(t *testing.T, p *play, r reducer.Reducer) {
	t.Helper()
	c := ask(t, p.capture(), verdict.Query{Reducer: r}).Culprit
	Equal(t, "the culprit", fmt.Sprintf("%s %s %q %t", c.Kind, c.ID, c.Replica, c.Nondeterministic), `disputed a:3 "" true`)
}

func TestRepeatsUseNoHeldState(t *testing.T) {
	p := tossedWholeState()
	keeper := tossedWholeState().reducer()
	p.rule = tossing(2, 0)
	wantNobodyBlamed(t, p, oneProcess{p.reducer(), keeper})
}

func TestASlowReducerGetsAllItsRepeatsBeforeAReplicaIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := tossedWholeState()
		toss := tossing(50, 0)
		p.rule = func(event reducer.Event, state reducer.State) error {
			if event.Repeated {
				time.Sleep(3 * time.Second)
			}
			return toss(event, state)
		}
		wantNobodyBlamed(t, p, p.reducer())
	})
}

// givingUpOnce answers one repeat as a command does that has run out of time: with no change, and no claim to know the outcome.
type givingUpOnce struct {
	reducer.Reducer
	repeats atomic.Int64
	at      int64
}

func (g *givingUpOnce) Apply(event reducer.Event, keys []history.Change) error {
	if event.Repeated && g.repeats.Add(1) == g.at {
		*event.Beyond = true
		return nil
	}
	return g.Reducer.Apply(event, keys)
}

func TestARepeatThatIsGivenUpIsNoSecondOutcome(t *testing.T) {
	p, a, b := newTossingPlay()
	b.botch(a.make("x+1"), "x+2")
	for at := range int64(12) {
		c := ask(t, p.capture(), verdict.Query{Reducer: &givingUpOnce{Reducer: p.reducer(), at: at + 1}}).Culprit
		Equal(t, "the culprit", fmt.Sprint(c.Kind, " ", c.Replica, " ", c.Evidence.Replays), "misapplied b 64")
	}
}
