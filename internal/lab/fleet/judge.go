package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
)

// Grade is how good an answer or a post is.
type Grade string

// The grades. All but the first are misses, and the last three fail the run.
const (
	Right      Grade = "right"
	Refused    Grade = "refused"
	Vague      Grade = "vague"      // it is true, but leaves out a replica or a key that the records show
	Unheard    Grade = "unheard"    // it agrees over a fault in a run that no node knows, and says that there may be such a run
	Unanswered Grade = "unanswered" // the command was ended, as it took too long
	Failed     Grade = "failed"     // an error, and no report
	Wrong      Grade = "wrong"
)

// judge holds what was said during a period to the truth of a room.
type judge struct {
	*truth
	period
	backlogs map[string]backlog // at the period's start
}

// answer grades a report, and says why unless it is right or an honest refusal.
func (j judge) answer(q question, r *report.Report) (Grade, error) {
	switch {
	case r.Room != j.Room:
		return Wrong, fmt.Errorf("it is about room %q", r.Room)
	case (r.Outcome == report.Split) != (r.Culprit != nil):
		return Wrong, fmt.Errorf("its outcome, %q, doesn't fit its culprit", r.Outcome)
	}
	j.backlogs = withGaps(j.backlogs, r.Missing)
	switch r.Outcome {
	case report.Refused:
		return j.refusal(r)
	case report.Agree:
		return j.agreement(q, r)
	case report.Split:
		return j.split(q, r)
	default:
		return Wrong, fmt.Errorf("its outcome is %q", r.Outcome)
	}
}

// refusal checks the lead, which claims to be a real split. A suspect claims nothing.
func (j judge) refusal(report *report.Report) (Grade, error) {
	if report.Lead == nil {
		return Refused, nil
	}
	j.truth = j.episodeOf(report.Lead, j.To)
	// A lead's range may end before the split heals.
	if err := cmp.Or(j.names(report.Lead), locates(report.Lead), j.mayCallHealed(report.Lead)); err != nil {
		return Wrong, fmt.Errorf("its lead: %w", err)
	}
	return Refused, nil
}

func (j judge) agreement(q question, report *report.Report) (Grade, error) {
	switch f := j.Fault; {
	case f == nil:
		if err := j.covers(q, report); err != nil {
			return Wrong, err
		}
		return Right, nil
	case f.wasOnlyLate(j.To):
		return Right, nil
	case len(q.Hashes) == 0 && len(report.Unheard) > 0 && f.mayBeUnheard(j.period):
		return Unheard, errors.New("the fault lies in a run that no node knows")
	default:
		return Wrong, errors.New("it agrees over the fault")
	}
}

// covers checks that an agreement speaks for all that the replicas had when the question was asked.
func (j judge) covers(q question, answer *report.Report) error {
	if len(answer.Unheard) > 0 && j.touched(j.period) {
		return nil // it says that it may not
	}
	for replica, had := range q.Had {
		held := func(r *run) bool { return r.Replica == replica && r.held(j.period) }
		atCut, bounded := q.AtCut[replica]
		holdsTheBound := strings.HasPrefix(q.Until, replica+":") // a bound past what is flushed must be refused
		if bounded && !holdsTheBound && slices.ContainsFunc(j.Runs, held) {
			had.End = atCut // under --until, a silent log that has all the cut's events ends at its last saved record
		}
		if !holdsTheBound && answer.Narrowed != nil {
			had.End = q.Backlogs[replica].pastGaps(had.End, gapsIn(answer.Narrowed.Missing)[replica])
		}
		reaches := func(log report.Log) bool { return log.Replica == replica && log.To >= had.End }
		if !slices.ContainsFunc(answer.Logs, reaches) {
			return fmt.Errorf("it agrees without comparing %s up to position %d", replica, had.End)
		}
	}
	for _, behind := range answer.Behind {
		if q.Had[behind.Replica].Events.has(behind.First) && !j.died(behind.Replica) {
			return fmt.Errorf("it says that %s lacks %s", behind.Replica, behind.First)
		}
	}
	return nil
}

