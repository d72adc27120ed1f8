package verdict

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

// holeGrace is how long a hole at a live end must last to be listed, since the event may only be late.
const holeGrace = scope.Grace

// lack is an event that one side of a split had gone on without. If it only came late, there is no split.
type lack struct {
	side int
	dot  history.Dot
	// shown is that side's record which shows the hole, and held the other's which shows the event.
	shown, held history.Place
}

func (l lack) hole() silence.Hole { return silence.Hole{Event: l.dot, Shown: l.shown, Held: l.held} }

// lacks returns a skip's event or, of those by which the cuts of two own hashes differ, each origin's first and last.
func (f *facts) lacks(s *judge.Split) (lacks []lack, err error) {
	if s.Kind == judge.Skip {
		return []lack{{s.Side, f.origins.Dot(s.ID), s.At[s.Side], s.At[1-s.Side]}}, nil
	}
	if s.Kind != judge.OwnDrift || s.Lacking == [2]bool{} || f.extent.expired(s.At[0]) || f.extent.expired(s.At[1]) {
		return nil, nil
	}
	var cuts [2]*history.Cut
	for side, at := range s.At {
		if cuts[side], err = f.extent.cutAt(at.Replica, at.Pos); err != nil {
			return nil, err
		}
	}
	for side, cut := range cuts {
		events := cuts[1-side].Without(cut)
		for _, dot := range slices.AppendSeq(slices.Collect(events.Tops()), events.Firsts()) {
			if events.Has(dot) {
				lacks = append(lacks, lack{side, dot, s.At[side], s.At[1-side]})
			}
		}
	}
	return lacks, nil
}

// youth returns how much of holeGrace a hole isn't known to have lasted, by its own log or on a sweeper's word. No two clocks are compared.
func (f *facts) youth(l lack) (time.Duration, error) {
	if f.hasLasted(l) {
		return 0, nil
	}
	shown, err := f.retained(l.shown)
	if shown == nil {
		return 0, err
	}
	lasted, err := scope.ProvedAge(shown, shown.Log.End)
	return holeGrace - lasted, err
}

// hasLasted reports whether a sweeper saw a hole outlast its grace.
func (f *facts) hasLasted(l lack) bool {
	if f.lasted == nil {
		f.lasted = map[string]history.Pos{}
		for _, h := range readListed(f.book.Listing).Holes {
			if h.Lasted {
				f.lasted[h.At.Replica] = max(f.lasted[h.At.Replica], h.At.Pos)
			}
		}
	}
	return l.shown.Pos <= f.lasted[l.shown.Replica]
}

// pastSeal returns the rest of the sealed logs that end while a lineage's hole is young, or nothing.
// In an idle log only a sweeper can have seen it last.
func (f *facts) pastSeal(e *end, l lack) (missing []source.Missing, _ error) {
	if !slices.ContainsFunc(f.extent.Room.Logs, func(l *timeline.Log) bool { return l.Tail == source.Sealed }) {
		return nil, nil
	}
	logs, err := f.goesOnIn(e, source.Sealed)
	if len(logs) == 0 || err != nil {
		return nil, err
	}
	if f.hasLasted(l) {
		return nil, nil
	}
	shown, err := f.retained(l.shown)
	if shown == nil {
		return nil, err
	}
	lasted, err := scope.ProvedAge(shown, shown.Log.End)
	if err != nil {
		return nil, err
	}
	for _, log := range logs {
		age := lasted
		if log != shown.Log && age < holeGrace { // it inherited the hole, and two clocks prove no age
			if age, err = ageOfLastLife(log); err != nil {
				return nil, err
			}
		}
		if age < holeGrace || log.Time.Sub(timeOf(shown)) < holeGrace {
			missing = append(missing, scope.Tail(log, 0))
		}
	}
	return missing, nil
}

// ageOfLastLife returns how long a log is proved to have gone on from its last restore, up to the grace.
func ageOfLastLife(log *timeline.Log) (time.Duration, error) {
	from := slices.Max(append([]history.Pos{log.Expired + 1}, log.Restores...))
	if from >= log.End {
		return 0, nil
	}
	first, err := log.At(from)
	if err != nil {
		return 0, err
	}
	return scope.ProvedAge(first, log.End)
}

// pastExport returns the rest of an export's log if a lineage's hole was young when the file was made, or nothing.
func (f *facts) pastExport(e *end, l lack) (missing []source.Missing, _ error) {
	w := f.extent.Room.Window
	if w == nil || !w.Until.IsZero() || w.Through.IsZero() {
		return nil, nil
	}
	if left, err := f.youth(l); left <= 0 || err != nil {
		return nil, err
	}
	if loaded, err := f.hasSinceLoaded(e, l.dot); loaded || err != nil {
		return nil, err
	}
	logs, err := f.goesOnIn(e, source.Excerpt)
	for _, log := range logs {
		if !scope.Overdue(log).Has(l.dot) {
			missing = append(missing, scope.UnflushedFrom(log.Replica, log.End+1))
		}
	}
	return missing, err
}

// hasSinceLoaded reports whether a snapshot has brought an event to a lineage's replica, so that it is no longer on its way.
func (f *facts) hasSinceLoaded(e *end, dot history.Dot) (bool, error) {
	lives := f.extent.Of(e.life.Begins.Replica)
	last := lives[len(lives)-1]
	if last == e.life || last.Restarts() {
		return false, nil
	}
	first, err := last.First()
	return err == nil && first.Cut.Has(dot), err
}

// goesOnIn returns the logs with some kind of tail in which a lineage's replica may yet apply an event.
func (f *facts) goesOnIn(e *end, tail source.Tail) ([]*timeline.Log, error) {
	if e.life.Log.Tail == tail {
		return []*timeline.Log{e.life.Log}, nil
	} else if !f.endsEarly() && f.staysAt(e) {
		return nil, nil
	}
	logs, err := f.sequel().Logs(e.life)
	return slices.DeleteFunc(logs, func(l *timeline.Log) bool { return l.Tail != tail }), err
}

// sequel follows the replicas on, with what the pass has read of them. A gap on the way refuses a bound, but not a page.
func (f *facts) sequel() *scope.Sequel {
	s := &scope.Sequel{Forest: f.extent.Forest, PastGaps: len(f.States) > 0, Read: f.read}
	if hadAPass := f.read != nil; hadAPass && f.endsEarly() { // which lineages are in use in the range says nothing of who stayed
		s.Stays = f.extent.roster.StaysListed
	}
	return s
}

// readings returns what the pass's last cuts say of the lives that led to them.
func (x *extent) readings(cuts map[history.Place]*history.Cut) map[*lineage.Life]scope.Reading {
	read := map[*lineage.Life]scope.Reading{}
	for at, cut := range cuts {
		for life, pos := x.At(at), at.Pos; life != nil && read[life].Through < pos; life, pos = life.Source, life.From.Pos {
			read[life] = scope.Reading{Through: pos, Cut: cut}
		}
	}
	return read
}
