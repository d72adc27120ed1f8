package main

import (
	"strings"
	"time"

	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/sampler"
)

// usage is the mean rates over a span, and the greatest levels.
type usage struct{ rates, levels map[string]float64 }

// usage sums up the samples whose Of has a prefix. One that overlaps the span counts for that part.
func (m *machine) usage(of string, span day.Span) usage {
	u := usage{map[string]float64{}, map[string]float64{}}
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

func (all usages) sum(of func(usage) float64) (sum float64) {
	for _, u := range all {
		sum += of(u)
	}
	return sum
}

func (all usages) mean(of func(usage) float64) float64 { return ratio(all.sum(of), float64(len(all))) }

func (all usages) max(of func(usage) float64) (most float64) {
	for _, u := range all {
		most = max(most, of(u))
	}
	return most
}

func rate(name string) func(usage) float64  { return func(u usage) float64 { return u.rates[name] } }
func level(name string) func(usage) float64 { return func(u usage) float64 { return u.levels[name] } }
