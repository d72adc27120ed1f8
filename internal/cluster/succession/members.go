package succession

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// Members returns the replicas that the logs' recorders last declared. The list
// of a replica that has left doesn't count, since it names its peers of then.
// It has left if its log is over, and every log that has outlasted it and has a list leaves it out.
func Members(logs []*Log) []string {
	type mention struct {
		until    uint64 // the latest use of a log that lists the replica
		isMember bool
	}
	var newestList uint64
	mentions, known := make([]mention, 0, len(logs)), make(map[string]int, len(logs))
	untils, listed := make([]uint64, len(logs)), make([]int, 0, 4*len(logs)) // each list in turn, by its places in mentions
	for i, log := range logs {
		untils[i] = log.inUseUntil()
		for _, member := range log.members() {
			place, isKnown := known[member]
			if !isKnown {
				place, mentions = len(mentions), append(mentions, mention{})
				known[member] = place
			}
			newestList, mentions[place].until, listed = max(newestList, untils[i]), max(mentions[place].until, untils[i]), append(listed, place)
		}
	}
	var members []string
	for i, log := range logs {
		place, isListed := known[log.Replica]
		hasLeft := newestList > untils[i] && (!isListed || mentions[place].until <= untils[i])
		for _, member := range log.members() {
			if m := &mentions[listed[0]]; !hasLeft && !m.isMember {
				m.isMember, members = true, append(members, member)
			}
			listed = listed[1:]
		}
	}
	slices.Sort(members)
	return members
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
	for _, run := range slices.Backward(l.Runs) {
		if run.lists() {
			return run.Members
		}
	}
	return nil
}

func (r *Run) lists() bool { return len(r.Members) > 0 && !r.dormant }

// DescribeLists fills in what a head says of lists of members. Its Logs must be those of the same room, in the same order.
func DescribeLists(head *source.Head, logs []*Log) {
	head.Members = Members(logs)
	names := sync.OnceValue(func() map[protocol.NameDigest]string {
		names := make(map[protocol.NameDigest]string, len(logs))
		for _, l := range logs {
			names[protocol.DigestName(l.Replica)] = l.Replica
		}
		return names
	})
	for i, l := range logs {
		lists := l.lists.Load()
		if lists == nil {
			if lists = l.relistings(names); !lists.dropsUnknown {
				l.lists.Store(lists)
			}
		}
		head.Logs[i].Listed, head.Logs[i].Dropped = lists.listed, lists.dropped
	}
}

// relistings are source.Log.Listed and Dropped. Later heads share those of a retired log.
type relistings struct {
	listed       time.Time
	dropped      map[string]source.Drop
	dropsUnknown bool // a member that has no log yet
}

// relistings takes the names of the room's logs.
func (l *Log) relistings(names func() map[protocol.NameDigest]string) *relistings {
	all := new(relistings)
	note := func(name protocol.NameDigest, after history.Pos, at time.Time) {
		if name == 0 {
			return
		}
		member, hasLog := names()[name]
		if all.dropsUnknown = all.dropsUnknown || !hasLog; hasLog {
			if all.dropped == nil {
				all.dropped = map[string]source.Drop{}
			}
			all.dropped[member] = source.Drop{After: after, At: at}
		}
	}
	var earlier protocol.Members
	for _, run := range l.Runs {
		if !run.lists() {
			continue
		}
		all.listed = protocol.TimeOf(run.Epoch)
		for _, member := range earlier.Without(run.Members) { // if the run had it at first, a relisting follows
			note(protocol.DigestName(member), run.start()+run.shift, time.Time{})
		}
		for _, r := range run.Relistings() {
			at := protocol.TimeOf(cmp.Or(run.Began, run.Epoch)).Add(r.Age)
			if note(r.Dropped, run.positionOf(r.Number), at); at.After(all.listed) {
				all.listed = at
			}
		}
		earlier = run.Members
	}
	return all
}

// positionOf returns where in the log a run stood at a protocol.Relisting's number.
func (r *Run) positionOf(number uint64) history.Pos {
	if r.counts() {
		return r.After + history.Pos(number) + r.shift
	}
	return cmp.Or(history.Pos(number), r.start()) + r.shift
}
