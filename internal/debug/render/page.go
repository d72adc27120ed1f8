package render

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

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
	return template.Must(template.New("page").Funcs(template.FuncMap{"capital": Capital, "isolated": Isolated}).Parse(pageTemplate))
})

type page struct {
	story
	Tone        string // the class that sets its colour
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
	p := page{story: v.story(pageWidth, true), Style: Style(), Replicas: Names(v.Replicas)}
	if v.Scene != nil {
		p.Splits[0].Lanes = draw(v.Scene, v.Leading(), v.Masked)
	}
	if p.Tone = string(p.Outcome); p.Partial {
		p.Tone, p.Badge = "partial", "agree, in part"
	}
	if v.Outcome != report.Split || v.Narrowed != nil {
		p.Extents, p.Folded = v.extents()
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
