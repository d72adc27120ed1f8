package facts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Bounds are inclusive, and mean the same to every command. In the wrong order they are a wrong call. A
// position that has expired, lies in a gap or is past its log's end is refused, and so are an `--until` or a
// `--since` position before a compared log's first retained record, and a room of which nothing is retained.
// A `--since` time before retention begins there, with a note.
//
// A gap or an open end lies inside the range unless a record, a close or a vouch proves it outside. By time
// that takes a record on the far side of the bound. By another replica's position it takes a check with a cut
// after the gap, or a restore of a snapshot taken there. A gap that begins at the very cut of `--until` rules
// out `agree`, but not a split. So does a log that is silent or sealed from that cut on.
//
// A sealed log ends at an unknown point, and the report names it. If it lacks events that another has, and it
// was named or fewer than two others remain, there is no `agree`: the refusal is `gap`, from its end on. The
// report also names a sealed run from which a later one goes on with automatic positions, since no gap shows
// what was lost there.
//
// Any missing position or broken chain in the range refuses, even after the culprit, if it lies on a compared
// replica or in a lineage that one rests on, whether or not a check follows it. A value that differs where a
// run with automatic positions begins with no restore is a `gap` too. The runbook has all the reasons.
//
// A log with no record has no state, and isn't compared. The refusal is `disjoint` if fewer than two others
// remain, or if a replica has events and shares none with another. One that has only loaded the other's
// snapshot is just behind. In a live room, `disjoint` and a member with no log wait up to 10 seconds.

// SideBySide is the most logs that are read together. More are not side by side, but one after another.
const SideBySide = 8

// Extent is a query's range as it falls on each lineage, and what is missing from it.
type Extent struct {
	*lineage.Forest
	Measured time.Time // all its records were saved by then
	Replicas []string
	departed []*timeline.Log // as roster.Present gives them
	Logs     []*ComparedLog
	// Ends has the last state of each compared lineage.
	Ends []*End

	Scope  *scope.Extent // the logs and their parts, for other packages
	Roster *roster.Roster

	Bounds         *scope.Range
	BoundsAreValid bool
	// Since holds the events before the range, and until those through its end.
	// Either is nil where it isn't a replica's position that bounds the range.
	Since, Until *history.Cut

	Missing []source.Missing
	Edges   []source.Missing // as in scope.Part
	Orphans silence.Orphans
	Live    []string // logs whose recorders may hold more of the range
	Awaited bool     // all that is missing may come with their next flush
}

// ComparedLog is one compared replica.
type ComparedLog struct {
	*timeline.Log
	Part *scope.Part
	Stop history.Pos
}

// End is a lineage as far as a position of its last life.
type End struct {
	Life      *lineage.Life
	Pos       history.Pos
	InUse     bool
	Continued bool         // a restore goes on from its last record
	Cut       *history.Cut // the events that it has applied, once they are known
	Lost      *history.Cut // those from before a blind root, or nil
}

// Place is that of the lineage's last record in the range.
func (e *End) Place() history.Place { return e.Life.Place(e.Pos) }

// Stop is where its lane ends. That is past the range if a copy rests on later records.
func (e *End) Stop() history.Pos {
	if e.Life.Page != nil {
		return e.Pos
	}
	return e.Life.Stop
}

// Measure works out a question's range in a room. Grow gives the lineages, once it is known which logs are compared.
// With an error the extent is nil, or has as much as a refusal can tell of.
func Measure(q Question, room *timeline.Room, asked time.Time, grow func(compared []*timeline.Log) (*lineage.Forest, error)) (_ *Extent, err error) {
	x := &Extent{Measured: time.Now(), Replicas: q.Replicas}
	if len(x.Replicas) == 0 {
		x.Replicas, x.departed = roster.Present(room)
	}
	var together []*timeline.Log
	for _, replica := range x.Replicas {
		if l, err := room.Log(replica); err == nil {
			x.Logs, together = append(x.Logs, &ComparedLog{Log: l, Stop: l.End}), append(together, l)
		} else if slices.Contains(room.Members, replica) {
			x.lack(replica, 1, 0, source.Gap)
		} else {
			return nil, err
		}
	}
	if len(together) <= SideBySide {
		room.ReadTogether(together)
	}
	if x.Forest, err = grow(together); err != nil {
		return nil, err
	}
	x.Bounds, err = scope.New(room, scope.Query{Since: q.Since, Until: q.Until, Replicas: x.Replicas, Asked: asked, Forest: x.Forest})
	if x.makeRoster(q); err != nil {
		return x, err
	}
	x.BoundsAreValid = true
	return x, x.measureWithinBounds(q)
}

