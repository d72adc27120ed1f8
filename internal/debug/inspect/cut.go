package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Point is a replica brought to a cut, which it may never have passed through.
type Point struct {
	replay.AtCut
	Events uint64   // the size of the cut
	Notes  []string // on what the replica's log may lack
	Whole  bool     // it has been read as a whole state, so Hash may lack its log's first

	cut      *history.Cut
	forest   *lineage.Forest
	life     *lineage.Life // that holds the last record which the cut needs
	replayer *replay.Replayer
	guide    *marks.Guide
}

// Match brings logs to the largest cut that they all hold and that lies within every bound.
// A log is read no further than a bound that names it, so a later restore has no part.
// An event that one has skipped is in the cut if its descendants are, or the skip wouldn't show.
// One that only comes late is not.
func Match(logs []*timeline.Log, r *replay.Replayer, within ...source.Bound) ([]*Point, error) {
	return MatchBeside(nil, logs, r, within...)
}

// MatchBeside is Match, given the ends of some closed logs that have gone on where nothing is saved. Their young holes count as late.
func MatchBeside(away []source.Missing, logs []*timeline.Log, r *replay.Replayer, within ...source.Bound) ([]*Point, error) {
	if len(within) == 0 {
		_, until := scope.Defaults(logs[0].Room.Window, source.Bound{}, source.Bound{})
		within = []source.Bound{until}
	}
	names := func(replica string) bool {
		return slices.ContainsFunc(within, func(b source.Bound) bool { return b.Replica == replica })
	}
	queries := make([]scope.Query, len(within))
	for i, bound := range within {
		queries[i].Until = bound
		for _, log := range logs {
			if bound.Replica == "" || bound.Replica == log.Replica || !names(log.Replica) {
				queries[i].Replicas = append(queries[i].Replicas, log.Replica)
			}
		}
	}
	ranges, err := scope.Open(logs[0].Room, queries...)
	if err != nil {
		return nil, err
	}
	points, err := matchWithin(ranges, logs, r, within, away)
	if err != nil {
		return nil, err
	}
	guide := marks.NewGuide(ranges[0].Room)
	for i, p := range points {
		p.guide = guide
		p.Notes, err = notesWithin(ranges, logs[i].Replica)
		if err != nil {
			return nil, err
		}
	}
	return points, nil
}

// notesWithin is runNotes, for the part of a replica's log that lies in all its ranges.
func notesWithin(ranges []*scope.Range, replica string) ([]string, error) {
	log, err := ranges[0].Room.Log(replica)
	if err != nil {
		return nil, err
	}
	last, open := log.End, true
	for _, bounds := range ranges {
		if slices.Contains(bounds.Replicas, replica) {
			part, err := bounds.Alone(log)
			if err != nil {
				return nil, err
			}
			last, open = min(last, part.Last()+pauseAt(bounds.Until)), open && part.Open
		}
	}
	return runNotes(log, 1, last, open), nil
}

// matchWithin is Match, given the range of each bound.
func matchWithin(ranges []*scope.Range, logs []*timeline.Log, r *replay.Replayer, within []source.Bound, away []source.Missing) ([]*Point, error) {
	forest, err := ranges[0].Lineages()
	if err != nil {
		return nil, err
	}
	var cut *history.Cut
	narrow := func(to *history.Cut) {
		if cut == nil {
			cut = to
		} else if to != nil {
			cut = cut.Intersect(to)
		}
	}
	for _, bounds := range ranges {
		if len(bounds.Unread) > 0 {
			return nil, Lacking(bounds.Unread)
		}
		events := bounds.Events
		if owner, unnamed := bounds.Room.Log(bounds.Until.Replica); unnamed == nil && len(logs) > 1 {
			if events, err = bounds.Reach(owner, bounds.Until.Pos); err != nil {
				return nil, err
			}
		}
		narrow(events)
	}
	logs, ends := slices.Clone(logs), make([]history.Pos, len(logs))
	for i := range logs {
		if logs[i], err = forest.Log(logs[i].Replica); err != nil {
			return nil, err
		}
		if ends[i], err = endOf(logs[i], ranges); err != nil {
			return nil, err
		}
		held, err := ranges[0].CutAt(logs[i].Replica, ends[i])
		if len(logs) > 1 && err == nil { // what it has skipped matters only to its peers' states
			held, err = ranges[0].Reach(logs[i], ends[i])
		}
		if narrow(held); err != nil {
			return nil, err
		}
	}
	sequel, seen := &scope.Sequel{Forest: forest}, time.Now()
	for i := 0; i < len(logs) && len(logs) > 1; i++ {
		isAway := slices.ContainsFunc(away, func(m source.Missing) bool { return m.Replica == logs[i].Replica })
		if cut, err = withoutLate(cut, sequel, logs[i], ends[i], seen, isAway); err != nil {
			return nil, err
		}
	}
	// After a gap a log's own records still say what it held at each of them, but not with which events.
	if life := forest.At(history.Place{Replica: logs[0].Replica, Pos: ends[0]}); len(logs) == 1 && life != nil && life.FollowsGap() &&
		!slices.ContainsFunc(within, func(b source.Bound) bool { return b.Replica != "" && b.Replica != logs[0].Replica }) {
		p, err := along(forest, life, ends[0], life, cut, r, recallIn(forest))
		return []*Point{p}, err
	}
	return bringAll(forest, logs, ends, cut, r, recallIn(forest))
}

