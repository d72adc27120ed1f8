package render

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// extent is one log as a bar. Its lengths are percentages.
type extent struct {
	Replica, Label string
	Stretches      []stretch // each is drawn over those before it
}

type stretch struct {
	Class       string
	Left, Width float64
	Title       string
}

// extents draws the logs that lack something, and a few others. Only what was compared is in colour.
func (v *Verdict) extents() (bars []extent, folded int) {
	// The bars share one scale, and leave room for a range whose end is unknown.
	const scale, mostHoles = 90, 200
	narrowed := cmp.Or(v.Narrowed, &report.Narrowing{Compared: v.Logs})
	missing := slices.Concat(v.Missing, narrowed.Missing)
	missing = slices.DeleteFunc(missing, func(m report.Missing) bool { return m.Replica == source.Unnamed }) // it has no bar
	byReplica, compared, lacks := map[string]report.Log{}, map[string]report.Log{}, map[string][]report.Missing{}
	for _, replica := range v.Replicas {
		byReplica[replica] = report.Log{Replica: replica, From: 1}
	}
	for _, m := range missing {
		byReplica[m.Replica], lacks[m.Replica] = report.Log{Replica: m.Replica, From: 1}, append(lacks[m.Replica], m)
	}
	for _, log := range v.logsOfRoom() {
		byReplica[log.Replica] = log
	}
	for _, log := range narrowed.Compared {
		compared[log.Replica] = log
	}
	logs := slices.SortedFunc(maps.Values(byReplica), func(x, y report.Log) int {
		return cmp.Or(min(len(lacks[y.Replica]), 1)-min(len(lacks[x.Replica]), 1), strings.Compare(x.Replica, y.Replica))
	})
	logs = logs[:min(len(logs), mostItems)]
	first, last := history.Pos(history.MaxPos), history.Pos(1)
	for _, log := range logs {
		first, last = min(first, log.From), max(last, log.To)
	}
	for _, m := range missing {
		if first, last = min(first, m.From), max(last, m.From-1); m.To != nil {
			last = max(last, *m.To)
		}
	}
	percent := func(pos history.Pos) float64 {
		return scale * float64(max(pos, first)-first) / float64(max(last+1-first, 1))
	}
	drawn := func(class string, log report.Log) stretch {
		return stretch{Class: class, Left: percent(log.From), Width: percent(log.To+1) - percent(log.From)}
	}

	for _, log := range logs {
		bar := extent{Replica: Name(log.Replica), Label: "nothing in the range"}
		switch part := compared[log.Replica]; {
		case log.To < log.From:
		case v.Narrowed == nil:
			bar.Stretches, bar.Label = []stretch{drawn("held", log)}, fmt.Sprintf("positions %d-%d", log.From, log.To)
		case part.To < max(part.From, 1):
			bar.Stretches, bar.Label = []stretch{drawn("uncompared", log)}, fmt.Sprintf("not compared: positions %d-%d", log.From, log.To)
		default:
			bar.Stretches = []stretch{drawn("uncompared", log), drawn("compared", part)}
			bar.Label = fmt.Sprintf("compared positions %d-%d of %d-%d", part.From, part.To, log.From, log.To)
		}
		lacked := lacks[log.Replica]
		for _, m := range lacked[:min(len(lacked), mostHoles)] {
			right := 100.0
			if m.To != nil {
				right = percent(*m.To + 1)
			} else if v.isPause(m) { // which takes up no position
				right = percent(m.From)
			}
			bar.Stretches = append(bar.Stretches, stretch{"missing", percent(m.From), right - percent(m.From), Lacks(m)})
		}
		if len(lacked) > 0 {
			bar.Label += "; lacks " + someOf(lacked, v.loss)
		}
		bars = append(bars, bar)
	}
	return bars, len(byReplica) - len(bars)
}
