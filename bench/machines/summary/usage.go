package main

import (
	"strings"
	"time"

	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/sampler"
)

// usage is the mean rates over a span, and the greatest levels.
type usage struct {
	rates, levels map[string]float64
	up            float64 // the share of the span that was sampled, which is all that the rates are of
}

// usage sums up the samples whose Of has a prefix. One that overlaps the span counts for that part.
func (m *machine) usage(of string, span day.Span) usage {
	u := usage{rates: map[string]float64{}, levels: map[string]float64{}}
	var covered float64
	for _, s := range m.timeline {
		overlap := min(s.To.Sub(s.From), s.To.Sub(span.From), span.To.Sub(s.From), span.To.Sub(span.From)).Seconds()
		if overlap <= 0 || !strings.HasPrefix(s.Of, of) {
			continue
		}
		covered += overlap
		for name, rate := range s.Rates {
			u.rates[name] += rate * overlap
		}
		for name, level := range s.Levels {
			if span.Has(s.To.Add(-time.Millisecond)) {
				u.levels[name] = max(u.levels[name], level)
			}
		}
	}
	for name := range u.rates {
		u.rates[name] /= covered
	}
	u.up = ratio(covered, span.To.Sub(span.From).Seconds())
	return u
}

// total adds up the rates whose names have a prefix and a suffix.
func (u usage) total(prefix, suffix string) (sum float64) {
	for name, rate := range u.rates {
		if strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) {
			sum += rate
		}
	}
	return sum
}

// most is the greatest of those. Devices are stacked, so their bytes can't be added up.
func (u usage) most(prefix, suffix string) (most float64) {
	for name, rate := range u.rates {
		if strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix) && !strings.HasPrefix(name, sampler.Network+"lo/") {
			most = max(most, rate)
		}
	}
	return most
}

// percent turns cores into a share of the machine's.
func (u usage) percent(cores float64) float64 { return 100 * ratio(cores, u.total(sampler.CPU, "")) }

// busy is the share of its cores that ran something.
func (u usage) busy() float64 {
	return u.percent(u.rates[sampler.CPU+"user"] + u.rates[sampler.CPU+"system"] + u.rates[sampler.CPU+"interrupts"])
}

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}

// usages are those of several machines or processes.
type usages []usage

func usagesOf(machines []*machine, of string, span day.Span) (all usages) {
	for _, m := range machines {
		if u := m.usage(of, span); len(u.rates) > 0 {
			all = append(all, u)
		}
	}
	return all
}

// sum counts a machine or a process for as long as it was up.
func (all usages) sum(of func(usage) float64) (sum float64) {
	for _, u := range all {
		sum += of(u) * u.up
	}
	return sum
}

func (all usages) mean(of func(usage) float64) float64 { return ratio(all.sum(of), all.count()) }

func (all usages) count() float64 { return all.sum(func(usage) float64 { return 1 }) }

func (all usages) max(of func(usage) float64) (most float64) {
	for _, u := range all {
		most = max(most, of(u))
	}
	return most
}

func rate(name string) func(usage) float64  { return func(u usage) float64 { return u.rates[name] } }
func level(name string) func(usage) float64 { return func(u usage) float64 { return u.levels[name] } }
