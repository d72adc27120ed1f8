package replay

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// A reducer may give two outcomes from one input, as when it goes by a map's order. One replay then proves nothing.
const (
	// Repeats is how often an event is replayed to find that out. It misses an outcome with odds of one in eight twice in 10,000 times.
	// A process may keep to one order, so a command's repeats go to eight copies of it. Those miss one of two equally likely orders once in 128 times.
	Repeats = 64
	// RepeatFor is how long the repeats of one culprit may take. Each event gets two all the same.
	RepeatFor = 2 * time.Second
)

// Repetition is what came of replaying an event many times from one input.
type Repetition struct {
	Times  int  // zero if the input couldn't be worked out
	Varied bool // the last replay differed from the others
}

// repetitions remembers each input's, so that a query gets one answer for it.
type repetitions struct {
	byInput   sync.Map // of Repetition
	varying   sync.Map // the ids given to TakeAsVarying
	anyVaried atomic.Bool
}

// HasVaried reports whether Repeat has seen the reducer give two outcomes from one input.
func (r *Replayer) HasVaried() bool { return r.repetitions.anyVaried.Load() }

// TakeAsVarying has Repeat take an earlier replayer's word that an event has several outcomes.
func (r *Replayer) TakeAsVarying(id history.ID) {
	r.repetitions.varying.Store(id, true)
	r.repetitions.anyVaried.Store(true)
}

// Repeat replays an event on one value for each of its keys, until two outcomes differ, it has done so Repeats times, or a deadline has passed.
func (r *Replayer) Repeat(e *timeline.Entry, before []Value, deadline time.Time) (done Repetition, err error) {
	if _, varies := r.repetitions.varying.Load(e.ID); varies {
		return Repetition{Varied: true}, nil
	}
	keys := make([]history.Change, len(before))
	for i, value := range before {
		keys[i] = history.Change{Key: e.Changes[i].Key, Before: value.Seen, After: value.Seen}
	}
	input := inputOf(fmt.Appendf(nil, "%q %q %s", e.ID, e.MarkedBuild(), e.Payload), keys)
	if known, ok := r.repetitions.byInput.Load(input); ok {
		return known.(Repetition), nil
	}
	replay := func(r *Replayer) (history.StateHash, error) { return r.outcomeOf(e, slices.Clone(keys)) }
	_, inBatches := r.reducer.(reducer.Batcher)
	if e.Whole() {
		state, known, err := r.State(before[0])
		if !known || err != nil {
			return done, err
		}
		inBatches = false
		replay = func(r *Replayer) (history.StateHash, error) {
			return r.wholeOutcomeOf(e, WholeValue(before[0].Seen, state))
		}
	}
	if done, err = r.repeat(replay, inBatches, deadline); err != nil {
		return Repetition{}, err
	}
	r.repetitions.byInput.Store(input, done)
	if done.Varied {
		r.repetitions.anyVaried.Store(true)
	}
	return done, nil
}

// repeat makes no batch that would end past the deadline, at the pace of the last.
func (r *Replayer) repeat(replay func(*Replayer) (history.StateHash, error), inBatches bool, deadline time.Time) (done Repetition, _ error) {
	var outcomes [Repeats]history.StateHash
	var failures [Repeats]error
	for batch := 1; done.Times < Repeats && (done.Times < 2 || !time.Now().After(deadline)); {
		began, first := time.Now(), done.Times
		r.Together(batch, func(r *Replayer, _, i int) { outcomes[first+i], failures[first+i] = replay(r) })
		for i := first; i < first+batch; i++ {
			if done = (Repetition{Times: i + 1, Varied: outcomes[i] != outcomes[0]}); done.Varied || failures[i] != nil {
				return done, failures[i]
			}
		}
		if inBatches {
			each := max(time.Since(began)/time.Duration(batch), 1)
			batch = int(max(1, min(time.Until(deadline)/each, time.Duration(Repeats-done.Times))))
		}
	}
	return done, nil
}

// outcomeOf is the digest of one call of the reducer, and zero for a rejection.
func (r *Replayer) outcomeOf(e *timeline.Entry, keys []history.Change) (history.StateHash, error) {
	r.Count(1)
	repeating := &Replayer{memory: r.memory, repeats: true, await: r.await}
	if understood, err := repeating.call(e, keys, new(reach)); !understood {
		return history.StateHash{}, err
	}
	return digest(keys, nil), nil
}

// wholeOutcomeOf is outcomeOf for a whole state, of which the product's hash is all that counts.
func (r *Replayer) wholeOutcomeOf(e *timeline.Entry, before Value) (history.StateHash, error) {
	apart := New(r.reducer)
	apart.repeats = true
	defer func() {
		apart.Close()
		r.Count(apart.Calls())
	}()
	after, err := apart.ApplyWhole(before, e)
	return history.KeyHash(history.WholeKey, after.Seen), err
}
