package render

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// pageWidth is how much of a value the page shows.
const pageWidth = 1000

var (
	//go:embed page.html
	pageTemplate string
	//go:embed page.css
	pageStyle string
)

var parsedPage = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{"capital": Capital}).Parse(pageTemplate))
})

type page struct {
	story
	Style       template.CSS
	Replicas    string
	Links       []Step
	Folded      int // logs that are left out of Extents
	Extents     []extent
	Probes      []probe // between the replicas of the split
	OtherProbes []probe
}

// HTML writes the verdict as one page that runs no script and fetches nothing.
func (v *Verdict) HTML(w io.Writer) error {
	return parsedPage().Execute(w, v.page())
}

// Fragment is the same report, with links under its headline, for a page that has Style.
func (v *Verdict) Fragment(links []Step) (title string, body template.HTML, _ error) {
	p := v.page()
	p.Links = links
	var text strings.Builder
	err := parsedPage().ExecuteTemplate(&text, "fragment", p)
	return p.Badge + ": room " + p.Room, template.HTML(text.String()), err
}

// Style is the report's style sheet.
func Style() template.CSS { return template.CSS(pageStyle) }

func (v *Verdict) page() page {
	p := page{story: v.story(pageWidth), Style: Style(), Replicas: Names(v.Replicas)}
	if v.Scene != nil {
		p.Splits[0].Lanes = draw(v.Scene, v.Leading(), v.Masked)
	}
	if v.Outcome != report.Split {
		p.Extents, p.Folded = extents(v.Report)
	}
	for i, row := range probes(v.Probes) {
		if c, pair := v.Leading(), v.Probes[i].Replicas; c != nil && (pair == c.Evidence.Pair || pair == [2]string{c.Evidence.Pair[1], c.Evidence.Pair[0]}) {
			p.Probes = append(p.Probes, row)
		} else {
			p.OtherProbes = append(p.OtherProbes, row)
		}
	}
	return p
}

// extent is one log as a bar. Its lengths are percentages.
type extent struct {
	Replica, Label string
	Held           float64
	Holes          []hole
}

type hole struct {
	Left, Width float64
	Title       string
}

// extents draws the logs that lack something, and a few others.
func extents(r *report.Report) (bars []extent, folded int) {
	// The bars share one scale, and leave room for a range whose end is unknown.
	const scale, mostHoles = 90, 200
	byReplica, lacks := map[string]report.Log{}, map[string][]report.Missing{}
	for _, replica := range r.Replicas {
		byReplica[replica] = report.Log{Replica: replica, From: 1}
	}
	for _, m := range r.Missing {
		byReplica[m.Replica], lacks[m.Replica] = report.Log{Replica: m.Replica, From: 1}, append(lacks[m.Replica], m)
	}
	for _, log := range r.Logs {
		byReplica[log.Replica] = log
	}
	logs := slices.SortedFunc(maps.Values(byReplica), func(x, y report.Log) int {
		return cmp.Or(min(len(lacks[y.Replica]), 1)-min(len(lacks[x.Replica]), 1), strings.Compare(x.Replica, y.Replica))
	})
	logs = logs[:min(len(logs), mostItems)]
	first, last := history.Pos(history.MaxPos), history.Pos(1)
	for _, log := range logs {
		first, last = min(first, log.From), max(last, log.To)
	}
	for _, m := range r.Missing {
		if first, last = min(first, m.From), max(last, m.From-1); m.To != nil {
			last = max(last, *m.To)
		}
	}
	percent := func(pos history.Pos) float64 { return scale * float64(pos-first) / float64(max(last+1-first, 1)) }

	for _, log := range logs {
		bar := extent{Replica: Name(log.Replica), Label: "nothing in the range"}
		if log.To >= log.From {
			bar.Held, bar.Label = percent(log.To+1), fmt.Sprintf("positions %d-%d", log.From, log.To)
		}
		lacked := lacks[log.Replica]
		for _, m := range lacked[:min(len(lacked), mostHoles)] {
			right := 100.0
			if m.To != nil {
				right = percent(*m.To + 1)
			}
			bar.Holes = append(bar.Holes, hole{percent(m.From), right - percent(m.From), Lacks(m)})
		}
		if len(lacked) > 0 {
			bar.Label += "; lacks " + someOf(lacked, span)
		}
		bars = append(bars, bar)
	}
	return bars, len(byReplica) - len(bars)
}

type probe struct {
	Pair, Events, Hashes, Result string
	Left                         float64 // a percentage of the largest cut
}

func probes(all []report.Probe) []probe {
	largest := uint64(1)
	for _, p := range all {
		largest = max(largest, p.Events)
	}
	rows := make([]probe, len(all))
	for i, p := range all {
		rows[i] = probe{
			Pair: shorten(p.Replicas[0], 16) + ", " + shorten(p.Replicas[1], 16), Events: humanize.Comma(int64(p.Events)), Result: "differ",
			Hashes: fmt.Sprintf("%.8s %.8s", p.Hashes[0], p.Hashes[1]), Left: 100 * float64(p.Events) / float64(largest),
		}
		if p.Hashes[0] == p.Hashes[1] {
			rows[i].Result = "match"
		}
	}
	return rows
}
