package acceptance

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/lab/browser"
)

var screenshot = flag.String("screenshot", "", "save a picture of the rollout's incidents in this `file`")

// boardReducer is the mended v2. For an event of v1 it leaves the new field out.
const boardReducer = `import json, sys
for line in sys.stdin:
    q = json.loads(line)
    cards, p = q["before"]["cards"] or {}, q["payload"]
    card = cards.setdefault(p["card"], {"votes": 0})
    card["votes"] += p["n"]
    if q.get("build") != "v1":
        card["edited"] = True
    print(json.dumps({"after": {"cards": cards}, "confined": True}), flush=True)
`

// rolloutSite is a cluster whose sweeper posts to the test.
type rolloutSite struct {
	*testing.T
	*launch.Cluster
	env []string

	mu    sync.Mutex
	posts map[string]bool // ROOM EVENT
}

func startRolloutSite(t *testing.T) *rolloutSite {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	s, dir := &rolloutSite{T: t, posts: map[string]bool{}}, t.TempDir()
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var post struct{ Room, ID string }
		Check(json.NewDecoder(r.Body).Decode(&post))
		s.mu.Lock()
		defer s.mu.Unlock()
		s.posts[post.Room+" "+post.ID] = true
	}))
	t.Cleanup(webhook.Close)
	Check(os.WriteFile(filepath.Join(dir, "board.py"), []byte(boardReducer), 0o600))
	reducer := "python3 " + filepath.Join(dir, "board.py")
	s.Cluster = Must(launch.Start(t.Context(), launch.Options{
		Dir: filepath.Join(dir, "cluster"), Sweepers: 1, SweeperArgs: []string{"--reducer-cmd", reducer}, Webhook: webhook.URL, Program: []string{Must(exec.LookPath("splitpoint"))},
	}))
	t.Cleanup(s.Stop)
	s.env = append(os.Environ(), "SPLITPOINT_CLUSTER="+s.File, "SPLITPOINT_LOCAL=", "SPLITPOINT_REDUCER="+reducer, "XDG_STATE_HOME="+dir)
	return s
}

func (s *rolloutSite) command(args string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), "splitpoint", strings.Fields(args)...)
	cmd.Env = s.env
	return cmd
}

func (s *rolloutSite) run(args, input string, wantCode int) string {
	s.Helper()
	var stderr strings.Builder
	cmd := s.command(args)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &stderr
	output, _ := cmd.Output() // the exit code tells
	if code := cmd.ProcessState.ExitCode(); code != wantCode {
		s.Fatalf("%s exits %d, not %d:\n%s%s", args, code, wantCode, output, &stderr)
	}
	return string(output)
}

func (s *rolloutSite) posted() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Join(slices.Sorted(maps.Keys(s.posts)), ", ")
}

// listed spells the splits that aren't past, in order of room.
func (s *rolloutSite) listed() string {
	var summary struct {
		Splits []struct {
			Room, ID         string
			Expected, Healed bool
		}
	}
	output, _ := s.command("splits --json").Output() // it fails until a sweeper has checked in
	_ = json.Unmarshal(output, &summary)
	var rows []string
	for _, split := range summary.Splits {
		rows = append(rows, split.Room+" "+split.ID+map[bool]string{true: " expected"}[split.Expected]+map[bool]string{true: " healed"}[split.Healed])
	}
	slices.Sort(rows)
	return strings.Join(rows, ", ")
}

func (s *rolloutSite) await(what string, get func() string, want string) {
	s.Helper()
	for deadline := time.Now().Add(3 * time.Minute); get() != want && time.Now().Before(deadline); {
		Check(wait.For(s.Context(), 200*time.Millisecond))
	}
	Equal(s.T, what, get(), want)
}

// rolloutOf is a room's history. Replica a moves to v2 after event 3, and b after event 6. That build has a bug too: it drops the sign of event wrongAt.
func rolloutOf(room string, wrongAt int) string {
	type object = map[string]any
	var text strings.Builder
	write := func(line object) {
		line["room"] = room
		text.Write(append(Must(json.Marshal(line)), '\n'))
	}
	for replica, deployed := range map[string]int{"a": 3, "b": 6} {
		cards, build := map[string]object{}, "v1"
		write(object{"replica": replica, "restore": object{"cut": object{}, "state": object{"cards": cards}}})
		for seq := 1; seq <= 9; seq++ {
			name, n, before := fmt.Sprint("c", seq%5), 1, json.RawMessage(Must(json.Marshal(cards)))
			if cards[name] == nil {
				cards[name] = object{"votes": 0}
			}
			if seq == wrongAt {
				n = -1
			}
			if cards[name]["votes"] = cards[name]["votes"].(int) + n; seq > deployed {
				build, cards[name]["edited"], cards[name]["votes"] = "v2", true, cards[name]["votes"].(int)+1-n
			}
			write(object{"replica": replica, "id": fmt.Sprint("u:", seq), "payload": object{"card": name, "n": n}, "reducer": build, "before": object{"cards": before}, "after": object{"cards": cards}})
		}
	}
	return text.String()
}

