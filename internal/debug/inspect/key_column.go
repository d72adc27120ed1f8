package inspect

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// keyColumn reads one log's cells, a little ahead of the rows, so that they can be lined up with the others'.
type keyColumn struct {
	*Listing
	key string

	// These are as of the last record that was read.
	progress *history.Progress
	held     *HeldValue // nil where no record gives it
	ended    bool
	lacked   []source.Missing // once it has ended
	failure  error

	pull        func() (*KeyCell, bool)
	queue       []*KeyCell
	queued      map[subject]int
	queuedBytes int
	owed        map[subject]*outcome // the queued events that an earlier row has shown, as they were there
}

var errUnwanted = errors.New("no more cells are wanted")

// fill reads ahead, by at least one cell.
func (c *keyColumn) fill(mostBytes int) error {
	for !c.ended && len(c.queue) < mostCellsAhead && c.queuedBytes < mostBytes {
		cell, more := c.pull()
		if !more {
			c.ended = true
			break
		}
		c.queue = append(c.queue, cell)
		c.queued[cell.subject]++
		c.queuedBytes += cell.weight()
	}
	return c.failure
}

func (c *keyColumn) head() *KeyCell { return c.queue[0] }

func (c *keyColumn) pop() *KeyCell {
	cell := c.head()
	c.queue[0], c.queue = nil, c.queue[1:]
	c.queuedBytes -= cell.weight()
	c.queued[cell.subject]--
	if c.queued[cell.subject] == 0 {
		delete(c.queued, cell.subject)
	}
	cell.earlier = c.owed[cell.subject]
	delete(c.owed, cell.subject)
	cell.behind = len(c.owed) > 0
	return cell
}

// cells yields the records that bear on the key, with the missing ranges in their places.
func (c *keyColumn) cells(onRecord func()) iter.Seq[*KeyCell] {
	return func(yield func(*KeyCell) bool) {
		unshown := c.missing
		yieldMissing := func(before history.Pos) bool {
			for ; len(unshown) > 0 && unshown[0].From < before; unshown = unshown[1:] {
				m := unshown[0]
				if m.Replica == c.log.Replica && !yield(&KeyCell{Replica: m.Replica, Pos: m.From, Missing: &m, subject: subject{kind: MissingRow}}) {
					return false
				}
			}
			return true
		}
		var interrupted error
		walk := func(log *timeline.Log, from, to history.Pos, visit Visit) error {
			interrupted = Walk(log, from, to, visit)
			return interrupted
		}
		err := c.Walk(true, walk, func(e *timeline.Entry, _ history.StateHash) error {
			onRecord()
			cell, err := c.read(e)
			if err != nil {
				c.failure = err
				return errUnwanted // the listing would go on past an expiry, without this record
			}
			if !yieldMissing(e.Pos) || cell != nil && !yield(cell) {
				return errUnwanted
			}
			return nil
		})
		if interrupted != nil && errors.Is(err, interrupted) {
			c.failure = cmp.Or(c.failure, err)
			return
		}
		if lacking, ok := errors.AsType[*source.MissingError](err); ok {
			c.lacked = lacking.Missing
		}
		yieldMissing(history.MaxPos + 1)
	}
}

// read moves past a record, and returns its cell, or nil for an event that doesn't list the key.
func (c *keyColumn) read(e *timeline.Entry) (_ *KeyCell, err error) {
	if e.Whole() && c.key != history.WholeKey {
		return nil, errWholeStates
	}
	if c.progress == nil {
		if c.progress, err = e.Log.ProgressAt(e.Pos - 1); err != nil {
			return nil, err
		}
	}
	if e.Pos != c.progress.Pos+1 {
		c.progress.PassGap()
		c.held = nil
	}
	if slices.Contains(e.Log.Seams, e.Pos) {
		c.held = nil // the run before may have lost its last records
	}
	before := *c.progress
	repeat, err := c.progress.Advance(e.Record)
	if err != nil || e.Kind == history.Event && e.Change(c.key) == nil {
		return nil, err
	}

	cell := &KeyCell{Replica: c.log.Replica, Pos: e.Pos, Time: e.Time}
	cell.After, cell.Known = valueAfter(e, c.key)
	switch e.Kind {
	case history.Event:
		cell.subject = subject{kind: EventRow, id: history.ID{Origin: strings.Clone(e.ID.Origin), Seq: e.ID.Seq}}
		if repeat {
			cell.kind = RepeatRow
		}
		cell.Before, cell.Build = bytes.Clone(e.Change(c.key).Before), strings.Clone(e.Build())
		cell.DriftedFrom = c.held.unlike(cell.Before)
		cell.outcome = &outcome{
			replica: cell.Replica, mayBeRepeat: c.progress.Gapped && !cell.changes(),
			payload: xxh3.Hash128(e.Payload), before: xxh3.Hash128(cell.Before), after: xxh3.Hash128(cell.After),
		}
	case history.Check:
		cell.kind = CheckRow
		if !cell.Known {
			cell.Unexplained = !e.Whole() && !before.Blind && before.State != e.Extra.State
			return cell, nil
		}
		cell.state, cell.DriftedFrom = e.Extra.State, c.held.unlike(cell.After)
	case history.Restore:
		cell.subject = subject{kind: RestoreRow, state: e.Extra.State}
		if c.progress.Cut.Size() > 0 {
			cell.cut = history.KeyHash("cut", e.Extra.Cut)
		}
		if cell.Known {
			atSource, err := sourceValue(e, c.key)
			if err != nil {
				return nil, err
			}
			cell.DriftedFrom = atSource.unlike(cell.After)
		}
	}
	c.held = nil
	if cell.Known {
		c.held = &HeldValue{history.Place{Replica: cell.Replica, Pos: e.Pos}, cell.After}
	}
	return cell, nil
}

// hasHeardOf reports whether the records read so far have a cell's event, or one that follows it.
func (c *keyColumn) hasHeardOf(cell *KeyCell) bool {
	return c.progress != nil && c.progress.Cut.Reaches(c.progress.Cut.Origins().Dot(cell.id))
}

// valueAfter returns a copy of what a record left in a key, if the record says.
func valueAfter(e *timeline.Entry, key string) (value []byte, known bool) {
	if change := e.Change(key); change != nil {
		return bytes.Clone(change.After), true
	}
	return nil, e.Kind != history.Event && e.Extra.Listed && !e.Whole()
}

// sourceValue returns a key's last recorded value at the place that a restore names.
// It is nil if the state hash there is the restore's, or no saved record gives the value.
func sourceValue(restore *timeline.Entry, key string) (*HeldValue, error) {
	from := restore.Extra.From
	logs := restore.Log.Room.Logs
	i := slices.IndexFunc(logs, func(l *timeline.Log) bool { return l.Replica == from.Replica })
	if i < 0 || from.Pos == 0 {
		return nil, nil
	}
	saved := logs[i].Saved(1, from.Pos)
	if len(saved) == 0 || saved[len(saved)-1].To != from.Pos {
		return nil, nil
	}
	progress, err := logs[i].ProgressAt(from.Pos)
	if err != nil || progress.State == restore.Extra.State {
		return nil, err
	}
	for e, err := range logs[i].Backward(saved[len(saved)-1].From, from.Pos) {
		if err != nil {
			return nil, err
		}
		if value, known := valueAfter(e, key); known {
			return &HeldValue{history.Place{Replica: logs[i].Replica, Pos: e.Pos}, value}, nil
		}
		if e.Kind == history.Restore || slices.Contains(logs[i].Seams, e.Pos) {
			break
		}
	}
	return nil, nil
}
