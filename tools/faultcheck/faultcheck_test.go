package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/internal/cluster/launch"
)

// The promises hold on real processes under signals, and the judge notices when the log says otherwise.
func TestPromisesHoldWhileNodesFail(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	program, log := filepath.Join(dir, "splitpoint"), filepath.Join(dir, "log.gz")
	if out, err := exec.Command("go", "build", "-o", program, "../../cmd/splitpoint").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c, err := launch.Start(t.Context(), launch.Options{Dir: filepath.Join(dir, "cluster"), Sweepers: 1, Program: []string{program}})
	check(err)
	defer c.Stop()

	enough, done := make(chan time.Time), make(chan error, 1)
	o := options{program: program, cluster: c.File, seed: 1, every: 400 * time.Millisecond, cutOff: 3 * time.Second, rounds: 20}
	go func() { done <- run(t.Context(), o, enough, log) }()
	const stretch = 1500 * time.Millisecond
	time.Sleep(stretch)
	c.Nodes[0].Kill()
	time.Sleep(stretch)
	check(c.Nodes[0].Restart(t.Context()))
	c.Nodes[1].Pause()
	time.Sleep(2 * stretch)
	c.Nodes[1].Resume()
	c.Nodes[2].Kill()
	check(os.RemoveAll(filepath.Join(c.Nodes[2].Dir, "data")))
	check(c.Nodes[2].Restart(t.Context()))
	c.Nodes[1].Kill() // so that the reading back needs the refilled node
	time.Sleep(stretch)
	close(enough)
	check(<-done)

	var summary bytes.Buffer
	err = judgeFiles(&summary, log, "")
	t.Log("\n", &summary)
	check(err)
	for name, forgery := range forgeries {
		t.Run("the judge notices "+name, func(t *testing.T) {
			entries, err := readLog(log)
			if err != nil {
				t.Fatal(err)
			}
			for i := range entries {
				forgery.forge(&entries[i])
			}
			if findings := judge(entries, phases{{}}); !slices.ContainsFunc(findings, func(f finding) bool { return f.kind == forgery.want }) {
				t.Errorf("no finding %q among %v", forgery.want, findings)
			}
		})
	}
}

var forgeries = map[string]struct {
	want  string
	forge func(*entry)
}{
	"a lost tail":       {lost, rows("cat", func(r []row) []row { return r[:len(r)-1] })},
	"a lost record":     {lost, rows("cat", func(r []row) []row { return slices.Delete(r, 1, 2) })},
	"other content":     {altered, rows("cat", func(r []row) []row { r[1].Content++; return r })},
	"another hash":      {hashChanged, rows("replay", func(r []row) []row { r[1].Hash = r[0].Hash + "0"; return r })},
	"another last hash": {hashChanged, rows("cat", func(r []row) []row { r[len(r)-1].Hash = r[0].Hash; return r })},
	"a needless no to cat": {needless, func(e *entry) {
		if a := e.Answer; a != nil && a.Command == "cat" {
			a.Began, a.Exit, a.Rows, a.Stderr = time.Time{}, 3, nil, "lacks positions from 1 on (unavailable)"
		}
	}},
	"a false culprit": {wrongVerdict, verdicts("split", func(a *answer) { a.Report.Culprit.ID = "a:1" })},
	"a false split":   {wrongVerdict, verdicts("agree", func(a *answer) { a.Exit, a.Report = 1, &report{Outcome: "split", Culprit: &culprit{}} })},
	"a missed split":  {partial, verdicts("split", func(a *answer) { a.Exit, a.Report = 0, &report{Outcome: "agree"} })},
	"an ignored gap":  {partial, verdicts("refused", func(a *answer) { a.Exit, a.Report = 0, &report{Outcome: "agree"} })},
	"a wrong range":   {falseRange, verdicts("refused", widenFirstRange)},
	"a needless no":   {needless, verdicts("agree", func(a *answer) { a.Exit, a.Report = 3, &report{Outcome: "refused", Reason: "unavailable"} })},
	"another state": {wrongMending, func(e *entry) {
		if a := e.Answer; a != nil && a.State != "" {
			a.State = state{}.hash().String()
		}
	}},
	"a missed difference": {wrongMending, verdicts("differs", func(a *answer) { a.Report = &report{Outcome: "reproduced"} })},
	"another first event": {wrongMending, verdicts("differs", func(a *answer) { a.Report.First = "a:1" })},
	"no reading back":     {failure, func(e *entry) { e.Answer = nil }},
	"no acknowledgment":   {late, func(e *entry) { e.Saved = 0 }},
	"an unlisted split": {unlisted, func(e *entry) {
		if e.Listing != nil {
			e.At, e.Listing.New = e.At.Add(maxUnlisted), nil
		}
	}},
	"a late listing": {unlisted, func(e *entry) {
		if e.Listing != nil {
			e.At = e.At.Add(maxUnlisted + time.Second)
		}
	}},
	"a false listing": {falseLead, func(e *entry) {
		if e.Listing != nil {
			e.Listing.New = []lead{{Room: "faultcheck/1/0", Kind: misapplied, ID: "a:1"}} // a healthy room
		}
	}},
	"slow capture": {late, func(e *entry) {
		if e.Saved > 0 {
			e.At = e.At.Add(maxLag + time.Second)
		}
	}},
}

