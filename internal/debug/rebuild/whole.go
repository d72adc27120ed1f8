package rebuild

import (
	"bytes"
	"cmp"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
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

// startWhole finds a state with the hash that the lineage had at the start, and with its events. A later one may have drifted.
func startWhole(p *path, r *replay.Replayer) (*whole, error) {
	life := p.legs[0].Life
	hash, err := wholeHashAt(life, p.start.Pos)
	if err != nil {
		return nil, err
	} else if hash == nil && life.Start == timeline.Restored && p.start.Pos == life.Base {
		restore, err := life.Log.At(life.Base)
		if err != nil {
			return nil, err
		} else if restore.Extra.Snapshot != nil {
			return &whole{replayer: r, value: replay.WholeValue(nil, bytes.Clone(restore.Extra.Snapshot))}, nil
		}
	}
	stood, err := p.progressAt(p.start)
	if err != nil {
		return nil, err
	}
	w := &whole{replayer: r}
	if found, err := w.takeFrom(life, p.start.Pos, hash); found || err != nil {
		return w, err
	}
	witnesses, err := witnessesOf(stood.Cut, p.forest.Lives)
	for _, other := range witnesses {
		if other.hasJustThose && err == nil {
			if found, err := w.takeFrom(other.Life, other.last, hash); found || err != nil {
				return w, err
			}
		}
	}
	return nil, cmp.Or(err, lacksSnapshot(p))
}

// wholeHashAt returns the product's hash of a life's whole state at a position: by the last record that gives one, or else by the next.
// That is no witness of a restore that gives the state itself, and the hash is then nil.
func wholeHashAt(life *lineage.Life, pos history.Pos) ([]byte, error) {
	for e, err := range life.Log.Backward(life.FirstRecord(), pos) {
		switch {
		case err != nil:
			return nil, err
		case e.Whole() && len(e.Changes) > 0:
			return bytes.Clone(e.Changes[0].After), nil
		case e.Kind == history.Restore && e.Whole() && e.Extra.Snapshot != nil && e.Pos == pos:
			return nil, nil
		}
	}
	for e, err := range life.Log.Scan(pos+1, life.End) {
		if err != nil {
			return nil, err
		} else if e.Whole() && len(e.Changes) > 0 {
			return bytes.Clone(hashFoundBy(e)), nil
		}
	}
	return nil, nil
}

// hashFoundBy returns that of the whole state which an event found, or which a check or a restore states.
func hashFoundBy(e *timeline.Entry) []byte {
	if e.Kind == history.Event {
		return e.Changes[0].Before
	}
	return e.Changes[0].After
}

// takeFrom looks for a state with some hash at a position of a life, and at the records that follow until an event changes it.
func (w *whole) takeFrom(life *lineage.Life, pos history.Pos, hash []byte) (found bool, _ error) {
	for e, err := range life.Log.Scan(max(pos, life.FirstRecord()), life.End) {
		switch {
		case err != nil:
			return false, err
		case !e.Whole() || len(e.Changes) == 0:
			continue
		case e.Pos == pos || e.Kind != history.Event:
			w.value, err = w.replayer.AfterKey(e, 0)
		default:
			w.value = replay.BeforeKey(e, 0)
		}
		if err == nil && w.value.Status == replay.Sure && bytes.Equal(w.value.Seen, hash) {
			found, err = w.replayer.Knows(w.value)
		}
		if found {
			return true, w.save()
		} else if err != nil || e.Pos > pos && e.Kind == history.Event && e.Changed() {
			return false, err
		}
	}
	return false, nil
}

// lacksSnapshot is the refusal for a start whose state is unknown. It offers the path's next snapshot, which only the caller can take for sound.
func lacksSnapshot(p *path) error {
	lack := fmt.Errorf("%w: no saved snapshot gives the whole state at position %d of replica %q", ErrUnknown, p.start.Pos, p.start.Replica)
	for e, err := range p.records() {
		if err != nil {
			return err
		} else if e.Whole() && e.Extra.Snapshot != nil {
			first := e.Pos
			if e.Kind != history.Event {
				first++
			}
			return fmt.Errorf("%w; give --since %s:%d if the state was sound before that", lack, e.Log.Replica, min(first, e.Log.End))
		}
	}
	return lack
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

// outcomeOf fails unless the replay is sure.
func (w *whole) outcomeOf(e *timeline.Entry) (result replay.Result, err error) {
	if !e.Whole() {
		return result, fmt.Errorf("%w: the log goes from a whole state to keys", ErrUnknown)
	}
	result, err = w.replayer.Run(e, []replay.Value{w.value})
	if err == nil && result.After[0].IsLeftByThrow() && result.Verdict() != replay.Right {
		result.Status = replay.Unsure
	}
	return result, cmp.Or(err, requireSure(result.Status))
}

func (w *whole) try(e *timeline.Entry) (map[string]string, error) {
	result, err := w.outcomeOf(e)
	if err != nil {
		return nil, err
	}
	return map[string]string{history.WholeKey: string(result.After[0].Seen)}, nil
}

func (w *whole) apply(e *timeline.Entry) (replay.Result, error) {
	result, err := w.outcomeOf(e)
	if err != nil {
		return result, err
	}
	w.value = result.After[0]
	if w.chain++; w.chain == longestChain {
		err = w.save()
	}
	return result, err
}

func (w *whole) hashes() map[string]history.StateHash {
	if len(w.value.Seen) == 0 {
		return map[string]history.StateHash{}
	}
	return map[string]history.StateHash{history.WholeKey: history.KeyHash(history.WholeKey, w.value.Seen)}
}

func (w *whole) fill(restore *history.Record) error {
	text, err := w.text()
	if err != nil {
		return err
	} else if len(w.value.Seen) == 0 {
		return fmt.Errorf("%w: no record gives the hash of the whole state, and no event has the reducer give it", ErrUnknown)
	}
	restore.Extra.Whole, restore.Changes = true, []history.Change{{Key: history.WholeKey, After: w.value.Seen}}
	restore.Extra.Snapshot, err = canon.Faithful.Value(text)
	return err
}
