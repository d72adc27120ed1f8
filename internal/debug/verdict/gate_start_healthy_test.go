package verdict_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

var startsFlag = flag.Uint64("starts", 2500, "rooms for TestNoStartOfCaptureConvictsAHealthyReplica")

// healthyLateRoom has a few commuting events, which each replica gets in an order of its own, also before their parents or twice.
// A replica may be behind, and its log may begin anywhere.
func healthyLateRoom(dice *rand.Rand) *play {
	p, _, _ := newPlay()
	if dice.IntN(2) == 0 {
		p.cast("c")
	}
	deeds := make([]deed, 2+dice.IntN(6))
	for i := range deeds {
		origin := fmt.Sprint("u", dice.IntN(4))
		p.numbers[origin]++
		deeds[i] = deed{id: history.ID{Origin: origin, Seq: p.numbers[origin]}, payload: fmt.Sprint([]string{"i+", "j+", "k+", "m<"}[dice.IntN(4)], 1+dice.IntN(3))}
		if i > 0 && dice.IntN(3) > 0 {
			deeds[i].parents = []string{deeds[dice.IntN(i)].id.String()}
		}
	}
	for n, a := range p.actors {
		order := slices.Clone(deeds)
		for range dice.IntN(3) {
			i := dice.IntN(len(order) - 1)
			order[i], order[i+1] = order[i+1], order[i]
		}
		if n > 0 && dice.IntN(4) == 0 { // nothing descends from the last
			order = slices.DeleteFunc(order, func(d deed) bool { return d.id == deeds[len(deeds)-1].id })
		}
		uncaptured, form := dice.IntN(2)*dice.IntN(len(order)), []string{"hash", "state"}[dice.IntN(2)]
		a.apply(order[:uncaptured]...)
		if beginCapture(a); dice.IntN(3) == 0 {
			a.log("restore", form)
		}
		for i := uncaptured; i < len(order); i++ {
			if i > 0 && dice.IntN(8) == 0 {
				again := order[dice.IntN(i)]
				a.botch(again, again.payload[:1]+"+0")
			}
			a.apply(order[i])
		}
		// Only a check can show an event from before the log that came ahead of its parent, or that no record mentions.
		inOrder := slices.EqualFunc(order[:uncaptured], deeds[:uncaptured], func(x, y deed) bool { return x.id == y.id })
		if !inOrder || n == 0 && uncaptured > 0 || dice.IntN(2) == 0 {
			a.log("check", form)
		}
	}
	return p
}

func TestNoStartOfCaptureConvictsAHealthyReplica(t *testing.T) {
	t.Parallel()
	seeds := []uint64{4204, 9695, 19530, 28316, 29609, 29817, 31535, 50500, 50619, 60442, 64083, 70349, 84113, 85843, 97739} // rare rooms, which need a premise that the first don't
	for seed := range *startsFlag {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		p := healthyLateRoom(rand.New(rand.NewPCG(seed, 0)))
		report := Must(verdict.Bisect(t.Context(), p.capture(), verdict.Query{Room: room, Reducer: p.reducer()}))
		if report.Culprit != nil || report.Lead != nil {
			t.Errorf("seed %d: %s%s", seed, doubts(report), p.transcript())
		}
	}
}

func (p *play) transcript() (text string) {
	for _, a := range p.actors {
		for _, line := range a.records {
			text += "\n" + string(Must(json.Marshal(line)))
		}
	}
	return text
}