// died reports whether a replica went back to a stored snapshot since the question.
func (j judge) died(replica string) bool {
	return slices.ContainsFunc(j.Runs, func(r *run) bool { return r.Replica == replica && r.Died.After(j.From) })
}

func (j judge) split(q question, r *report.Report) (Grade, error) {
	c := r.Culprit
	if then := j.episodeOf(c, j.To); then.Fault != j.Fault && r.Live != nil && !r.Live.Compared {
		return j.earlierSplit(then, r)
	} else if then.Fault != j.Fault && j.reachesInto(q, then.Fault) {
		return j.splitOfALaggard(q, then, r)
	}
	if err := cmp.Or(j.names(c), locates(c), j.mayCallHealed(c)); err != nil {
		return Wrong, err
	}
	f, aboutHashes := j.Fault, len(q.Hashes) > 0
	// With no check at the snapshot, the records can't say whether its source or its loader drifted.
	mayNameNobody := f.AtLoad && !j.FollowsGuide
	switch {
	case r.Lasting != nil:
		return Wrong, fmt.Errorf("it names a second split, %s", describe(r.Lasting))
	case aboutHashes && c.Healed == report.Healed:
		return Wrong, errors.New("it calls the split healed, and the two states differ by it")
	case !aboutHashes && c.Healed == report.Unhealed && j.mustKnow(f.AlikeSince):
		return Wrong, errors.New("it says that the split lasts, and the replicas are alike")
	case blamesReplica(c.Kind) && c.Replica == "" && !mayNameNobody:
		return Vague, errors.New("it names no replica")
	case len(c.Keys) == 0:
		return Vague, errors.New("it names no key")
	}
	return Right, nil
}

// reachesInto reports whether some replica applied a fault's event after a question's --since. The range then has that record.
func (j judge) reachesInto(q question, f *fault) bool {
	at := slices.Index(q.Flags, "--since")
	if at < 0 {
		return false
	}
	since, err := time.Parse(time.RFC3339Nano, q.Flags[at+1])
	return err == nil && slices.ContainsFunc(f.AppliedAt, func(t time.Time) bool { return !t.Before(since) && t.Before(j.To) })
}

// splitOfALaggard grades an answer that names such a fault. In a healthy room it is right if it says, of all that was asked, that this has healed.
func (j judge) splitOfALaggard(q question, then *truth, r *report.Report) (Grade, error) {
	if grade, err := j.earlierSplit(then, r); grade == Wrong || j.Fault != nil || r.Culprit.Healed != report.Healed {
		return grade, err
	}
	if err := j.covers(q, r); err != nil {
		return Wrong, err
	}
	return Right, nil
}

// earlierSplit grades an answer that names one of an old room's earlier splits, and so doesn't answer the page.
// So does --live's verdict on the whole room, which it gives if no two running replicas differ.
func (j judge) earlierSplit(then *truth, r *report.Report) (Grade, error) {
	earlier := judge{then, j.period, j.backlogs}
	err := cmp.Or(earlier.names(r.Culprit), locates(r.Culprit))
	switch f := j.Fault; {
	case r.Culprit.Healed == report.Unhealed:
		err = cmp.Or(err, errors.New("it says that an earlier split lasts, which has healed"))
	case r.Lasting != nil:
		if flaw := j.names(r.Lasting); flaw != nil {
			err = cmp.Or(err, fmt.Errorf("its lasting split (proved to last: %t): %w", r.Lasting.Healed == report.Unhealed, flaw))
		}
	case f != nil && f.FirstAlike.IsZero() && !j.touched(j.period):
		err = cmp.Or(err, errors.New("it names only an earlier split, and the replicas have differed since the last one"))
	}
	if err != nil {
		return Wrong, err
	}
	return Vague, errors.New("it names an earlier split")
}

// mustKnow reports whether the answer has to cover what happened at some time.
func (j judge) mustKnow(t time.Time) bool {
	return happenedBefore(t, j.From.Add(-protocol.MaxLag)) && !j.touched(j.period)
}

