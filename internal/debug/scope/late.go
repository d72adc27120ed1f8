package scope

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A range may end between an event and its parent. Only what follows says whether the parent was skipped, or came late.
//
// It came late if the replica applies it by a record of its own, after any restarts, rollbacks and moves whose
// snapshots lack it. A snapshot lacks what its lineage has no record of, whatever its cut claims: a plain
// version vector has no holes. So that may take reading the rest of a log.

// Grace is how long a hole at the end of a log must last to be taken for a skip.
const Grace = 10 * time.Second

// Sequel follows replicas past a point at which they lack some events. It is not safe for concurrent use.
type Sequel struct {
	*lineage.Forest
	// PastGaps takes a log to have gone on through its gaps with no restore.
	PastGaps bool
	// Stays, which is optional, says that a log's replica is known not to have moved, whoever has loaded its state.
	Stays func(*timeline.Log) (bool, error)
	// Read, which is optional, saves reading some lives again.
	Read map[*lineage.Life]Reading

	claims map[*lineage.Life]*history.Cut // what its restore claims, and its lineage has no record of
	never  map[*lineage.Life]*history.Cut // events that it was read to its end for
}

// Reading says that through a position of some life, its lineage has applied nothing outside a cut.
type Reading struct {
	Through history.Pos
	Cut     *history.Cut
}

// Holes returns the events that a life has heard of at a position, and its lineage hasn't applied.
func (s *Sequel) Holes(life *lineage.Life, pos history.Pos) (*history.Cut, error) {
	at, err := life.Log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	return s.unapplied(life, pos, at.Cut, at.Cut.Filled())
}

// Late returns those of them that it goes on to apply.
func (s *Sequel) Late(life *lineage.Life, pos history.Pos) (*history.Cut, error) {
	holes, err := s.Holes(life, pos)
	if err != nil {
		return nil, err
	}
	return s.Applies(life, holes)
}

// Applies returns those of the events that a life lacks at some point which it goes on to apply, or its replica does after a restore or a move that didn't bring them.
func (s *Sequel) Applies(life *lineage.Life, holes *history.Cut) (*history.Cut, error) {
	late := history.NewCut(holes.Origins())
	err := s.follow(life, holes, func(_ *lineage.Life, before, after *history.Cut) (bool, error) {
		late = late.Union(before.Without(after))
		return !late.Contains(holes), nil
	})
	return late, err
}

// ReplacedWithout returns the lives that go on from one's last state, itself included, and that another state replaces while they lack an event.
func (s *Sequel) ReplacedWithout(from *lineage.Life, dot history.Dot) (lives []*lineage.Life, _ error) {
	hole := history.NewCut(s.Room.Origins)
	hole.Add(dot)
	err := s.follow(from, hole, func(life *lineage.Life, _, lacking *history.Cut) (bool, error) {
		if lacking.Size() > 0 && life.Replaced && life.Restart() == nil && life.Through(life.End, from.Begins) {
			lives = append(lives, life)
		}
		return true, nil
	})
	return lives, err
}

// follow visits each life in which a replica goes on without some events, with those that it lacks before and after, until told to stop.
func (s *Sequel) follow(life *lineage.Life, holes *history.Cut, visit func(life *lineage.Life, before, after *history.Cut) (more bool, _ error)) error {
	type stage struct {
		*lineage.Life
		holes    *history.Cut
		inherits bool // it goes on from the state that lacked them
	}
	seen := map[*lineage.Life]bool{}
	for stages := []stage{{life, holes, true}}; len(stages) > 0; stages = stages[1:] {
		life, before := stages[0].Life, stages[0].holes
		if seen[life] || before.Size() == 0 {
			continue
		}
		seen[life] = true
		first, err := life.First()
		if err == nil && !stages[0].inherits {
			before, err = s.unapplied(life, life.Base, first.Cut, before)
		}
		if err != nil {
			return err
		} else if before.Size() == 0 {
			continue
		}
		last, err := life.Last()
		if err != nil {
			return err
		}
		claimed, err := s.unrecorded(life, life.End, before.Intersect(first.Cut))
		if err != nil {
			return err
		}
		after := before.Without(last.Cut).Union(claimed)
		if more, err := visit(life, before, after); !more || err != nil {
			return err
		} else if after.Size() == 0 {
			continue
		}
		onward, stated, err := s.onward(life)
		if err != nil {
			return err
		}
		for _, next := range onward {
			stages = append(stages, stage{next, after, stated || next.Source == life || next.Log != life.Log})
		}
	}
	return nil
}

// onward is Life.Onward, or the life after a gap. If that begins with a check, its cut may claim an event that has yet to come.
func (s *Sequel) onward(life *lineage.Life) (lives []*lineage.Life, stated bool, _ error) {
	if later := s.after(life); s.PastGaps && len(later) > 0 {
		if later[0].Start != timeline.Restored {
			return later[:1], false, nil
		} else if e, err := life.Log.At(later[0].Base); err != nil || e.Kind == history.Check {
			return later[:1], true, err
		}
	}
	lives, err := life.Onward()
	moves := func(next *lineage.Life) bool { return next.Log != life.Log }
	if err == nil && s.Stays != nil && life.End == life.Log.End && slices.ContainsFunc(lives, moves) {
		if stays, err := s.Stays(life.Log); stays || err != nil {
			return nil, false, err
		}
	}
	return lives, false, err
}

// after returns the later lives of a life's log.
func (s *Sequel) after(life *lineage.Life) []*lineage.Life {
	own := s.Of(life.Begins.Replica)
	i, _ := slices.BinarySearchFunc(own, life.Base+1, func(l *lineage.Life, base history.Pos) int { return cmp.Compare(l.Base, base) })
	return own[i:]
}

