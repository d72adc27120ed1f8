package succession

import (
	"math"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Members returns the replicas that the logs' recorders last declared. The list
// of a replica that has left doesn't count, since it names its peers of then.
// It has left if its log is over, and every log that has outlasted it and has a list leaves it out.
func Members(logs []*Log) []string {
	var newestList uint64
	listedUntil := map[string]uint64{}
	for _, log := range logs {
		until := log.inUseUntil()
		for _, member := range log.members() {
			newestList, listedUntil[member] = max(newestList, until), max(listedUntil[member], until)
		}
	}
	var members []string
	for _, log := range logs {
		until := log.inUseUntil()
		hasLeft := newestList > until && listedUntil[log.Replica] <= until
		if !hasLeft {
			members = append(members, log.members()...)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// inUseUntil is lastTime, but a log that is open outlasts all that aren't.
func (l *Log) inUseUntil() uint64 {
	if len(l.Open) > 0 {
		return math.MaxUint64
	}
	return l.lastTime()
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
	members, _ := l.lastList()
	return members
}

// lastList returns source.Log.Members and Relisted. A close's revision hides whether its list was the first.
func (l *Log) lastList() (members []string, relisted bool) {
	for _, run := range slices.Backward(l.Runs) {
		if len(run.Members) > 0 && !run.dormant {
			return run.Members, run.Revised > 1 && run.Revised < protocol.ClosingRevision(0)
		}
	}
	return nil, false
}
