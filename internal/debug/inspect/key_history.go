package inspect

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// These bound a key history's memory. An event that two logs have further apart gets a row for each.
const (
	mostCellsAhead = 4096     // in each log
	mostBytesAhead = 64 << 20 // in all of them together
	mostKeyColumns = 256
)

var errWholeStates = fmt.Errorf("the room records whole states, so its only key is %q", history.WholeKey)

// RowKind says what a row of a key's history shows.
type RowKind string

// The kinds of rows. A repeat is an event that the log's cut already has.
const (
	EventRow   RowKind = "event"
	RepeatRow  RowKind = "repeat"
	RestoreRow RowKind = "restore"
	CheckRow   RowKind = "check"
	MissingRow RowKind = "missing"
)

// KeyRow is one step in a key's history, on the replicas whose next step it is.
type KeyRow struct {
	Kind  RowKind
	ID    history.ID // of an event or a repeat
	Cells []*KeyCell // in order of replica
	// First is set in one row at most.
	First *KeyDifference
}

// HasEvent reports whether the row has an ID, and its cells a Before.
func (r *KeyRow) HasEvent() bool { return r.Kind == EventRow || r.Kind == RepeatRow }

// Unequal reports whether the row's replicas were left with different values, as they may be with events in flight.
func (r *KeyRow) Unequal() bool {
	return slices.ContainsFunc(r.Cells, func(c *KeyCell) bool { return r.Unlike(c) != nil })
}

// Unlike returns a cell that has another value than the given one, or nil.
func (r *KeyRow) Unlike(cell *KeyCell) *KeyCell {
	for _, other := range r.Cells {
		if cell.Known && other.Known && !bytes.Equal(cell.After, other.After) {
			return other
		}
	}
	return nil
}

// KeyCell is what one record says of a key, or a range of records that are missing.
type KeyCell struct {
	Replica string
	Pos     history.Pos
	Time    int64
	Missing *source.Missing

	Build  string // of an event
	Before []byte // what an event found
	After  []byte
	Known  bool // false if the record gives only a state hash, and so no After

	// DriftedFrom is the value that the record should have found: its log's last, or that of a restore's source.
	DriftedFrom *HeldValue
	// Unexplained says that a check's hash isn't what its log's records add up to. Any key may be the cause.
	Unexplained bool

	subject
	cut     history.StateHash // stands for a restore's cut, unless that is empty
	behind  bool              // the log has yet to apply an event of an earlier row
	outcome *outcome          // of an event or a repeat
	earlier *outcome          // of the same event in an earlier row, or nil
}

// subject is what the cells of one row have in common.
type subject struct {
	kind  RowKind
	id    history.ID
	state history.StateHash // of a restore, or of a check that gives the key
}

func (c *KeyCell) changes() bool { return !bytes.Equal(c.Before, c.After) }

func (c *KeyCell) weight() int {
	const overhead = 512
	weight := overhead + len(c.Before) + len(c.After) + len(c.id.Origin) + len(c.Build)
	if c.DriftedFrom != nil {
		weight += len(c.DriftedFrom.Value)
	}
	return weight
}

// HeldValue is a key's value, and the record that gives it.
type HeldValue struct {
	history.Place
	Value []byte
}

// unlike returns h, which may be nil, unless it has the given value.
func (h *HeldValue) unlike(value []byte) *HeldValue {
	if h == nil || bytes.Equal(h.Value, value) {
		return nil
	}
	return h
}

// KeyQuery asks for one key's history.
type KeyQuery struct {
	Key          string
	Replicas     []string // all, if empty
	Since, Until source.Bound
	Progress     func(done, total int64) // optional
}

// KeyHistory is one key's records in several logs. Each log has the range that List gives it.
type KeyHistory struct {
	Notes []string // on what lies beyond the logs' ends

	query    KeyQuery
	listings []*Listing
	unlisted []source.Missing // members with no log, and what it takes to find the bounds in a log
}

