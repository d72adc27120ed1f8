package verdict_test

import (
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// wantInnocent demands that two replicas which differ get no agreement, and that no answer names the one that only loaded a snapshot.
func (p *play) wantInnocent(t *testing.T, src *memory.Source, loader, peer *actor) {
	t.Helper()
	var splits []*report.Culprit
	for _, q := range []verdict.Query{{}, {Replicas: []string{peer.name, loader.name}}, {States: []history.Place{peer.end(), loader.end()}}} {
		q.Reducer = p.reducer()
		r := ask(t, src, q)
		Equal(t, "they agree", r.Outcome == report.Agree, false)
		splits = append(splits, r.Culprit, r.Lasting, r.Lead)
	}
	for _, c := range slices.Concat(splits, p.sweep(t, src).Splits) {
		if c != nil && c.Replica == loader.name {
			t.Errorf("the loader is blamed: %s", spell(c))
		}
	}
}

func TestTheSecondCheckOfADriftedSourceConvictsNoLoader(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		p, a, b := newPlay()
		c := p.cast("c")
		openEmpty(a, b)
		run(1, "k=1", a, b)
		a.secretly("k=9")
		run(1, "n+1", a, b)
		c.restores(a, "", form, true)
		for range 2 {
			run(2, "n+1", a, b, c)
			a.log("check", form)
		}
		p.wantInnocent(t, p.capture(), c, b)
	}
}

// Replica c goes wrong in records that no node has, and b loads its state.
func TestASourceThatIsUnsentConvictsNoLoader(t *testing.T) {
	for name, saved := range map[string]int{"a silent peer, with no from": 4, "a member with no log, by its name": 0} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			c := p.cast("c")
			openEmpty(a, b, c)
			run(3, "k+1", a, b, c)
			c.secretly("k+1")
			c.log("check", "state")
			b.restores(c, "", "state", saved == 0)
			c.records = c.records[:saved]
			src := p.capture()
			if src.SetMembers(room, "a", "b", "c"); saved > 0 {
				src.SetTail(room, "c", source.Silent)
			}
			p.wantInnocent(t, src, b, a)
		})
	}
}

func TestALoaderIsNotBlamedForTheDriftThatItsCheckLists(t *testing.T) {
	p, a, b := newPlay()
	heir := p.cast("heir")
	openEmpty(a, b)
	run(1, "k=1", a, b)
	b.secretly("k=9")
	run(1, "n+1", a, b)
	b.log("check", "hash")
	heir.restores(b, "", "hash", true)
	run(1, "n+1", a, heir)
	heir.log("check", "state")
	run(1, "n+1", a, heir)
	p.wantInnocent(t, p.capture(), heir, a)
}
