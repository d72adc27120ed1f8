package sweep

import (
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

func provedSkip(seq uint64) verdict.Listing {
	return verdict.Listing{Splits: []*report.Culprit{{
		Kind: report.Skipped, ID: &history.ID{Origin: "x", Seq: seq}, Replica: "b", Keys: []string{"k"},
		Evidence: report.Evidence{Builds: map[string]string{"a": "v1", "b": "v2"}},
	}}}
}

func suspectedSkip(seq uint64) verdict.Listing {
	return verdict.Listing{Unexplained: "they differ", Suspect: &verdict.Suspect{Split: provedSkip(seq).Splits[0], Reason: source.Earlier}}
}

func (w *world) finds(listing verdict.Listing) {
	w.change("r", func(r *counters) { r.found.Listing = listing })
	time.Sleep(promise)
}

func TestEachFormPostsASuspectWithoutBlame(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		w.finds(suspectedSkip(1))
		w.wantSplits()
		Equal(t, "new splits", s.Status().NewSplits, uint64(0))
		w.finds(provedSkip(1))
		Equal(t, "new splits, once it is proved", s.Status().NewSplits, uint64(1))
		w.wantPosted("r x:1")
		w.mu.Lock()
		defer w.mu.Unlock()
		const words = "suspect, on v1 and v2 (not proved, perhaps skipped; reason: earlier)"
		template := func(text string) Form { return Must(Template([]byte(`"` + text + `"`))) }
		for want, form := range map[string]Form{
			`{"format":1,"room":"r","kind":"suspect","id":"x:1","keys":["k"],`: Forms["split"],
			`"suspect":{"kind":"skipped","replica":"b","reason":"earlier"}`:    Forms["split"],
			`"alertname":"SplitpointSplit","build":"","event":"x:1"`:           Forms["alertmanager"],
			`"kind":"suspect","replica":"","room":"r","severity":"page"`:       Forms["alertmanager"],
			"Replicas have split: " + words:                                    Forms["alertmanager"],
			"1 new split in 1 room: " + words:                                  template("{{.Summary}}"),
			"suspect [] [] x:1 []":                                             template("{{.Kind}} [{{.Build}}] [{{(index .Servers 0).Replica}}] {{range .Findings}}{{.ID}} [{{.Replica}}]{{end}}"),
			"b earlier":                                                        template("{{range .Findings}}{{with .Suspect}}{{.Replica}} {{.Reason}}{{end}}{{end}}"),
		} {
			if body := string(Must(json.Marshal(Must(form.body(w.posts[0], Pointers{}))))); !strings.Contains(body, want) {
				t.Errorf("%s lacks %s", body, want)
			}
		}
	})
}

func TestASuspectIsPostedOnceAcrossRestarts(t *testing.T) {
	for name, c := range map[string]struct {
		visits []verdict.Listing
		posted []string
	}{
		"it stays":                   {[]verdict.Listing{suspectedSkip(1), suspectedSkip(1)}, []string{"r x:1"}},
		"it comes back":              {[]verdict.Listing{suspectedSkip(1), {}, suspectedSkip(1)}, []string{"r x:1"}},
		"it was posted as a split":   {[]verdict.Listing{provedSkip(1), suspectedSkip(1)}, []string{"r x:1"}},
		"another is proved":          {[]verdict.Listing{suspectedSkip(1), provedSkip(2)}, []string{"r x:1", "r x:2"}},
		"the room heals, and splits": {[]verdict.Listing{suspectedSkip(1), {}, suspectedSkip(2)}, []string{"r x:1", "r x:2"}},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(w *world) {
				for _, listing := range c.visits {
					_, _, stop := w.startStoppable()
					w.finds(listing)
					stop()
				}
				w.wantPosted(c.posted...)
			})
		})
	}
}

func TestARoomThatGoesOnDifferingPostsOneSuspect(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		for _, listing := range []verdict.Listing{suspectedSkip(1), suspectedSkip(2), suspectedSkip(3), {}, suspectedSkip(4)} {
			w.finds(listing)
		}
		w.wantPosted("r x:1", "r x:4")
	})
}

func TestASplitThatIsDoubtedWhileTheWebhookIsDownIsPostedAsASuspect(t *testing.T) {
	withWorld(t, func(w *world) {
		var up atomic.Bool
		w.hook = func([]Finding) error {
			if !up.Load() {
				return errors.New("down")
			}
			return nil
		}
		w.startSweeper()
		w.finds(provedSkip(1))
		w.finds(suspectedSkip(1))
		up.Store(true)
		time.Sleep(2 * maxRetry)
		w.wantPosted("r x:1")
		w.mu.Lock()
		defer w.mu.Unlock()
		Equal(t, "its kind", w.posts[0][0].Kind, suspected)
	})
}

func TestASuspectHasARowForAsLongAsItsAlertFires(t *testing.T) {
	withWorld(t, func(w *world) {
		w.alertmanagers = []Receiver{w.receive}
		w.startSweeper()
		rows := func() (events string) {
			for _, row := range (Filter{Group: w.firstPost().Group}).Apply(w.survey()).WithSuspects(true).Splits {
				events += string(row.Kind) + " " + row.ID + ";"
			}
			return events
		}
		w.finds(suspectedSkip(1))
		Equal(t, "rows of its group", rows(), "suspect x:1;")
		w.finds(suspectedSkip(2))
		Equal(t, "once the room has another, which gets no post", rows(), "suspect x:1;suspect x:2;")
		w.finds(verdict.Listing{})
		Equal(t, "once the replicas are equal", rows(), "suspect x:1;")
		time.Sleep(leastAlertFor + refreshEvery + promise)
		Equal(t, "once its alert has resolved", rows(), "")
		w.finds(suspectedSkip(3))
		w.finds(provedSkip(3))
		Equal(t, "once it is proved", rows(), "skipped x:3;")
	})
}

func TestTheSuspectThatWasAskedForLeads(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.finds(suspectedSkip(2))
		proved := &report.Report{Room: "r", Outcome: report.Split, Culprit: provedSkip(1).Splits[0]}
		v := &render.Verdict{Report: proved, Asked: new(w.firstPost()).Name()}
		w.survey().nameSuspect(v)
		var text strings.Builder
		Check(v.Text(&text))
		if !regexp.MustCompile(`^[^\n]*x:2@\w+ is a suspect(?s:.*)kind skipped there, on replica b(?s:.*)earliest split(?s:.*)x:1`).MatchString(text.String()) {
			t.Error(text.String())
		}
	})
}

func (w *world) firstPost() Finding {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.posts[0][0]
}
