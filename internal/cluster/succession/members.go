package succession

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Members returns the replicas that the logs' recorders last declared. The list
// of a replica that has left doesn't count, since it names its peers of then.
func Members(logs []*Log) []string {
	var members []string
	for _, log := range logs {
		if !log.hasLeft(logs) {
			members = append(members, log.members()...)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// hasLeft reports whether the log is over, and every log that has outlasted it and has a list leaves it out.
func (l *Log) hasLeft(logs []*Log) (left bool) {
	if len(l.Open) > 0 || l.members() == nil {
		return false
	}
	for _, other := range logs {
		if list := other.members(); list != nil && (len(other.Open) > 0 || other.lastTime() > l.lastTime()) {
			if slices.Contains(list, l.Replica) {
				return false
			}
			left = true
		}
	}
	return left
}

// lastTime is the latest moment, as an epoch, at which the log is known to have been in use.
func (l *Log) lastTime() uint64 {
	newest := l.Newest()
	if newest.Last.Time <= 0 {
		return newest.Epoch
	}
	return max(newest.Epoch, protocol.EpochPlus(0, time.Duration(newest.Last.Time)))
}

func (l *Log) members() []string {
	for _, run := range slices.Backward(l.Runs) {
		if len(run.Members) > 0 && !run.dormant {
			return run.Members
		}
	}
	return nil
}
