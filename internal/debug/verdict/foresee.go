package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
)

// foresight fetches, all at once, what a query is likely to ask for step by step:
// the places of its bounds, the sweeper's findings, and the places of those that it
// will name. It only fills caches, so a wrong guess costs bytes and nothing else.
type foresight struct {
	*inquiry
	room      *timeline.Room
	book      *marks.Book
	stretches []*marks.Stretch // between compared replicas
}

// foresee returns at once. The findings that it guesses go to suspects, which has room for them.
func (in *inquiry) foresee(room *timeline.Room, logs []*timeline.Log, suspects chan<- []*examine.Finding) {
	f := foresight{inquiry: in, room: room, book: in.book}
	compared := func(replica string) bool {
		return slices.ContainsFunc(logs, func(l *timeline.Log) bool { return l.Replica == replica })
	}
	for _, s := range in.book.Stretches {
		if compared(s.Replicas[0]) && compared(s.Replicas[1]) && !s.Empty {
			f.stretches = append(f.stretches, s)
		}
	}
	if len(f.stretches) == 0 {
		suspects <- nil
		return
	}
	if near, err := marks.ReadProgress(room.Origins, f.stretches[0].Progress[0]); err == nil {
		room.NoteSpacing(near)
	}
	for _, s := range f.stretches {
		if len(s.Pages) <= eagerPages {
			in.book.ExpectPages(in.ctx, s.Pages)
		}
	}
	until := make(chan history.Pos, 1)
	go func() { until <- f.bound(logs, timeline.Bound{}, in.Until, history.MaxPos) }()
	go func() { suspects <- f.culprits(f.bound(logs, in.Since, timeline.Bound{}, 0), <-until) }()
}

// bound approaches whichever of two bounds is set, and returns about where that lies.
func (f foresight) bound(logs []*timeline.Log, since, until Bound, unset history.Pos) history.Pos {
	if since.IsZero() && until.IsZero() {
		return unset
	}
	pos := since.Pos + until.Pos
	if since.Replica+until.Replica == "" {
		for _, l := range logs[1:] {
			go l.Extent(since, until) //nolint:errcheck // the query asks again
		}
		from, to, err := logs[0].Extent(since, until)
		if pos = from; since.IsZero() {
			pos = to
		}
		if err != nil {
			return unset
		}
	}
	f.room.Approach(pos)
	for _, s := range f.stretches {
		f.book.ExpectBoundaries(f.ctx, s, pos)
	}
	return pos
}

// culprits approaches the range's first finding, and if that heals, the first that lasts.
// Where the range has none, that is one from before it.
func (f foresight) culprits(since, until history.Pos) []*examine.Finding {
	clock := func(pos history.Pos) examine.Clock {
		return min(examine.Boundary{From: [2]history.Pos{pos, pos}}.Clock(), examine.Never-1)
	}
	var pages []marks.Page
	for _, s := range f.stretches {
		if i := slices.IndexFunc(s.Pages, func(p marks.Page) bool { return p.Last >= clock(since) }); i >= 0 {
			pages = append(pages, s.Pages[i])
		} else if len(s.Pages) > 0 {
			pages = append(pages, s.Pages[0])
		}
	}
	f.book.ExpectPages(f.ctx, pages)
	var findings []*examine.Finding
	for _, page := range pages {
		more, _ := f.book.Findings(f.ctx, page)
		findings = append(findings, more...)
	}
	slices.SortFunc(findings, (*examine.Finding).Compare)
	approachFirst := func(from, to history.Pos, lastingAt examine.Clock) *examine.Finding {
		for _, found := range findings {
			if found.Standing == examine.Firm && from <= found.Rank.Pos && found.Rank.Pos <= to && found.HealedAt() >= lastingAt {
				f.room.Approach(found.Rank.Pos)
				return found
			}
		}
		return nil
	}
	first := approachFirst(since, until, 0)
	if first == nil {
		first = approachFirst(0, since, clock(since))
	}
	return []*examine.Finding{first, approachFirst(since, until, clock(until))}
}

// foreseePlaces starts to look for the suspects' events on each log. Some suspects may be nil.
func foreseePlaces(logs []*log, suspects []*examine.Finding) {
	for _, f := range suspects {
		if f == nil || f.ID.Seq == 0 || f.Kind == examine.Skipped {
			continue
		}
		for _, l := range logs {
			for _, life := range l.lives {
				if life.Base >= f.Rank.Pos || life.End < f.Rank.Pos {
					continue
				}
				if life.ExpectEvent(f.ID, f.Rank.Pos, false); f.After.Seq > 0 {
					life.ExpectEvent(f.After, f.At[f.Side], true)
				}
			}
		}
	}
}
