package succession

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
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
