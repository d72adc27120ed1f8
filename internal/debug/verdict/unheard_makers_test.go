package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// z misapplies an event and then overwrites it, and b resyncs from z with no `from`, at a cut that a never stood at.
func TestANamedPairDoesNotAgreeOverASourceThatIsLost(t *testing.T) {
	for _, lost := range []string{"nothing", "at a seal", "in a gap"} {
		p, a, b := newPlay()
		z := p.cast("z")
		openEmpty(a, b, z)
		run(1, "n+1", a, b, z)
		user := &actor{play: p, name: "u", state: map[string][]byte{}, cut: map[string]uint64{}}
		wrong, mending := user.make("k+1"), user.make("k=7")
		concurrent := a.make("other+1")
		a.apply(wrong, mending)
		z.botch(wrong, "k+50")
		z.apply(mending)
		b.restores(z, "", "state", false)
		b.apply(concurrent)
		z.apply(concurrent)
		want := "gap"
		switch lost {
		case "at a seal":
			z.records = z.records[:2]
		case "in a gap":
			z.records[2], z.records[3] = nil, nil
		default:
			want = "misapplied u:1 on z [k] healed"
		}
		src := p.capture()
		if lost == "at a seal" {
			src.SetTail(room, "z", source.Sealed)
		}
		answer := ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b"}})
		t.Run(lost, func(t *testing.T) { Equal(t, "the answer", gist(answer), want) })
	}
}

// b's run is sealed short of a snapshot that d loads. That has a's very state, but its provenance says that b made it.
func TestASnapshotFromBehindASealIsNoPeersCopy(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		for named, want := range map[bool]string{true: "gap", false: "agree"} {
			p, a, b := newPlay()
			openEmpty(a, b)
			run(1, "n+1", a, b)
			run(1, "n+1", a)
			d := p.cast("d")
			restore := d.loads(*a, len(a.records))
			if delete(restore, "from"); named {
				restore["from"] = object{"replica": "b", "run": "7", "number": 4}
			}
			run(1, "n+1", a, d)
			var src source.Source
			if goesOn {
				b.loads(*a, len(a.records))
				src = sealedAfter{p.capture(), []history.Pos{2}}
			} else {
				ended := p.capture()
				ended.SetTail(room, "b", source.Sealed)
				src = ended
			}
			for _, q := range []verdict.Query{p.page(a, d), {Reducer: p.reducer(), Replicas: []string{"a", "d"}}} {
				Equal(t, fmt.Sprint(goesOn, q.States), gist(ask(t, src, q)), want)
			}
		}
	}
}

func TestASincePastASnapshotFromBehindASealIsAnswered(t *testing.T) {
	for loads, want := range map[string]string{"n+0": "agree", "n+5": "earlier", "cold+5": "earlier"} {
		p, a, b := newPlay()
		openEmpty(a, b)
		run(1, "n+1", a, b)
		run(1, "n+1", a)
		d := p.cast("d")
		maker := a.frozen()
		maker.secretly(loads)
		d.loads(maker, 3)["from"] = object{"replica": "b", "pos": 3}
		run(20, "n+1", a, d)
		src := p.capture()
		src.SetTail(room, "b", source.Sealed)
		for since, want := range map[string]string{"d:1": "gap", "d:10": want} {
			q := verdict.Query{Reducer: p.reducer(), Since: at(since), Replicas: []string{"a", "d"}}
			Equal(t, loads+" since "+since, gist(ask(t, src, q)), want)
		}
	}
}
