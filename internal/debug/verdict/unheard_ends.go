package verdict

import (
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// runsOfTheLeftBehind lists, for an agreement, the ends of the replicas in use that lack
// events and have no writer. That hints at a move, so any silence refuses.
func (in *inquiry) runsOfTheLeftBehind() (runs []unheardRun) {
	if in.report.Outcome != report.Agree {
		return nil
	}
	unloaded := sync.OnceValue(in.unloadedTogether)
	for _, l := range in.extent.logs {
		if in.mayGoOn(l) && in.report.BehindOf(l.Replica) != nil && !unloaded() {
			runs = append(runs, runAfter(l.Log, source.SomeSilent))
		}
	}
	for _, l := range in.mayHaveReturned() {
		if in.extent.listerOf(l.Replica) != nil && in.lacksEvents(l) {
			runs = append(runs, runAfter(l, source.SomeSilent))
		}
	}
	return runs
}

// runsAfterEnds lists the ends of the compared replicas that have no writer, apart from those with a stronger hint.
func (in *inquiry) runsAfterEnds(hinted []unheardRun) (runs []unheardRun) {
	unwritten := map[string]*timeline.Log{}
	for _, l := range in.extent.logs {
		if in.mayGoOn(l) {
			unwritten[l.Replica] = l.Log
		}
	}
	for _, run := range hinted {
		delete(unwritten, run.Replica)
	}
	for _, e := range in.extent.ends {
		switch l := unwritten[e.life.Begins.Replica]; {
		case l == nil:
		case !e.inUse:
			runs = append(runs, in.runAfterLeaving(l))
		case in.report.Outcome == report.Agree || in.mayPrecedeCulprit(e):
			runs = append(runs, runAfter(l, source.SomeSilent))
		default: // it may only have healed there
			runs = append(runs, runAfter(l, onlyListed))
		}
	}
	for _, l := range in.mayHaveReturned() {
		runs = append(runs, runAfter(l, source.SomeSilent))
	}
	return append(runs, in.runsOfTheUnlisted()...)
}

// runsOfTheStill lists the ends of the logs that stand still. Such a replica may have gone on elsewhere, while its old recorder vouches for the log.
func (in *inquiry) runsOfTheStill() (runs []unheardRun) {
	for _, l := range in.extent.logs {
		if in.standsStill(l) && in.mayChangeAfter(l, l.End) {
			runs = append(runs, runAfter(l.Log, source.SomeSilent))
		}
	}
	return runs
}

// standsStill reports whether the range takes in the end of a running log that lacks an event from before the question, and has not changed since.
func (in *inquiry) standsStill(l *comparedLog) bool {
	if len(in.States) > 0 || !l.Running || !l.part.Open {
		return false
	}
	behind := in.report.BehindOf(l.Replica)
	mayBeIdle := l.Idle >= scope.Grace || in.extent.Room.Window != nil // an export doesn't say
	return behind != nil && (mayBeIdle || behind.Since.Before(in.asked) && lastChange(l.Log).Before(behind.Since.Add(clockSkew)))
}

// lastChange is the time of a log's last record but for checks, which a server goes on making of a state that it has left behind.
func lastChange(l *timeline.Log) time.Time {
	return timeOfLast(l, func(record *timeline.Entry) bool { return record.Kind != history.Check })
}

// timeOfLast is the time of a log's last record that counts, or zero if none is at hand.
func timeOfLast(l *timeline.Log, counts func(*timeline.Entry) bool) time.Time {
	for pos := l.End; pos > l.Expired; pos-- {
		if record, err := l.At(pos); err != nil {
			break
		} else if counts(record) {
			return timeOf(record)
		}
	}
	return time.Time{}
}

// runsOfStrangers is for a room whose replicas nothing lists. Any recorder that has not vouched since the range ended
// may have another. That refuses an agreement, and a split if an origin points to one. Any other split only says so.
func (in *inquiry) runsOfStrangers() []unheardRun {
	heard := in.extent.Room.AllHeard
	if !in.isUnlisted() || !in.endsAfter(heard) {
		return nil
	}
	switch {
	case in.report.Outcome == report.Agree || !in.Quick && in.extent.gainedOriginSince(heard.Add(-clockSkew)):
		return []unheardRun{{refusing: source.SomeSilent, reach: source.Now}}
	case !in.Quick && len(in.States) == 0 && in.asked.Sub(heard) > scope.Grace:
		return []unheardRun{{refusing: onlyListed, reach: source.Lately}}
	}
	return nil
}

// endsAfter reports whether the range may reach past some time.
func (in *inquiry) endsAfter(moment time.Time) bool {
	moment = moment.Add(-clockSkew)
	return slices.ContainsFunc(in.extent.logs, func(l *comparedLog) bool {
		if l.part.Open || len(in.States) > 0 {
			return l.part.Open
		}
		last, err := l.At(l.part.Last())
		return in.Until.Time.After(moment) || err == nil && l.GivenBetween(last).Through.After(moment)
	})
}

// clockSkew is how far two clocks are taken to differ.
const clockSkew = time.Second

func (in *inquiry) isUnlisted() bool {
	return len(in.Replicas) == 0 && len(in.extent.Room.Members) == 0
}

// awaitOpenings has the recorders that answer send their openings, before an agreement over a running replica.
// That may have moved with no close. Silence is listed for those that lack events, which as a rule only lag.
func (in *inquiry) awaitOpenings() error {
	isRunning := func(l *comparedLog) bool { return l.Running && l.part.Open }
	if in.report.Outcome != report.Agree || len(in.States) > 0 || !slices.ContainsFunc(in.extent.logs, isRunning) {
		return nil
	}
	var runs []unheardRun
	for _, l := range in.extent.logs {
		if isRunning(l) && in.report.BehindOf(l.Replica) != nil {
			runs = append(runs, runAfter(l.Log, onlyListed))
		}
	}
	silent, err := in.view.HearTheSound(in.ctx, in.extent.Room)
	if err == nil {
		in.listUnheard(runs, silent)
	}
	return err
}

// runAfterLeaving is where a replica that is out of use may have come back. Nothing hints at that, so no silence refuses.
// An agreement that was asked about it by name also covers the last seconds, in which capture may lag.
func (in *inquiry) runAfterLeaving(l *timeline.Log) unheardRun {
	run := runAfter(l, onlyListed)
	if in.report.Outcome == report.Agree && slices.Contains(in.Replicas, l.Replica) {
		run.reach = source.Now
	}
	return run
}

// runsOfTheUnlisted is for a room with no lists of members that was loaded while a recorder was silent.
// A replica that hasn't come back with the others may have done so there, and a split of its would last.
func (in *inquiry) runsOfTheUnlisted() (runs []unheardRun) {
	if len(in.extent.Room.Members) > 0 || !in.loadedInSilence() {
		return nil
	}
	for _, l := range in.expiredAfterClosing() {
		runs = append(runs, runAfter(l, source.SomeSilent))
	}
	return runs
}

// loadedInSilence reports whether some recorder hasn't vouched since a run of the room began.
func (in *inquiry) loadedInSilence() bool {
	return slices.ContainsFunc(in.extent.Room.Logs, func(l *timeline.Log) bool { return len(l.Unproved) > 0 })
}

// mayGoOn reports whether the range takes in whatever follows a log that has no writer.
func (in *inquiry) mayGoOn(l *comparedLog) bool {
	return len(in.States) == 0 && l.part.Open && l.Unwritten()
}

// mayHaveReturned lists the members among expiredAfterClosing.
func (in *inquiry) mayHaveReturned() []*timeline.Log {
	return slices.DeleteFunc(in.expiredAfterClosing(), func(l *timeline.Log) bool { return !slices.Contains(in.extent.Room.Members, l.Replica) })
}

// expiredAfterClosing lists the closed logs that an agreement on the whole history leaves out for having expired.
func (in *inquiry) expiredAfterClosing() (logs []*timeline.Log) {
	x := in.extent
	if in.report.Outcome != report.Agree || len(in.States) > 0 || !in.Until.IsZero() {
		return nil
	}
	for _, replica := range x.departed {
		l, err := x.Room.Log(replica)
		if err == nil && l.Unwritten() {
			logs = append(logs, l)
		}
	}
	return logs
}

// lacksEvents reports whether a log that isn't compared may end short of one that is.
func (in *inquiry) lacksEvents(l *timeline.Log) bool {
	own, err := in.extent.cutAt(l.Replica, l.End)
	return err != nil || slices.ContainsFunc(in.extent.logs, func(peer *comparedLog) bool {
		cut, err := in.extent.cutAt(peer.Replica, max(peer.stop, peer.Expired))
		return err != nil || !own.Contains(cut)
	})
}

// mayPrecedeCulprit reports whether a lineage may yet go wrong on an event before the culprit.
func (in *inquiry) mayPrecedeCulprit(e *end) bool {
	c, behind := in.report.Culprit, in.report.BehindOf(e.life.Begins.Replica)
	switch {
	case c == nil || behind == nil || in.Quick:
		return false
	case c.ID == nil:
		shown := c.ShownAt()
		past, err := in.extent.cutAt(shown.Replica, shown.Pos)
		return err != nil || shown.Pos == 0 || e.cut == nil || !e.cut.Contains(past)
	case e.cut == nil:
		return true
	default:
		return behind.First != *c.ID && !e.cut.Has(e.cut.Origins().Dot(*c.ID))
	}
}

// unloadedTogether is scope.UnloadedTogether, for all the replicas in use.
func (in *inquiry) unloadedTogether() bool {
	var logs []*timeline.Log
	for _, e := range in.extent.ends {
		if e.inUse {
			logs = append(logs, e.life.Log)
		}
	}
	return scope.UnloadedTogether(logs...)
}

// withOpenEnds returns a head in which the logs with no writer read as silent, if a refusal misses what follows them.
// A range that is whole in that head reaches past none of their closes, so no roll call refuses it for them.
func withOpenEnds(head source.Head, missing []source.Missing) (_ source.Head, opened []source.Missing) {
	head.Logs = slices.Clone(head.Logs)
	for i, l := range head.Logs {
		if unwritten := l.Tail == source.Closed || l.Inherited; unwritten && slices.Contains(missing, unflushedFrom(l.Replica, l.End+1)) {
			head.Logs[i].Tail, opened = source.Silent, append(opened, unflushedFrom(l.Replica, l.End+1))
		}
	}
	return head, opened
}
