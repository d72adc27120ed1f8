package node_test

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// outlining counts the records of the blocks that a reader gets, and that a survey can outline.
type outlining struct {
	*client.Client
	outlined atomic.Int64
}

func (o *outlining) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	blocks, err := o.Client.Blocks(ctx, room, r)
	for _, encoded := range blocks {
		var outline block.Outline
		Check(outline.Read(Must(block.Open(encoded)), nil))
		o.outlined.Add(int64(len(outline.Cells)))
	}
	return blocks, err
}

func (r *rig) shelveAll() {
	for _, h := range r.hosts {
		Check(h.node.Store().Flush(r.soon()))
	}
}

// recordQuietly leaves a room in blocks of a hundred events, with a fault near its end.
func (r *rig) recordQuietly(events int) *sim.Truth {
	logs, truth, err := sim.Generate(sim.Config{
		Room: "r", Events: uint64(events), Keys: 50, Sizes: sim.Sizes{Min: 20, Max: 40},
		Faults: []sim.Fault{{Kind: sim.Misapplied, Event: uint64(events - 50), Replicas: []int{1}}},
	})
	Check(err)
	rec := r.server("recorder", r.TempDir())
	for from := 0; from < events; from += 100 {
		for i, records := range logs {
			log := Must(rec.Log("r", truth.Replicas[i]))
			for _, record := range records[from : from+100] {
				Check(log.Append(&recorder.Event{Pos: record.Pos, ID: record.ID, Parents: record.Parents, Payload: record.Payload, Changes: record.Changes}))
			}
		}
		r.flush(rec)
		time.Sleep(time.Second) // for the third copy
		synctest.Wait()         // or a chore that is due at this moment might end one node's block amid the next hundred
		r.shelveAll()
	}
	Check(rec.Close(r.soon()))
	return truth
}

func TestAVerdictOnShortRecordsReadsNoMoreThanOnWholeOnes(t *testing.T) {
	const events = 10_000
	var answers []*report.Report
	for _, level := range []cluster.Level{protocol.ShortLevel - 1, protocol.ShortLevel} {
		withCluster(t, 3, func(r *rig) {
			r.edit(func(m *cluster.Map) error { m.Level, m.Retention = level, 24*time.Hour; return nil })
			r.recordQuietly(events)
			src, q := &outlining{Client: r.reader}, verdict.Query{Room: "r", Reducer: kv.Reducer{}}
			answers = append(answers, Must(verdict.Bisect(r.soon(), src, q)), Must(verdict.Bisect(r.soon(), r.exported(), q)))
			if outlined := src.outlined.Load(); outlined < 2*events {
				t.Errorf("at level %d a survey had only %d records", level, outlined)
			}
		})
	}
	for _, answer := range answers {
		Equal(t, "culprit", fmt.Sprint(answer.Culprit.ID, answer.Culprit.Replica), fmt.Sprint(answers[0].Culprit.ID, answers[0].Culprit.Replica))
	}
	whole, short := answers[0].BytesRead, answers[2].BytesRead
	if t.Log(whole, short); short > whole+whole/4 {
		t.Errorf("it read %d bytes, and %d of whole records", short, whole)
	}
}

// Limit: If every copy of a record is damaged before a merge has spelled it out, up to 1,023 after it are refused as `chain` too,
// since they rest on it. What to do: keep three copies, and run `verify`.
func TestWhatRestsOnRecordsThatNoNodeHasIsMissingAsChain(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(24 * time.Hour)
		rec := r.server("recorder", r.TempDir())
		for _, to := range []int{10, 20} {
			r.save(rec, "r", to-9, to, "x")
			r.awaitWhole()
			r.shelveAll()
		}
		for name := range r.hosts {
			r.rot(name)
		}
		r.save(rec, "r", 21, 1100, "y") // no node knows of its damage yet
		r.awaitWhole()
		for _, h := range r.hosts {
			Check(h.node.Store().Flush(r.soon()))
			Must(h.node.Store().Scrub(r.soon(), 0))
		}
		lost := source.Missing{Range: source.Range{Replica: "a", From: 1, To: history.DefaultInterval}, Reason: source.Chain}
		Equal(t, "missing", Must(r.reader.Head(r.soon(), "r")).Logs[0].Missing, []source.Missing{lost})
		r.expectRead(1025, 1100)
	})
}

func TestRecordsOutliveTheLossOfEveryCopyOfAnEarlierBlock(t *testing.T) { loseAnEarlierBlock(t, true) }

func TestOpenBugALoadedNodesFreshRecordsOutliveTheLossOfAnEarlierBlock(t *testing.T) {
	OpenBug(t, "a-lost-short-record-takes-later-ones")
	loseAnEarlierBlock(t, false)
}

func loseAnEarlierBlock(t *testing.T, isIdle bool) {
	withCluster(t, 3, func(r *rig) {
		r.retain(24 * time.Hour)
		r.kill(r.names()...)
		for _, h := range r.hosts {
			h.isIdle = isIdle
		}
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		rec := r.server("recorder", r.TempDir())
		first := map[string]int64{}
		for _, to := range []int{10, 20} {
			r.save(rec, "r", to-9, to, "x")
			r.awaitWhole()
			r.shelveAll()
			for name, h := range r.hosts {
				first[name] = cmp.Or(first[name], h.node.Store().Stats().BlockBytes)
			}
		}
		for name, h := range r.hosts {
			file := Must(h.fs.OpenReadWrite("data/blocks/"+Must(h.fs.List("data/blocks"))[0], ""))
			Must(file.WriteAt(make([]byte, first[name]), 0))
			Check(file.Close())
			Must(h.node.Store().Scrub(r.soon(), 0))
		}
		r.expectRead(11, 20)
	})
}
