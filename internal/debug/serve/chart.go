package serve

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/sweep"
)

// The chart's grid, as pages/incidents.html draws it.
const (
	chartBins   = 60
	chartHeight = 40.0
	leastBar    = 4.0 // so that a cause's first incident shows beside its thousands
	axisLabels  = 3
)

// chart has a row of bars for each cause, on one axis of time.
type chart struct {
	axis    []string
	courses map[string]course // by group
}

// course is how one cause's incidents lie in time. Each has a scale of its own.
type course struct {
	Began time.Time
	healing
	Bars []bar // the first is where it began
}

type bar struct {
	X     int
	From  time.Time // of its first incident
	Count int
	healing
	// Height is that of the whole bar, whose lower part stands for the incidents that aren't known to have healed.
	Height, UnhealedHeight float64
}

func chartOf(groups []sweep.Group, splits []sweep.Finding) chart {
	members := map[string][]*sweep.Finding{}
	for _, g := range groups {
		members[g.Group] = nil
	}
	var times []int64
	for i := range splits {
		split := &splits[i]
		if others, drawn := members[split.Group]; drawn {
			members[split.Group], times = append(others, split), append(times, split.Began().Unix())
		}
	}
	if len(times) == 0 {
		return chart{}
	}
	slices.Sort(times)
	scale := scaleOf(times)
	drawn := chart{axis: scale.labels(), courses: map[string]course{}}
	if times[0] < scale.start {
		drawn.axis[0] = "≤ " + drawn.axis[0]
	}
	if times[len(times)-1] >= scale.startOf(chartBins).Unix() {
		drawn.axis[axisLabels-1] = "≥ " + drawn.axis[axisLabels-1]
	}
	for group, splits := range members {
		drawn.courses[group] = courseOf(splits, scale)
	}
	return drawn
}

func courseOf(splits []*sweep.Finding, scale timeScale) course {
	var c course
	var bins [chartBins]bar
	most := 0
	for _, split := range splits {
		bin := &bins[scale.binOf(split.Began())]
		if bin.Count == 0 || split.Began().Before(bin.From) {
			bin.From = split.Began()
		}
		bin.Count++
		most = max(most, bin.Count)
		bin.count(split)
		c.count(split)
	}
	for x, b := range bins {
		if b.Count > 0 {
			b.X, b.Height = x, max(leastBar, chartHeight*float64(b.Count)/float64(most))
			b.UnhealedHeight = b.Height * float64(b.Unhealed+b.Unknown) / float64(b.Count)
			c.Bars = append(c.Bars, b)
		}
	}
	c.Began = c.Bars[0].From
	return c
}

// timeScale counts in Unix seconds, since wrong clocks can lie further apart than a Duration reaches.
type timeScale struct{ start, binSeconds int64 }

// scaleOf spans some sorted times, with a bin or more free at each end. It leaves out
// the few that lie far from the rest, or one wrong clock would squeeze all into one bar.
func scaleOf(times []int64) timeScale {
	const hour = 3600
	few := len(times) / 100
	early, late := times[few], times[len(times)-1-few]
	reach := max(late-early, hour)
	from, _ := slices.BinarySearch(times, early-reach)
	to, _ := slices.BinarySearch(times, late+reach)
	span := times[to-1] - times[from]
	binSeconds := span/(chartBins-2) + 1
	return timeScale{times[from] - (binSeconds*chartBins-span)/2, binSeconds}
}

// binOf puts a time that is off the scale at its nearer end.
func (s timeScale) binOf(t time.Time) int {
	return int(min(max((t.Unix()-s.start)/s.binSeconds, 0), chartBins-1))
}

func (s timeScale) startOf(bin int) time.Time {
	return time.Unix(s.start+int64(bin)*s.binSeconds, 0).UTC()
}

func (s timeScale) labels() (labels []string) {
	layout := "Jan 2, 15:04"
	switch bin := time.Duration(s.binSeconds) * time.Second; {
	case bin < 10*time.Second:
		layout = time.TimeOnly
	case bin > 24*time.Hour:
		layout = time.DateOnly
	}
	for i := range axisLabels {
		labels = append(labels, s.startOf(i*chartBins/(axisLabels-1)).Format(layout))
	}
	return labels
}
