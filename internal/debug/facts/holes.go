package facts

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// HoleGrace is how long a hole at a live end must last to be listed, since the event may only be late.
const HoleGrace = scope.Grace

// Lack is an event that one side of a split had gone on without. If it only came late, there is no split.
type Lack struct {
	Side int
	Dot  history.Dot
	// Shown is that side's record which shows the hole, and held the other's which shows the event.
	Shown, held history.Place
}

// Hole gives it in package silence's form.
func (l Lack) Hole() silence.Hole { return silence.Hole{Event: l.Dot, Shown: l.Shown, Held: l.held} }

// Lacks returns a skip's event or, of those by which the cuts of two own hashes differ, each origin's first and last.
func (f *Facts) Lacks(s *judge.Split) (lacks []Lack, err error) {
	if s.Kind == judge.Skip {
		return []Lack{{s.Side, f.Origins.Dot(s.ID), s.At[s.Side], s.At[1-s.Side]}}, nil
	}
	if s.Kind != judge.OwnDrift || s.Lacking == [2]bool{} || f.Extent.HasExpired(s.At[0]) || f.Extent.HasExpired(s.At[1]) {
		return nil, nil
	}
	var cuts [2]*history.Cut
	for side, at := range s.At {
		if cuts[side], err = f.Extent.CutAt(at.Replica, at.Pos); err != nil {
			return nil, err
		}
	}
	for side, cut := range cuts {
		events := cuts[1-side].Without(cut)
		for _, dot := range slices.AppendSeq(slices.Collect(events.Tops()), events.Firsts()) {
			if events.Has(dot) {
				lacks = append(lacks, Lack{side, dot, s.At[side], s.At[1-side]})
			}
		}
	}
	return lacks, nil
}

// PastSeal returns the rest of the sealed logs that end while a lineage's hole is young, or nothing.
// In an idle log only a sweeper can have seen it last.
func (f *Facts) PastSeal(e *End, l Lack) (missing []source.Missing, _ error) {
	if !slices.ContainsFunc(f.Extent.Room.Logs, func(l *timeline.Log) bool { return l.Tail == source.Sealed }) {
		return nil, nil
	}
	logs, err := f.GoesOnIn(e, source.Sealed)
	if len(logs) == 0 || err != nil {
		return nil, err
	}
	if f.hasLasted(l) {
		return nil, nil
	}
	shown, err := f.Retained(l.Shown)
	if shown == nil {
		return nil, err
	}
	lasted, err := scope.ProvedAge(shown, shown.Log.End)
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		age := lasted
		if log != shown.Log && age < HoleGrace { // it inherited the hole, and two clocks prove no age
			if age, err = ageOfLastLife(log); err != nil {
				return nil, err
			}
		}
		if age < HoleGrace || log.Time.Sub(TimeOf(shown)) < HoleGrace {
			missing = append(missing, scope.Tail(log, 0))
		}
	}
	return missing, nil
}

// PastExport returns the rest of an export's log if a lineage's hole was young when the file was made, or nothing.
func (f *Facts) PastExport(e *End, l Lack) (missing []source.Missing, _ error) {
	w := f.Extent.Room.Window
	if w == nil || !w.Until.IsZero() || w.Through.IsZero() {
		return nil, nil
	}
	if left, err := f.Youth(l); left <= 0 || err != nil {
		return nil, err
	}
	if loaded, err := f.hasSinceLoaded(e, l.Dot); loaded || err != nil {
		return nil, err
	}
	logs, err := f.GoesOnIn(e, source.Excerpt)
	for _, log := range logs {
		if !scope.Overdue(log).Has(l.Dot) {
			missing = append(missing, scope.UnflushedFrom(log.Replica, log.End+1))
		}
	}
	return missing, err
}

// hasSinceLoaded reports whether a snapshot has brought an event to a lineage's replica, so that it is no longer on its way.
func (f *Facts) hasSinceLoaded(e *End, dot history.Dot) (bool, error) {
	lives := f.Extent.Of(e.Life.Begins.Replica)
	last := lives[len(lives)-1]
	if last == e.Life || last.Restarts() {
		return false, nil
	}
	first, err := last.First()
	return err == nil && first.Cut.Has(dot), err
}

// GoesOnIn returns the logs with some kind of tail in which a lineage's replica may yet apply an event.
func (f *Facts) GoesOnIn(e *End, tail source.Tail) ([]*timeline.Log, error) {
	if e.Life.Log.Tail == tail {
		return []*timeline.Log{e.Life.Log}, nil
	} else if !f.EndsEarly() && f.StaysAt(e) {
		return nil, nil
	}
	logs, err := f.Sequel().Logs(e.Life)
	return slices.DeleteFunc(logs, func(l *timeline.Log) bool { return l.Tail != tail }), err
}

// Sequel follows the replicas on, with what the pass has read of them. A gap on the way refuses a bound, but not a page.
func (f *Facts) Sequel() *scope.Sequel {
	s := &scope.Sequel{Forest: f.Extent.Forest, PastGaps: len(f.States) > 0, Read: f.Read}
	if hadAPass := f.Read != nil; hadAPass && f.EndsEarly() { // which lineages are in use in the range says nothing of who stayed
		s.Stays = f.Extent.Roster.StaysListed
	}
	return s
}

// readings returns what the pass's last cuts say of the lives that led to them.
func (x *Extent) readings(cuts map[history.Place]*history.Cut) map[*lineage.Life]scope.Reading {
	read := map[*lineage.Life]scope.Reading{}
	for at, cut := range cuts {
		for life, pos := x.At(at), at.Pos; life != nil && read[life].Through < pos; life, pos = life.Source, life.From.Pos {
			read[life] = scope.Reading{Through: pos, Cut: cut}
		}
	}
	return read
}

// Hole says since when, by a sweeper's clock, a live log has shown the events that it seems to have skipped up to some place.
type Hole struct {
	At    history.Place
	Since time.Time
	// Through is where the log ended once the grace was over, on its recorder's word.
	Through history.Place `json:",omitzero"`
	Lasted  bool          `json:",omitempty"` // the pass has read that far
}

// SealedBetween reports whether a log was sealed between one record and a later one.
func (x *Extent) SealedBetween(at history.Place, later history.Pos) bool {
	l, err := x.Log(at.Replica)
	return err == nil && slices.ContainsFunc(l.Seals, func(seal history.Pos) bool { return at.Pos <= seal && seal < later })
}
