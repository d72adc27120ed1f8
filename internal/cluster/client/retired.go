package client

import (
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// retirees are a room's retired logs, as one poll has found them. Later views
// share them, for as long as every node that answers holds them as one did then.
type retirees struct {
	logs        []*succession.Log
	digests     func() *protocol.Retired
	described   func() []source.Log // the logs, as far as no poll bears on that
	others      int                 // logs that the room had
	by          uint64              // as protocol.HeadRequest.RetiredBy
	someExpired bool
	version     uint64 // of the map under which their copies were found

	arrivals map[string][]protocol.Arrival // by replica
	heardAt  time.Time                     // after the nodes had told of those
}

const (
	// leastRetirees is how many logs with records are worth a poll that may have to be made again.
	leastRetirees = 16
	// mostNewLogs is how many a room may gain before its retirees are found anew.
	mostNewLogs = 64
)

// findRetirees returns nil where most of a view's logs aren't retired.
func findRetirees(v *view, m *cluster.Map) *retirees {
	isRetired := (*succession.Log).IsSpent
	isEarly := m.Level >= protocol.EarlyRetirementLevel && len(v.logs) >= leastRetirees
	if isEarly {
		isRetired = (*succession.Log).IsRetired
	} else if !slices.ContainsFunc(v.logs, isRetired) {
		return nil
	}
	r, retired := &retirees{version: m.Version, arrivals: v.arrivals, heardAt: time.Now()}, new(protocol.Retired)
	for _, log := range v.logs {
		if !isRetired(log) {
			retired.Except = append(retired.Except, log.Replica)
			continue
		}
		r.logs = append(r.logs, log)
		r.someExpired = r.someExpired || slices.ContainsFunc(log.Runs, func(run *succession.Run) bool { return run.ExpiredAnywhere() > 0 })
		if isEarly {
			r.by = max(r.by, log.Newest().Epoch)
		}
	}
	if r.others = len(retired.Except); len(r.logs) < r.others {
		return nil
	}
	answers := v.answers
	r.described = sync.OnceValue(func() []source.Log {
		logs := make([]source.Log, len(r.logs))
		for i, l := range r.logs {
			logs[i] = l.Describe(true, nil)
		}
		return logs
	})
	r.digests = sync.OnceValue(func() *protocol.Retired {
		for _, answer := range answers {
			own, spares := digestAllBut(retired.Except, answer.Logs)
			retired.Digests = append(retired.Digests, own, spares)
		}
		slices.Sort(retired.Digests)
		retired.Digests, answers = slices.Compact(retired.Digests), nil
		return retired
	})
	return r
}

// digestAllBut also returns the digest of a spare with the same claims, since none may have answered.
func digestAllBut(except []string, held []protocol.Log) (own, spares uint64) {
	var digests runDigests
	for _, log := range held {
		if _, isInUse := slices.BinarySearch(except, log.Replica); isInUse {
			continue
		}
		for i := range log.Runs {
			ofRun, ofClaim := digests.of(log.Replica, &log.Runs[i])
			own, spares = own+ofRun, spares+ofClaim
		}
	}
	return own, spares
}

// runDigests holds the memory for digesting many runs.
type runDigests struct{ claim []byte }

// of returns a run's digest, and that of its claim alone.
func (d *runDigests) of(replica string, run *protocol.Run) (ofRun, ofClaim uint64) {
	d.claim = protocol.AppendClaim(d.claim[:0], &run.Claim)
	ofClaim = protocol.DigestRun(replica, run.Claim.Epoch, d.claim, 0)
	seed := ofClaim
	if run.Expired > 0 {
		seed = protocol.DigestRun(replica, run.Claim.Epoch, d.claim, run.Expired)
	}
	ofRun = seed
	for _, e := range run.Extents {
		if e.From <= e.To {
			ofRun += protocol.DigestExtent(seed, e.From, e.To, e.Gap, e.Chain)
		}
	}
	return ofRun, ofClaim
}

// knownRetirees returns those of the room's last view, or nil.
func (c *Client) knownRetirees(room string) *retirees {
	v, _ := c.views.Peek(room)
	if v == nil || v.retirees == nil || !c.Map().PlacesAs(v.retirees.version) {
		return nil
	} else if len(v.logs)-len(v.retirees.logs) > v.retirees.others+mostNewLogs {
		return nil
	}
	c.views.Get(room) // so that it outlasts the views that are cheap to take again
	return v.retirees
}

// includeAny reports whether one of some logs is among them. A node that lacked it may since have got a newer run.
func (r *retirees) includeAny(logs []*succession.Log) bool {
	return slices.ContainsFunc(logs, func(l *succession.Log) bool { return succession.Find(r.logs, l.Replica) != nil })
}

// among returns the retired logs and the others, in order.
func (r *retirees) among(others []*succession.Log) []*succession.Log {
	logs, left := make([]*succession.Log, 0, len(r.logs)+len(others)), r.logs
	for _, other := range others {
		before := sort.Search(len(left), func(i int) bool { return left[i].Replica > other.Replica })
		logs, left = append(append(logs, left[:before]...), other), left[before:]
	}
	return append(logs, left...)
}

// describer returns succession.Log.Describe for the view's logs, which must be asked about in order. All heads share what it says of a retired one.
func (v *view) describer(live map[protocol.Session]bool) func(*succession.Log) source.Log {
	var retired []*succession.Log
	var described []source.Log
	if v.retirees != nil {
		retired, described = v.retirees.logs, v.retirees.described()
	}
	return func(l *succession.Log) source.Log {
		if len(retired) > 0 && retired[0] == l {
			log := &described[0]
			if retired, described = retired[1:], described[1:]; len(log.Missing) == 0 { // whose reasons go by the poll
				return *log
			}
		}
		return l.Describe(v.level == everyone, live)
	}
}

// arrivalsOf returns what the nodes have said of a log. Of a retired one they said it only once, so that is longer ago by now.
func (v *view) arrivalsOf(l *succession.Log) []protocol.Arrival {
	r := v.retirees
	if told := v.arrivals[l.Replica]; r == nil || told != nil || r.arrivals[l.Replica] == nil || succession.Find(r.logs, l.Replica) != l {
		return told
	}
	arrivals := slices.Clone(r.arrivals[l.Replica])
	for i := range arrivals {
		arrivals[i].Ago += max(v.asked.Sub(r.heardAt), 0)
	}
	return arrivals
}

// othersIn returns the indexes of the sequels that aren't of retired logs.
// It reports false unless the rest are those logs, each of which their reader knows to its end.
func (r *retirees) othersIn(sequels []source.Sequel) (others []int, ok bool) {
	left := r.logs
	for i := range sequels {
		switch s := &sequels[i]; {
		case len(left) == 0 || left[0].Replica != s.Replica:
			others = append(others, i)
		case left[0].EndsAt(s.Epoch, s.From-1):
			left = left[1:]
		default:
			return nil, false
		}
	}
	return others, len(left) == 0
}
