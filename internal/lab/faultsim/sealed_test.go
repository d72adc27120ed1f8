package faultsim

import (
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// checkSeals demands that no agreement rests on a sealed log, and reports whether a refusal is only for such logs' unknown ends.
func (w *world) checkSeals(r *room, report *verdict.Report) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	sealed := slices.DeleteFunc(slices.Clone(report.Logs), func(log verdict.Log) bool {
		return !log.Sealed || !r.logs[slices.Index(r.replicas, log.Replica)].sealed || log.From > max(log.To, 1)
	})
	if len(sealed) > 0 && report.Outcome == verdict.Agree {
		w.violate(promise4, "%s agrees, though the log of %s is sealed", r.name, sealed[0].Replica)
	}
	return report.Reason == source.Gap && !slices.ContainsFunc(report.Missing, func(m verdict.Missing) bool {
		return m.To != nil || !slices.ContainsFunc(sealed, func(log verdict.Log) bool { return m.Replica == log.Replica && m.From == log.To+1 })
	})
}
