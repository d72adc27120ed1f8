package launch_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// installed skips a test without a program of Debian's prometheus or prometheus-alertmanager, which .ci/run installs.
func installed(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// documented writes the block of docs/alerts.md that has a word in it to a file, with more after it.
func documented(t *testing.T, language, word, more string) (path string) {
	block := regexp.MustCompile("```" + language + "\n([^`]*" + word + "[^`]*)```").FindSubmatch(Must(os.ReadFile("../../../docs/alerts.md")))
	path = filepath.Join(t.TempDir(), "example."+language)
	if err := os.WriteFile(path, append(block[1], more...), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// badDeploy splits rooms on three servers that run the build v2. A few have long payloads.
func badDeploy(rooms int) string {
	var lines strings.Builder
	for i := range rooms {
		note := ""
		if i < 10 {
			note = strings.Repeat("x", 5000)
		}
		lines.WriteString(strings.NewReplacer(
			`"replica":"a"`, `"reducer":"v1","replica":"old"`, `"replica":"b"`, fmt.Sprintf(`"reducer":"v2","replica":"new-%d"`, i%3),
		).Replace(noted(splitRoom(fmt.Sprint("deploy-", i)), note)))
	}
	return lines.String()
}

// receive serves a webhook, and returns each call's Authorization and body.
func receive(t *testing.T) (url string, next func() (authorization, body string)) {
	calls := make(chan [2]string, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		calls <- [2]string{r.Header.Get("Authorization"), string(body)}
	}))
	t.Cleanup(server.Close)
	return server.URL, func() (string, string) {
		select {
		case call := <-calls:
			return call[0], call[1]
		case <-time.After(patience):
			t.Fatal("the webhook got nothing")
			return "", ""
		}
	}
}

// startAlertmanager runs one with the documented route, which waits groupWait before it notifies onCall.
func startAlertmanager(t *testing.T, addr, onCall, groupWait string) (kill func()) {
	config := documented(t, "yaml", "group_by", "  group_wait: "+groupWait+"\n  group_interval: 1s\nreceivers: [{name: on-call, webhook_configs: [{url: '"+onCall+"'}]}]\n")
	alertmanager := exec.Command(installed(t, "prometheus-alertmanager"),
		"--config.file", config, "--storage.path", t.TempDir(), "--web.listen-address", addr, "--cluster.listen-address=")
	Check(alertmanager.Start())
	kill = func() { _, _ = alertmanager.Process.Kill(), alertmanager.Wait() }
	t.Cleanup(kill)
	return kill
}

func TestAPageOutlivesRestartsOfAlertmanagerAndOfTheSweeper(t *testing.T) {
	t.Parallel()
	onCall, notified := receive(t)
	hung := Must(net.Listen("tcp", "127.0.0.1:0")) // an instance that never answers
	defer hung.Close()
	addr := Must(launch.FreeAddrs(1))[0]
	api := "http://" + addr + "/api/v2/alerts"
	kill := startAlertmanager(t, addr, onCall, "50m")
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 1, Webhook: "http://" + hung.Addr().String() + " " + api, SweeperArgs: []string{"--webhook-format", "alertmanager"}})
	run(t, 0, splitRoom("paged"), "record", "--complete", "--cluster", c.File)
	eventually(t, "Alertmanager holds the alert", func() bool {
		response, err := http.Get(api)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), `"room":"paged"`)
	})
	c.Sweepers[0].Stop() // which waits until the post is noted, so that only a repeat can bring the alert back
	kill()
	startAlertmanager(t, addr, onCall, "1s")
	Check(c.Sweepers[0].Restart(t.Context()))
	_, body := notified()
	wantText(t, body, `"room":"paged"`)
	wantText(t, body, `"status":"firing"`)
}

