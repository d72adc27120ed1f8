package sweep

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestEachFormSaysWhatIsNotSureAndWhatIsNotPosted(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.change("r", func(r *counters) {
			r.found.Unlisted, r.found.Splits = 7, []*verdict.Culprit{{
				Kind: verdict.Misapplied, ID: &history.ID{Origin: "x", Seq: 1}, Replica: "b",
				Healed: verdict.HealingUnknown, Readings: []verdict.Reading{"misapplied", verdict.OrDrift},
			}}
		})
		time.Sleep(promise)
		Equal(t, "the sweepers' count", CountUnlisted(w.survey().Splits), 7)
		const summary = "misapplied or drift (and 7 more incidents, too many to post)"
		w.mu.Lock()
		defer w.mu.Unlock()
		for want, form := range map[string]Form{
			`"healed":null,"readings":["misapplied","drift"],"unlisted":7`: Forms["split"],
			summary:                    Forms["alertmanager"],
			summary + " false unknown": Must(Template([]byte(`"{{.Summary}}{{range .Findings}} {{.Healed}} {{.Healing}}{{end}}"`))),
		} {
			if body := string(Must(json.Marshal(Must(form.body(w.posts[0], Pointers{}))))); !strings.Contains(body, want) {
				t.Errorf("%s lacks %s", body, want)
			}
		}
	})
}

func TestOneDeployIsOneGroupWhereverItIsTheMajority(t *testing.T) {
	readings := []verdict.Reading{"misapplied", verdict.OrReducer}
	groups := groupsOf([]Finding{findingOf("few", &verdict.Culprit{Kind: verdict.Misapplied}), findingOf("most", &verdict.Culprit{Kind: verdict.Misapplied, Readings: readings})})
	Equal(t, "groups", len(groups), 1)
	Equal(t, "readings", groups[0].Readings, readings)
}
