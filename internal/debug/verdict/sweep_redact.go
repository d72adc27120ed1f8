package verdict

import (
	"maps"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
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
	toItsEnd := func(life *lineage.Life) history.Pos { return life.End }
	if err := r.book.LearnNames(r.extent.Forest, toItsEnd); err != nil || len(r.book.Veiled) == 0 || r.State == nil {
		return err
	}
	state := r.Store()
	r.book.Unveil(state)
	return r.reload(state)
}

// strikeNamed is marks.Retention.StrikeNamed.
func (x *extent) strikeNamed(keys map[string]bool) error {
	for e, err := range x.Records(func(life *lineage.Life) (from, to history.Pos) { return 0, life.End }) {
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, c := range e.Changes {
			delete(keys, c.Key)
		}
	}
	return nil
}