// ListKey finds a range in the logs that a query names.
func ListKey(room *timeline.Room, q KeyQuery) (*KeyHistory, error) {
	h := &KeyHistory{query: q}
	replicas := slices.Clone(q.Replicas)
	if len(replicas) == 0 {
		for _, log := range room.Logs {
			replicas = append(replicas, log.Replica)
		}
		for _, member := range room.Members {
			if !slices.Contains(replicas, member) {
				h.unlisted = append(h.unlisted, source.Missing{Range: source.Range{Replica: member, From: 1}, Reason: source.Gap})
			}
		}
	}
	slices.Sort(replicas)
	replicas = slices.Compact(replicas)

	since, until := scope.Defaults(room.Window, q.Since, q.Until)
	var queries []scope.Query
	for _, replica := range replicas {
		queries = append(queries, scope.Query{Since: since, Until: until, Replicas: []string{replica}})
	}
	room, err := hearTheSilent(room, until, replicas...)
	if err != nil {
		return nil, err
	}
	ranges, err := scope.Open(room, queries...)
	if err != nil {
		return nil, err
	}
	var logs []source.Log
	for i, replica := range replicas {
		listing, err := listIn(ranges[i], replica, since, until)
		if lacking, ok := errors.AsType[*source.MissingError](err); ok {
			h.unlisted = append(h.unlisted, lacking.Missing...)
			continue
		} else if err != nil {
			return nil, err
		}
		logs = append(logs, listing.log.Log)
		for _, note := range listing.Notes {
			h.Notes = append(h.Notes, fmt.Sprintf("replica %q: %s", replica, note))
		}
		if len(listing.ranges)+len(listing.missing) > 0 {
			h.listings = append(h.listings, listing)
		}
	}
	if since.IsZero() && len(h.listings) == 0 {
		h.unlisted = append(h.unlisted, scope.AllExpired(logs...)...)
	}
	if len(h.listings) > mostKeyColumns {
		return nil, fmt.Errorf("%d logs lie in the range, and the limit is %d: name some replicas, or give --since", len(h.listings), mostKeyColumns)
	}
	return h, nil
}

// Walk visits the rows, which keep each log's own order. It goes past what is missing, and its error names all of that.
// Every log's reading has begun before the first visit.
func (h *KeyHistory) Walk(visit func(*KeyRow) error) error {
	var columns []*keyColumn
	onRecord := h.recordCounter()
	for _, listing := range h.listings {
		c := &keyColumn{Listing: listing, key: h.query.Key, queued: map[subject]int{}, owed: map[subject]*outcome{}}
		pull, stop := iter.Pull(c.cells(onRecord))
		defer stop()
		c.pull, columns = pull, append(columns, c)
	}
	missing, comparer := slices.Clone(h.unlisted), newKeyComparer(h.listings)
	for {
		for _, c := range columns {
			if err := c.fill(mostBytesAhead / len(h.listings)); err != nil {
				return err
			}
			if len(c.queue) == 0 {
				missing = append(missing, c.lacked...)
			}
		}
		columns = slices.DeleteFunc(columns, func(c *keyColumn) bool { return len(c.queue) == 0 })
		if len(columns) == 0 {
			return Lacking(scope.Sort(missing))
		}
		row := takeRow(columns)
		if err := comparer.mark(row); err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// recordCounter returns what to call for each record read, to report progress.
func (h *KeyHistory) recordCounter() func() {
	var done, total int64
	for _, listing := range h.listings {
		for _, r := range listing.ranges {
			total += int64(r.To + 1 - r.From)
		}
	}
	return func() {
		done++
		if done%4096 == 0 && h.query.Progress != nil {
			h.query.Progress(done, total)
		}
	}
}

func takeRow(columns []*keyColumn) *KeyRow {
	next := nextColumn(columns).head().subject
	row := &KeyRow{Kind: next.kind, ID: next.id}
	var later []*keyColumn
	for _, c := range columns {
		if c.head().subject == next {
			row.Cells = append(row.Cells, c.pop())
		} else if next.kind == EventRow && c.queued[next] > 0 {
			later = append(later, c)
		}
	}
	for _, c := range later {
		c.owed[next] = cmp.Or(c.owed[next], row.Cells[0].outcome)
	}
	return row
}

// nextColumn takes the oldest head, but lets another log catch up with it first. Logs that wait for
// each other have their events in different orders, and the oldest head then goes without the others.
func nextColumn(columns []*keyColumn) *keyColumn {
	oldest := slices.MinFunc(columns, func(x, y *keyColumn) int { return cmp.Compare(x.head().Time, y.head().Time) })
	next := oldest
	for range columns {
		awaited := slices.IndexFunc(columns, next.waitsFor)
		if awaited < 0 {
			return next
		}
		next = columns[awaited]
	}
	return oldest
}

// waitsFor reports whether another log has cells to show before it comes to this one's next event.
func (c *keyColumn) waitsFor(other *keyColumn) bool {
	ours, theirs := c.head(), other.head()
	switch {
	case ours.kind != EventRow || ours.subject == theirs.subject:
		return false
	case other.queued[ours.subject] > 0:
		return true
	case other.ended || other.hasHeardOf(ours):
		return false
	default: // it is further behind than it has read ahead
		return theirs.kind != EventRow || c.hasHeardOf(theirs)
	}
}
