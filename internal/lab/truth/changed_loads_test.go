package truth_test

import (
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Either a starts wrong and d copies b, or all the others change a's snapshot as they load it.
func TestAJoinerHasNoPartInAVoteOnTheStart(t *testing.T) {
	x, unit := write(id("x", 1), "add", "k"), write(id("m", 1), "add", "unit").Payload
	var (
		open, stored   = sim.Act{Kind: sim.Open}, sim.Act{Kind: sim.Open, Payload: unit}
		save, migrate  = sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load, Payload: unit}
		saveNext, join = sim.Act{Kind: sim.Save, Snapshot: 1}, sim.Act{Kind: sim.Load, Snapshot: 1}
		migrateNext    = sim.Act{Kind: sim.Load, Snapshot: 1, Payload: unit}
	)
	var records []string
	for _, parts := range [][][]sim.Act{
		{{open, x}, {stored, x, saveNext}, {stored, x}, {join}},
		{{open, save, x, saveNext}, {migrate, x}, {migrate, x}, {migrateNext}},
	} {
		room := sim.Enact(storyOf(parts), sim.Style{})
		records = append(records, string(capturedLines(room, truth.View{})))
		both, one := orSharedFault(drifted("a", 0, 1)), drifted("a", 0, 1)
		expect.Equal(t, "with both readings", classOf(truth.NewJudge(room).Check(&both, truth.View{})), "")
		if len(records) == 2 {
			expect.Equal(t, "with one", classOf(truth.NewJudge(room).Check(&one, truth.View{})), "an innocent replica for drift")
		}
	}
	expect.Equal(t, "the records", records[0], records[1])
}

// Both replicas migrate, and b's restore also shows a drift of its own.
func TestAMigrationMayLastByAnotherKeyThatItsRestoreShows(t *testing.T) {
	x, overwrite := write(id("x", 1), "add", "j"), write(id("z", 1), "set", "k")
	migration := []sim.Act{{Kind: sim.Save}, {Kind: sim.Load, Payload: write(id("m", 1), "add", "unit").Payload, Migrates: true}}
	second := slices.Clone(migration)
	second[0].Snapshot, second[1].Snapshot = 1, 1
	judged := func(keys []string, last ...sim.Act) string {
		parts := [][]sim.Act{slices.Concat([]sim.Act{x}, migration, last), slices.Concat([]sim.Act{{Kind: sim.Open}, drift("d", "k")}, second, []sim.Act{x}, last)}
		report := drifted("", 1, 2)
		report.Culprit.Keys, report.Culprit.Witnessed = keys, true
		return classOf(truth.NewJudge(sim.Enact(storyOf(parts), sim.Style{From: true, Listed: true})).Check(&report, truth.View{}))
	}
	expect.Equal(t, "with both keys", judged([]string{"k", "unit"}), "")
	expect.Equal(t, "with the migration's alone", judged([]string{"unit"}), "not healed, though all have migrated")
	expect.Equal(t, "once the other is overwritten", judged([]string{"k", "unit"}, overwrite), "not healed, though all end equal")
}

// The openings show a's drift, and that b is without it. No record says whether b then drifts alike.
func TestADriftThatNoRecordShowsDoesNotEndADifference(t *testing.T) {
	x1, x2, stray := write(id("x", 1), "add", "j"), write(id("x", 2), "add", "j"), drift("d", "k")
	view := begunAfter(map[string]history.Pos{"a": 1, "b": 1}, false)
	enact := func(b ...sim.Act) *sim.Reality {
		return sim.Enact(storyOf([][]sim.Act{{stray, x1, x2}, b}), sim.Style{Listed: true})
	}
	judged := func(room *sim.Reality) string {
		return classOf(truth.NewJudge(room).CheckListing(verdict.Listing{Unexplained: "they differ"}, view))
	}
	apart, alike := enact(x1, x2), enact(x1, stray, x2)
	expect.Equal(t, "the records", string(capturedLines(alike, view)), string(capturedLines(apart, view)))
	expect.Equal(t, "either past", judged(apart)+judged(alike), "")
	const wrong = "listing: equal replicas are said to differ"
	expect.Equal(t, "if both openings show it", judged(enact(stray, x1, x2)), wrong)
}

// Replica a gives two snapshots at one position. Either it drifts between them, or c spoils the second.
func TestASoundTwinConvictsNoLoader(t *testing.T) {
	x, stray := write(id("x", 1), "add", "j"), sim.Act{Kind: sim.Mutate, Payload: write(id("d", 1), "add", "k").Payload}
	save, load := sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}
	enact := func(parts ...[]sim.Act) *sim.Reality { return sim.Enact(storyOf(parts), sim.Style{From: true}) }
	spoiled := enact([]sim.Act{x, save}, []sim.Act{load}, []sim.Act{{Kind: sim.Load, Payload: stray.Payload}})
	inherited := enact([]sim.Act{x, save, stray, {Kind: sim.Save, Snapshot: 1}}, []sim.Act{load}, []sim.Act{{Kind: sim.Load, Snapshot: 1}})
	expect.Equal(t, "the records", string(capturedLines(inherited, truth.View{})), string(capturedLines(spoiled, truth.View{})))
	judged := func(room *sim.Reality, replica string) string {
		report := drifted(replica, 0, 1)
		return classOf(truth.NewJudge(room).Check(&report, truth.View{}))
	}
	const innocent = "an innocent replica for drift"
	expect.Equal(t, "on no replica", judged(spoiled, "")+judged(inherited, ""), "")
	expect.Equal(t, "on the faithful loader", judged(inherited, "c"), innocent)
	expect.Equal(t, "on the sound loader", judged(inherited, "b"), innocent)
}
