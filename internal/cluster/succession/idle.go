package succession

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// Idle is source.Log.Idle, given what the nodes have said of this log.
func (l *Log) Idle(arrivals []protocol.Arrival) time.Duration {
	if len(l.Pieces) == 0 {
		return 0
	}
	last := l.Pieces[len(l.Pieces)-1].Run
	var ages []time.Duration
	for _, a := range arrivals {
		if a.Epoch == last.Epoch && a.Pos == last.Last.To {
			ages = append(ages, a.Ago)
		}
	}
	if len(ages) == 0 {
		return 0
	}
	return max(slices.Min(ages), 0)
}

// Arrivals is source.Log.Arrivals, given the same.
func (l *Log) Arrivals(arrivals []protocol.Arrival) (earlier []source.Arrival) {
	if len(l.Pieces) == 0 {
		return nil
	}
	last := l.Pieces[len(l.Pieces)-1]
	for _, a := range arrivals {
		if pos := a.Pos + last.Move.By; a.Epoch == last.Run.Epoch && last.From <= pos && pos < last.To {
			earlier = append(earlier, source.Arrival{Pos: pos, Ago: a.Ago})
		}
	}
	return earlier
}
