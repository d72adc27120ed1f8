package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// errOneReplica reports a room that has nothing to compare.
var errOneReplica = errors.New("a verdict compares two replicas or more")

// awaitUnheard has the last word on an outcome that a run which no node knows would change.
// No log shows such a run, but its recorder then fails to answer a roll call.
func (in *inquiry) awaitUnheard(outcome error) error {
	caller, can := in.src.(source.RollCaller)
	var shown, doubts []source.Missing
	if outcome == nil {
		shown = in.doubts()
		between, err := in.doubtsBetweenRuns()
		if err != nil {
			return err
		}
		doubts = earliestOfEach(slices.Concat(between, in.doubtsOfSkip(in.report.Culprit), in.doubtsOfSkip(in.report.Lasting), in.slightDoubts(shown), shown))
	}
	if !can || (len(doubts) == 0 && !errors.Is(outcome, timeline.ErrNoReplica) && !errors.Is(outcome, errOneReplica)) {
		return outcome
	}
	err := caller.CallRoll(in.ctx, in.Room)
	if outcome == nil && errors.Is(err, source.ErrUnheard) && !errors.Is(err, source.ErrCutOff) {
		if len(shown) == 0 {
			err = nil
		} else {
			doubts = earliestOfEach(shown)
		}
	}
	switch {
	case errors.Is(err, source.ErrUnheard) && outcome == nil:
		return &refusal{reason: source.Unflushed, detail: fmt.Sprintf("replica %q may have gone on elsewhere: %v; --until asks about the range before that", doubts[0].Replica, err), missing: doubts}
	case errors.Is(err, source.ErrUnheard):
		return fmt.Errorf("%w, but %w", outcome, err)
	case err != nil:
		return err
	case outcome == nil:
		head, err := in.src.Head(in.ctx, in.Room)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(doubts, func(m source.Missing) bool { return in.hasChanged(m.Replica, head) }) {
			return in.missMembers()
		}
	}
	in.report = &Report{Replicas: in.Replicas}
	if err := in.runUntilSteady(); err != nil {
		return err
	}
	return in.missMembers()
}

