package verdict

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/marks"
)

// Past the marks, a key that differs may be old damage or a new drift, and only
// all the unhealed findings can tell. Where those are very many, it is quicker to
// let the sweeper, which has them in memory, pass the range's end. A range with no
// --until then ends where the sweeper stands, and leaves nothing to examine.

const (
	// crowdedPages is how many pages of findings make that worth a wait.
	crowdedPages = 16
	// The wait is at most about what reading them would take, so a stopped sweeper only doubles that.
	waitPerPage = 2 * time.Millisecond
	bookPoll    = 50 * time.Millisecond
)

// errCrowded says that the query should wait for the sweeper.
var errCrowded = errors.New("the answer depends on very many findings")

// worthAWait reports whether the sweeper may spare the thread its unhealed findings.
func (t *thread) worthAWait() bool {
	return t.in.mayWait && t.Limit == nil && t.partial && len(t.unhealedPages()) > crowdedPages
}

// judgeAfterSweeper gives the verdict on a longer range, if the sweeper passes the end of this one in time.
func (in *inquiry) judgeAfterSweeper() error {
	ends, pages := map[uint64]*history.Cut{}, 0 // by generation
	for _, t := range in.threads {
		if t.worthAWait() {
			end, err := t.End()
			if err != nil {
				return err
			}
			ends[t.saved.Generation], pages = end, pages+len(t.unhealedPages())
		}
	}
	in.mayWait = false
	defer func() { in.endAtMarks = nil }()
	for began, book := time.Now(), in.book; time.Since(began) < time.Duration(pages)*waitPerPage+bookPoll; {
		if err := wait.For(in.ctx, bookPoll); err != nil {
			return err
		}
		newer, err := book.Newer(in.ctx)
		if err != nil {
			break // the wait was only to save time
		} else if newer == nil {
			continue
		}
		book = newer
		if passed := passedEnds(book, ends); len(passed) == len(ends) {
			in.book, in.endAtMarks = book, passed
			head, err := in.src.Head(in.ctx, in.Room)
			if err == nil {
				err = in.measureBeyondBook(head)
			}
			if err != nil {
				return err
			}
			break
		}
	}
	return in.judge()
}

// passedEnds lists the generations whose stretches have passed their cuts.
func passedEnds(book *marks.Book, ends map[uint64]*history.Cut) (passed []uint64) {
	for _, s := range book.Stretches {
		if end := ends[s.Generation]; end != nil {
			if place, err := s.Place(end.Origins()); err == nil && place.Cut().Contains(end) {
				passed = append(passed, s.Generation)
			}
		}
	}
	return passed
}

// endAtMarks ends the thread at the sweeper's place, if the query has waited for that.
func (t *thread) endAtMarks() {
	if slices.Contains(t.in.endAtMarks, t.saved.Generation) {
		t.Limit = t.from.Cut()
	}
}
