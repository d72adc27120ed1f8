package faultsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// Few schedules have a lasting split and whole logs that expire, so these rooms have no cluster.
func TestASplitThatHasExpiredIsNoAgreement(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		r := generateRoom("r", random, sim.Sizes{}, 1)
		if len(r.truth.Splits) == 0 {
			continue
		}
		src, bug := &memory.Source{Interval: 1}, r.truth.Splits[0]
		told := ""
		for _, l := range r.logs {
			end := l.end() - history.Pos(random.IntN(2)*random.IntN(10)) // it may be behind
			if end < bug.Positions[sim.ReplicaNumber(l.replica)] {
				end = l.end()
			}
			from := history.Pos(random.Uint64N(uint64(end)))
			to := min(from+history.Pos(random.IntN(2)*random.IntN(12)), end-1)
			for _, e := range l.entries[:end] {
				if e.record.Pos <= from || e.record.Pos > to {
					Check(src.Append("r", l.replica, e.record))
				}
			}
			src.SetTail("r", l.replica, source.Closed)
			at := src.Expire("r", l.replica, min(end/2+history.Pos(random.Uint64N(uint64(end))), end))
			told += fmt.Sprintf(" [%s: gap %d-%d, expired %d, end %d]", l.replica, from+1, to, at, end)
		}
		answer := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Pace: pace}))
		if answer.Outcome == report.Agree && slices.Contains(answer.Replicas, bug.Replica) {
			t.Errorf("seed %d: %v on %s at %v is missed:%s", seed, bug.ID, bug.Replica, bug.Positions, told)
		}
	}
}