// withoutLate takes from a cut the events that a log lacks at a position, and goes on to apply.
func withoutLate(cut *history.Cut, sequel *scope.Sequel, log *timeline.Log, pos history.Pos, seen time.Time, isAway bool) (*history.Cut, error) {
	life := sequel.At(history.Place{Replica: log.Replica, Pos: pos})
	if life == nil {
		return cut, nil
	}
	at, err := log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	named := at.Cut.Filled() // the cut's other events are known to be skipped only by older records, or by its peers'
	late, err := sequel.Late(life, pos)
	if err != nil {
		return nil, err
	}
	lateUnnamed, err := sequel.Applies(life, cut.Without(named))
	if err != nil {
		return nil, err
	}
	cut = cut.Without(late).Without(lateUnnamed)
	came, err := scope.AwaitParents(log, cut, seen)
	if isAway && err == nil {
		var young *history.Cut
		if young, err = scope.ClosedInYoungHoles(log); young != nil {
			came = young
		}
	}
	if err != nil {
		return nil, err
	}
	if late.Size() > 0 || came.Size() > 0 { // a late parent's own ancestors may be on their way too
		cut = cut.Intersect(named)
	}
	return cut.Without(came), nil
}

// endOf returns the position from which a log is brought to the cut, unless a missing range might move that.
func endOf(log *timeline.Log, ranges []*scope.Range) (history.Pos, error) {
	end := log.End
	for _, bounds := range ranges {
		if !slices.Contains(bounds.Replicas, log.Replica) {
			continue
		}
		part, err := bounds.Alone(log)
		if err != nil {
			return 0, err
		}
		last := part.Last()
		if missing := slices.DeleteFunc(part.Missing, func(m source.Missing) bool { return m.To != 0 && m.To < last }); len(missing) > 0 {
			return 0, Lacking(missing)
		}
		if bounds.Events != nil { // it may have got the rest with a later snapshot
			held, err := bounds.CutAt(log.Replica, max(last, log.Expired))
			if err != nil {
				return 0, err
			} else if !held.Contains(bounds.Events) {
				if last, err = bounds.Completing(log, bounds.Events, last); err != nil {
					return 0, err
				} else if last == 0 {
					continue
				}
			}
		}
		end = min(end, last)
	}
	return end, nil
}

func bringAll(forest *lineage.Forest, logs []*timeline.Log, ends []history.Pos, cut *history.Cut, r *replay.Replayer, recall replay.Recall) ([]*Point, error) {
	points := make([]*Point, len(logs))
	for i, log := range logs {
		var err error
		if points[i], err = bring(forest, log, ends[i], cut, r, recall); err != nil {
			return nil, err
		}
	}
	return points, nil
}

// unreachableError says that no lineage of a replica passes around a cut.
type unreachableError struct{ replica, why string }

func (e unreachableError) Error() string {
	return fmt.Sprintf("replica %q can't be brought to that cut: %s", e.replica, e.why)
}

// bring finds a log's state at a cut, in the last of its lineages up to end that passes around it.
func bring(forest *lineage.Forest, log *timeline.Log, end history.Pos, cut *history.Cut, r *replay.Replayer, recall replay.Recall) (*Point, error) {
	if err := Lacking(log.Lacks(max(end, 1), end)); err != nil {
		return nil, err
	}
	atEnd, err := log.ProgressAt(end)
	if err != nil {
		return nil, err
	}
	needed := cut.Intersect(atEnd.Cut.Filled()) // it has skipped the rest
	for _, life := range slices.Backward(forest.Of(log.Replica)) {
		if life.Base > end {
			continue
		}
		through := min(life.End, end)
		last, err := log.ProgressAt(through)
		if err != nil {
			return nil, err
		} else if !last.Cut.Filled().Contains(needed) {
			continue
		}
		for start := life; start != nil; start = start.Source {
			first, err := start.First()
			switch {
			case err != nil:
				return nil, err
			case !cut.Contains(first.Cut):
			case start.FollowsGap():
				return nil, Lacking(start.Log.Lacks(start.Base, start.Base))
			default:
				return along(forest, life, through, start, cut, r, recall)
			}
		}
	}
	if err := Lacking(log.Lacks(1, end)); err != nil {
		return nil, err
	}
	life := forest.At(history.Place{Replica: log.Replica, Pos: end})
	if life == nil {
		return nil, unreachableError{log.Replica, "its log begins later"}
	} else if root := life.Root(); root.Start == timeline.AfterExpiry {
		return nil, Lacking(root.Log.Lacks(1, 1))
	} else if err := cmp.Or(lostSource(forest, root), unseenSource(forest, root)); err != nil {
		for _, note := range runNotes(log, 1, end, false) {
			err = fmt.Errorf("%w; %s", err, note)
		}
		return nil, err
	}
	why := slices.Insert(runNotes(log, 1, end, false), 0, "its saved history starts after it, or never holds all of it")
	return nil, unreachableError{log.Replica, strings.Join(why, "; ")}
}

