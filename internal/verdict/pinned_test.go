package verdict_test

import (
	"fmt"
	"slices"
	"testing"
)

// TestRareRooms holds the debugger to the oracle on rooms that only a long run comes across.
func TestRareRooms(t *testing.T) {
	for _, rare := range []struct {
		what, scenario string
		seeds          []uint64
	}{
		{"two rollbacks, of which the first shows a drift", "a_fault_among_lives", []uint64{100205}},
		{"a drift after a restore that lists its state", "a_fault_among_lives", []uint64{100587, 101729}},
		{"a drift in a life that never reaches the other's snapshot", "a_fault_among_lives", []uint64{3077}},
		{"a check sees the trace of an overwritten drift", "a_fault_among_lives", []uint64{100878}},
		{"a drift that an event of the other's snapshot overwrites", "a_fault_among_lives", []uint64{220432}},
		{"every log begins with a restore", "a_fault_among_lives", []uint64{100980}},
		{"a fault next to the cut that another replica rolls back to", "a_fault_among_lives", []uint64{300221, 300230, 302055, 302472}},
		{"a hidden drift that every replica copies", "a_fault_among_lives", []uint64{200060}},
		{"a difference at retention, in a slot that ends with an older event", "a_fault_among_lives", []uint64{200071}},
		{"a drift found by an event that the other skipped", "many_faults", []uint64{295}},
		{"a drift that cancels a skip", "many_faults", []uint64{1282}},
		{"a bad restore of a key that has expired elsewhere", "bad_restore", []uint64{101873, 102399}},
		{"a drift of such a key before a restart", "a_fault_among_restarts", []uint64{100409, 101467}},
		{"damage overwritten under other damage", "one_bug_many_times", []uint64{100935, 101111, 101475, 101824, 101956}},
		{"a skip heals where retention leaves no common cut", "a_run_of_skipped_events", []uint64{101383, 101593}},
		{"a replica that left lacks what has expired elsewhere", "one_fault_ragged", []uint64{220026}},
		{"a later write masks other content", "content_names_another_key", []uint64{101127, 101245, 101902}},
		{"that at a ragged end, and no cut to compare after retention", "very_hot_key_ragged", []uint64{100150, 101394}},
		{"a shared bug that a later write masks on some replicas", "shared_faults_of_any_kind", []uint64{100348}},
	} {
		s := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.testName() == rare.scenario })]
		for _, seed := range rare.seeds {
			t.Run(fmt.Sprint(rare.what, "/", seed), func(t *testing.T) {
				t.Parallel()
				trial, err := newTrial(s, seed)
				if err == nil {
					err = trial.examine(t.Context(), bisect, s.want)
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}
