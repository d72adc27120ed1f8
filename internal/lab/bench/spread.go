package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Spread sums up a set of measurements.
type Spread[T cmp.Ordered] struct {
	Count         int
	P50, P99, Max T
}

// SpreadOf sorts values, and takes their percentiles by nearest rank.
func SpreadOf[T cmp.Ordered](values []T) Spread[T] {
	if len(values) == 0 {
		return Spread[T]{}
	}
	slices.Sort(values)
	percentile := func(p int) T { return values[(len(values)*p+99)/100-1] }
	return Spread[T]{Count: len(values), P50: percentile(50), P99: percentile(99), Max: percentile(100)}
}

func (s Spread[T]) format(unit string, one func(T) string) string {
	return fmt.Sprintf("%s / %s / %s %s", one(s.P50), one(s.P99), one(s.Max), unit)
}

func formatTimes(s Spread[time.Duration]) string {
	return s.format("ms", func(d time.Duration) string { return fmt.Sprintf("%.0f", d.Seconds()*1e3) })
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f", float64(bytes)/1e6) }
