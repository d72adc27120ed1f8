package verdict_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// takeOver gives a replica another's state, with a change on the way, and logs the restore.
func (a *actor) takeOver(source *actor, change string) {
	source.log("check", "hash")
	a.state, a.cut, a.heads = maps.Clone(source.state), maps.Clone(source.cut), slices.Clone(source.heads)
	a.secretly(change)
	a.log("restore", "state")["from"] = object{"replica": source.name, "pos": len(source.records)}
}

func TestAnOrdinaryRoomIsAnsweredFromItsMarks(t *testing.T) {
	t.Parallel()
	const phase = 1000
	for want, fault := range map[string]func(a, b *actor){
		"agree":          func(a, b *actor) {},
		"misapplied":     func(a, b *actor) { b.botch(a.make("k+1"), "k+2") },
		"drift on b":     func(a, b *actor) { b.secretly("k+7") },
		"drift on b [k]": func(a, b *actor) { b.takeOver(a, "k+7") },
		"skipped":        func(a, b *actor) { a.make("k+1") },
	} {
		// The logs open with restores at different cuts. Then a is deployed as a2, and b resyncs from it.
		p, a, b := newPlay()
		run(10, "k+1", a, b)
		toB, toA := a.make("x+1"), b.make("y+1")
		beginCapture(a, b)
		a.log("restore", "state")
		b.log("restore", "state")
		a.apply(toA)
		b.apply(toB)
		run(phase, "k+1", a, b)
		fault(a, b)
		run(phase, "k+1", a, b)
		a2 := p.cast("a2")
		a2.takeOver(a, "")
		run(phase, "k+1", a2, b)
		b.takeOver(a2, "")
		run(phase, "k+1", a2, b)

		src := p.capture()
		p.sweep(t, src)
		report := ask(t, src, verdict.Query{Reducer: p.reducer()})
		if !strings.HasPrefix(gist(report), want) || report.Background.Examined < 3*phase || report.Replayed > phase/4 {
			t.Errorf("want %s, got %s from %+v with %d replays: %q", want, gist(report), report.Background, report.Replayed, report.Notes)
		}
	}
}

// badLoadAfter has b resync from a so many times, and then load one of its snapshots wrongly. It returns that restore too.
func badLoadAfter(resyncs int) (*play, object) {
	p, a, b := newPlay()
	for range resyncs {
		run(100, "k+1", a, b)
		b.takeOver(a, "")
	}
	run(100, "k+1", a, b)
	b.takeOver(a, "k+7")
	restore := b.records[len(b.records)-1]["restore"].(object)
	run(100, "k+1", a, b)
	return p, restore
}

// requireTheLoaderNamedSweptOrNot returns the answer after a sweep, which tells its progress.
func requireTheLoaderNamedSweptOrNot(t *testing.T, p *play, progress func(done, total int64)) *report.Report {
	t.Helper()
	src, q := p.capture(), verdict.Query{Reducer: p.reducer()}
	unswept := ask(t, src, q)
	p.sweep(t, src)
	q.Progress = progress
	swept := ask(t, src, q)
	Equal(t, "the answer", answer(swept), answer(unswept))
	Equal(t, "it names the loader", strings.HasPrefix(gist(swept), "drift on b [k]"), true)
	return swept
}

// With 40 resyncs the logs are too long for the judge to get them whole, so the full pass goes in rounds.
func TestAnOddRoomIsExaminedAfresh(t *testing.T) {
	t.Parallel()
	for resyncs, inRounds := range map[int]bool{2: false, 40: true} {
		p, restore := badLoadAfter(resyncs)
		delete(restore, "from")
		starts := 0
		swept := requireTheLoaderNamedSweptOrNot(t, p, func(done, _ int64) {
			if done == 0 {
				starts++
			}
		})
		Equal(t, "the sweeper's share", swept.Background, report.Background{})
		Equal(t, "the pass began again, in rounds", starts > 1, inRounds)
		Equal(t, "a note says why", slices.Contains(swept.Notes, `replica "b" loaded a snapshot that fits none of its possible sources`+", so the history was examined afresh"), true)
	}
}

func TestABadLoadFromANamedSourceGetsOneAnswerSweptOrNot(t *testing.T) {
	t.Parallel()
	for _, resyncs := range []int{2, 40} {
		p, _ := badLoadAfter(resyncs)
		requireTheLoaderNamedSweptOrNot(t, p, nil)
	}
}
