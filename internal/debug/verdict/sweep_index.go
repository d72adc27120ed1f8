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
	// indexCacheBytes holds a segment of each log, or every block would be decoded once for each.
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

// extendIndexes adds the segments that are due, until a deadline. A block holds every log, so they take turns.
func (r *sweptRoom) extendIndexes(deadline time.Time) error {
	logs := r.extent.Room.Logs
	isDue := func(l *timeline.Log) bool { return l.End >= r.indexOf(l).Due(l.Expired) }
	for more := true; more; more = r.indexesLag && time.Now().Before(deadline) {
		for _, l := range logs {
			if !isDue(l) {
				continue
			}
			if err := r.extendIndex(l); err != nil {
				return err
			}
		}
		r.indexesLag = slices.ContainsFunc(logs, isDue)
	}
	r.indexesDue = map[string]history.Pos{}
	for _, l := range logs {
		r.book.ExpireIndex(l.Replica, l.Expired)
		r.indexesDue[l.Replica] = r.indexOf(l).Due(l.Expired)
	}
	return nil
}

func (r *sweptRoom) extendIndex(l *timeline.Log) error {
	index := r.indexOf(l)
	r.book.Indexes[l.Replica] = index
	err := index.Extend(l, r.book.IndexShelf(r.ctx, l.Replica))
	if errors.Is(err, marks.ErrUnusable) && !errors.Is(err, marks.ErrOutOfReach) { // it is made again, and the pass's work stays
		r.book.DropIndex(l.Replica)
		return nil
	}
	return err
}

// owesAnIndex reports whether a log has been followed to where its index is due.
func (r *sweptRoom) owesAnIndex() bool {
	return slices.ContainsFunc(r.logs, func(s source.Sequel) bool {
		due := r.indexesDue[s.Replica]
		return due > 0 && s.From > due
	})
}
