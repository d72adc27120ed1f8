package faultsim

import (
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
)

// checkSeals demands that no agreement rests on a sealed log that lacks another's
// events, and reports whether a refusal is for just those logs' unknown ends.
func (w *world) checkSeals(r *room, report *verdict.Report) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	ledgerOf := func(log verdict.Log) *ledger { return r.logs[slices.Index(r.replicas, log.Replica)] }
	var due []verdict.Log
	remaining := 0
	for _, log := range report.Logs {
		if !log.Sealed || !ledgerOf(log).sealed {
			remaining++
		} else if slices.ContainsFunc(report.Logs, func(other verdict.Log) bool {
			return slices.ContainsFunc(ledgerOf(other).entries[:other.To], func(e entry) bool {
				pos := ledgerOf(log).places[e.record.ID]
				return e.record.ID.Seq != 0 && (pos == 0 || pos > log.To)
			})
		}) {
			due = append(due, log)
		}
	}
	if len(due) == 0 || remaining >= 2 {
		return false
	}
	if report.Outcome == verdict.Agree {
		w.violate(promise4, "%s agrees, though the sealed log of %s lacks events", r.name, due[0].Replica)
	}
	return slices.EqualFunc(report.Missing, due, func(m verdict.Missing, log verdict.Log) bool {
		return m.Replica == log.Replica && m.From == log.To+1 && m.To == nil
	})
}
