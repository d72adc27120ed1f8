package day

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/fleet"
)

// Span is a phase by the wall clock.
type Span struct {
	Name     string
	From, To time.Time
}

// Has reports whether a moment lies in the span.
func (s Span) Has(at time.Time) bool { return !at.Before(s.From) && at.Before(s.To) }

func (all outcomes) during(s Span) outcomes {
	return all.where(func(o fleet.Outcome) bool { return s.Has(o.Asked) })
}

// Shards are some or all of one day's, whose figures are taken together.
type Shards []*Shard

// Acks returns the records that were due in each second of a span, and their waits to be saved.
func (all Shards) Acks(span Span) (rate float64, t Times) {
	waits := map[int64]int64{}
	for _, s := range all {
		var records, seconds float64
		for _, second := range s.Course.Acks {
			if !span.Has(second.From.Add(time.Second / 2)) {
				continue
			}
			seconds++
			for ms, n := range second.Waits {
				waits[ms], records = waits[ms]+n, records+float64(n)
			}
		}
		rate, t.Count = rate+ratio(records, seconds), t.Count+int(records)
	}
	longer := int64(0)
	for _, ms := range slices.Backward(slices.Sorted(maps.Keys(waits))) {
		t.Max = max(t.Max, float64(ms))
		if 100*longer <= int64(t.Count) {
			t.P99 = float64(ms)
		}
		if 2*longer <= int64(t.Count) {
			t.P50 = float64(ms)
		}
		longer += waits[ms]
	}
	return rate, t
}

// Pages times those of a span that waited for no skipped event.
func (all Shards) Pages(span Span) Times { return all.outcomes().during(span).promptPages().times() }

func (all Shards) outcomes() (some outcomes) {
	for _, s := range all {
		some = append(some, s.Outcomes...)
	}
	return some
}

func (all outcomes) promptPages() outcomes {
	return all.pages().where(func(o fleet.Outcome) bool { return !o.AwaitedParent })
}

func (all outcomes) healthy() outcomes {
	return all.where(func(o fleet.Outcome) bool { return o.Healthy && !o.Touched })
}

// Print writes what the senders and on-call saw in each span, and the day's targets. Its columns end in tabs.
func (all Shards) Print(w io.Writer, spans []Span) {
	f := &Figures{Options: all[0].Options.Options, outcomes: all.outcomes()}
	for _, s := range all {
		f.listings = append(f.listings, s.Listings...)
		f.ReadBack.Add(s.ReadBack)
	}
	spanOf := map[*Phase]Span{}
	for _, span := range spans {
		p := &Phase{Name: span.Name, Seconds: span.To.Sub(span.From).Seconds()}
		p.Offered, p.RealAcks = all.Acks(span)
		p.addTimes(f.outcomes.during(span))
		f.Phases, spanOf[p] = append(f.Phases, p), span
	}
	row := func(name string, cell func(*Phase, outcomes) any) {
		f.printRow(w, "  "+name, func(p *Phase) string { return fmt.Sprint(cell(p, f.outcomes.during(spanOf[p]))) })
	}
	right := func(some outcomes) string { return fmt.Sprintf("%d of %d", len(some.graded(fleet.Right)), len(some)) }
	f.printRow(w, "\nPhases; times are p50 / p99 / max in ms", func(p *Phase) string { return p.Name })
	row("seconds", func(p *Phase, _ outcomes) any { return number(p.Seconds) })
	row("records a second, of healthy servers", func(p *Phase, _ outcomes) any { return number(p.Offered) })
	row("acknowledgements", func(p *Phase, _ outcomes) any { return p.RealAcks })
	row("pages", func(p *Phase, _ outcomes) any { return p.Pages })
	row("  less waits for a skip", func(p *Phase, _ outcomes) any { return p.PromptPages })
	for _, form := range f.Options.Forms {
		row("  "+form+", and how many were right", func(_ *Phase, asked outcomes) any {
			some := asked.promptPages().where(func(o fleet.Outcome) bool { return o.Form == form })
			return fmt.Sprintf("%v; %s", some.times(), right(some))
		})
	}
	row("healthy rooms, and how many agreed", func(_ *Phase, asked outcomes) any {
		return fmt.Sprintf("%v; %s", asked.healthy().graded(fleet.Right).times(), right(asked.healthy()))
	})
	row("from a fault to its listing", func(p *Phase, _ outcomes) any {
		some := &Figures{listings: slices.DeleteFunc(slices.Clone(f.listings), func(l fleet.Listing) bool { return !spanOf[p].Has(l.Planted) })}
		times, absent := some.listed()
		return fmt.Sprintf("%v; %d absent", times, absent)
	})
	f.printSteps(w, "Where a page's time goes", func(p *Phase) map[string]Times { return p.PageSteps })
	f.printSteps(w, "Where a healthy room's goes", func(p *Phase) map[string]Times { return p.AgreeSteps })
	for _, span := range spans {
		asked := f.outcomes.during(span)
		asked.promptPages().printTail(w, "Pages, "+span.Name)
		asked.healthy().graded(fleet.Right).printTail(w, "Healthy rooms, "+span.Name)
	}
	f.addCaptureTargets()
	f.addAnswerTargets()
	fmt.Fprintf(w, "\nThe day at scale %g in %d shards, seed %d. Read back: %d records\n", f.Options.Scale, len(all), f.Options.Seed, f.ReadBack.Records)
	f.printTargets(w)
}

// printTail sets the slowest twentieth of some questions beside them all, and shows the very slowest.
func (all outcomes) printTail(w io.Writer, title string) {
	if len(all) == 0 {
		return
	}
	all = slices.SortedFunc(slices.Values(all), func(a, b fleet.Outcome) int { return cmp.Compare(b.Took, a.Took) })
	tail := all[:(len(all)+19)/20]
	fmt.Fprintf(w, "\n%s: mean ms\tall %d\tslowest %d\n", title, len(all), len(tail))
	means, tailMeans := all.meanSteps(), tail.meanSteps()
	for _, step := range largestFirst(tailMeans) {
		if means[step]+tailMeans[step] >= 1 {
			fmt.Fprintf(w, "  %.48s\t%.1f\t%.1f\n", render.Line(step), means[step], tailMeans[step])
		}
	}
	o := all[0]
	fmt.Fprintf(w, "  slowest: %d ms in %s at %s\n", o.Took.Milliseconds(), render.Line(o.Room), o.Asked.Format("15:04:05.000"))
	for _, line := range o.Timing {
		if strings.HasPrefix(line, "at ") {
			fmt.Fprintln(w, "   ", render.Line(line))
		}
	}
}

func (all outcomes) meanSteps() map[string]float64 {
	means := map[string]float64{}
	for _, o := range all {
		for step, spent := range o.Spent {
			means[step] += spent.Seconds() * 1e3 / float64(len(all))
		}
	}
	return means
}