// unapplied returns those of some events that a lineage lacks at a position, where its log has some cut.
func (s *Sequel) unapplied(life *lineage.Life, pos history.Pos, cut, events *history.Cut) (*history.Cut, error) {
	claimed, err := s.claimed(life, events)
	if err == nil {
		claimed, err = s.unrecorded(life, pos, claimed)
	}
	if err != nil {
		return nil, err
	}
	return events.Without(cut).Union(claimed), nil
}

// claimed returns those of some events that a life's restore claims, though its source hadn't applied them.
func (s *Sequel) claimed(life *lineage.Life, events *history.Cut) (*history.Cut, error) {
	if claims := s.claims[life]; claims != nil {
		return claims.Intersect(events), nil
	}
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	asked := events.Intersect(first.Cut)
	if life.Source == nil || asked.Size() == 0 {
		return history.NewCut(events.Origins()), nil
	}
	taken, err := life.Source.Log.ProgressAt(life.From.Pos)
	if err != nil {
		return nil, err
	}
	claims, err := s.unapplied(life.Source, life.From.Pos, taken.Cut, asked)
	if err == nil && asked.Contains(first.Cut) {
		remember(&s.claims, life, claims)
	}
	return claims, err
}

func remember(cuts *map[*lineage.Life]*history.Cut, life *lineage.Life, events *history.Cut) {
	if *cuts == nil {
		*cuts = map[*lineage.Life]*history.Cut{}
	} else if known := (*cuts)[life]; known != nil {
		events = events.Union(known)
	}
	(*cuts)[life] = events
}

// unrecorded returns those of some events that a life has no record of, through a position.
func (s *Sequel) unrecorded(life *lineage.Life, through history.Pos, events *history.Cut) (*history.Cut, error) {
	if never := s.never[life]; events.Size() == 0 || never != nil && never.Contains(events) {
		return events, nil
	}
	found := history.NewCut(events.Origins())
	seek := func(sought *history.Cut, from, to history.Pos) error {
		left := sought.CountOutside(found)
		if left == 0 || from > to {
			return nil
		}
		for e, err := range life.Log.Scan(from, to) {
			if err != nil {
				return err
			} else if e.Kind == history.Event && sought.Has(e.Dot) && found.Add(e.Dot) {
				if left--; left == 0 {
					break
				}
			}
		}
		return nil
	}
	read, known := s.Read[life]
	if !known {
		read = Reading{life.Base, events}
	}
	err := seek(events.Intersect(read.Cut), life.Base+1, min(read.Through, through))
	if err == nil {
		err = seek(events, read.Through+1, through)
	}
	if events = events.Without(found); err == nil && through == life.End {
		remember(&s.never, life, events)
	}
	return events, err
}

// Logs returns the logs at whose ends a life's replica may go on, under any name.
func (s *Sequel) Logs(life *lineage.Life) (logs []*timeline.Log, _ error) {
	seen := map[*lineage.Life]bool{life: true}
	for lives := []*lineage.Life{life}; len(lives) > 0; lives = lives[1:] {
		if life := lives[0]; life.End == life.Log.End {
			logs = append(logs, life.Log)
		}
		onward, err := lives[0].Onward()
		if err != nil {
			return nil, err
		}
		for _, next := range onward {
			if !seen[next] {
				seen[next], lives = true, append(lives, next)
			}
		}
	}
	return logs, nil
}

// MayHold returns a missing range in which a life's replica may have gone on to apply an event that its records never do, or nothing.
// A gap is passed over only if the event is still lacking after it, and no later life applies it.
func (s *Sequel) MayHold(life *lineage.Life, dot history.Dot) (missing []source.Missing, err error) {
	hole := history.NewCut(s.Room.Origins)
	hole.Add(dot)
	var crossed []source.Missing // the last gap that was passed over
	for lives := []*lineage.Life{life}; len(lives) > 0 && len(missing) == 0 && err == nil; lives = lives[1:] {
		err = s.follow(lives[0], hole, func(life *lineage.Life, _, lacking *history.Cut) (bool, error) {
			l := life.Log
			if lacking.Size() == 0 && crossed != nil {
				missing = crossed
			} else if life.End == l.End && (l.Tail == source.Silent || l.Tail == source.Unreachable) {
				missing = []source.Missing{Tail(l, 0)}
			} else if gap := l.Lacks(life.End+1, life.End+1); len(gap) > 0 && !life.Replaced {
				if next, err := s.stillLacks(life, dot); err != nil {
					return false, err
				} else if next == nil {
					missing = gap
				} else if !slices.Contains(lives, next) {
					lives, crossed = append(lives, next), gap
				}
			}
			return len(missing) == 0, nil
		})
	}
	return missing, err
}

// stillLacks returns the life whose check shows that an event hadn't come in the gap after another, and that never applies it, or nil.
func (s *Sequel) stillLacks(life *lineage.Life, dot history.Dot) (*lineage.Life, error) {
	later := s.after(life)
	i := slices.IndexFunc(later, func(next *lineage.Life) bool { return next.Start == timeline.Restored })
	if i < 0 {
		return nil, nil
	}
	stated, err := life.Log.At(later[i].Base)
	if err != nil {
		return nil, err
	}
	first, err := later[i].First()
	if err != nil {
		return nil, err
	}
	last, err := later[i].Last()
	if err != nil || stated.Kind != history.Check || !first.Cut.Reaches(dot) || last.Cut.Has(dot) {
		return nil, err
	}
	return later[i], nil
}
