package faultsim

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// checkSeals demands that no agreement rests on a sealed log, nor a split whose ancestors that lacks.
// It reports whether a refusal is for just such logs' unknown ends.
// One with a suspect may leave out those that have its ancestors, and no others. It is needless if all have got past the suspect.
// A sealed log that has wholly expired counts only while its lost records may be newer than the retention, or another retains an event that it lacks.
func (w *world) checkSeals(r *room, answer *report.Report) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	named := func(log report.Log) bool {
		return slices.ContainsFunc(answer.Missing, func(m report.Missing) bool { return m.Replica == log.Replica && m.From == log.To+1 && m.To == nil })
	}
	sealed := slices.DeleteFunc(slices.Clone(answer.Logs), func(log report.Log) bool {
		l := r.logs[slices.Index(r.replicas, log.Replica)]
		sealIsRetained := !l.sealedAt.IsZero() && !w.tooOld(l.sealedAt, time.Now())
		hasExpired := log.From > max(log.To, 1)
		stillCounts := (named(log) || answer.Outcome == report.Agree) && (sealIsRetained || r.retainsMoreThan(log, answer.Logs))
		return !log.Sealed || !l.sealed || hasExpired && !stillCounts
	})
	if len(sealed) > 0 && answer.Outcome == report.Agree {
		w.violate(promise4, "%s agrees, though the log of %s is sealed", r.name, sealed[0].Replica)
	}
	for _, log := range sealed {
		if answer.Culprit != nil && !r.hasAncestorsOf(answer.Culprit, log) {
			w.violate(promise4, "the log of %s is sealed short of the split's ancestors, but %s gets: %s", log.Replica, r.name, describe(answer))
		}
	}
	if answer.Suspect != nil && !slices.ContainsFunc(sealed, func(log report.Log) bool { return !r.hasAllThrough(answer.Suspect, log) }) {
		return false
	}
	due := slices.DeleteFunc(sealed, func(log report.Log) bool { return !named(log) && r.hasAncestorsOf(answer.Suspect, log) })
	return answer.Reason == source.Gap && len(due) > 0 && len(due) == len(answer.Missing) && !slices.ContainsFunc(due, func(log report.Log) bool { return !named(log) })
}

// hasAllThrough reports whether a log holds every event that a split's replica had applied by then.
func (r *room) hasAllThrough(split *report.Culprit, log report.Log) bool {
	i := slices.Index(r.replicas, split.Replica)
	if i < 0 || split.ID == nil {
		return false
	}
	blamed, own := r.logs[i], r.logs[slices.Index(r.replicas, log.Replica)]
	return !slices.ContainsFunc(blamed.entries[:blamed.places[*split.ID]], func(e entry) bool { return own.places[e.record.ID] > log.To })
}

// hasAncestorsOf reports whether there is a split, and a log holds all the ancestors of its event, if it has one.
func (r *room) hasAncestorsOf(split *report.Culprit, log report.Log) bool {
	if split == nil || split.ID == nil {
		return split != nil
	}
	own := r.logs[slices.Index(r.replicas, log.Replica)]
	lacks := func(parent history.ID) bool { return own.places[parent] > log.To }
	// A generated log is in causal order, so the parents and the origin's previous event stand for all.
	return !lacks(history.ID{Origin: split.ID.Origin, Seq: split.ID.Seq - 1}) && !slices.ContainsFunc(r.logs, func(l *ledger) bool {
		pos := l.places[*split.ID]
		return pos > 0 && slices.ContainsFunc(l.entries[pos-1].record.Parents, lacks)
	})
}

// retainsMoreThan reports whether one of some logs retains an event that another ends before.
func (r *room) retainsMoreThan(short report.Log, logs []report.Log) bool {
	own := r.logs[slices.Index(r.replicas, short.Replica)]
	return slices.ContainsFunc(logs, func(log report.Log) bool {
		retained := r.logs[slices.Index(r.replicas, log.Replica)].entries[min(max(log.From, 1)-1, log.To):log.To]
		return slices.ContainsFunc(retained, func(e entry) bool { return own.places[e.record.ID] > short.To })
	})
}