func (x *Extent) measureWithinBounds(q Question) (err error) {
	for _, m := range x.Bounds.Unread {
		if l, err := x.Log(m.Replica); err == nil && m.From > l.End {
			x.await(l, m.To, source.Unflushed)
		} else {
			x.Missing = append(x.Missing, m)
		}
	}
	if len(x.Bounds.Unread) > 0 {
		return nil
	}
	x.Since, x.Until = x.Bounds.Before, x.Bounds.Events
	if len(q.States) > 0 {
		err = x.endAt(q.States)
	} else if err = wait.Each(x.Logs, x.measureLog); err == nil {
		x.makeRoster(q) // now with the parts
		err = x.endAtStops(q.Until)
	}
	for _, life := range x.Lives {
		if life.Needed && life.Source == nil && err == nil {
			err = x.noteMissingUnder(life)
		}
	}
	if err == nil {
		x.Orphans, err = silence.FindOrphans(x.Scope)
		x.Live = append(x.Live, x.Orphans.Live(x.Scope)...)
	}
	x.Missing = scope.Sort(x.Missing)
	return err
}

func (x *Extent) lack(replica string, from, to history.Pos, reason source.Reason) {
	x.Missing = append(x.Missing, source.Missing{Range: source.Range{Replica: replica, From: from, To: to}, Reason: reason})
}

// await notes that the range needs a log through a position past its end.
func (x *Extent) await(l *timeline.Log, through history.Pos, ifEnded source.Reason) {
	x.Awaited = l.Tail == source.Live && (x.Awaited || len(x.Missing) == 0)
	if x.Awaited {
		x.Live = slices.Compact(slices.Sorted(slices.Values(slices.Concat(x.Live, x.Replicas, []string{l.Replica}))))
	}
	tail := scope.Tail(l, through)
	if l.Ended() {
		tail.Reason = ifEnded
	}
	x.Missing = append(x.Missing, tail)
}

// Silent lists the logs that the range reaches past, and whose recorders have not been heard from.
func (x *Extent) Silent() (replicas []string) {
	for _, m := range slices.Concat(x.Missing, x.Edges) {
		if l, err := x.Log(m.Replica); err == nil && l.Tail == source.Silent && m.Reason == source.Unflushed {
			replicas = append(replicas, l.Replica)
		}
	}
	return replicas
}

// CutAt fills the cut's holes: a skipped event belongs where its descendants do.
func (x *Extent) CutAt(replica string, pos history.Pos) (*history.Cut, error) {
	return x.Bounds.CutAt(replica, pos)
}

func (x *Extent) measureLog(l *ComparedLog) error {
	part, err := x.Bounds.On(l.Log)
	if err == nil {
		l.Part, l.Stop = part, part.Stop
	}
	return err
}

// stopIn returns where the range ends in a life of the log, and whether it has a part in it.
func (l *ComparedLog) stopIn(life *lineage.Life) (history.Pos, bool) {
	if life.Base <= l.Stop {
		return min(life.End, l.Stop), true
	}
	i, found := slices.BinarySearchFunc(l.Part.Again, life.Base, func(r source.Range, base history.Pos) int { return cmp.Compare(r.From, base) })
	if !found {
		return life.Base, false
	}
	return l.Part.Again[i].To, true
}

// Sealed reports whether the range reaches past the end of a log whose recorder was declared gone.
func (l *ComparedLog) Sealed() bool { return l.Part != nil && l.Part.Open && l.Tail == source.Sealed }

// endAtStops compares each life of the compared logs that begins in the range.
func (x *Extent) endAtStops(until source.Bound) error {
	for _, l := range x.Logs {
		x.Missing, x.Edges = append(x.Missing, l.Part.Missing...), append(x.Edges, l.Part.Edge...)
		if l.Tail == source.Live {
			if awaits, err := x.awaitsMore(l); err != nil {
				return err
			} else if awaits {
				x.Live = append(x.Live, l.Replica)
			}
		}
		for _, life := range x.In(l.Log) {
			if pos, inside := l.stopIn(life); inside {
				life.Compared = true
				life.Need(pos)
			}
		}
	}
	for _, life := range x.Lives { // a lane goes on into the restart on which some copy rests
		if heir := life.Heir(); heir != nil && life.Compared {
			heir.Compared = true
		}
	}
	for _, l := range x.Logs {
		lives := slices.DeleteFunc(slices.Clone(x.In(l.Log)), func(life *lineage.Life) bool { return !life.Compared })
		for i, life := range lives {
			pos, _ := l.stopIn(life)
			e, err := x.Roster.EndAt(life, pos, i == len(lives)-1)
			if err != nil {
				return err
			} else if life.Heir() == nil {
				x.Ends = append(x.Ends, &End{Life: life, Pos: pos, InUse: e.InUse, Continued: e.Continued})
			}
		}
	}
	if until.IsZero() {
		return nil
	}
	if err := x.endAtSources(); err != nil {
		return err
	}
	atBound, err := x.Roster.AtBound(x.RosterEnds())
	for i, e := range atBound {
		x.Ends[i].InUse = e.InUse
	}
	return err
}

