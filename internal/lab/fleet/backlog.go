package fleet

import (
	"maps"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// backlog is what a log's runs before its last have yet to save. A healthy recorder has one too, if the nodes are behind.
// Automatic positions count only the records that the nodes know of, and one for each run whose end they don't.
type backlog struct {
	Records history.Pos `json:"records"`
	Runs    history.Pos `json:"runs"`
}

// earliest and latest bound the position that a reader may find for a record.
func (b backlog) earliest(pos history.Pos) history.Pos { return pos - min(pos, b.Records) }
func (b backlog) latest(pos history.Pos) history.Pos   { return pos + b.Runs }

// pastGaps is the least position of a record in an answer that names so many gaps before its range. One that names none has all the runs.
func (b backlog) pastGaps(pos, gaps history.Pos) history.Pos {
	if gaps == 0 {
		return pos
	}
	return min(pos, b.earliest(pos)+gaps)
}

// backlogs returns those of the replicas that have one.
func (t *truth) backlogs() map[string]backlog {
	backlogs, last := map[string]backlog{}, map[string]*run{}
	for _, r := range t.Runs {
		if earlier := last[r.Replica]; earlier != nil && earlier.records > 0 && earlier.saved() < earlier.records {
			b := backlogs[r.Replica]
			backlogs[r.Replica] = backlog{b.Records + history.Pos(earlier.records-earlier.saved()), b.Runs + 1}
		}
		last[r.Replica] = r
	}
	return backlogs
}

// withGaps counts in the gaps that a report names: a run whose records are all saved leaves one until its close is.
func withGaps(backlogs map[string]backlog, missing []report.Missing) map[string]backlog {
	all := map[string]backlog{}
	maps.Copy(all, backlogs)
	for replica, gaps := range gapsIn(missing) {
		all[replica] = backlog{all[replica].Records, max(all[replica].Runs, gaps)}
	}
	return all
}

// gapsIn counts each replica's missing ranges of one position, which is what a run's unknown end takes.
func gapsIn(missing []report.Missing) map[string]history.Pos {
	gaps := map[string]history.Pos{}
	for _, m := range missing {
		if m.To != nil && *m.To == m.From {
			gaps[m.Replica]++
		}
	}
	return gaps
}
