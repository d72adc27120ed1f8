package node_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer/kv"
)

// Replica b's server is killed, and nobody seals it. The replica loads again elsewhere, and later misapplies u:3.
func TestACrashCostsOnlyItsOwnGap(t *testing.T) {
	for _, heir := range []string{"b", "b2"} {
		for _, listed := range []bool{false, true} {
			t.Run(fmt.Sprint("as ", heir, ", listed ", listed), func(t *testing.T) {
				withCluster(t, 3, func(r *rig) {
					r.misapplyAfterACrash(heir, listed)
					asker := &ask.Asker{Source: r.reader, OnCluster: true, Reducer: kv.Reducer{}}
					answer := func(q ask.Question) *render.Verdict { q.Room = "r"; return Must(asker.Bisect(r.soon(), q)) }
					want := "misapplied u:3 on " + heir

					incident := verdict.IncidentName{Event: history.ID{Origin: "u", Seq: 3}}
					Equal(r.T, "the alert's command", outcomeIn(answer(ask.Question{Incident: incident}).Report), want)
					Equal(r.T, "--live", outcomeIn(answer(ask.Question{Live: true}).Report), want)

					refusal := answer(ask.Question{})
					if refusal.Lead == nil {
						r.Fatalf("the refusal has no lead: %s", refusal.Detail)
					}
					for _, step := range refusal.Next {
						if params, asksAgain := strings.CutPrefix(step.Address, "bisect?"); asksAgain {
							Equal(r.T, step.Command, outcomeIn(answer(Must(ask.ParseQuestion(Must(url.ParseQuery(params))))).Report), want)
						}
					}
				})
			})
		}
	}
}

func (r *rig) misapplyAfterACrash(heir string, listed bool) {
	members := func(b string) []string { return map[bool][]string{true: {"a", b}}[listed] }
	home, killed, next := r.recorder("home"), r.recorder("killed"), r.recorder("next")
	a, b := Must(home.Log("r", "a", members("b")...)), Must(killed.Log("r", "b", members("b")...))
	addOne(a, 1, 1)
	addOne(b, 1, 1)
	time.Sleep(2 * time.Second)
	crash(killed)
	time.Sleep(time.Second)
	a, b = Must(home.Log("r", "a", members(heir)...)), Must(next.Log("r", heir, members(heir)...))
	Check(b.Restore(counterAt(1, 1)))
	addOne(a, 2, 2)
	addOne(b, 2, 2)
	time.Sleep(3 * time.Second)
	addOne(a, 3, 3)
	addOne(b, 3, 99)
	time.Sleep(time.Minute)
}
