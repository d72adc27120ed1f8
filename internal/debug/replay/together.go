package replay

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// Seats is how many of Together's tasks are under way at a time, and so the largest batch.
const Seats = 128

// leastTasks is the fewest that are worth a batch. Waking another process costs as much as twenty replays in it.
const leastTasks = 2

// Together does some tasks that replay keyed events, each through the replayer that it is given.
//
// With a reducer.Batcher they are coroutines: each runs until it needs a replay, and then all their replays are made at once.
// Only one runs at any moment, so they may share memory. Scratch space that outlasts a replay must belong to the task's seat.
func (r *Replayer) Together(tasks int, do func(r *Replayer, seat, task int)) {
	batcher, batches := r.reducer.(reducer.Batcher)
	if !batches || tasks < leastTasks {
		for task := range tasks {
			do(r, 0, task)
		}
		return
	}
	begun := 0
	var waiting []func() (*reducer.Call, bool)
	for seat := range min(tasks, Seats) {
		resume, stop := iter.Pull(func(yield func(*reducer.Call) bool) {
			seated := &Replayer{memory: r.memory, await: yield, samples: r.samples}
			for begun < tasks {
				begun++
				do(seated, seat, begun-1)
			}
			r.Count(seated.Calls())
		})
		defer stop()
		waiting = append(waiting, resume)
	}
	for calls := make([]*reducer.Call, 0, Seats); len(waiting) > 0; calls = calls[:0] {
		all := waiting
		waiting = waiting[:0]
		for _, resume := range all {
			if call, waits := resume(); waits {
				calls, waiting = append(calls, call), append(waiting, resume)
			}
		}
		batcher.ApplyAll(calls)
	}
}

// applyInBatch is the reducer's Apply, for a task of Together.
func (r *Replayer) applyInBatch(event reducer.Event, keys []history.Change) error {
	call := &reducer.Call{Event: event, Keys: keys}
	if !r.await(call) {
		return errors.New("another task has panicked")
	}
	return call.Err
}

// CheckAll returns Check for each of some records, by its index. A reducer that takes batches gets the keyed ones in one.
func (r *Replayer) CheckAll(entries []*timeline.Entry) func(int) (Verdict, []Value, error) {
	if _, batches := r.reducer.(reducer.Batcher); !batches || slices.ContainsFunc(entries, (*timeline.Entry).Whole) {
		return func(i int) (Verdict, []Value, error) { return r.Check(entries[i]) }
	}
	verdicts, values := make([]Verdict, len(entries)), make([][]Value, len(entries))
	var failure error
	r.Together(len(entries), func(r *Replayer, _, i int) {
		if failure == nil {
			var err error
			verdicts[i], values[i], err = r.Check(entries[i])
			failure = cmp.Or(failure, err)
		}
	})
	return func(i int) (Verdict, []Value, error) { return verdicts[i], values[i], failure }
}

// VerifyAll is Verify for many records. One that a batch doesn't reproduce is judged by a replay of its own.
func (r *Replayer) VerifyAll(entries []*timeline.Entry, findings []Finding) (failure error) {
	r.Together(len(entries), func(r *Replayer, _, i int) {
		if failure == nil {
			err := r.tryToReproduce(entries[i])
			failure = cmp.Or(failure, err)
		}
	})
	for i := 0; i < len(entries) && failure == nil; i++ {
		findings[i], failure = r.findingOn(entries[i])
	}
	return failure
}
