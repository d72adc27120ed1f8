package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A recorder that is written off answers no roll call, and holds up nothing. Its runs may be lost all the same, and
// each log says where they would lie. An answer lists those places, and blames no replica that such a run would clear.

// lostRun is a place in a log at which a recorder that is written off may have held a run.
type lostRun struct {
	log *timeline.Log
	source.WriteOff
}

// lostRunAt returns nil if there is none.
func (in *input) lostRunAt(place source.Missing) *lostRun {
	log, err := in.extent.Room.Log(place.Replica)
	if err != nil || log.WriteOffAt(place.From) == nil {
		return nil
	}
	return &lostRun{log, *log.WriteOffAt(place.From)}
}

// weighWriteOffs refuses a culprit that a lost run may explain, and otherwise lists those of some places at which one may lie.
func (in *inquiry) weighWriteOffs(runs []unheardRun) error {
	if err := in.missRestored(runs); err != nil {
		return err
	}
	for _, c := range []*report.Culprit{in.report.Culprit, in.report.Lasting} {
		if lost := in.lostRunBehind(c); lost != nil {
			refused := undecided("replica %q may have had a run at position %d that would clear it: %v. Only its spool could settle it, and a later --since asks about the rest",
				lost.log.Replica, lost.Pos, lost.Err())
			refused.suspect = c
			return refused
		}
	}
	for _, run := range runs {
		if lost := in.lostRunAt(run.Missing); lost != nil {
			in.report.AddUnheard([]report.Missing{{Replica: run.Replica, From: run.From}}, lost.Err())
		}
	}
	return nil
}

// missRestored refuses an answer that a run could change which a restore of all nodes may have lost.
func (in *inquiry) missRestored(runs []unheardRun) error {
	places := refusedBy(source.SomeSilent, slices.DeleteFunc(slices.Clone(runs), func(run unheardRun) bool {
		lost := in.lostRunAt(run.Missing)
		return lost == nil || !lost.Restored || in.joinsNewRoom(lost.log, lost.Pos)
	}))
	if len(places) == 0 {
		return in.missUndoneJoiners()
	}
	for i := range places {
		places[i].Reason = source.Gap
	}
	return &refusal{
		reason: source.Gap, missing: places, suspect: in.report.Culprit,
		detail: fmt.Sprintf("replica %q may have had a run at position %d: %v. If they lack none, `admin confirm --nothing-lost` says so", places[0].Replica, places[0].From, source.ErrRestored),
	}
}

// missUndoneJoiners refuses an agreement on all of a room's replicas, if that restore may have lost one whole, with the lists that named it.
func (in *inquiry) missUndoneJoiners() error {
	undone := in.extent.Room.Undone
	if in.report.Outcome != report.Agree || len(in.Replicas)+len(in.States) > 0 || !in.beganBy(undone.Through) || !in.endsAfter(undone.From) {
		return nil
	}
	return &refusal{reason: source.Gap, unlisted: true, detail: fmt.Sprintf(
		"another replica may have joined: %v. Naming the replicas asks about those alone. If they lack none, `admin confirm --nothing-lost` says so", source.ErrRestored)}
}

// lostRunBehind returns one that may have made the snapshot that a culprit blames, or applied its skipped event, or else nil.
func (in *inquiry) lostRunBehind(c *report.Culprit) *lostRun {
	for _, run := range append(in.runsBeforeBadLoads(c), in.runsBehindSkip(c)...) {
		if lost := in.lostRunAt(run.Missing); lost != nil && run.refusing == source.SomeSilent {
			return lost
		}
	}
	if c == nil || c.Kind != report.Skipped {
		return nil
	}
	claim, err := readProof(c)
	if err != nil {
		return nil
	}
	return in.lostRunInHole(lack{dot: in.origins.Dot(*c.ID), shown: claim.At[1], held: claim.At[0]})
}

// lostRunInHole returns one that may have applied an event which a record shows to be lacking, or else nil.
func (in *input) lostRunInHole(l lack) *lostRun {
	life := in.extent.At(l.shown)
	if life == nil {
		return nil
	}
	for _, w := range life.Log.WrittenOff {
		if in.mayHaveApplied(life, w.Pos, l) {
			return &lostRun{life.Log, w}
		}
	}
	return nil
}

// mayHaveApplied reports whether a run just before a position may have applied an event that a life lacks.
func (in *input) mayHaveApplied(life *lineage.Life, pos history.Pos, l lack) bool {
	if pos <= life.End { // the life's restore says what it had, and at a seam its values do
		return false
	}
	if before, err := life.Log.ProgressAt(pos - 1); err == nil && before.Cut.Has(l.dot) {
		return false
	}
	hasBlankWriter := pos > life.Log.End && life.Log.Running // whose idling shows nothing
	return hasBlankWriter || !in.holeLasted(life, l.shown.Pos, l)
}