func TestARolloutPagesOnlyForItsBugAndEveryRoomIsMended(t *testing.T) {
	t.Parallel()
	s := startRolloutSite(t)
	const expectation = "expect --build v2 --path cards.*.edited "
	s.run(expectation+"--for 1h --cluster "+filepath.Join(filepath.Dir(s.File), "reader.json"), "", 2)
	s.run(expectation+"--withdraw", "", 2)
	s.run(expectation+"--for 1h", "", 0)
	s.run("record --complete", rolloutOf("sound", 0)+rolloutOf("split", 5)+rolloutOf("alike", 8), 0)
	s.await("the list", s.listed, "alike u:4 expected, sound u:4 expected, split u:4 expected, split u:5")
	s.await("the posts", s.posted, "split u:5")
	Equal(t, "the alert's command names the bug", strings.Contains(s.run("bisect split --incident u:5", "", 1), "a misapplied event u:5"), true)
	s.run("bisect sound", "", 1)
	t.Run("in a browser", s.checkPage)

	// A new sweeper, on nodes that have all crashed, still knows what is expected.
	for _, p := range s.Processes() {
		p.Kill()
	}
	for _, p := range s.Processes() {
		Check(p.Start())
	}
	for _, p := range s.Processes() {
		Check(p.WaitReady(t.Context()))
	}
	s.await("the list after a crash", s.listed, "alike u:4 expected, sound u:4 expected, split u:4 expected, split u:5")

	s.run("expect --build mend --path * --for 1h", "", 0)
	var damaged []string
	for line := range strings.Lines(s.run("compare --json", "", 1)) {
		var found struct{ Room, Outcome, First string }
		if Check(json.Unmarshal([]byte(line), &found)); found.Outcome == "reproduced" {
			continue
		}
		damaged = append(damaged, found.Room+" "+found.First)
		var rebuilt struct {
			Restore struct{ Cut, State json.RawMessage }
		}
		Check(json.Unmarshal([]byte(s.run("rebuild "+found.Room+" a", "", 0)), &rebuilt))
		for _, replica := range []string{"a", "b"} { // each loads it, and goes on
			s.run("record --complete", fmt.Sprintf(`{"room":%q,"replica":%q,"reducer":"mend","restore":{"cut":%s,"state":%s}}
{"room":%[1]q,"replica":%[2]q,"reducer":"v2","id":"u:10","payload":{"card":"c4","n":0},"before":%[4]s,"after":%[4]s}
`, found.Room, replica, rebuilt.Restore.Cut, rebuilt.Restore.State), 0)
		}
	}
	Equal(t, "the damaged rooms", damaged, []string{"alike u:8", "split u:5"})
	for room, card := range map[string]string{"alike": `"c3":{"edited":true,"votes":0}`, "split": `"c0":{"edited":true,"votes":-1}`} {
		Equal(t, room+" is mended", strings.Contains(s.run("state "+room+" b", "", 0), card), true)
		s.run("diff "+room+" a b", "", 0)
	}
	s.await("the list once mended", s.listed, "alike  expected healed, alike u:4 expected healed, sound u:4 expected, split  expected healed, split u:4 expected healed, split u:5 healed")
	Equal(t, "the posts once mended", s.posted(), "split u:5")

	s.run(expectation+"--withdraw", "", 0)
	Equal(t, "the expectations that are left", strings.Count(s.run("expect --json", "", 0), "\n"), 1)
	s.await("a post of the room that still differs", func() string { return fmt.Sprint(strings.Contains(s.posted(), "sound u:4")) }, "true")
}

func (s *rolloutSite) checkPage(t *testing.T) {
	tab, serve := browser.Start(t), s.command("serve")
	output := Must(serve.StdoutPipe())
	Check(serve.Start())
	defer func() { _, _ = serve.Process.Kill(), serve.Wait() }()
	browser.Run(t, tab, chromedp.Navigate(strings.Fields(Must(bufio.NewReader(output).ReadString('\n')))[1]))
	cells := func(selector string) string {
		return browser.Run(t, tab, chromedp.Evaluate[string](fmt.Sprintf(`[...document.querySelectorAll(%q)].map(e => e.innerText.trim()).join("|")`, selector)))
	}
	for _, width := range []int64{360, 1280} {
		browser.Run(t, tab, chromedp.EmulateViewport(width, 700))
		Equal(t, "it scrolls sideways", browser.Run(t, tab, chromedp.Evaluate[bool]("document.documentElement.scrollWidth > innerWidth")), false)
	}
	Equal(t, "the incidents' states", cells(`[aria-labelledby=newest] .state`), "lasts|expected|expected|expected")
	Equal(t, "the expectation", cells(`[aria-labelledby=expected] tbody :is(th, td):not(.when)`), "v2|cards.*.edited|3 listed|in force")
	if *screenshot != "" {
		Check(os.WriteFile(*screenshot, browser.Run(t, tab, chromedp.FullScreenshot(100)), 0o600))
	}
}
