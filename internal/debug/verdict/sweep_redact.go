package verdict

import (
	"iter"
	"maps"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// redact takes the content of expired records out of the room's marks, if retention has moved since it last did.
func (r *sweptRoom) redact() error {
	x, expired := r.extent, r.extent.expiredThrough()
	r.owesRedaction = false
	if maps.Equal(expired, r.book.Redacted) {
		return nil
	}
	r.book.Redacted, r.redacted = expired, true
	r.listed.at = time.Time{} // so that no listing with an expired split is put off
	if err := r.redactExam(); err != nil {
		return err
	}
	state := r.Store()
	if err := r.book.Redact(r.ctx, state, marks.Retention{Expired: x.expired, StrikeNamed: x.strikeNamed}); err != nil {
		return err
	}
	return r.reload(state)
}

// expiredThrough returns the last expired position of each log that has one.
func (x *extent) expiredThrough() map[string]history.Pos {
	expired := map[string]history.Pos{}
	for _, l := range x.Room.Logs {
		if l.Expired > 0 {
			expired[l.Replica] = l.Expired
		}
	}
	return expired
}

// reload has the pass go on from its own stored state, which has been changed.
func (r *sweptRoom) reload(state *pass.Stored) (err error) {
	r.Unbind()
	r.State, err = state.Load(r.origins)
	return err
}

// redactExam drops the calls about events that no log has a record of any more.
func (r *sweptRoom) redactExam() error {
	unrecorded := map[history.ID]bool{}
	for _, call := range r.book.Exam.Calls {
		unrecorded[call.Event.ID] = true
	}
	delete(unrecorded, history.ID{}) // a call with no event holds nothing
	for _, life := range r.extent.Lives {
		if len(unrecorded) == 0 {
			break
		}
		first, err := life.First()
		if err != nil {
			return err
		}
		last, err := life.Last()
		if err != nil {
			return err
		}
		maps.DeleteFunc(unrecorded, func(id history.ID, _ bool) bool {
			dot := r.origins.Dot(id)
			return last.Cut.Has(dot) && !first.Cut.Has(dot)
		})
	}
	r.book.Exam.Drop(func(call replay.Call) bool { return unrecorded[call.Event.ID] })
	return nil
}

// unveil gives the pass the names that the room's new records reveal.
func (r *sweptRoom) unveil() error {
	if err := r.learnNames(); err != nil || len(r.book.Veiled) == 0 || r.State == nil {
		return err
	}
	state := r.Store()
	r.book.Unveil(state)
	return r.reload(state)
}

// strikeNamed is marks.Retention.StrikeNamed.
func (x *extent) strikeNamed(keys map[string]bool) error {
	for e, err := range x.records(func(life *lineage.Life) (from, to history.Pos) { return 0, life.End }) {
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, c := range e.Changes {
			delete(keys, c.Key)
		}
	}
	return nil
}

// learnNames looks for the book's veiled keys in the records that it has yet to read.
func (in *input) learnNames() error {
	if len(in.book.Veiled) == 0 {
		return nil
	}
	unread := func(life *lineage.Life) (from, to history.Pos) {
		from = in.book.Anchors[life.Log.Replica].Pos + 1
		if in.sweeps {
			return from, life.End
		}
		return from, life.Stop
	}
	for e, err := range in.extent.records(unread) {
		if err != nil {
			return err
		}
		in.book.Learn(e.Record)
	}
	return nil
}

// records yields some of each life's.
func (x *extent) records(part func(*lineage.Life) (from, to history.Pos)) iter.Seq2[*timeline.Entry, error] {
	return func(yield func(*timeline.Entry, error) bool) {
		for _, life := range x.Lives {
			from, to := part(life)
			for e, err := range life.Log.Scan(max(from, life.FirstRecord()), to) {
				if !yield(e, err) {
					return
				}
			}
		}
	}
}
