package verdict_test

import (
	"testing"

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