// awaitsMore reports whether what a live log has yet to flush may bear on the range: it may lie in it, or be a parent that comes late.
func (x *Extent) awaitsMore(l *ComparedLog) (bool, error) {
	lives := x.In(l.Log)
	if open := l.Part.Open || l.Part.AtCut; open || len(lives) == 0 {
		return open, nil
	}
	stop, err := l.ProgressAt(l.Stop)
	if err != nil || !stop.Cut.HasHoles() {
		return false, err
	}
	last, err := lives[len(lives)-1].Last()
	return err == nil && !last.Cut.Contains(stop.Cut.Filled()), err
}

// endAtSources compares the lineages of the snapshots that were restored past --until, as far as they lie before it.
// That adds only those from replicas which aren't compared themselves.
func (x *Extent) endAtSources() error {
	for i := 0; i < len(x.Logs) && len(x.Logs) < len(x.Room.Logs); i++ {
		for _, life := range x.Of(x.Logs[i].Replica) {
			if !life.Compared {
				if err := x.endAtSource(life.Source, life.From.Pos); err != nil {
					return err
				}
			}
		}
		if w := x.Room.Window; w != nil {
			for _, at := range w.Sources[x.Logs[i].Replica] {
				if err := x.endAtSource(x.At(at), at.Pos); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (x *Extent) endAtSource(life *lineage.Life, through history.Pos) error {
	for ; life != nil; life, through = life.Source, life.From.Pos {
		if life.Compared || slices.Contains(x.Replicas, life.Begins.Replica) {
			return nil
		}
		pos, inside, err := x.Bounds.StopIn(life, through)
		if inside {
			life.Need(min(pos, through))
			life.Compared, x.Ends = true, append(x.Ends, &End{Life: life, Pos: life.Stop})
		}
		if inside || err != nil {
			return err
		}
	}
	return nil
}

// endAt compares the lineages of a page's states, on the events that both have.
func (x *Extent) endAt(states []history.Place) error {
	for _, at := range states {
		life := x.At(at)
		if life == nil {
			return x.noState(at)
		}
		progress, err := life.Log.ProgressAt(at.Pos)
		if err != nil {
			return err
		}
		life.Need(at.Pos)
		x.Ends = append(x.Ends, &End{Life: life, Pos: at.Pos, InUse: true, Cut: progress.Cut})
	}
	for _, e := range x.Ends {
		e.Life.Compare(e.Pos)
	}
	return nil
}

// noState is the error for a state that was found under an earlier head, and is not in this one.
func (x *Extent) noState(at history.Place) error {
	l, err := x.Log(at.Replica)
	if err != nil {
		return err
	}
	lacking := l.Lacks(at.Pos, at.Pos)
	if len(lacking) == 0 {
		lacking = []source.Missing{scope.Tail(l, at.Pos)}
	}
	return &source.MissingError{Missing: lacking}
}

// noteMissingUnder notes the missing records on which a needed lineage rests.
func (x *Extent) noteMissingUnder(life *lineage.Life) error {
	at := life.From
	if life.Start == timeline.AfterGap {
		at = life.Begins
	} else if source := x.At(at); source != nil && source.Start == timeline.AfterGap {
		at = source.Begins
	} else if gap, err := x.gapBeforeCheck(life); err != nil {
		return err
	} else if gap != 0 {
		at = life.Place(gap)
	}
	l, err := x.Log(at.Replica)
	if at.Replica == "" || err != nil || at.Pos <= l.Expired {
		return nil //nolint:nilerr // a source that was never captured isn't missing
	}
	if at.Pos > l.End {
		if l.Tail == source.Sealed && !x.Bounds.Since.IsZero() { // what led to a snapshot lies before its load
			if before, err := x.Bounds.Precedes(life.Begins); before || err != nil {
				return err
			}
		}
		x.await(l, at.Pos, source.Gap)
	}
	for _, m := range l.Lacks(at.Pos, at.Pos) {
		if before, err := x.Bounds.Follows(l, m, life.Stop); err != nil {
			return err
		} else if !before {
			x.Missing = append(x.Missing, m)
		}
	}
	return nil
}

// gapBeforeCheck returns the end of the gap that a root goes on from, if it begins with a check. That says where the
// replica stood, and not what it did on the way. It is zero on a log whose own part of the range has its gaps.
func (x *Extent) gapBeforeCheck(life *lineage.Life) (history.Pos, error) {
	gaps := life.Log.Lacks(life.Log.Expired+1, life.Base)
	if len(gaps) == 0 || life.Start != timeline.Restored || slices.ContainsFunc(x.Logs, func(l *ComparedLog) bool { return l.Log == life.Log && l.Part != nil }) {
		return 0, nil
	}
	if start, err := life.Log.At(life.Base); err != nil || start.Kind != history.Check {
		return 0, err
	}
	return gaps[len(gaps)-1].To, nil
}

// PlaceBefore returns the last place before a missing range.
func PlaceBefore(m source.Missing) history.Place {
	return history.Place{Replica: m.Replica, Pos: m.From - 1}
}

// IsComing reports whether a gap is one that a recorder may yet fill.
func (x *Extent) IsComing(m source.Missing) bool {
	l, err := x.Log(m.Replica)
	return m.Reason == source.Gap && err == nil && l.Coming.Has(m.From)
}

// Collators is how many of some cores a pass may collate on. Where a start is odd, it may matter where its rounds end.
func (x *Extent) Collators(cores int) int {
	if x.OddStart() != "" {
		return 0
	}
	return cores
}

// StartsBlind reports whether some compared lineage begins from a state that no record explains.
func (x *Extent) StartsBlind() bool {
	return slices.ContainsFunc(x.Ends, func(e *End) bool { return e.Life.Root().Blind() })
}

// OddStart says which lineage begins at no known cut, or in the middle of what is read of its log, or has a source that may yet change.
func (x *Extent) OddStart() string {
	begun := map[string]bool{}
	for _, life := range x.Lives {
		replica := life.Begins.Replica
		switch {
		case !life.Needed:
			continue
		case life.Attached:
			return fmt.Sprintf("replica %q began in a running room with no restore", replica)
		case life.Contested:
			return fmt.Sprintf("replica %q loaded a snapshot that fits none of its possible sources", replica)
		case life.Restored() && life.Source == nil && begun[replica]:
			return fmt.Sprintf("replica %q loaded a snapshot that no log leads to", replica)
		}
		begun[replica] = true
	}
	return ""
}

// IsRestore reports whether a life begins with the record at a place, from a snapshot.
func (x *Extent) IsRestore(at history.Place) bool {
	life := x.At(at)
	return life != nil && life.Start == timeline.Restored && life.Begins == at
}

// AcrossSince returns the lineages that begin before the range and last into it, and the events that any has lost.
func (x *Extent) AcrossSince() (ends []*End, lost *history.Cut, _ error) {
	lost = history.NewCut(x.Room.Origins)
	for _, e := range x.Ends {
		root := e.Life.Root()
		begun, err := x.Bounds.Precedes(root.Begins)
		if err != nil {
			return nil, nil, err
		}
		over, err := x.Bounds.Precedes(e.Place())
		if err != nil {
			return nil, nil, err
		}
		beginsInside := !begun && root.Base > root.Log.Expired
		endsBefore := over && !e.InUse
		if beginsInside || endsBefore || root.FollowsGap() {
			continue
		}
		if e.Lost, err = x.CutAt(root.Begins.Replica, root.Base); err != nil {
			return nil, nil, err
		}
		ends, lost = append(ends, e), lost.Union(e.Lost)
	}
	return ends, lost, nil
}

// IsDeserted reports whether all of a room's logs have ended and expired.
func (x *Extent) IsDeserted() bool {
	return !slices.ContainsFunc(x.Room.Logs, func(log *timeline.Log) bool { return !log.Ended() || log.End > log.Expired })
}

// ExcuseEdges takes some ranges off those that are missing at the very cut of --until. It is for a driver, before any stage has the extent.
func (x *Extent) ExcuseEdges(excused []source.Missing) {
	x.Edges = slices.DeleteFunc(x.Edges, func(m source.Missing) bool { return slices.Contains(excused, m) })
}

// EndAtLanes ends the lineages where a sweeper's pass stands, since the logs may have grown. It too is for a driver.
func (x *Extent) EndAtLanes(lanes []history.Place) {
	for _, at := range lanes {
		for _, e := range x.Ends {
			if x.At(at) == e.Life {
				e.Pos, e.Life.Stop = at.Pos, at.Pos
			}
		}
	}
}