// locates checks that a report's culprit says where it lies, which a post doesn't.
func locates(c *report.Culprit) error {
	switch {
	case c.Kind == report.Order && c.With == nil:
		return errors.New("it gives one event of an order")
	case c.Kind == report.Drift && c.Between == nil, len(c.Positions) == 0:
		return fmt.Errorf("it doesn't say where %s lies", describe(c))
	}
	return nil
}

func blamesReplica(kind report.Kind) bool {
	return !slices.Contains([]report.Kind{report.Disputed, report.Order, report.Content}, kind)
}

// names checks that all that a culprit says of the fault is true, healing aside.
func (j judge) names(c *report.Culprit) error {
	f := j.Fault
	var flaw string
	switch {
	case f == nil || f.Planted.After(j.To):
		flaw = "the room is healthy"
	case c.Kind != f.Kind:
		flaw = "the fault is of another kind"
	case !f.hasEvents(c):
		flaw = "the fault is in another event"
	case !f.mayBlame(c.Replica):
		flaw = "that replica isn't to blame"
	case c.Replica == f.Replica && j.mustKnow(f.CameLate):
		flaw = "the event only came late"
	case slices.ContainsFunc(c.Keys, func(key string) bool { return key != f.Key }):
		flaw = "the fault is on another key"
	case !j.touched(j.period) && !f.hasPositions(c, j.backlogs): // a run that the nodes lack moves the positions after it
		flaw = "the fault is at other positions"
	default:
		return nil
	}
	return fmt.Errorf("it names %s, and %s", describe(c), flaw)
}

func (f *fault) hasEvents(c *report.Culprit) bool {
	switch {
	case c.ID == nil:
		return len(f.Events) == 0
	case c.With == nil: // a post gives only one of an order's two
		return slices.Contains(f.Events, *c.ID)
	default:
		return *c.ID != *c.With && slices.Contains(f.Events, *c.ID) && slices.Contains(f.Events, *c.With)
	}
}

func (f *fault) mayBlame(replica string) bool {
	switch {
	case replica == "":
		return true
	case !blamesReplica(f.Kind):
		return false
	case !f.CameLate.IsZero() && slices.Contains(f.Heirs, replica): // it has gone on without the event, which the victim has since applied
		return true
	default:
		return replica == f.Replica
	}
}

func (f *fault) hasPositions(c *report.Culprit, backlogs map[string]backlog) bool {
	if f.Kind == report.Drift {
		inVictimsLog := c.Between != nil && c.Replica != ""
		b := backlogs[c.Replica]
		return !inVictimsLog || c.Between[0] <= b.latest(f.DriftedAfter) && b.earliest(f.DriftedAfter) < c.Between[1]
	}
	for replica, pos := range c.Positions {
		b := backlogs[replica]
		if !slices.ContainsFunc(f.Applied[replica], func(given history.Pos) bool { return b.earliest(given) <= pos && pos <= b.latest(given) }) {
			return false
		}
	}
	return true
}

func (j judge) mayCallHealed(c *report.Culprit) error {
	if c.Healed == report.Healed && j.Fault != nil && !happenedBefore(j.Fault.FirstAlike, j.To) {
		return errors.New("it calls the split healed, and the replicas have differed ever since")
	}
	return nil
}

// post grades what a sweeper has posted or listed. A suspect's post claims only that the replicas differ.
func (j judge) post(c *report.Culprit) (Grade, error) {
	if c.Kind == suspectKind && j.Fault != nil && j.Fault.Planted.Before(j.To) {
		return Vague, errors.New("it is only a suspect")
	}
	if err := cmp.Or(j.names(c), j.mayCallHealed(c)); err != nil {
		return Wrong, err
	}
	return Right, nil
}

func describe(c *report.Culprit) string {
	text := string(c.Kind)
	if c.ID != nil {
		text += " " + c.ID.String()
	}
	if c.Between != nil {
		text += fmt.Sprint(" between ", *c.Between)
	}
	return fmt.Sprintf("%s on %s, keys %v", text, cmp.Or(c.Replica, "no replica"), c.Keys)
}
