package silence

import (
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file suspects runs past the ends of logs, and of replicas that have no log.

// afterTheLeftBehind lists, for an agreement, the ends of the replicas in use that lack
// events and have no writer. That hints at a move, so any silence refuses.
func (r *Review) afterTheLeftBehind() (all Suspicions) {
	if !r.agrees() {
		return nil
	}
	unloaded := sync.OnceValue(r.unloadedTogether)
	for _, l := range r.x.Logs {
		if mayGoOn(r.x, l) && r.isBehind(l) && !unloaded() {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	for _, l := range r.mayHaveReturned() {
		if r.roster.ListerOf(l.Replica) != nil && r.lacksEvents(l) {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	return all
}

func (r *Review) isBehind(l *timeline.Log) bool { return r.claim.BehindOf(l.Replica) != nil }

// unloadedTogether is scope.UnloadedTogether, for all the replicas in use.
func (r *Review) unloadedTogether() bool {
	var logs []*timeline.Log
	for _, e := range r.ends {
		if e.InUse {
			logs = append(logs, e.Life.Log)
		}
	}
	return scope.UnloadedTogether(logs...)
}

// afterEnds lists the ends of the compared replicas that have no writer, apart from those with a stronger hint.
func (r *Review) afterEnds(hinted Suspicions) (all Suspicions) {
	isHinted := map[string]bool{}
	for _, s := range hinted {
		isHinted[s.Place.Replica] = true
	}
	for _, e := range r.ends {
		switch l := e.Life.Log; {
		case !mayGoOn(r.x, l) || isHinted[l.Replica]:
		case !e.InUse:
			all = append(all, r.afterLeaving(l))
		case r.agrees() || r.mayPrecedeCulprit(e) || r.mayLoadOneLeftOut():
			all = append(all, after(l, source.SomeSilent))
		default: // it may only have healed there
			all = append(all, after(l, OnlyListed))
		}
	}
	for _, l := range r.mayHaveReturned() {
		all = append(all, after(l, source.SomeSilent))
	}
	// In a room with no lists that was loaded while a recorder was silent, a replica that
	// hasn't come back with the others may have done so there, and a split of its would last.
	if len(r.x.Room.Members) == 0 && r.loadedInSilence() {
		for _, l := range r.expiredAfterClosing() {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	return all
}

// afterLeaving is where a replica that is out of use may have come back. Nothing hints at that, so no silence refuses.
// An agreement that was asked about it by name also covers the last seconds, in which capture may lag.
func (r *Review) afterLeaving(l *timeline.Log) Suspicion {
	s := after(l, OnlyListed)
	if r.agrees() && slices.Contains(r.q.Named, l.Replica) {
		s.Reach = source.Now
	}
	return s
}

// loadedInSilence reports whether some recorder hasn't vouched since a run of the room began.
func (r *Review) loadedInSilence() bool {
	return slices.ContainsFunc(r.x.Room.Logs, func(l *timeline.Log) bool { return len(l.Unproved) > 0 })
}

// mayHaveReturned lists the members among expiredAfterClosing.
func (r *Review) mayHaveReturned() []*timeline.Log {
	return slices.DeleteFunc(r.expiredAfterClosing(), func(l *timeline.Log) bool { return !slices.Contains(r.x.Room.Members, l.Replica) })
}

// expiredAfterClosing lists the closed logs that an agreement on the whole history leaves out for having expired.
func (r *Review) expiredAfterClosing() []*timeline.Log {
	if !r.agrees() || r.x.IsPage || !r.q.Until.IsZero() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.x.Departed), func(l *timeline.Log) bool { return !l.Unwritten() })
}

// afterTheStill lists the ends of the logs that stand still. Such a replica may have gone on elsewhere, while its old recorder vouches for the log.
func (r *Review) afterTheStill() (all Suspicions) {
	for _, l := range r.x.Logs {
		if r.standsStill(l) && (r.mayChangeAfter(l, l.End) || r.mayLoadOneLeftOut()) {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	return all
}

// standsStill reports whether the range takes in the end of a running log that lacks an event from before the question, and has not changed since.
func (r *Review) standsStill(l *timeline.Log) bool {
	if !l.Running || !r.x.IsOpen(l) {
		return false
	}
	behind := r.claim.BehindOf(l.Replica)
	mayBeIdle := l.Idle >= scope.Grace || r.x.Room.Window != nil // an export doesn't say
	return behind != nil && (mayBeIdle || behind.Since.Before(r.q.Asked) && lastChange(l).Before(behind.Since.Add(scope.ClockSkew)))
}

// lastChange is the time of a log's last record but for checks, which a server goes on making of a state that it has left behind.
func lastChange(l *timeline.Log) time.Time {
	return l.TimeOfLast(func(record *timeline.Entry) bool { return record.Kind != history.Check })
}

// ofStrangers is for a room whose replicas nothing lists. Any recorder that has not vouched since the range ended
// may have another. That refuses an agreement, and a split if an origin points to one. Any other split only says so.
func (r *Review) ofStrangers() Suspicions {
	heard := r.x.Room.AllHeard
	switch {
	case !IsUnlisted(r.q.Named, r.x.Room) || !r.endsAfter(heard):
	case r.agrees() || !r.q.AnySplit && r.origins.GainedStrangerSince(heard.Add(-scope.ClockSkew)):
		return Suspicions{{Refusing: source.SomeSilent, Reach: source.Now}}
	case !r.q.AnySplit && r.q.Asked.Sub(heard) > scope.Grace:
		return Suspicions{{Refusing: OnlyListed, Reach: source.Lately}}
	}
	return nil
}

// placesOfStrangers is what an answer lacks that only ofStrangers has refused: the whole log of a replica that an origin
// names, and the end of a running one that has yet to show itself. With neither, it is the whole log of one with no known name.
func (r *Review) placesOfStrangers() []source.Missing {
	all := r.AfterTheRunning().Unshown
	strangers, _ := r.origins.StrangersSince(r.x.Room.AllHeard.Add(-scope.ClockSkew)) // the answer is refused either way
	for _, name := range strangers {
		all = append(all, Suspicion{Place: scope.UnflushedFrom(name, 1), Refusing: source.SomeSilent})
	}
	if len(all) == 0 {
		return []source.Missing{scope.UnflushedFrom(source.Unnamed, 1)}
	}
	return all.Places(source.SomeSilent)
}

// describeStrangers says whose records ofStrangers misses, and of which time.
func (r *Review) describeStrangers() string {
	since := "the room began"
	if heard := r.x.Room.AllHeard; !heard.IsZero() {
		since = heard.Add(-scope.ClockSkew).UTC().Format(time.RFC3339)
	}
	return "nothing says who the room's replicas are, so another may have joined since " + since + ", and its whole log is then missing"
}

// IsUnlisted reports whether neither a question nor its room says who the replicas are.
func IsUnlisted(named []string, room *timeline.Room) bool {
	return len(named) == 0 && len(room.Members) == 0
}
