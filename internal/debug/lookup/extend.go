package lookup

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Growth is an index that is to be extended, with its log and its shelf.
type Growth struct {
	Index *Index
	Log   *timeline.Log
	Shelf Shelf
	To    history.Pos // no segment ends later
	Lead  *Lead       // optional. Its whole segments are used up.
}

// draft is a copy of an index, whose new runs and lists are in memory alone. Most are merged away before they are stored.
type draft struct {
	Index
	log      *timeline.Log
	shelf    Shelf
	rows     map[Run][]row
	to       history.Pos
	deadline time.Time // after which it takes no more segments
}

// Extend adds whole segments to the indexes of some of a room's logs: the next, and more until a deadline.
// After an error the indexes are as they were. If it adds any, it skims some other ranges on the way, which saves decoding them again.
func Extend(growths []Growth, deadline time.Time, others []timeline.Skimmed) error {
	drafts := make([]*draft, len(growths))
	for i, g := range growths {
		d := &draft{Index: *g.Index, log: g.Log, shelf: g.Shelf, to: g.To, rows: map[Run][]row{}, deadline: deadline}
		d.Runs = slices.Clone(d.Runs)
		d.Ledger.expire(g.Log.Expired)
		if err := d.takeLead(g.Lead); err != nil {
			return err
		}
		drafts[i] = d
	}
	if err := fill(drafts, others); err != nil {
		return err
	}
	for _, d := range drafts {
		if err := d.store(); err != nil {
			return err
		}
	}
	for i, g := range growths {
		old := g.Index.stored()
		drafts[i].Former = g.Index.formerFor(g.Log, drafts[i].Through)
		*g.Index = drafts[i].Index
		g.Index.deleteUnused(old, g.Shelf)
	}
	return nil
}

func fill(drafts []*draft, others []timeline.Skimmed) error {
	bySegment := map[history.Pos][]timeline.Skimmed{}
	for _, d := range drafts {
		from, to := d.nextRange()
		bySegment[d.Segment] = append(bySegment[d.Segment], timeline.Skimmed{Log: d.log, From: from, To: to, Begin: d.begin})
	}
	for segment, ranges := range bySegment {
		if err := timeline.Skim(append(ranges, others...), segment); err != nil {
			return err
		}
		others = nil
	}
	return nil
}

// nextRange takes a long gap in one step: it ends with the segment in which one begins, and the next begins with that in which it ends.
func (d *draft) nextRange() (from, to history.Pos) {
	from, to = max(d.Through, d.log.Expired)+1, d.to/d.Segment*d.Segment
	segmentAt := func(pos history.Pos) history.Pos { return (pos-1)/d.Segment*d.Segment + 1 }
	for _, gap := range d.log.Missing {
		switch {
		case gap.To < from || gap.From > to || gap.To-gap.From < leastSegments*d.Segment:
		case gap.From > from:
			return from, segmentAt(gap.From) + d.Segment - 1
		default:
			from = max(from, segmentAt(min(gap.To, to)))
		}
	}
	return from, to
}

// addition is a segment on its way into a draft.
type addition struct {
	*segment
	into *draft
}

func (d *draft) begin(from, to history.Pos) (timeline.Digest, error) {
	s, err := newSegment(d.log, from, to, fingerprintBits(d.Segment))
	return addition{s, d}, err
}

func (a addition) Deliver() (more bool, _ error) {
	return time.Now().Before(a.into.deadline), a.into.add(a.segment)
}

// add takes the next segment.
func (d *draft) add(s *segment) error {
	if err := d.Ledger.load(d.shelf); err != nil {
		return err
	}
	if d.log.Expired > d.Through {
		d.Unread = d.log.Expired
	}
	d.Through = s.to
	d.Ledger.settle(s, s.uses, d.Ledger.find)
	d.Ledger.addValues(s)
	return d.addRun(Run{From: s.to + 1 - d.Segment, Earliest: s.earliest, Latest: s.latest, Traits: s.traits}, s.terms)
}

func (d *draft) store() (err error) {
	if d.Tie, err = d.log.TieAt(d.Through); err != nil {
		return err
	}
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
