package oracle

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
)

// events is a set of events.
type events map[history.ID]bool

// graph holds each event's parents, with its origin's previous event.
type graph map[history.ID][]history.ID

func newGraph(logs map[string][]history.Record) graph {
	g := graph{}
	for _, replica := range slices.Sorted(maps.Keys(logs)) {
		for _, r := range logs[replica] {
			if _, known := g[r.ID]; r.Kind == history.Event && !known {
				if g[r.ID] = slices.Clip(r.Parents); r.ID.Seq > 1 {
					g[r.ID] = append(g[r.ID], history.ID{Origin: r.ID.Origin, Seq: r.ID.Seq - 1})
				}
			}
		}
	}
	return g
}

// shownBy keeps the events that some replicas have. A link that only another's log holds can't show them a skip.
func (g graph) shownBy(runs map[string][]*run, replicas []string) graph {
	shown := graph{}
	for _, replica := range replicas {
		for _, r := range runs[replica] {
			for _, e := range r.entries {
				shown[e.ID] = g[e.ID]
			}
		}
	}
	return shown
}

// addAncestors adds an event's ancestors to a set that holds the ancestors of
// all its members, and returns those that were new, each after its parents.
func (g graph) addAncestors(to events, of history.ID) (added []history.ID) {
	var visit func(history.ID)
	visit = func(id history.ID) {
		for _, parent := range g[id] {
			if !to[parent] {
				to[parent] = true
				visit(parent)
				added = append(added, parent)
			}
		}
	}
	visit(of)
	return added
}

// bound is a set of events, and the place on one replica that it stands for.
type bound struct {
	events  events
	late    events // their ancestors that the replica applied only afterwards
	replica string
	pos     history.Pos
}

// boundAt returns what a replica had applied or skipped by a position.
func (r *Ruling) boundAt(replica string, pos history.Pos) *bound {
	b := &bound{events: events{}, late: events{}, replica: replica, pos: pos}
	log := r.Logs[replica]
	for _, record := range log[:pos] {
		r.graph.addAncestors(b.events, record.ID)
	}
	for _, record := range log[pos:] {
		b.late[record.ID] = b.late[record.ID] || b.events[record.ID]
		delete(b.events, record.ID)
	}
	for _, record := range log[:pos] {
		if record.Kind == history.Event {
			b.events[record.ID], b.late[record.ID] = true, false
		}
	}
	return b
}

// entry is a record, and the replica whose log it is in.
type entry struct {
	*history.Record
	replica string
}

// run is a replica's history from the empty state up to a restore or its end. A
// run that starts with a restore inherits the history of the snapshot.
type run struct {
	replica string
	log     []history.Record // all the replica's
	entries []entry
	last    bool
}

// traceRuns cuts the logs at their restores, other than plain restarts. A snapshot comes from a point of
// some run with the same cut and, unless the restore was bad, the same state.
func traceRuns(logs map[string][]history.Record) map[string][]*run {
	runs := map[string][]*run{}
	traced := []*run{{}} // every log may begin with a restore, one of them of the empty state
	var orphans []*run
	for _, replica := range slices.Sorted(maps.Keys(logs)) {
		plain := plainRestarts(logs[replica])
		for i := range logs[replica] {
			record := &logs[replica][i]
			if i == 0 || record.Kind == history.Restore && !plain[record.Pos] {
				runs[replica] = append(runs[replica], &run{replica: replica, log: logs[replica]})
			}
			current := runs[replica][len(runs[replica])-1]
			current.entries, current.last = append(current.entries, entry{record, replica}), i == len(logs[replica])-1
		}
		for _, r := range runs[replica] {
			if r.entries[0].Kind == history.Restore {
				orphans = append(orphans, r)
			} else {
				traced = append(traced, r)
			}
		}
	}
	for len(orphans) > 0 {
		best, bestScore, inherited := 0, 0, []entry(nil)
		for i, orphan := range orphans {
			for _, parent := range traced {
				if prefix, score := parent.snapshotFor(orphan.entries[0]); score > bestScore {
					best, bestScore, inherited = i, score, prefix
				}
			}
		}
		orphans[best].entries = slices.Concat(inherited, orphans[best].entries)
		traced = append(traced, orphans[best])
		orphans = slices.Delete(orphans, best, best+1)
	}
	return runs
}

// plainRestarts lists the restores that leave a log's events and its state hash as they were.
func plainRestarts(log []history.Record) map[history.Pos]bool {
	origins, plain := new(history.Origins), map[history.Pos]bool{}
	held, state := history.NewCut(origins), history.StateHash{}
	for i, record := range log {
		switch record.Kind {
		case history.Event:
			held.Add(origins.Dot(record.ID))
			state = state.After(&record)
		case history.Restore:
			cut, _ := history.ReadCut(origins, record.Extra.Cut)
			plain[record.Pos] = i > 0 && cut.Contains(held) && held.Contains(cut) && state == record.Extra.State
			held, state = cut, record.Extra.State
		default:
			state = record.Extra.State
		}
	}
	return plain
}

// snapshotFor returns the start of a run that a restore most likely goes on
// from, and how likely: the same state counts most, and then the same replica.
func (r *run) snapshotFor(restore entry) (prefix []entry, score int) {
	origins := new(history.Origins)
	want, _ := history.ReadCut(origins, restore.Extra.Cut)
	size, held, state := want.Size(), events{}, history.StateHash{}
	values := map[string][]byte{}
	for i := 0; ; i++ {
		if uint64(len(held)) == size {
			likely := 1 + int(answerOf(r.replica == restore.replica)) + 2*int(answerOf(state == restore.Extra.State))
			if likely >= score {
				prefix, score = r.entries[:i], likely
			}
		}
		if i == len(r.entries) {
			return prefix, score
		}
		e := r.entries[i]
		if e.replica == restore.replica && e.Pos >= restore.Pos || e.Kind == history.Event && !want.Has(origins.Dot(e.ID)) {
			return prefix, score
		}
		for _, c := range e.Changes {
			// By the value that was left, not the one found: a drift leaves no trace in a snapshot's hash.
			state, values[c.Key] = state.Replace(c.Key, values[c.Key], c.After), c.After
		}
		if e.Kind == history.Event {
			held[e.ID] = true
		} else {
			state = e.Extra.State
		}
	}
}