func widenFirstRange(a *answer) {
	if len(a.Report.Missing) > 0 { // a refusal for a replica that nothing lists has none
		a.Report.Missing[0].From--
	}
}

func rows(command string, change func([]row) []row) func(*entry) {
	return func(e *entry) {
		if a := e.Answer; a != nil && a.Command == command && len(a.Rows) > 2 {
			a.Rows = change(a.Rows)
		}
	}
}

func verdicts(outcome string, change func(*answer)) func(*entry) {
	return func(e *entry) {
		if a := e.Answer; a != nil && a.Report != nil && a.Report.Outcome == outcome {
			change(a)
		}
	}
}

func TestOnlyARecorderThatIsCutOffExcusesTheRefusalOfAClosedRoom(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	for _, c := range []struct {
		writer, detail string
		asked          int64
		last           uint64 // the position that the log has in the end
		want           bool
	}{
		{cutOff, goneOn, 15, 1, false}, {cutOff, goneOn, 21, 1, true}, {cutOff, goneOn, 8, 1, true},
		{cutOff, "", 15, 1, true}, {live, goneOn, 15, 1, true}, {cutOff, goneOn, 15, 2, true},
	} {
		refusal := &report{Outcome: "refused", Reason: "unflushed", Detail: c.detail, Missing: []missing{{Replica: "a", From: 2}}}
		findings := judge([]entry{
			{Room: "closed", Truth: &truth{Writer: live}},
			{Room: "other", Truth: &truth{Writer: c.writer}},
			{At: at(1), Room: "closed", Replica: "a", Sent: &line{Pos: 1}},
			{At: at(2), Room: "closed", Replica: "a", Saved: 1},
			{At: at(10), Room: "other", Replica: "a", Sent: &line{Pos: 1}},
			{At: at(20), Room: "other", Replica: "a", Saved: 1},
			{At: at(c.asked + 1), Room: "closed", Answer: &answer{Command: "bisect", Began: at(c.asked), Exit: 3, Report: refusal}},
			{At: at(30), Room: "closed", Replica: "a", Sent: &line{Pos: c.last}},
		}, phases{{}})
		if got := slices.ContainsFunc(findings, func(f finding) bool { return f.kind == needless }); got != c.want {
			t.Errorf("%+v: %v", c, findings)
		}
	}
}

func TestAKillExcusesARefusalOnlyUntilItsSpoolIsSent(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	refusal := &report{Outcome: "refused", Reason: "unflushed", Detail: goneOn, Missing: []missing{{Replica: "a", From: 2}}}
	for asked, want := range map[int64]bool{5: true, 15: false, 25: true} {
		findings := judge([]entry{
			{Room: "closed", Truth: &truth{Writer: live}},
			{Room: "other", Truth: &truth{Writer: silent}},
			{At: at(1), Room: "closed", Replica: "a", Sent: &line{Pos: 1}},
			{At: at(2), Room: "closed", Replica: "a", Saved: 1},
			{At: at(2), Room: "other", Replica: "a", Saved: 1},
			{At: at(10), Room: "other", Killed: true},
			{At: at(20), Room: "other", SpoolSent: true},
			{At: at(asked + 1), Room: "closed", Answer: &answer{Command: "bisect", Began: at(asked), Exit: 3, Report: refusal}},
		}, phases{{}})
		if got := slices.ContainsFunc(findings, func(f finding) bool { return f.kind == needless }); got != want {
			t.Errorf("asked at %d: %v", asked, findings)
		}
	}
}

