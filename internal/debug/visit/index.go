package visit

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

// The sweeper indexes long logs as far as its pass has come. With no index, each search for a cold key reads all the history.

const (
	// segmentRounds is the length of an index's segments, in rounds of the pass.
	segmentRounds = 4
	// backlogSegments is how many are indexed at a time in a backlog, since each time may store every key's value again.
	backlogSegments = 256
	// logsAtOnce is the most whose indexes one visit extends.
	logsAtOnce = 8
)

// indexing is how far a room's indexes have come.
type indexing struct {
	indexesDue map[string]history.Pos // by replica, as in lookup.Index.Due
	// leads are by replica too. Each has taken the records through its log's anchor in the book.
	leads map[string]*lookup.Lead
	// indexesLag says that a visit had no time for all that was due.
	indexesLag bool
	// unindexed says that a visit began with much still to index. A full listing would search all that for each cold key.
	unindexed bool
}

// indexOf returns a log's index, or a new one.
func (r *room) indexOf(l *timeline.Log) *lookup.Index {
	if index := r.book().Indexes[l.Replica]; index != nil {
		return index
	}
	return lookup.New(history.Pos(segmentRounds * r.pace))
}

// skim extends the preludes and, if they are stored, the indexes.
func (r *room) skim(behind, indexes bool, deadline time.Time) error {
	through := r.passed(behind)
	lagsFar := slices.ContainsFunc(r.openLogs(), func(l *timeline.Log) bool {
		index := r.indexOf(l)
		return through(l) >= index.Due(l.Expired)+backlogSegments*index.Segment
	})
	r.unindexed = lagsFar && indexes
	if err := r.catchUpLeads(behind); err != nil {
		return err
	}
	if lagsFar {
		deadline = time.Now().Add(sweepSlice) // the pass may have used it up
	} else if behind {
		return nil
	}
	if indexes {
		if err := r.extendIndexes(behind, deadline); err != nil {
			return err
		}
	}
	return r.extendPreludes(behind)
}

// extendIndexes adds the segments that are due, until a deadline.
func (r *room) extendIndexes(behind bool, deadline time.Time) error {
	logs, through := r.openLogs(), r.passed(behind)
	isDue := func(l *timeline.Log) bool { return through(l) >= r.indexOf(l).Due(l.Expired) }
	var due []lookup.Growth
	for _, l := range logs {
		if isDue(l) && len(due) < logsAtOnce {
			r.book().Indexes[l.Replica] = r.indexOf(l)
			due = append(due, lookup.Growth{Index: r.indexOf(l), Log: l, To: through(l), Shelf: r.book().IndexShelf(r.ctx, l.Replica), Lead: r.leads[l.Replica]})
		}
	}
	switch err := lookup.Extend(due, deadline, r.book().PreludesBulk(r.ctx, r.duePreludes(), through)); {
	case errors.Is(err, marks.ErrUnusable) && !errors.Is(err, marks.ErrOutOfReach): // they are made again, and the pass's work stays
		for _, growth := range due {
			r.book().DropIndex(growth.Log.Replica)
		}
		r.leads = nil
	case err != nil:
		return err
	case !behind:
		if err := r.beginLeads(due); err != nil {
			return err
		}
	}
	r.indexesLag = slices.ContainsFunc(logs, isDue)
	r.indexesDue = map[string]history.Pos{}
	for _, l := range logs {
		r.book().ExpireIndex(l.Replica, l.Expired)
		r.indexesDue[l.Replica] = r.indexOf(l).Due(l.Expired)
	}
	return nil
}

// owesAnIndex reports whether a log has been followed to where its index is due.
func (r *room) owesAnIndex() bool {
	return slices.ContainsFunc(r.logs, func(s source.Sequel) bool {
		due := r.indexesDue[s.Replica]
		return due > 0 && s.From > due
	})
}
