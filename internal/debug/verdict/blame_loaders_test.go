package verdict_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// restores has a replica load another's present state, or its own, and change it on the way.
func (a *actor) restores(from *actor, change, form string, named bool) {
	pos := len(from.records)
	a.state, a.cut, a.heads = maps.Clone(from.state), maps.Clone(from.cut), slices.Clone(from.heads)
	a.secretly(change)
	if fields := a.log("restore", form); named {
		fields["from"] = object{"replica": from.name, "pos": pos}
	}
}

func (a *actor) end() history.Place {
	return history.Place{Replica: a.name, Pos: history.Pos(len(a.records))}
}

func (p *play) exported(t *testing.T, src source.Source) source.Source {
	path := filepath.Join(t.TempDir(), "room")
	Must(archive.Export(t.Context(), path, src, archive.Request{Room: room, Reducer: p.reducer()}))
	file := Must(archive.Open(t.Context(), path, nil))
	t.Cleanup(func() { Check(file.Close()) })
	return file
}

func namesOf(actors []*actor) (names []string) {
	for _, a := range actors {
		names = append(names, a.name)
	}
	return names
}

// splitsIn returns every split that a report gives.
func splitsIn(r *report.Report) []*report.Culprit {
	return slices.DeleteFunc([]*report.Culprit{r.Culprit, r.Lasting, r.Lead, r.Suspect}, func(c *report.Culprit) bool { return c == nil })
}

// askEveryWay returns the room's answer, which the sweeper's marks, the oracle and an export must give too, and the sweeper's listing.
func (p *play) askEveryWay(t *testing.T, src *memory.Source) (*report.Report, visit.Swept) {
	t.Helper()
	q := verdict.Query{Reducer: p.reducer()}
	report := ask(t, src, q)
	Equal(t, "exported", gist(ask(t, p.exported(t, src), q)), gist(report))
	swept := p.sweep(t, src)
	Equal(t, "swept", gist(ask(t, src, q)), gist(report))
	q.Oracle = true
	Equal(t, "by the oracle", gist(ask(t, src, q)), gist(report))
	return report, swept
}

// migrate has replica old lend its checked state to some loaders in turn, each of which changes it, and then leave.
func migrate(eventsBetween int, named bool, loads ...string) *play {
	p := &play{rule: compute, numbers: map[string]uint64{}}
	old := p.cast("old")
	run(1, "n+1", old)
	for _, load := range loads {
		run(eventsBetween, "n+1", old, p.actors[1:]...)
		if eventsBetween > 0 || len(p.actors) == 1 {
			old.log("check", "state")
		}
		name, change, _ := strings.Cut(load, " ")
		p.cast(name).restores(old, change, "state", named)
	}
	run(2, "n+1", p.actors[1], p.actors[2:]...)
	return p
}

func TestAMigrationThatAllShareHidesNoLaterFault(t *testing.T) {
	p := migrate(0, true, "p v=2", "q v=2")
	p.want(t, "drift on p [v] between [0 1] healed")
	p.actors[2].botch(p.actors[1].make("n+1"), "n+6")
	p.want(t, "drift on p [v] between [0 1] healed; lasting misapplied p:1 on q [n]")
}

func TestTheOddLoadersValueIsShownBesideASoundOnes(t *testing.T) {
	for between, want := range map[int]string{
		0: "drift on z [unit] between [0 1]",
		2: "drift [unit] between [0 1] healed; lasting drift on z [unit] between [0 1]",
	} {
		p := migrate(between, true, "p unit=1", "q unit=1", "z unit=2")
		p.want(t, want)
		shown := func(states ...history.Place) string {
			splits := splitsIn(ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), States: states}))
			c := splits[len(splits)-1]
			return fmt.Sprintf("%q: %v hold %s and %s", c.Replica, c.Evidence.Pair, c.Evidence.Values[0].Expected, c.Evidence.Values[0].Actual)
		}
		Equal(t, "the room", shown(), `"z": [p z] hold 1 and 2`)
		Equal(t, "the page", shown(p.actors[1].end(), p.actors[3].end()), `"": [z p] hold 2 and 1`)
	}
}

