package visit_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// The judge allocates for each step of each pair that it is given, and the screen hardly at all.
func TestAStalledReplicaDoesNotHaveTheOthersJudgedPairByPair(t *testing.T) {
	const events, replicas = 1000, 5
	s := newStage(sim.Config{Events: events, Replicas: replicas, Keys: 32})
	s.logs[3] = s.logs[3][:10]
	s.landThrough(len(s.logs[0]))
	allocations := testing.AllocsPerRun(1, func() { sweep(t, visit.NewSweeper(s, nil, kv.Reducer{})) })
	if each := allocations / (events * replicas); each > 20 { // 14, against 32
		t.Errorf("a visit made %.0f allocations for each record", each)
	}
}