func TestABadDeployIsOneGroupInSplitsAndInAlertmanager(t *testing.T) {
	t.Parallel()
	const rooms = 300
	onCall, notified := receive(t)
	addr := Must(launch.FreeAddrs(1))[0]
	startAlertmanager(t, addr, onCall, "1s")

	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 2, Webhook: "http://" + addr + "/api/v2/alerts", SweeperArgs: []string{"--webhook-format", "alertmanager"}})
	run(t, 0, badDeploy(rooms)+splitRoom("unrelated"), "record", "--complete", "--cluster", c.File)
	alertsByGroup := map[string]int{}
	for total := 0; total < rooms+1; {
		var notification struct {
			GroupLabels map[string]string
			Alerts      []struct{}
		}
		_, body := notified()
		if err := json.Unmarshal([]byte(body), &notification); err != nil {
			t.Fatal(err)
		}
		group := notification.GroupLabels["group"]
		total, alertsByGroup[group] = total+len(notification.Alerts)-alertsByGroup[group], len(notification.Alerts)
	}

	eventually(t, "all are listed", func() bool { return len(survey(t, c).Splits) == rooms+1 })
	Equal(t, "groups in Alertmanager", len(alertsByGroup), 2)
	Equal(t, "alerts of the deploy", alertsByGroup[survey(t, c).Groups[0].Group], rooms)
	listing := run(t, 0, "", "splits", "--cluster", c.File)
	if !regexp.MustCompile(`\n300 +300 +misapplied +v2 against v1 +\{key,n,note,op:add\} +new-0 \(100\), new-1 \(100\), new-2 \(100\) +\S+ +deploy-\d+\n1 `).MatchString(listing) {
		t.Errorf("splits printed\n%s", listing)
	}
	Equal(t, "rows with --all", strings.Count(run(t, 0, "", "splits", "--all", "--cluster", c.File), "a:5"), rooms+1)
}

var manySplits = flag.Bool("many-splits", false, "also split 140,000 rooms, which takes two minutes")

func TestANodeThatRestartsGetsAnyNumberOfSplitsBack(t *testing.T) {
	if !*manySplits {
		t.Skip("needs -many-splits; package sweep has the same test on a fake clock")
	}
	const rooms = 140_000
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1})
	listed := func() bool { return len(survey(t, c).Splits) == rooms }
	run(t, 0, badDeploy(rooms), "record", "--complete", "--cluster", c.File)
	eventually(t, "all are listed", listed)
	if err := c.Nodes[0].Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "all are listed again", listed)
}

func TestUpPassesATemplateAndHeadersOn(t *testing.T) {
	t.Setenv("TOKEN", "sesame")
	url, next := receive(t)
	dir := t.TempDir()
	wantText(t, run(t, 2, "", "up", "--dir", dir, "--webhook", url, "--webhook-header", "A: ${NO_SUCH_VARIABLE}"), "NO_SUCH_VARIABLE")
	wantText(t, run(t, 2, "", "up", "--dir", dir, "--webhook", url, "--webhook", url), "only --webhook-format alertmanager takes several")
	up := serve(t, "up", "--dir", dir, "--nodes", "1", "--sweepers", "1",
		"--webhook", url, "--webhook-template", documented(t, "json", "Summary", ""), "--webhook-header", "Authorization: Bearer ${TOKEN}")
	defer terminate(t, up)
	run(t, 0, badDeploy(1), "record", "--complete", "--cluster", filepath.Join(dir, "cluster.json"))
	authorization, body := next()
	Equal(t, "authorization", authorization, "Bearer sesame")
	body = regexp.MustCompile(`@[0-9a-f]{8}`).ReplaceAllString(body, "@TAG") // which goes by the time of recording
	program := filepath.Base(os.Args[0])                                     // which has a reducer of its own
	Equal(t, "body", body, `{"text":"1 new split in 1 room: misapplied, on build v2. Start with: `+program+` bisect deploy-0 --incident a:5@TAG"}`)
}

func TestTheAlertRules(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command(installed(t, "promtool"), "test", "rules", "../../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
