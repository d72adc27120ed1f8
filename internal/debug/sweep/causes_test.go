package sweep

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func driftOnB(path, peersBuild string, builds ...string) *report.Culprit {
	return &report.Culprit{Kind: report.Drift, Replica: "b", Between: &[2]history.Pos{7, 9}, Circumstances: report.Circumstances{
		Builds: map[string][]string{"a": {peersBuild}, "b": builds}, PathShapes: []string{path}, LastSoundCheck: &report.SoundCheck{Pos: 7},
	}}
}

func TestDriftsAreGroupedByTheirOwnBuildAndPaths(t *testing.T) {
	group := causeOf(driftOnB("cards", "v1", "v2")).Group
	Equal(t, "beside another build", causeOf(driftOnB("cards", "v2", "v2")).Group, group)
	Equal(t, "another path shares it", causeOf(driftOnB("title", "v1", "v2")).Group == group, false)
	Equal(t, "another build shares it", causeOf(driftOnB("cards", "v1", "v3")).Group == group, false)
	Equal(t, "the one at fault of two that ran", causeOf(driftOnB("cards", "v1", "v1", "v2")).Build, "")
}

func TestEachFormExplainsADriftAndRepeatsItsPathsOnlyWhileItIsListed(t *testing.T) {
	withWorld(t, func(w *world) {
		w.addAlertmanager()
		sweeper, _ := w.startSweeper()
		posted := func(form Form, text string) bool {
			sweeper.mu.Lock()
			f := sweeper.files["r"]
			sweeper.mu.Unlock()
			alerts, _, _ := sweeper.alertsToRepeat([]*file{f})
			return strings.Contains(string(Must(json.Marshal(Must(form.body(alerts, Pointers{}))))), text)
		}
		w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{driftOnB("cards", "v1", "v2")} })
		time.Sleep(promise)
		for want, form := range map[string]Form{
			`"build":"v2","builds":["v1","v2"],"paths":["cards"],"last_sound_check":{"pos":7`:             Forms["split"],
			`"last_sound_check":"position 7","summary":"Replicas have split: drift at cards, on build v2`: Forms["alertmanager"],
			"[cards] 7": Must(Template([]byte(`"{{.Paths}}{{range .Findings}} {{with .LastSoundCheck}}{{.Pos}}{{end}}{{end}}"`))),
		} {
			Equal(t, want, posted(form, want), true)
		}
		w.change("r", func(r *counters) { r.found.Listing = verdict.Listing{Unexplained: "a and b differ"} })
		time.Sleep(promise)
		Equal(t, "a path outlives its records", posted(Forms["alertmanager"], "cards"), false)
	})
}
