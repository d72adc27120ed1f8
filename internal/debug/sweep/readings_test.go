package sweep

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestEachFormSaysWhatIsNotSureAndWhatIsNotPosted(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.change("r", func(r *counters) {
			r.found.Unlisted, r.found.Splits = 7, []*report.Culprit{{
				Kind: report.Misapplied, ID: &history.ID{Origin: "x", Seq: 1}, Replica: "b",
				Healed: report.HealingUnknown, Readings: []report.Reading{"misapplied", report.OrDrift},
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

func TestAReducerWithTwoOutcomesIsListedAndPostedAsThat(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.change("r", func(r *counters) {
			r.found.Splits = []*report.Culprit{{Kind: report.Disputed, ID: &history.ID{Origin: "x", Seq: 1}, Nondeterministic: true}}
		})
		time.Sleep(promise)
		Equal(t, "the listing's mark", w.survey().Splits[0].Nondeterministic, true)
		w.mu.Lock()
		defer w.mu.Unlock()
		body := string(Must(json.Marshal(Must(Forms["split"].body(w.posts[0], Pointers{})))))
		Equal(t, "the post's", strings.Contains(body, `"nondeterministic":true`), true)
	})
}

func TestOneDeployIsOneGroupWhereverItIsTheMajority(t *testing.T) {
	readings := []report.Reading{"misapplied", report.OrReducer}
	groups := groupsOf([]Finding{findingOf("few", &report.Culprit{Kind: report.Misapplied}), findingOf("most", &report.Culprit{Kind: report.Misapplied, Readings: readings})})
	Equal(t, "groups", len(groups), 1)
	Equal(t, "readings", groups[0].Readings, readings)
}
