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

func TestAVisitInDoubtTakesItsFewNewRecordsThoughManyWait(t *testing.T) {
	const events = 200
	s := newStage(sim.Config{Events: events, Replicas: 3, Keys: 32, Faults: []sim.Fault{{Kind: sim.Misapplied, Event: events - 1, Replicas: []int{1}, Key: "cold", Add: true}}})
	s.logs[2] = s.logs[2][:10]
	sweeper := visit.NewSweeper(s, nil, kv.Reducer{})
	s.landThrough(events - 10)
	sweep(t, sweeper)
	s.landThrough(events)
	if swept, err := sweeper.Visit(t.Context(), room, visit.Brief{InDoubt: true}); err != nil || len(swept.Splits) != 1 {
		t.Errorf("it lists %d splits, and is clear: %v, %v", len(swept.Splits), swept.Clear, err)
	}
}
