package replay

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A reducer may give two outcomes from one input, as when it goes by a map's order. One replay then proves nothing.
const (
	// Repeats is how often an event is replayed to find that out. It misses an outcome with odds of one in eight twice in 10,000 times.
	// A process may keep to one order, so a command's repeats go to eight copies of it. Those miss one of two equally likely orders once in 128 times.
	Repeats = 64
	// round is how many are under way at once: one for each copy, so that a slow reducer costs an eighth of the wait.
	round = 8
	// RepeatFor is how long a search among many events for one that varies may take. Each event gets a round all the same.
	RepeatFor = 2 * time.Second
)

// Repetition is what came of replaying an event many times from one input.
type Repetition struct {
	Times  int  // zero if the input couldn't be worked out
	Varied bool // the last replay differed from the others
}

func (r Repetition) isComplete() bool { return r.Varied || r.Times == Repeats }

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

// Repeat replays an event on one value for each of its keys, until two outcomes differ or it has done so Repeats times.
// Only a caller that convicts and clears nobody by the result may give a deadline. That ends it after a round.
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
		if done := known.(Repetition); done.isComplete() || !deadline.IsZero() {
			return done, nil
		}
	}
	if e.Whole() {
		state, known, err := r.State(before[0])
		if !known || err != nil {
			return done, err
		}
		keys = []history.Change{{Key: history.WholeKey, Before: state, After: state}, {Key: HashKey}}
	}
	if done, err = r.repeat(e, keys, deadline); err != nil {
		return Repetition{}, err
	}
	r.repetitions.byInput.Store(input, done)
	if done.Varied {
		r.repetitions.anyVaried.Store(true)
	}
	return done, nil
}

func (r *Replayer) repeat(e *timeline.Entry, keys []history.Change, deadline time.Time) (done Repetition, _ error) {
	var outcomes [Repeats]history.StateHash
	var failures [Repeats]error
	for first := 0; first < Repeats && (first == 0 || deadline.IsZero() || time.Now().Before(deadline)); first += round {
		var replays sync.WaitGroup
		for i := first; i < first+round; i++ {
			replays.Go(func() {
				var said reach
				if outcomes[i], failures[i] = r.outcomeOf(e, slices.Clone(keys), &said); said.beyond && failures[i] == nil {
					// A command says so too when it gives up, as after a pause. That is no outcome unless it comes again.
					outcomes[i], failures[i] = r.outcomeOf(e, slices.Clone(keys), new(reach))
				}
			})
		}
		replays.Wait()
		for i := first; i < first+round; i++ {
			if done = (Repetition{Times: i + 1, Varied: outcomes[i] != outcomes[0]}); done.Varied || failures[i] != nil {
				return done, cmp.Or(failures[first : first+round]...)
			}
		}
	}
	return done, nil
}

// outcomeOf is the digest of one call of the reducer, and zero for a rejection. Of a whole state only the product's hash counts.
// No held state is used, since all of those may lie in one process.
func (r *Replayer) outcomeOf(e *timeline.Entry, keys []history.Change, said *reach) (history.StateHash, error) {
	r.Count(1)
	repeating := &Replayer{memory: r.memory, repeats: true}
	if understood, err := repeating.call(e, keys, said); !understood {
		return history.StateHash{}, err
	}
	if e.Whole() {
		keys = keys[1:]
	}
	return digest(keys, nil), nil
}
