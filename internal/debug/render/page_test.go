package render_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/browser"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

var screenshots = flag.String("screenshots", "", "save a picture of each page in this `folder`")

const markup = `"><img src=x onerror=alert(1)></title></style></svg><script>alert(1)</script>`

// judge simulates a room, and returns its verdict as bisect --html has it.
func judge(t *testing.T, room string, replicas []string, fault sim.Fault, lost ...source.Range) *render.Verdict {
	config := sim.Config{Seed: 7, Events: 20000, Rate: 40, Keys: 200, Sizes: sim.Sizes{Min: 20, Max: 30}}
	if fault.Kind != "" {
		fault.Event, config.Faults = 13000, make([]sim.Fault, 1)
		config.Faults[0] = fault
	}
	records, _, err := sim.Generate(config)
	Check(err)
	var src memory.Source
	for i, log := range records {
		for j := range log {
			log[j].Extra = &history.Extra{Build: []string{"v1.8", "v1.9"}[i%2]}
		}
		Check(src.Append(room, replicas[i], log...))
	}
	for _, r := range lost {
		src.Lose(room, r, source.Gap)
	}
	report, err := verdict.Bisect(t.Context(), &src, verdict.Query{Room: room, Reducer: kv.Reducer{}, Probes: true})
	Check(err)
	v := &render.Verdict{Report: report, Next: []render.Step{{Why: "what is saved of each replica", Command: render.Command("splitpoint", "replicas", room)}}}
	if report.Culprit != nil {
		opened, err := timeline.Open(t.Context(), &src, room)
		Check(err)
		v.Scene, err = inspect.Stage(opened.Logs, report.Culprit, replay.New(kv.Reducer{}))
		Check(err)
	}
	return v
}

func TestAQuickVerdictSaysNothingOfHealing(t *testing.T) {
	v := judge(t, "r", []string{"a", "b", "c"}, sim.Fault{Kind: sim.Misapplied, Replicas: []int{1}, Key: "own"})
	for _, v.Quick = range []bool{false, true} {
		v.Culprit.Unfollowed = v.Quick
		var text strings.Builder
		if err := v.Text(&text); err != nil || strings.Contains(text.String(), "healed") == v.Quick {
			t.Errorf("quick %v: %v\n%s", v.Quick, err, &text)
		}
	}
}

func TestEachRightToLeftNameIsIsolatedAndAllStaysText(t *testing.T) {
	for sentence, want := range map[string]string{
		`replicas אב, גד and c`:  `replicas <bdi>אב</bdi>, <bdi>גד</bdi> and c`,
		`"שלום עולם" 3 (مرحبا).`: `<bdi>&#34;שלום עולם&#34;</bdi> 3 (<bdi>مرحبا</bdi>).`,
		`<b> "<i>א<script> &`:    `&lt;b&gt; &#34;<bdi>&lt;i&gt;א&lt;script&gt;</bdi> &amp;`,
	} {
		Equal(t, sentence, string(render.Isolated(sentence)), want)
	}
}

// faults lists what is wrong with a loaded page, whatever it reports.
const faults = `[
	document.querySelector("script, img, iframe, link, a") && "captured text became an element",
	performance.getEntriesByType("resource").length && "it fetched something",
	getComputedStyle(document.querySelector("h1")).fontSize != "28px" && "the style sheet is not applied",
	document.querySelector("h1").getBoundingClientRect().top > 250 && "the verdict is not first",
	document.documentElement.scrollWidth > innerWidth && "it scrolls sideways",
	/ZgotmplZ|NaN/.test(document.documentElement.outerHTML) && "a value was mangled",
	[...document.querySelectorAll(".stop rect")].map(e => e.getBoundingClientRect()).some((a, i, all) => all.slice(0, i).some(
		b => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom)) && "boxes overlap",
].filter(Boolean).join("; ")`

