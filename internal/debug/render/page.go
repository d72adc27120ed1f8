package render

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// pageWidth is how much of a value the page shows.
const pageWidth = 1000

var (
	//go:embed page.html
	pageTemplate string
	//go:embed page.css
	pageStyle string
)

type page struct {
	story
	Style    template.CSS
	Replicas string
	Lanes    *drawing
	Extents  []extent
	Probes   []probe
}

// HTML writes the verdict as one page that runs no script and fetches nothing.
func (v *Verdict) HTML(w io.Writer) error {
	capital := func(sentence string) string { return strings.ToUpper(sentence[:1]) + sentence[1:] }
	t, err := template.New("page").Funcs(template.FuncMap{"capital": capital}).Parse(pageTemplate)
	if err != nil {
		return err
	}
	p := page{story: v.story(pageWidth), Style: template.CSS(pageStyle), Replicas: Names(v.Replicas), Probes: probes(v.Probes)}
	if v.Scene != nil {
		p.Lanes = draw(v.Scene)
	}
	if v.Outcome != verdict.Split {
		p.Extents = extents(v.Report)
	}
	return t.Execute(w, p)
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

func extents(report *verdict.Report) []extent {
	// The bars share one scale, and leave room for a range whose end is unknown.
	const scale = 90
	logs := slices.Clone(report.Logs)
	for _, replica := range report.Replicas {
		if !slices.ContainsFunc(logs, func(log verdict.Log) bool { return log.Replica == replica }) {
			logs = append(logs, verdict.Log{Replica: replica, From: 1})
		}
	}
	first, last := history.Pos(history.MaxPos), history.Pos(1)
	for _, log := range logs {
		first, last = min(first, log.From), max(last, log.To)
	}
	for _, m := range report.Missing {
		if first, last = min(first, m.From), max(last, m.From-1); m.To != nil {
			last = max(last, *m.To)
		}
	}
	percent := func(pos history.Pos) float64 { return scale * float64(pos-first) / float64(max(last+1-first, 1)) }

	bars := make([]extent, len(logs))
	for i, log := range logs {
		bar := extent{Replica: Name(log.Replica), Label: "nothing in the range"}
		if log.To >= log.From {
			bar.Held, bar.Label = percent(log.To+1), fmt.Sprintf("positions %d-%d", log.From, log.To)
		}
		var lacked []string
		for _, m := range report.Missing {
			if m.Replica != log.Replica {
				continue
			}
			right := 100.0
			if m.To != nil {
				right = percent(*m.To + 1)
			}
			bar.Holes = append(bar.Holes, hole{percent(m.From), right - percent(m.From), Lacks(m)})
			lacked = append(lacked, span(m))
		}
		if len(lacked) > 0 {
			bar.Label += "; lacks " + list(lacked)
		}
		bars[i] = bar
	}
	return bars
}

type probe struct {
	Pair, Events, Hashes, Result string
	Left                         float64 // a percentage of the largest cut
}

func probes(all []verdict.Probe) []probe {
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