// MissingBefore names the missing records that may have led to a root's first state. A snapshot
// that names no source may have been taken in any unknown place before which its log had fewer events.
func MissingBefore(forest *lineage.Forest, root *lineage.Life) (missing []source.Missing, _ error) {
	if root.Start != timeline.Restored {
		return root.Log.Lacks(max(root.Base, 1), root.Base), nil
	} else if lost := lacked(lostSource(forest, root)); len(lost) > 0 || !root.Restored() {
		return lost, nil
	}
	loaded, err := root.First()
	if err != nil {
		return nil, err
	}
	for _, log := range forest.Room.Logs {
		for _, m := range scope.Unknowns(log) {
			followsIt := log == root.Log && m.From > root.Base
			if followsIt || log.Tail == source.Excerpt && m.From > log.End {
				continue
			}
			before, err := log.ProgressAt(m.From - 1)
			if err != nil {
				return nil, err
			} else if loaded.Cut.Contains(before.Cut) && (log == root.Log || !before.Cut.Contains(loaded.Cut)) {
				missing = append(missing, m)
			}
		}
	}
	return missing, nil
}

// lostSource names what is missing of the records that a root's snapshot was taken from, if it says.
func lostSource(forest *lineage.Forest, root *lineage.Life) error {
	at := root.Awaits
	if source := forest.At(root.From); source != nil && source.FollowsGap() {
		at = source.Begins
	}
	log, err := forest.Log(at.Replica)
	switch {
	case err != nil:
		return nil //nolint:nilerr // a source that was never captured isn't missing
	case at.Pos > log.End:
		return Lacking([]source.Missing{scope.Tail(log, at.Pos)})
	}
	return Lacking(log.Lacks(at.Pos, at.Pos))
}

// unseenSource names all the places where a root's snapshot may have been taken, if it names none.
func unseenSource(forest *lineage.Forest, root *lineage.Life) error {
	if !root.Restored() || root.Awaits.Pos != 0 {
		return nil
	}
	room, err := forest.Room.Fresh(nil) // a recorder that has just died still reads as live
	if err != nil {
		return err
	}
	var missing []source.Missing
	for _, log := range room.Logs {
		if log.Replica != root.Log.Replica && log.Tail != source.Excerpt {
			missing = append(missing, scope.Unknowns(log)...)
		}
	}
	return Lacking(missing)
}

// along constructs a cut's state in the lineage of a position of a life, from one of its lives that begins inside the cut.
func along(forest *lineage.Forest, life *lineage.Life, end history.Pos, start *lineage.Life, cut *history.Cut, r *replay.Replayer, recall replay.Recall) (*Point, error) {
	through := end
	for next := life; next != start; next = next.Source {
		through = next.From.Pos
	}
	last, err := life.Log.ProgressAt(end)
	if err != nil {
		return nil, err
	}
	reached, err := start.Log.ProgressAt(through)
	if err != nil {
		return nil, err
	}
	if reached.Cut.Contains(cut.Intersect(last.Cut)) { // this takes in the repeats and checks after the cut's last event
		if end, _, err = scope.LastInside(start, through, cut); err != nil {
			return nil, err
		}
		if last, err = start.Log.ProgressAt(end); err != nil {
			return nil, err
		}
		life, through = start, end
	}
	p := &Point{Events: cut.Size(), cut: cut, forest: forest, life: life, replayer: r}
	if cut.Contains(last.Cut) {
		p.Place, p.Hash, p.Sure = life.Place(end), last.State, !last.Blind
		return p, nil
	}
	from, err := start.Seek(through, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err == nil && from.Pos > through {
		from, err = start.Log.ProgressAt(through)
	}
	if err != nil {
		return nil, err
	}
	if p.AtCut, err = r.StateAlong(start.Log, from, forest.Between(start.Place(from.Pos), life.Place(end)), last.Cut, cut, recall); err != nil {
		return nil, err
	}
	p.life = forest.At(p.Place)
	return p, nil
}
