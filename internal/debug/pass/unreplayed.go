package pass

import (
	"maps"

	"example.com/splitpoint/history"
)

// A record that replay can't judge may hide a fault. Package agree looks for those, and Tally.Unreplayed tells it where.

func (w *worker) noteUnreplayed(at history.Place) {
	if w.unreplayed == nil {
		w.unreplayed = map[string]history.Interval{}
	}
	widenSpan(w.unreplayed, at.Replica, history.Interval{From: at.Pos, To: at.Pos})
}

// takeUnreplayed moves a worker's to the tally.
func (p *Pass) takeUnreplayed(w *worker) {
	if len(w.unreplayed) == 0 {
		return
	}
	spans := make(map[string]history.Interval, len(p.Unreplayed)+1)
	maps.Copy(spans, p.Unreplayed)
	for replica, span := range w.unreplayed {
		widenSpan(spans, replica, span)
	}
	p.Unreplayed, w.unreplayed = spans, nil
}

func widenSpan(spans map[string]history.Interval, replica string, to history.Interval) {
	if old, has := spans[replica]; has {
		to = history.Interval{From: min(old.From, to.From), To: max(old.To, to.To)}
	}
	spans[replica] = to
}
