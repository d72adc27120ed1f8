package pump

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

const (
	// mostPastRuns bounds the memory of the runs that are over, at some 6 MB and their names.
	mostPastRuns = 1 << 15
	// mostPastLists bounds that of their lists of members. Past it the oldest runs keep none.
	mostPastLists = 8 << 20
	retoldAtOnce  = 512
)

// past remembers the runs that are over, for as long as the nodes should have their records. A session ends when
// the nodes may have lost those. The runs are then declared again, or their logs would read as whole without them.
type past struct {
	runs   []pastRun           // oldest first
	lists  int                 // the bytes of their lists
	bare   int                 // so many of the first have given up theirs
	untold []cluster.Partition // of those that the present session has yet to declare
	cancel context.CancelFunc  // ends the declaring
}

// pastRun has those fields of a protocol.Claim that give a run its place, its length and its members.
type pastRun struct {
	log               protocol.LogID
	partition         cluster.Partition
	numbered, closed  bool
	late              bool
	epoch, tag, began uint64
	base              protocol.Base
	after, end        history.Pos
	members           protocol.Members
	roster            uint32
	over              time.Time
}

func (r *pastRun) claim() protocol.LogClaim {
	return protocol.LogClaim{Log: r.log, Claim: protocol.Claim{
		Epoch: r.epoch, Tag: r.tag, Began: r.began, Base: r.base, After: r.after, End: r.end, Numbered: r.numbered, Closed: r.closed, Late: r.late,
		Members: r.members, Revised: uint64(r.roster),
	}}
}

// remember adds a run of which the nodes will hear no more, unless it has no positions.
func (p *pump) remember(w *writer) {
	if w.end == 0 {
		return
	}
	w.log.mu.Lock()
	members, roster := protocol.Members(w.log.members), w.log.roster
	w.log.mu.Unlock()
	p.past.lists += weight(members)
	p.past.runs = append(p.past.runs, pastRun{
		log: w.log.id, partition: w.partition, numbered: w.told.numbered, closed: w.closed, late: w.overtaken,
		epoch: w.epoch, tag: w.tag, began: w.opening, base: w.base, after: w.after, end: w.end, over: time.Now(),
		members: members, roster: roster,
	})
	p.past.trim(p.link.Retention())
}

func (p *past) trim(retention time.Duration) {
	for len(p.runs) > mostPastRuns || len(p.runs) > 0 && time.Since(p.runs[0].over) >= retention {
		p.lists, p.bare = p.lists-weight(p.runs[0].members), max(p.bare-1, 0)
		p.runs[0], p.runs = pastRun{}, p.runs[1:]
	}
	for ; p.lists > mostPastLists; p.bare++ {
		r := &p.runs[p.bare]
		p.lists, r.members, r.roster = p.lists-weight(r.members), nil, 0
	}
}

// weight is about the memory that a list takes.
func weight(members protocol.Members) int { return members.Bytes() + 16*len(members) }

// retell begins to declare the past runs, under a new session.
func (p *pump) retell() {
	p.past.trim(p.link.Retention())
	if p.past.cancel != nil {
		p.past.cancel()
	}
	ctx, cancel := context.WithCancel(p.ctx)
	left := slices.Clone(p.past.runs)
	p.past.untold, p.past.cancel = partitionsOf(left), cancel
	p.running.Go(func() {
		for len(left) > 0 && wait.For(ctx, uplink.RetryDelay) == nil {
			left = p.declareAgain(ctx, left)
			untold := partitionsOf(left)
			p.post(func() {
				if ctx.Err() == nil {
					p.past.untold = untold
				}
			})
		}
	})
}

// declareAgain tries once for each run, and returns those that are to be tried again.
func (p *pump) declareAgain(ctx context.Context, runs []pastRun) (again []pastRun) {
	runs = slices.DeleteFunc(runs, func(r pastRun) bool { return p.link.Erased(r.log.Room) })
	for batch := range slices.Chunk(runs, retoldAtOnce) {
		var request protocol.DeclareRequest
		for _, r := range batch {
			request.Logs = append(request.Logs, r.claim())
		}
		for i, result := range p.link.Declare(ctx, request) {
			if result.Err == nil && !result.Answer.Done() {
				again = append(again, batch[i])
			}
		}
	}
	return again
}

func partitionsOf(runs []pastRun) (partitions []cluster.Partition) {
	for _, r := range runs {
		partitions = append(partitions, r.partition)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// hasRetold reports whether the link's session has declared all the past runs.
func (p *pump) hasRetold() bool { return len(p.past.untold) == 0 && p.session == p.link.Session() }
