package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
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
		{"a restore at a cut that no other replica held", "a_fault_among_lives", []uint64{300858, 100521, 220075}},
		{"a snapshot lacks the trace that a drift left in its source's hash", "a_fault_among_lives", []uint64{300735, 100320, 300036, 300667, 301249, 302275, 302442}},
		{"a snapshot may hold a split from before retention", "a_fault_among_lives", []uint64{300060, 301009}},
		{"a restart keeps a drift of a life that can't be compared", "bad_restore", []uint64{301940}},
		{"a snapshot's values come from a constructed cut", "a_fault_among_lives", []uint64{300493, 300525}},
		{"a key's only match comes just after a window's edge", "merge_bug_here_and_there", []uint64{301175}},
		{"a fault is masked on one of its keys", "one_bug_many_times", []uint64{300131, 302056}},
		{"other content is masked on a key that already differs", "merge_bug_here_and_there", []uint64{102017}},
		{"skips that are masked, past the bound, or seen by one pair only", "a_run_of_skipped_events", []uint64{300319, 301463, 300248}},
		{"a repeat of an event that the other replica never gets", "very_hot_key_ragged", []uint64{302540}},
		{"a key drifts again after a check, or under trailing repeats", "one_bug_many_times", []uint64{301982, 301364}},
		{"a check that shows nothing new", "many_faults", []uint64{300356, 302451}},
		{"a drift hides an expired split for a window", "many_faults", []uint64{101828}},
		{"a window's edge between a shared bug and a real one", "all_wrong_alike_then_a_split", []uint64{300840, 301314}},
		{"a shared bug beside a fault whose twin record has expired", "all_wrong_alike_then_a_split", []uint64{701376}},
		{"a repeat just after where the sweeper stopped", "most_replicas_repeat_an_event", []uint64{701421}},
		{"skips on both sides of retention", "a_run_of_skipped_events", []uint64{902106, 904783, 1000102}},
		{"a rollback that keeps a repeat, and a check that places a drift", "a_fault_among_lives", []uint64{902737, 902833}},
		{"what lies behind a snapshot's difference", "a_fault_among_lives", []uint64{1001131, 1004785}},
		{"a check at --until shows the other's drift", "one_key_drifts_on_most_replicas", []uint64{901824, 902942, 1000159}},
		{"a drift after a skip, and like repeats to unlike effect", "a_shared_fault_and_another_on_its_key", []uint64{901206, 903842}},
		{"an order split whose kin lies before --since", "shared_faults_of_any_kind", []uint64{900708}},
		{"a batch ties an unrelated difference to a drift", "shared_faults_of_any_kind", []uint64{1004380}},
		{"the pair picked from a burst is one that both replicas overwrite", "merge_bug_here_and_there", []uint64{1003997}},
		{"a hot key that is never compared again", "very_hot_key_ragged", []uint64{1102167}},
		{"a key drifts again just after a check", "one_bug_many_times", []uint64{1101810}},
		{"a copied drift after retention, an early check, and a skip that a resync brings", "a_fault_among_lives", []uint64{1200184, 1203542, 1203603}},
		{"like drifts that a check finds on one replica only", "one_key_drifts_on_most_replicas", []uint64{1203416, 1204395}},
		{"a repeat whose twin has expired", "most_replicas_repeat_an_event", []uint64{1204096}},
		{"like repeats that heal in different windows", "a_shared_fault_and_another_on_its_key", []uint64{1200633}},
		{"a short life after retention never reaches the other's snapshot", "a_fault_among_lives", []uint64{1302124}},
		{"two replicas applied a run of skipped events in different orders", "a_run_of_skipped_events", []uint64{1300184}},
		{"a fault across the cut where retention begins hides an older one", "one_bug_many_times", []uint64{1301111}},
		{"one event finds two keys changed", "one_bug_many_times", []uint64{1302170}},
		{"a shared drift, and a second fault in its burst", "a_shared_fault_and_another_on_its_key", []uint64{1002303, 1004690}},
		{"a skipped put is overwritten in the other replica's order only", "many_faults", []uint64{1202296}},
		{"a shared drift that the others meet only past --until", "a_shared_fault_and_another_on_its_key", []uint64{2001487}},
		{"a drift in a life that shares no event with the other's log", "a_fault_among_lives", []uint64{2000819}},
		{"a drift just after a rollback, before the other replica joined", "a_fault_among_lives", []uint64{3000782}},
		{"a check whose drift an unresolved doubt carries on", "one_key_drifts_on_most_replicas", []uint64{3002140}},
		{"the same among other faults", "many_faults", []uint64{1203099}},
		{"damage overwritten by an event that the other skipped", "many_faults", []uint64{904786}},
		{"a snapshot holds a drift or a repeat that its source shows only later", "a_fault_among_lives", []uint64{210261, 500569, 501476, 503497, 513928, 515626}},
		{"a drift that no other replica was there to differ by", "a_fault_among_lives", []uint64{501988, 514085}},
		{"a fault keeps a snapshot's cut from being compared", "a_fault_among_lives", []uint64{500386, 501652, 514549}},
		{"a rollback to a cut that only a faint order split parts", "a_fault_among_lives", []uint64{502529, 502598, 502634}},
		{"a repeat of a later event, on the way to a snapshot's cut", "a_fault_among_lives", []uint64{500593, 501095}},
		{"bisection meets a drift that a check had listed", "a_fault_among_lives", []uint64{501863}},
		{"shared repeats on either side of retention", "shared_faults_of_any_kind", []uint64{300770, 301671, 301969, 101554, 100807}},
		{"shared drifts on either side of a window's edge", "shared_faults_of_any_kind", []uint64{300741, 302260, 302310, 302405}},
		{"a drift that retention leaves no sign of", "shared_faults_of_any_kind", []uint64{101301}},
		{"an order split heals just after a value that can't be constructed", "merge_bug_here_and_there", []uint64{400082}},
		{"two unlike drifts that one write erases", "many_faults", []uint64{400336}},
		{"a listed check between a key's last use and its drift", "a_fault_among_lives", []uint64{521031, 521204, 526113}},
		{"one hidden drift shows at several restores and checks", "a_fault_among_lives", []uint64{521614, 522256, 522674, 527005}},
		{"both replicas roll back between two events that don't commute", "a_fault_among_lives", []uint64{520581, 524067}},
		{"a rollback into a life that has wholly expired", "a_fault_among_lives", []uint64{523452}},
		{"the cause of a difference lies before the other replica joined", "a_fault_among_lives", []uint64{531007, 532842, 533522, 536167, 543056, 549779, 551521, 551866}},
		{"a rollback brings back a hidden drift", "a_fault_among_lives", []uint64{532557, 536524, 536753}},
		{"which of two restores brought the damage", "a_fault_among_lives", []uint64{543955, 551999, 550125, 551174}},
		{"snapshots that the oracle has to trace", "a_fault_among_lives", []uint64{545570, 551283, 560494, 563102, 566387, 573465}},
		{"two copies of a bad snapshot must not excuse each other", "a_fault_among_lives", []uint64{562119, 566419, 570573}},
		{"a copied drift heals, or lasts only between restores", "a_fault_among_lives", []uint64{562847, 572306, 568846}},
		{"bisection or retention meets a restore that can't be judged", "a_fault_among_lives", []uint64{560778, 571594, 589759}},
		{"a repeat just after the cut where comparison begins", "a_fault_among_lives", []uint64{588615}},
		{"a fault that one snapshot copied and the next did not", "a_fault_among_lives", []uint64{584995, 580444, 590616, 591718}},
		{"a drift just before --since, found after it", "very_hot_key_ragged", []uint64{402724, 420019}},
		{"three faults on one counter", "many_faults", []uint64{421947}},
		{"a check or a repeat shows that the other replica drifted too", "one_key_drifts_on_most_replicas", []uint64{600604, 605142, 604687, 601147, 610717, 613939}},
		{"like drifts on either side of a window's edge", "one_key_drifts_on_most_replicas", []uint64{603815, 610854, 611099, 616920}},
		{"like drifts in a partition", "a_shared_fault_inside_a_partition", []uint64{604508, 605218}},
		{"like faults beside another", "a_shared_fault_and_another_on_its_key", []uint64{600609, 602622, 603297, 603750, 605843, 700690}},
		{"the rank of a drift that a check or a repeat found", "shared_faults_of_any_kind", []uint64{601746, 603094}},
		{"a later drift evens a counter between two matches", "a_shared_fault_and_another_on_its_key", []uint64{904375}},
		{"a repeat of an event that the bound's replica applies late", "a_shared_fault_and_another_on_its_key", []uint64{1003553}},
		{"a later drift cancels other content", "many_faults", []uint64{900343}},
		{"a drift cancels a repeat across a window's edge", "a_shared_fault_and_another_on_its_key", []uint64{2001777}},
		{"an order split from before --since keeps the key unequal", "a_shared_fault_and_another_on_its_key", []uint64{2002306, 4003926}},
		{"a skip before --since that only a later skip implies", "a_run_of_skipped_events", []uint64{3000338}},
		{"two errors cancel past a harmless repeat", "many_faults", []uint64{3002006}},
		{"a restore that is a true copy of some life", "a_fault_among_lives", []uint64{4000780, 4002655, 4002635}},
		{"a trail passes an event that changed nothing", "one_key_drifts_on_most_replicas", []uint64{4005238}},
		{"other content that each side overwrites by itself", "many_faults", []uint64{4000406}},
		{"a repeat past a window's edge finds a drift", "many_faults", []uint64{4003017}},
		{"repeats that follow each other in order", "one_bug_many_times", []uint64{4005226}},
		{"an order split that a rollback undoes before the other life begins", "a_fault_among_lives", []uint64{4103588}},
		{"a trail breaks at a repeat from before --since", "one_key_drifts_on_most_replicas", []uint64{4107163}},
		{"like drifts while a side catches up with where retention begins", "a_shared_fault_inside_a_partition", []uint64{4103456}},
		{"a shared repeat cancels another fault for a moment", "a_shared_fault_and_another_on_its_key", []uint64{4102072, 4105010}},
		{"a bug that restores carry back and forth", "a_bug_that_comes_back_after_restores", []uint64{
			274, 780, 808, 400, 694, 1105, 1342, 996, 1644, 2706, 3145, 2769, 2865, 3242, 3302, 10324, 10357, 10536,
			10747, 10874, 11811, 11876, 12077, 12285, 12871, 14119, 14216, 14609, 15210, 15304, 15484, 15855, 16244,
			16313, 16425, 16590, 20058, 20676, 21520, 21552, 22142, 22999, 23132, 23873, 23941, 24355, 24015, 25593,
			26290, 26318, 30977, 31119, 34301, 37497, 37254, 37304, 39175, 39777, 39776,
		}},
		{"restores of one another's states", "a_fault_among_lives_in_a_small_room", []uint64{13007, 14097, 15910, 20427, 26633, 32712, 33940, 34430, 36107, 36570}},
		{"order splits that snapshots keep", "a_merge_bug_among_lives", []uint64{
			110, 618, 902, 2055, 2648, 10327, 10350, 10897, 10970, 11607, 13974, 14318, 15162, 21348, 21875, 23667,
			24700, 25817, 33600, 34711,
		}},
		{"faults that mask each other", "three_faults_on_one_key", []uint64{21305, 23607, 24405}},
		{"two drifts on one key where retention begins", "one_key_drifts_on_most_replicas", []uint64{4203091, 4203502}},
		{"a check's drift is overwritten, and the end can't be compared", "a_shared_fault_inside_a_partition", []uint64{4202719}},
		{"restores that hide drifts", "a_fault_among_lives_in_a_small_room", []uint64{40649, 41975, 47215, 50058}},
		{"restores that hide drifts", "a_bug_that_comes_back_after_restores", []uint64{41734, 42431, 43094, 43651, 43941, 47413, 49494}},
		{"a drift that a skipped event found, past a window's edge", "three_faults_on_one_key", []uint64{40406}},
		{"what only a snapshot's hash shows", "a_fault_among_lives_in_a_small_room", []uint64{66152, 66030}},
		{"what only a snapshot's hash shows", "a_bug_that_comes_back_after_restores", []uint64{61156, 62158, 62819, 63513, 64340, 64214}},
		{"what only a snapshot's hash shows", "a_merge_bug_among_lives", []uint64{66300}},
		{"what only a snapshot's hash shows", "a_fault_among_lives", []uint64{4300036, 4302475}},
		{"what only a snapshot's hash shows", "very_hot_key_ragged", []uint64{4301402}},
		{"ranks beside a restore", "a_bug_that_comes_back_after_restores", []uint64{80295, 81564, 82919, 84690, 85256, 85795, 87098, 5000022, 5001208}},
		{"a rank that a lagging side has yet to decide", "one_key_drifts_on_most_replicas", []uint64{5000394}},
		{"one repeat more than the others", "a_shared_fault_and_another_on_its_key", []uint64{5000943}},
		{"drifts that snapshots pass on", "a_bug_that_comes_back_after_restores", []uint64{92709, 94834, 96874, 96647, 98285, 100950, 105264, 106272, 107555, 110431, 113095}},
		{"drifts that snapshots pass on", "a_fault_among_lives_in_a_small_room", []uint64{92494, 108967, 109624, 109557, 112059}},
		{"a shared fault cancels another", "a_shared_fault_and_another_on_its_key", []uint64{4400092, 4401107}},
		{"a fault that the other side's snapshot holds too", "a_bug_that_comes_back_after_restores", []uint64{120379, 125544, 127667}},
		{"a fault that the other side's snapshot holds too", "a_fault_among_lives", []uint64{121070}},
	} {
		s := scenarioNamed(rare.scenario)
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

// The drift is at its key's first use since retention began, so only the
// snapshot that copied it shows anything, and nothing says whose fault that is.
func TestASnapshotIsNotBlamedForADriftThatRetentionHides(t *testing.T) {
	trial := expect.Must(newTrial(scenarioNamed("a_fault_among_lives"), 1200184))
	for _, sweeping := range []sweeping{unswept, forgetful} {
		s := setup{Interval: 7, SpanSize: 64, Window: 128, Sweeping: sweeping, Expired: map[string]history.Pos{"a": 119, "b": 126}}
		report := expect.Must(bisect(t.Context(), trial, s))
		expect.Equal(t, gist(report), report.Reason, source.Expired)
	}
}

func scenarioNamed(name string) scenario {
	return scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.testName() == name })]
}