// earliestOfEach sorts doubts by replica, and keeps each one's first.
func earliestOfEach(doubts []source.Missing) []source.Missing {
	slices.SortFunc(doubts, func(a, b source.Missing) int {
		return cmp.Or(strings.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	return slices.CompactFunc(doubts, func(a, b source.Missing) bool { return a.Replica == b.Replica })
}

// missMembers refuses to agree over a replica in doubt that a running peer lists as a member.
// By that one's word it runs too, so it must be on a server that is on no roll.
func (in *inquiry) missMembers() error {
	if in.report.Outcome != Agree {
		return nil
	}
	var missed *refusal
	for _, doubt := range in.doubts() {
		for _, peer := range in.extent.logs {
			if !peer.Running || !slices.Contains(peer.Members, doubt.Replica) {
				continue
			}
			if missed == nil {
				missed = &refusal{reason: source.Unflushed, detail: fmt.Sprintf(
					"replica %q lacks events and has no recorder, though %q lists it as a member, so it may have gone on at a server that no node has heard. If it has left, list the members without it; --until asks about the range before that",
					doubt.Replica, peer.Replica)}
			}
			missed.missing = append(missed.missing, doubt)
			break
		}
	}
	if missed == nil {
		return nil
	}
	return missed
}

func (in *inquiry) hasChanged(replica string, head source.Head) bool {
	log, err := in.extent.Log(replica)
	return err != nil || !slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Replica == replica && l.Epoch == log.Epoch })
}

// mayGoOn reports whether the range takes in whatever follows a log that has no writer.
func (in *inquiry) mayGoOn(l *log) bool { return len(in.States) == 0 && l.part.Open && l.Unwritten() }

func (r *Report) behindOf(replica string) *Behind {
	if i := slices.IndexFunc(r.Behind, func(b Behind) bool { return b.Replica == replica }); i >= 0 {
		return &r.Behind[i]
	}
	return nil
}

func unflushedFrom(replica string, from history.Pos) source.Missing {
	return source.Missing{Range: source.Range{Replica: replica, From: from}, Reason: source.Unflushed}
}

// mayHaveReturned lists the closed logs that an agreement on the whole history leaves out for having expired, though they are members.
func (in *inquiry) mayHaveReturned() (logs []*timeline.Log) {
	x := in.extent
	if in.report.Outcome != Agree || len(in.States) > 0 || !in.Until.IsZero() {
		return nil
	}
	for _, replica := range x.departed {
		l, err := x.Room.Log(replica)
		if err == nil && l.Unwritten() && slices.Contains(x.Room.Members, replica) {
			logs = append(logs, l)
		}
	}
	return logs
}

// lacksEvents reports whether a log that isn't compared may end short of one that is.
func (in *inquiry) lacksEvents(l *timeline.Log) bool {
	own, err := in.extent.cutAt(l.Replica, l.End)
	return err != nil || slices.ContainsFunc(in.extent.logs, func(peer *log) bool {
		cut, err := in.extent.cutAt(peer.Replica, max(peer.stop, peer.Expired))
		return err != nil || !own.Contains(cut)
	})
}

// doubts lists where the records hint at such a run: after the log of a replica that is in use, lacks
// events and has no writer, or before a restore that begins a run and shows a drift.
func (in *inquiry) doubts() (doubts []source.Missing) {
	r := in.report
	for _, l := range in.extent.logs {
		if r.Outcome == Agree && in.mayGoOn(l) && r.behindOf(l.Replica) != nil {
			doubts = append(doubts, unflushedFrom(l.Replica, l.End+1))
		}
	}
	for _, l := range in.mayHaveReturned() {
		lists := func(peer *log) bool { return peer.Running && slices.Contains(peer.Members, l.Replica) }
		if slices.ContainsFunc(in.extent.logs, lists) && in.lacksEvents(l) {
			doubts = append(doubts, unflushedFrom(l.Replica, l.End+1))
		}
	}
	for _, c := range []*Culprit{r.Culprit, r.Lasting} {
		if c == nil || c.Kind != Drift || c.Between == nil || len(doubts) > 0 {
			continue
		}
		if log, err := in.extent.Log(c.Replica); err == nil && slices.Contains(log.Resumes, c.Between[1]) {
			doubts = append(doubts, unflushedFrom(c.Replica, c.Between[1]))
		}
	}
	return doubts
}

// slightDoubts lists where else one would change the answer: after any replica in use that has no writer or, for
// a split, one that lacks events before the culprit. That is most closed rooms, so only source.ErrCutOff refuses them.
func (in *inquiry) slightDoubts(shown []source.Missing) (doubts []source.Missing) {
	r, unwritten := in.report, map[string]*log{}
	for _, l := range in.extent.logs {
		if in.mayGoOn(l) && !slices.ContainsFunc(shown, func(m source.Missing) bool { return m.Replica == l.Replica }) {
			unwritten[l.Replica] = l
		}
	}
	for _, e := range in.extent.ends {
		l := unwritten[e.life.Begins.Replica]
		if l != nil && e.inUse && (r.Outcome == Agree || in.mayPrecedeCulprit(e)) {
			doubts = append(doubts, unflushedFrom(l.Replica, l.End+1))
			delete(unwritten, l.Replica)
		}
	}
	for _, l := range in.mayHaveReturned() {
		doubts = append(doubts, unflushedFrom(l.Replica, l.End+1))
	}
	return doubts
}

// doubtsBetweenRuns lists the places in the range at which one may lie before a later run. They are slight too.
func (in *inquiry) doubtsBetweenRuns() (doubts []source.Missing, _ error) {
	for _, l := range in.extent.logs {
		for _, pos := range l.Unproved {
			inside, err := in.takesIn(l, pos)
			if err != nil {
				return nil, err
			}
			if r := in.report; inside && (r.Culprit == nil || in.mayUndo(l, pos, r.Culprit) || in.mayUndo(l, pos, r.Lasting)) {
				doubts = append(doubts, unflushedFrom(l.Replica, pos))
			}
		}
	}
	return doubts, nil
}

// takesIn reports whether a run just before a position would lie in the range. A page has no parts, but only its states' lineages.
func (in *inquiry) takesIn(l *log, pos history.Pos) (bool, error) {
	if l.part == nil {
		life := in.extent.At(history.Place{Replica: l.Replica, Pos: pos})
		return life != nil && life.Needed && slices.ContainsFunc(in.States, func(at history.Place) bool { return at.Replica == l.Replica && at.Pos >= pos }), nil
	}
	last := l.part.Last()
	if l.part.Open || in.Until.Replica != l.Replica {
		last++ // the next record lies outside, but such a run needn't
	}
	first, err := in.extent.bounds.First(l.Log)
	return first <= pos && pos <= last, err
}

// mayUndo reports whether a run just before a position may explain a culprit, or go wrong on an event before it.
func (in *inquiry) mayUndo(l *log, pos history.Pos, c *Culprit) bool {
	if c == nil || in.Quick && c.Replica != l.Replica {
		return false
	} else if at, applied := c.Positions[l.Replica]; applied && at < pos {
		return false
	}
	at := c.Positions[c.Replica]
	if c.Kind != Misapplied || at == 0 { // any other kind rests on the records before it
		return true
	}
	before, err := in.extent.cutAt(c.Replica, at-1)
	had, hadErr := in.extent.cutAt(l.Replica, pos-1)
	return err != nil || hadErr != nil || !had.Contains(before)
}

// doubtsOfSkip lists where one may have applied an event that seems skipped. That makes it a late parent, in whatever range.
func (in *inquiry) doubtsOfSkip(c *Culprit) []source.Missing {
	if c == nil || c.Kind != Skipped {
		return nil
	}
	switch log, err := in.extent.Log(c.Replica); {
	case err == nil && len(log.Unproved) > 0:
		return []source.Missing{unflushedFrom(c.Replica, log.Unproved[0])}
	case err == nil && log.Unwritten() && !c.Healed:
		return []source.Missing{unflushedFrom(c.Replica, log.End+1)}
	}
	return nil
}

// mayBeLate reports whether a recorder that is cut off may have applied a lead's skipped event.
func (in *inquiry) mayBeLate(lead *Culprit) bool {
	caller, can := in.src.(source.RollCaller)
	return can && len(in.doubtsOfSkip(lead)) > 0 && errors.Is(caller.CallRoll(in.ctx, in.Room), source.ErrCutOff)
}

// mayPrecedeCulprit reports whether a lineage may yet go wrong on an event before the culprit.
func (in *inquiry) mayPrecedeCulprit(e *end) bool {
	c, behind := in.report.Culprit, in.report.behindOf(e.life.Begins.Replica)
	if c == nil || behind == nil || in.Quick {
		return false
	}
	return c.ID == nil || e.cut == nil || (behind.First != *c.ID && !e.cut.Has(e.cut.Origins().Dot(*c.ID)))
}