func TestALoaderThatMigratesAnotherKeyIsOutvotedToo(t *testing.T) {
	migrate(2, true, "p unit=1", "q unit=1", "z unti=1").want(t, "drift [unit] between [0 1] healed; lasting drift on z [unti] between [0 1]")
}

func TestTwoSnapshotsThatAreSpoiledOnDifferentKeysNameBothLoaders(t *testing.T) {
	p := migrate(2, true, "p x=1", "q y=1")
	_, swept := p.askEveryWay(t, p.capture())
	Equal(t, "the listing", spell(swept.Splits[0])+"; "+spell(swept.Splits[1]), "drift on p [x] between [0 1]; drift on q [y] between [0 1]")
}

func TestLoadersOfALogWithNoHashAgreeOnlyIfTheirOwnHashesDo(t *testing.T) {
	for change, want := range map[string]string{"unit=1": "agree", "unit=2": "earlier"} {
		for _, form := range []string{"state", "hash"} {
			p, a, b := newPlay()
			run(2, "k+1", a, b)
			beginCapture(a, b)
			run(2, "n+1", a, b)
			b.restores(a, change, form, true)
			a.restores(a, "unit=1", form, true)
			run(2, "n+1", a, b)
			p.want(t, want)
		}
	}
}

func TestALoaderIsNotOutvotedWhileAnotherDiffersFromTheGuessedSourceToo(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	for _, name := range []string{"c", "d"} {
		a.log("check", "state")
		p.cast(name).restores(a, "k=1", "state", false)
		run(1, "n+1", a, b)
	}
	src := p.capture()
	src.SetMembers(room, namesOf(p.actors)...)
	report, swept := p.askEveryWay(t, src)
	Equal(t, "listed splits", len(swept.Splits), 1) // the second may be only a copy of the first
	for _, c := range append(swept.Splits, report.Culprit) {
		Equal(t, "a split", spell(c), "drift [k] between [0 1]")
	}
}

func TestAListedLoaderLosesItsNameOnceARivalLoads(t *testing.T) {
	p := migrate(2, true, "p unit=1", "z unit=2")
	z := p.actors[2]
	p.actors = p.actors[:2]
	src := p.capture()
	s := visit.NewSweeper(src, src, p.reducer())
	synctest.Test(t, func(t *testing.T) {
		Equal(t, "alone", sweep(t, s).Splits[0].Replica, "p")
		p.actors = []*actor{z}
		p.captureMore(src, 0)
		Equal(t, "with a rival", sweep(t, s).Splits[0].Replica, "")
	})
}

func TestLoadersAtOneCutWithNoFromFindTheirSourceWhateverTheirNames(t *testing.T) {
	for _, names := range [][]string{{"p", "q"}, {"q", "p"}} {
		p, a, b := newPlay()
		openEmpty(a, b)
		run(2, "n+1", a, b)
		for i, name := range names {
			p.cast(name).restores(a, fmt.Sprint("unit=", i+1), "state", false)
		}
		p.actors[2].log("check", "state")
		p.want(t, "drift [unit] between [0 1]", verdict.Query{Replicas: names})
	}
}

// The logs open at different events, so their sources are guesses. None bears on a load that differs from the check which it names.
func TestALoadThatDiffersFromItsNamedCheckRestsOnNoOlderLink(t *testing.T) {
	p, a, b := newPlay()
	run(3, "k+1", a, b)
	beginCapture(a)
	a.log("restore", "hash")
	run(2, "k+1", a, b)
	beginCapture(b)
	b.log("restore", "hash")
	run(5, "n+1", a, b)
	checkAll(a, b)
	d := p.cast("d")
	d.restores(b, "k=99", "hash", true)
	run(5, "n+1", a, b, d)
	checkAll(a, b, d)
	p.wantEverywhere(t, "drift on d [] between [0 1]", b, d)
}
