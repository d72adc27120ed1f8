package verdict

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// The sweeper indexes long logs once its pass has caught up, so that no split waits for that.

const (
	// segmentRounds is the length of an index's segments, in rounds of the pass.
	segmentRounds = 4
	// indexCacheBytes holds the blocks at which the index's readers stand, or each would be decoded once for every log.
	indexCacheBytes = 64 << 20
)

// indexing is how far a room's indexes have come.
type indexing struct {
	indexesDue map[string]history.Pos // by replica, as in lookup.Index.Due
	// indexesLag says that a visit had no time for all that was due.
	indexesLag bool
}

// indexOf returns a log's index, or a new one.
func (r *sweptRoom) indexOf(l *timeline.Log) *lookup.Index {
	if index := r.book.Indexes[l.Replica]; index != nil {
		return index
	}
	return lookup.New(history.Pos(segmentRounds * r.pace()))
}

// extendIndexes adds the segments that are due, until a deadline.
func (r *sweptRoom) extendIndexes(deadline time.Time) error {
	logs := r.extent.Room.Logs
	isDue := func(l *timeline.Log) bool { return l.End >= r.indexOf(l).Due(l.Expired) }
	var due []lookup.Growth
	for _, l := range logs {
		if isDue(l) && len(due) < sideBySide {
			r.book.Indexes[l.Replica] = r.indexOf(l)
			due = append(due, lookup.Growth{Index: r.indexOf(l), Log: l, Shelf: r.book.IndexShelf(r.ctx, l.Replica)})
		}
	}
	switch err := lookup.Extend(due, deadline); {
	case errors.Is(err, marks.ErrUnusable) && !errors.Is(err, marks.ErrOutOfReach): // they are made again, and the pass's work stays
		for _, growth := range due {
			r.book.DropIndex(growth.Log.Replica)
		}
	case err != nil:
		return err
	}
	r.indexesLag = slices.ContainsFunc(logs, isDue)
	r.indexesDue = map[string]history.Pos{}
	for _, l := range logs {
		r.book.ExpireIndex(l.Replica, l.Expired)
		r.indexesDue[l.Replica] = r.indexOf(l).Due(l.Expired)
	}
	return nil
}

// owesAnIndex reports whether a log has been followed to where its index is due.
func (r *sweptRoom) owesAnIndex() bool {
	return slices.ContainsFunc(r.logs, func(s source.Sequel) bool {
		due := r.indexesDue[s.Replica]
		return due > 0 && s.From > due
	})
}