func TestARegisteredRecordersSilenceBearsOnlyOnItsOwnRoom(t *testing.T) {
	registered, plain := &roomStory{truth: truth{Registered: true}}, new(roomStory)
	if s := (silence{room: registered}); !s.bearsOn(registered) || s.bearsOn(plain) || !(silence{room: plain}).bearsOn(registered) {
		t.Error("a silence bears on the wrong rooms")
	}
}

func TestOnlyASkipOnASilentRecorderMayBeListedWithoutItsEvent(t *testing.T) {
	for _, c := range []struct {
		writer  string
		culprit *culprit
		leads   []lead
		want    string
	}{
		{silent, &culprit{Kind: skipped}, []lead{{Room: "r", Kind: differs}}, ""},
		{silent, &culprit{Kind: skipped}, nil, unlisted},
		{live, &culprit{Kind: skipped}, []lead{{Room: "r", Kind: differs}}, unlisted},
		{silent, &culprit{Kind: misapplied}, []lead{{Room: "r", Kind: differs}}, unlisted},
		{silent, nil, []lead{{Room: "r", Kind: differs}}, falseLead},
	} {
		r := &roomStory{truth{Writer: c.writer, Culprit: c.culprit, Shows: map[string]uint64{"a": 1}}, map[string]*story{}}
		r.log("a").saved.add(time.Unix(1, 0), 1)
		listings := []entry{{At: time.Unix(2, 0), Listing: &listing{New: c.leads}}, {At: time.Unix(60, 0), Listing: &listing{}}}
		got := ""
		for _, f := range judgeListings(listings, map[string]*roomStory{"r": r}, phases{{}}) {
			got += f.kind
		}
		if got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}

const slowLoad = `101.1    1 s     250 saved   ack p50 / p99 / max 52 / 91 / 98 ms
114.0    2 s       0 saved   ack p50 / p99 / max 9000 / 11000 / 12000 ms
115.0 Load: 40 senders
116.0   read back   250 records in 0.3 s, all as sent, no gaps
`

func TestOnlyAnOutageExcusesASlowLoad(t *testing.T) {
	for text, want := range map[string]int{"101 pause": 1, "101 outage\n105 calm": 0, "101 outage\n102 calm": 1, "120 outage": 1} {
		all, phasesErr := parsePhases(text)
		load, err := parseLoad(slowLoad)
		if findings := judgeLoad(load, all); phasesErr != nil || err != nil || len(findings) != want {
			t.Errorf("%q: %v, %v, %v; want %d findings", text, findings, phasesErr, err, want)
		}
	}
}

func TestALoadMustReadItsRecordsBack(t *testing.T) {
	load, err := parseLoad("101.1 1 s 250 saved ack p50 / p99 / max 52 / 91 / 98 ms\n")
	if findings := judgeLoad(load, phases{{}}); err != nil || len(findings) != 1 || findings[0].kind != failure {
		t.Errorf("%v, %v; want a failure", findings, err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(slowLoad)
	f.Fuzz(func(t *testing.T, text string) {
		if load, err := parseLoad(text); (err == nil) != (len(load.seconds) > 0) {
			t.Errorf("%d seconds, and %v", len(load.seconds), err)
		}
	})
}

func FuzzPhases(f *testing.F) {
	f.Add("10.5 kill\n20 outage of all\n30 calm\n")
	f.Fuzz(func(t *testing.T, text string) {
		all, err := parsePhases(text)
		if err != nil {
			return
		}
		if d := all.outage(time.Unix(15, 0), time.Unix(25, 0)); d < 0 || d > 10*time.Second {
			t.Errorf("%v of outage in 10 s", d)
		}
	})
}
