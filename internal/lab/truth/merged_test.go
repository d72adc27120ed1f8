package truth_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// merge is a run of a log's events that its replica got from a peer's snapshot. One restore stands for their records.
type merge source.Range

// anyMerge picks a run of sound events, often just after a fault on any replica.
func (t *trial) anyMerge() (m merge, found bool) {
	m.Replica = pick(t.plan, t.room.Replicas...)
	size := len(t.room.Log(m.Replica))
	m.From = history.Pos(2 + t.IntN(size))
	var faults []history.Pos
	for _, replica := range t.room.Replicas {
		for _, moment := range t.room.Moments[replica] {
			if moment.Fault != "" {
				faults = append(faults, moment.After)
			}
		}
	}
	if len(faults) > 0 && t.IntN(2) == 0 {
		m.From = pick(t.plan, faults...) + history.Pos(2+t.IntN(8))
	}
	sound := func(pos history.Pos) bool {
		if int(pos) > size {
			return false
		}
		moment := t.room.At(history.Place{Replica: m.Replica, Pos: pos})
		// If no log holds an origin's first event, one that skipped it passes for having begun late.
		held := moment.Record.ID.Seq > 1 || slices.ContainsFunc(t.room.Replicas, func(other string) bool {
			return other != m.Replica && slices.ContainsFunc(t.room.Log(other), func(r history.Record) bool { return r.ID == moment.Record.ID })
		})
		return held && moment.Record.Kind == history.Event && moment.Fault == "" && moment.Prev.Record != nil && !t.isSource(moment.Prev, m.From)
	}
	m.To = m.From - 1
	for left := 1 + t.IntN(pick(t.plan, 2, 20)); left > 0 && sound(m.To+1); left-- {
		m.To++
	}
	if m.To < m.From || int(m.To) == size && !t.style.Members { // the last record of a peer would seem to be continued
		return m, false
	}
	// A cut that grows while the state stays is also the record of a skip.
	state := func(pos history.Pos) sim.State {
		return realState(t.room.At(history.Place{Replica: m.Replica, Pos: pos}))
	}
	return m, !state(m.From - 1).Equal(state(m.To))
}

// isSource reports whether a snapshot was taken at a record from some position on. No merge passes through one.
func (t *trial) isSource(moment *sim.Moment, from history.Pos) bool {
	return moment.Record.Pos >= from && slices.ContainsFunc(t.room.Replicas, func(replica string) bool {
		return slices.ContainsFunc(t.room.Moments[replica], func(m *sim.Moment) bool {
			return m.Prev == moment && m.Record != nil && m.Record.Kind == history.Restore
		})
	})
}

func (m merge) shift(replica string, pos history.Pos) history.Pos {
	if replica == m.Replica && pos >= m.To {
		return pos - (m.To - m.From)
	}
	return pos
}

func (m merge) unshift(replica string, pos history.Pos) history.Pos {
	if replica == m.Replica && pos >= m.From {
		return pos + (m.To - m.From)
	}
	return pos
}

func (t *trial) captureMerged(m merge) (*memory.Source, error) {
	src := &memory.Source{Interval: t.anyInterval()}
	for _, replica := range t.room.Replicas {
		log := t.room.Log(replica)
		if replica == m.Replica {
			restore := t.room.Opening(history.Place{Replica: replica, Pos: m.To})
			if restore.Time = log[m.To-1].Time; t.style.OwnHash {
				restore.Extra.OwnHash = log[m.To-1].Extra.OwnHash
			}
			log = slices.Replace(log, int(m.From-1), int(m.To), restore)
		}
		for i := range log {
			r := &log[i]
			if r.Pos = m.shift(replica, r.Pos); r.Kind == history.Restore {
				extra := *r.Extra
				r.Extra, extra.From.Pos = &extra, m.shift(extra.From.Replica, extra.From.Pos)
			}
		}
		if err := src.Append(roomName, replica, log...); err != nil {
			return nil, err
		}
		src.SetTail(roomName, replica, source.Closed)
	}
	t.declare(src, t.room.Members)
	return src, nil
}

// examineMerged demands one answer, that the judge accepts, of a room in which a replica merged a snapshot.
func (t *trial) examineMerged(ctx context.Context) *failure {
	m, found := t.anyMerge()
	if !found || t.style.Unaware && t.awaitsParent(truth.View{Expired: map[string]history.Pos{m.Replica: m.To}}) { // its cut would claim that parent
		return noRoom
	}
	return t.examineMerge(ctx, m)
}

func (t *trial) examineMerge(ctx context.Context, m merge) *failure {
	view := truth.View{Gaps: []source.Range{source.Range(m)}, Merged: true}
	return t.examineRenumbered(ctx, view, func() (*memory.Source, error) { return t.captureMerged(m) }, m.renumber).asked(merging)
}

func (m merge) renumber(named *report.Culprit) {
	for replica, pos := range named.Positions {
		named.Positions[replica] = m.unshift(replica, pos)
	}
	for i := 0; named.Between != nil && i < 2; i++ {
		named.Between[i] = m.unshift(named.Evidence.Pair[1], named.Between[i])
	}
}

func TestMergedSnapshots(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		all.eachSeed(t, s.testName(), func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle().anyFeatures()
			if room.gaps || !room.enact() {
				return noRoom
			}
			return room.examineMerged(t.Context())
		})
	}
}

// These rooms of TestMergedSnapshots once failed.
func TestPinnedMerges(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a_snapshot_that_is_spoiled_on_the_way": {10},
		"healthy_in_any_order_at_all":           {12},
		"most_replicas_share_a_bug":             {2},
		"bad_restore":                           {152},
		"two_faults_ancestral":                  {1, 2, 40036},
		"two_faults_concurrent":                 {40000, 40003},
		"first_event":                           {40016},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				room := newTrial(scenarioNamed(name), seed).anyStyle().anyFeatures()
				if !room.enact() {
					t.Fatal("the seed gives no room")
				}
				if failed := room.examineMerged(t.Context()); failed != nil {
					t.Fatal(failed.String())
				}
			})
		}
	}
}
