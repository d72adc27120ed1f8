package launch_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
)

// splitRoom is a room whose replica b gets event a:5 wrong.
func splitRoom(room string) string {
	var last strings.Builder
	writeEvent(&last, room, "b", 5, 99)
	return events(room, "a", 5) + events(room, "b", 4) + last.String()
}

func get(t *testing.T, p *launch.Process, path string) string {
	t.Helper()
	status, body := fetch(t, p, path)
	if status != http.StatusOK {
		t.Fatalf("%s%s: %d: %s", p.Name, path, status, body)
	}
	return body
}

func fetch(t *testing.T, p *launch.Process, path string) (status int, body string) {
	t.Helper()
	addr := strings.TrimSpace(string(Must(os.ReadFile(filepath.Join(p.Dir, "metrics")))))
	wantText(t, addr, "127.0.0.1:")
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(Must(io.ReadAll(response.Body)))
}

func TestSweepersListAnnounceAndMeasure(t *testing.T) {
	t.Parallel()
	posted := make(chan sweep.Finding, 100)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var f sweep.Finding
		_ = json.NewDecoder(r.Body).Decode(&f)
		posted <- f
	}))
	defer hook.Close()
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 2, Webhook: hook.URL})
	listed := func(count int) func() bool {
		return func() bool {
			var summary sweep.Summary
			out, _ := command(t, "splits", "--json", "--cluster", c.File).Output()
			return json.Unmarshal(out, &summary) == nil && len(summary.Splits) == count
		}
	}

	run(t, 0, splitRoom("secret")+events("healthy", "a", 5)+events("healthy", "b", 5), "record", "--cluster", c.File)
	eventually(t, "the split is listed", listed(1))
	select {
	case f := <-posted:
		if f.Room != "secret" || f.ID != "a:5" || f.Kind != "misapplied" || f.Replica != "b" {
			t.Fatalf("the webhook got %+v", f)
		}
	case <-time.After(patience):
		t.Fatal("the webhook got nothing")
	}

	var metrics string
	for _, p := range []*launch.Process{c.Nodes[0], c.Sweepers[0], c.Sweepers[1]} {
		get(t, p, "/healthz")
		metrics += get(t, p, "/metrics")
	}
	get(t, c.Nodes[0], "/readyz")
	if strings.Contains(metrics, "secret") {
		t.Error("the metrics name a room")
	}
	for _, page := range []string{"../../../deploy/alerts.yml", "../../../docs/operations.md"} {
		for _, name := range regexp.MustCompile(`splitpoint_\w+`).FindAllString(string(Must(os.ReadFile(page))), -1) {
			if !strings.Contains(metrics, "\n"+name) {
				t.Errorf("%s names %s, which is no metric", page, name)
			}
		}
	}

	c.Sweepers[0].Pause()
	c.Nodes[1].Pause()
	var input string
	for _, room := range strings.Split("abcdefghijk\x1b", "") {
		input += strings.ReplaceAll(splitRoom(room), `\x1b`, `\u001b`)
	}
	run(t, 0, input, "record", "--cluster", c.File)
	eventually(t, "the other sweeper has taken over", listed(13))
	if table := run(t, 0, "", "splits", "--cluster", c.File); strings.Count(table, "a:5") != 13 || strings.Contains(table, "\x1b") {
		t.Fatalf("splits printed %q", table)
	}
}

// A sweeper exits at once on such a URL, so each start shows whether it was given it.
func TestOnlyUpTakesTheWebhookFromTheEnvironment(t *testing.T) {
	t.Setenv(launch.WebhookVariable, "no URL")
	get(t, start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1}).Sweepers[0], "/healthz")
	wantText(t, run(t, 2, "", "up", "--dir", t.TempDir()), "webhook")
}

// addTo is the pos'th event of both replicas, on a key of its own. Replica b gets count for it.
func addTo(room string, pos, count int) string {
	const line = `{"room":%q,"replica":%q,"pos":%d,"id":"a:%[3]d","parents":[],"time":"2020-01-01T00:00:00Z",` +
		`"payload":{"op":"add","key":"k%[3]d","n":1},"before":{"k%[3]d":null},"after":{"k%[3]d":{"count":%d}}}` + "\n"
	return fmt.Sprintf(line, room, "a", pos, 1) + fmt.Sprintf(line, room, "b", pos, count)
}

func TestEveryIncidentInARoomIsPostedOnceAcrossRestarts(t *testing.T) {
	t.Parallel()
	url, next := receive(t)
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 2, Webhook: url})
	for pos := 1; pos <= 5; pos += 2 {
		run(t, 0, addTo("r", pos, 99)+addTo("r", pos+1, 1), "record", "--complete", "--cluster", c.File)
		_, body := next()
		wantText(t, body, fmt.Sprintf(`"id":"a:%d"`, pos))
		for _, p := range c.Sweepers {
			p.Stop()
			if err := p.Restart(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	eventually(t, "all three are listed", func() bool { return len(survey(t, c, "r").Splits) == 3 })
	if table := run(t, 0, "", "splits", "r", "--cluster", c.File); !regexp.MustCompile(`(?s)a:1.*a:3.*a:5`).MatchString(table) {
		t.Errorf("splits printed\n%s", table)
	}
}

func TestAReplicaThatNeverGotAnEventIsListed(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1})
	lost, _, _ := strings.Cut(addTo("r", 2, 1), "\n")
	began := time.Now().Truncate(time.Second)
	run(t, 0, addTo("r", 1, 1)+lost+"\n", "record", "--complete", "--cluster", c.File)
	time.Sleep(100 * time.Second)
	Equal(t, "listed within two minutes, by its records' old times", len(survey(t, c).Behind) > 0 && time.Since(began) < 2*time.Minute, false)
	eventually(t, "it is listed", func() bool { return len(survey(t, c).Behind) == 1 })
	since := survey(t, c).Behind[0].Since
	Equal(t, "it is behind since before its records came", since.Before(began), false)
	if table := run(t, 0, "", "splits", "--cluster", c.File); !regexp.MustCompile(`\nr +b +1 +a:2 +` + since.UTC().Format(time.RFC3339)).MatchString(table) {
		t.Errorf("splits printed\n%s", table)
	}
}

func TestAPostIsNotRepeatedAfterAllNodesAreKilled(t *testing.T) {
	url, next := receive(t)
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 3, Sweepers: 1, Webhook: url})
	run(t, 0, splitRoom("first"), "record", "--complete", "--cluster", c.File)
	next()
	eventually(t, "the post is noted", func() bool {
		summary := survey(t, c)
		return len(summary.Splits) == 1 && len(summary.Sweepers) == 1 && summary.Sweepers[0].Unposted == 0
	})
	for _, p := range c.Nodes {
		p.Kill()
	}
	c.Sweepers[0].Stop()
	for _, p := range c.Nodes {
		Check(p.Start())
	}
	Check(c.Sweepers[0].Restart(t.Context()))
	eventually(t, "it is listed again", func() bool { return len(survey(t, c).Splits) == 1 })
	time.Sleep(2 * time.Second)
	run(t, 0, splitRoom("second"), "record", "--complete", "--cluster", c.File)
	_, body := next()
	wantText(t, body, `"room":"second"`)
}
