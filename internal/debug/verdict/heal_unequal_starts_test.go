package verdict_test

import (
	"fmt"
	"testing"
)

// Replicas a and b open with unequal restores, and only hashes show that. Then b may drift to a's value.
func TestADriftThatMakesUpForAnUnequalStart(t *testing.T) {
	const start = "drift [] between [0 1]"
	for name, c := range map[string]struct {
		then func(a, b *actor)
		want string
	}{
		"an event finds it":       {func(a, b *actor) { b.secretly("k+5"); run(1, "k+1", a, b) }, start + " healing unknown"},
		"after unequal checks":    {func(a, b *actor) { checkAll(a, b); b.secretly("k+5"); run(1, "k+1", a, b) }, start + " healing unknown"},
		"checks show it":          {func(a, b *actor) { b.secretly("k+5"); checkAll(a, b) }, start + " healed"},
		"both drift to one value": {func(a, b *actor) { a.secretly("k=9"); b.secretly("k=9"); checkAll(a, b) }, start + " healed"},
		"checks rule it out":      {func(a, b *actor) { checkAll(a, b); run(1, "n+1", a, b) }, start},
	} {
		for _, form := range []string{"hash", "state"} {
			for _, uncaptured := range []int{0, 2} {
				t.Run(fmt.Sprint(name, " ", form, " ", uncaptured), func(t *testing.T) {
					p, a, b := newPlay()
					run(uncaptured, "k+1 n+1", a, b)
					beginCapture(a, b)
					a.secretly("k+5")
					a.log("restore", "hash")
					b.log("restore", form)
					run(2, "n+1", a, b)
					c.then(a, b)
					p.want(t, c.want)
				})
			}
		}
	}
}
