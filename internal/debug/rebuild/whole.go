package rebuild

import (
	"bytes"
	"cmp"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// longestChain is how many events a whole state may be known by. It is then saved, so that they can be forgotten.
const longestChain = 4096

// whole is the state of a reducer that can't be split by key.
type whole struct {
	replayer *replay.Replayer
	value    replay.Value
	chain    int
}

// startWhole works out the state that a path's first event found. Where retention has taken its snapshot, it moves the start on to the next.
func startWhole(p *path, r *replay.Replayer) (*whole, error) {
	w := &whole{replayer: r}
	for e, err := range p.records() {
		if err != nil {
			return nil, err
		}
		mayBeKnown := !p.startsAtExpiry || e.Extra != nil && e.Extra.Snapshot != nil
		if e.Kind != history.Event || !e.Whole() || !mayBeKnown {
			continue
		}
		if p.startsAtExpiry {
			p.start = history.Place{Replica: e.Log.Replica, Pos: e.Pos - 1}
		}
		w.value = replay.BeforeKey(e, 0)
		return w, w.save()
	}
	last, err := p.forest.Entry(p.end) // no event follows
	if err != nil {
		return nil, err
	} else if p.startsAtExpiry || !last.Whole() || len(last.Changes) == 0 {
		return nil, fmt.Errorf("%w: no saved record has a snapshot of the whole state, and its hash", ErrUnknown)
	}
	if w.value, err = r.AfterKey(last, 0); err != nil {
		return nil, err
	}
	return w, w.save()
}

// save has later replays start from the state itself. No other with its hash may then stand in for it.
func (w *whole) save() error {
	text, err := w.text()
	w.value, w.chain = replay.WholeValue(bytes.Clone(w.value.Seen), text), 0
	return err
}

func (w *whole) text() ([]byte, error) {
	text, known, err := w.replayer.State(w.value)
	if !known && err == nil {
		err = fmt.Errorf("%w: no replay from a saved snapshot gives the whole state", ErrUnknown)
	}
	return text, err
}

func (*whole) foresee([]*timeline.Entry) error { return nil }

func (w *whole) apply(e *timeline.Entry) (asRecorded bool, err error) {
	if !e.Whole() {
		return false, fmt.Errorf("%w: the log goes from a whole state to keys", ErrUnknown)
	}
	w.value, err = w.replayer.ApplyWhole(w.value, e)
	if err = cmp.Or(err, requireSure(w.value.Status)); err != nil {
		return false, err
	}
	if w.chain++; w.chain == longestChain {
		err = w.save()
	}
	return bytes.Equal(w.value.Seen, e.Changes[0].After), err
}

func (w *whole) fill(restore *history.Record) error {
	text, err := w.text()
	if err != nil {
		return err
	}
	restore.Extra.Whole, restore.Changes = true, []history.Change{{Key: history.WholeKey, After: w.value.Seen}}
	restore.Extra.Snapshot, err = canon.Faithful.Value(text)
	return err
}
