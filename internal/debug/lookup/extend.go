package lookup

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	mostReaders = 16
	// turn is how many positions are read of one log before the next. A block holds every log, so it is decoded once.
	turn = 2048
)

// Growth is an index that is to be extended, with its log and its shelf.
type Growth struct {
	Index *Index
	Log   *timeline.Log
	Shelf Shelf
}

// draft is a copy of an index, whose new runs and lists are in memory alone. Most are merged away before they are stored.
type draft struct {
	Index
	log     *timeline.Log
	shelf   Shelf
	rows    map[Run][]row
	planned history.Pos // the end of the last segment that has been given to a reader
}

// Extend adds whole segments to the indexes of some of a room's logs: the next few, and more until a deadline.
// After an error the indexes are as they were.
func Extend(growths []Growth, deadline time.Time) error {
	drafts := make([]*draft, len(growths))
	for i, g := range growths {
		d := &draft{Index: *g.Index, log: g.Log, shelf: g.Shelf, rows: map[Run][]row{}}
		d.Runs, d.planned = slices.Clone(d.Runs), max(d.Through, g.Log.Expired/d.Segment*d.Segment)
		d.Ledger.expire(g.Log.Expired)
		drafts[i] = d
	}
	if err := fill(drafts, deadline); err != nil {
		return err
	}
	for _, d := range drafts {
		if err := d.store(); err != nil {
			return err
		}
	}
	for i, g := range growths {
		old := g.Index.inUse()
		*g.Index = drafts[i].Index
		g.Index.deleteRetired(g.Shelf)
		g.Index.retire(old)
	}
	return nil
}

// fill reads a batch of segments while it adds the one before. Each of a batch's rounds has a segment, or nil, for each draft.
func fill(drafts []*draft, deadline time.Time) error {
	var read [][]*segment
	for first := true; first || len(read) > 0; first = false {
		var work errgroup.Group
		for i, d := range drafts {
			work.Go(func() error { return d.addAll(read, i) })
		}
		var next [][]*segment
		inTime := first || time.Now().Before(deadline)
		for inTime && len(next) < min(runtime.GOMAXPROCS(0), mostReaders) && slices.ContainsFunc(drafts, (*draft).hasMore) {
			round, ranges := make([]*segment, len(drafts)), plan(drafts)
			next = append(next, round)
			work.Go(func() error { return readRound(round, drafts, ranges) })
		}
		if err := work.Wait(); err != nil {
			return err
		}
		read = next
	}
	return nil
}

func (d *draft) hasMore() bool { return d.planned+d.Segment <= d.log.End }

// plan returns the range of each draft's next segment, or zero.
func plan(drafts []*draft) []history.Interval {
	ranges := make([]history.Interval, len(drafts))
	for i, d := range drafts {
		if d.hasMore() {
			ranges[i] = history.Interval{From: max(d.planned, d.log.Expired) + 1, To: d.planned + d.Segment}
			d.planned += d.Segment
		}
	}
	return ranges
}

func readRound(round []*segment, drafts []*draft, ranges []history.Interval) (err error) {
	var open []*segment
	for i, d := range drafts {
		if ranges[i].To == 0 {
			continue
		}
		round[i], err = newSegment(d.log, ranges[i].From, ranges[i].To, fingerprintBits(d.Segment))
		if err != nil {
			return err
		}
		open = append(open, round[i])
	}
	for len(open) > 0 {
		for _, s := range open {
			if err := s.readOn(turn); err != nil {
				return err
			}
		}
		open = slices.DeleteFunc(open, func(s *segment) bool { return s.read == s.to })
	}
	return nil
}

// addAll adds the i-th segment of each round.
func (d *draft) addAll(rounds [][]*segment, i int) error {
	if err := d.Ledger.load(d.shelf); err != nil {
		return err
	}
	for _, round := range rounds {
		s := round[i]
		if s == nil {
			break
		}
		if s.from > d.Through+1 {
			d.Unread = s.from - 1
		}
		d.Through = s.to
		d.Ledger.settle(s, s.uses, d.Ledger.find)
		d.Ledger.addValues(s)
		if err := d.addRun(Run{From: s.to + 1 - d.Segment, Earliest: s.earliest, Latest: s.latest, Traits: s.traits}, s.terms); err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) store() (err error) {
	for i, run := range d.Runs {
		for number, terms := range d.rows[run] {
			d.Runs[i].Version, err = d.shelf.Put(run.ref(number).Key, terms.encode())
			if err != nil {
				return err
			}
		}
	}
	for _, list := range d.Ledger.Lists {
		if list.Version != 0 {
			continue
		}
		if err := list.store(d.shelf); err != nil {
			return err
		}
	}
	return nil
}