func TestPagesInABrowser(t *testing.T) {
	tab := browser.Start(t)
	abc, b, told := []string{"a", "b", "c"}, []int{1}, stories()
	for name, c := range map[string]struct {
		verdict  *render.Verdict
		headline string
		counts   map[string]int // of the elements that a selector matches
	}{
		"misapplied": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Misapplied, Replicas: b, Key: "k4", Add: true}), "Replica b misapplied event",
			map[string]int{".stop.wrong": 1, ".stop.culprit": 2, "path.cut": 1, ".values mark": 2, ".rail": 3, "section > .probes": 1}},
		"order": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Order, Key: "title"}), "don't commute",
			map[string]int{".stop.culprit": 3, ".stop.other": 3, "path.cut": 1}},
		"content": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Content, Replicas: b, Key: "title"}), "has different content",
			map[string]int{".stop.culprit": 3, "path.cut": 1}},
		"duplicate": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Duplicate, Replicas: b, Key: "likes", Add: true, Late: 30}), "twice",
			map[string]int{".stop.wrong": 1, ".stop.culprit": 3, "path.cut": 1}},
		"skipped": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Skipped, Replicas: b, Key: "title"}), "Replica b skipped event",
			map[string]int{".stop.absent": 1, ".stop.culprit": 2, "path.cut": 1}},
		"drift": {judge(t, "doc-42", abc, sim.Fault{Kind: sim.Drift, Replicas: b, Key: "k4", Add: true}), "drifted between positions",
			map[string]int{".stop.wrong": 1, ".stop.other": 1, "path.cut": 1}},
		"refused": {judge(t, "doc-42", abc, sim.Fault{}, source.Range{Replica: "b", From: 4100, To: 6355}, source.Range{Replica: "c", From: 15000, To: 15001}),
			"2 ranges are missing", map[string]int{".missing": 2, ".held": 3, "svg": 0}},
		"agree":    {judge(t, "doc-42", abc, sim.Fault{}), "No split", map[string]int{".missing": 0, ".held": 3}},
		"disputed": {told["disputed"], "dispute the outcome", map[string]int{".values.even": 1}},
		"minority": {told["minority"], "misapplied", map[string]int{".lead": 2}},
		"lead":     {told["lead in a crowd"], "100 ranges", map[string]int{".held": 8, ".missing": 8, ".culprit h2": 1}},
		"page":     {told["page of a lasting"], "u:4", map[string]int{".culprit": 2}},
		"fix":      {told["fix"], "expected values", map[string]int{"body.agree": 1}},
		"right to left": {judge(t, "doc-42", []string{"אב", "גד", "c"}, sim.Fault{Kind: sim.Misapplied, Replicas: b, Key: "k4"}), "Replica גד misapplied",
			map[string]int{"header .over bdi": 2, "h1 bdi": 1}},
		"markup": {judge(t, markup, []string{"a" + markup, "b" + markup, "c"}, sim.Fault{Kind: sim.Misapplied, Replicas: b, Key: markup}),
			"<script>alert(1)</script>", map[string]int{".stop.wrong": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var page bytes.Buffer
			Check(c.verdict.HTML(&page))
			path := filepath.Join(t.TempDir(), "report.html")
			Check(os.WriteFile(path, page.Bytes(), 0o600))
			for _, width := range []int64{420, 1168} {
				browser.Run(t, tab, chromedp.EmulateViewport(width, 500))
				browser.Run(t, tab, chromedp.Navigate("file://"+path))
				wrong, headline := browser.Run(t, tab, chromedp.Evaluate[string](faults)), browser.Run(t, tab, chromedp.Evaluate[string](`document.querySelector("h1").innerText`))
				if wrong != "" || !strings.Contains(headline, c.headline) {
					t.Errorf("at %d pixels: %s; the headline is %q", width, wrong, headline)
				}
			}
			for selector, want := range c.counts {
				got := browser.Run(t, tab, chromedp.Evaluate[int](fmt.Sprintf("document.querySelectorAll(%q).length", selector)))
				if got != want {
					t.Errorf("%d elements match %s, want %d", got, selector, want)
				}
			}
			if *screenshots != "" {
				picture := browser.Run(t, tab, chromedp.FullScreenshot(100))
				Check(os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600))
			}
		})
	}
}
