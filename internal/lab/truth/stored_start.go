package truth

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
)

// suspectMayBeAStoredState reports whether the suspect is a drift at a log's first hash, and another log's first hash
// is off by just as much, or none shows how it began. Sound replicas that began from one stored state leave the same records.
func (h *hearing) suspectMayBeAStoredState() bool {
	c := h.report.Suspect
	if c == nil || c.Kind != report.Drift || c.Between == nil {
		return false
	} else if h.oneStoredStateFitsAllFirstHashes() {
		return true
	} else if c.Between[0] != 0 {
		return false
	} else if slices.ContainsFunc(h.compared, h.aloneShowsTheSuspect) {
		return true
	}
	for replica, shown := range c.Positions {
		if h.opensWithASurplus(history.Place{Replica: replica, Pos: shown}) {
			return true
		}
		pos, surplus := h.firstSurplus(replica)
		showsItToo := func(other string) bool {
			_, theirs := h.firstSurplus(other)
			return other != replica && theirs == surplus
		}
		if pos == shown && surplus != (history.StateHash{}) && slices.ContainsFunc(h.room.Replicas, showsItToo) {
			return !slices.ContainsFunc(h.room.Replicas, h.firstHashFits)
		}
	}
	return false
}

// oneStoredStateFitsAllFirstHashes reports whether the suspect lies at a lineage's first hash, all such hashes
// hold the same beyond the work of their events, and no event lists one of the suspect's keys before them.
func (h *hearing) oneStoredStateFitsAllFirstHashes() (atSuspect bool) {
	c, surpluses := h.report.Suspect, map[history.StateHash]bool{}
	for _, l := range h.compared {
		var running history.StateHash
		for _, s := range l.steps {
			if !h.kept(s) {
				continue
			} else if !isEvent(s.Moment) {
				surpluses[s.Record.Extra.State.Sub(running)], atSuspect = true, atSuspect || c.Positions[s.Replica] == s.Record.Pos
				break
			} else if slices.ContainsFunc(c.Keys, func(key string) bool { return s.Record.Change(key) != nil }) {
				return false
			}
			running = running.After(s.Record)
		}
	}
	return atSuspect && len(surpluses) == 1 && !surpluses[history.StateHash{}]
}

// aloneShowsTheSuspect reports whether the suspect lies at a check or a restore that is the first hash of a lineage with no opening restore,
// and no lineage without that record shows that it began without the suspect's change.
func (h *hearing) aloneShowsTheSuspect(l *lineage) bool {
	c, first, hash := h.report.Suspect, h.firstCaptured(l), h.firstHash(l)
	if hash == nil || first == hash || isEvent(hash) || c.Positions[hash.Replica] != hash.Record.Pos {
		return false
	}
	return !slices.ContainsFunc(h.compared, func(other *lineage) bool {
		theirs := h.firstCaptured(other)
		if theirs == nil || h.firstHash(other) == hash {
			return false
		}
		opensEmpty := !isEvent(theirs) && theirs.Record.Extra.State == history.StateHash{}
		return opensEmpty || h.firstHashFits(theirs.Replica) || slices.ContainsFunc(c.Keys, func(key string) bool { return h.gives(other.steps, key) })
	})
}

// firstCaptured returns a lineage's first record, or nil.
func (h *hearing) firstCaptured(l *lineage) *sim.Moment {
	for _, s := range l.steps {
		if h.kept(s) {
			return s.Moment
		}
	}
	return nil
}

// firstHashFits reports whether a log's first hash is just the work of its events. The replicas then shared no stored state.
func (h *hearing) firstHashFits(replica string) bool {
	pos, surplus := h.firstSurplus(replica)
	return pos > 0 && surplus == history.StateHash{}
}

// opensWithASurplus reports whether a place is an opening restore with no "from", of the state in another log's first hash, and that hash is off.
func (h *hearing) opensWithASurplus(at history.Place) bool {
	log := h.capturedLog(at.Replica)
	if len(log) == 0 || log[0].Pos != at.Pos {
		return false
	}
	opening := log[0]
	if opening.Kind != history.Restore || opening.Extra.From.Replica != "" {
		return false
	}
	return slices.ContainsFunc(h.room.Replicas, func(other string) bool {
		pos, surplus := h.firstSurplus(other)
		return surplus != history.StateHash{} && h.room.Log(other)[pos-1].Extra.State == opening.Extra.State
	})
}

func (h *hearing) capturedLog(replica string) []history.Record {
	if h.Unplaced {
		return h.room.Log(replica)[h.Expired[replica]:]
	}
	return h.room.Log(replica)
}

// firstSurplus returns where a log with no opening restore first gives what may be a hash of its own state,
// and what that holds beyond the work of its events. Both are zero if it gives none.
func (h *hearing) firstSurplus(replica string) (history.Pos, history.StateHash) {
	var running history.StateHash
	for i, r := range h.capturedLog(replica) {
		if r.Kind == history.Event {
			for _, c := range r.Changes {
				running = running.Sub(history.KeyHash(c.Key, c.Before)).Add(history.KeyHash(c.Key, c.After))
			}
			continue
		}
		if i == 0 || r.Whole() || r.Kind == history.Restore && !h.passesForOwnState(replica, r) {
			break
		}
		return r.Pos, r.Extra.State.Sub(running)
	}
	return 0, history.StateHash{}
}

// passesForOwnState reports whether a restore names no other replica, and has just the events that its log had.
func (h *hearing) passesForOwnState(replica string, restore history.Record) bool {
	if from := restore.Extra.From.Replica; from != "" && from != replica {
		return false
	}
	had := h.cutAt(verdict.Bound{Replica: replica, Pos: restore.Pos - 1})
	return had.equal(h.cutAt(verdict.Bound{Replica: replica, Pos: restore.Pos}))
}
