package uplink

import (
	"context"
	"reflect"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/flow"
)

// Ride is some logs' errands on their one way to their homes, under the rules of protocol.Rider.
// They go with a Shipment's first packs, or else alone.
type Ride struct {
	link    *Link
	m       *cluster.Map
	riders  []protocol.Rider
	polls   []riderPoll      // one for each rider
	seats   map[string][]int // the riders that each node has yet to be sent
	answers chan rideAnswer  // with room for all
}

// riderPoll is the nodes' answers to one rider.
type riderPoll struct {
	errand  protocol.Errand
	asked   []cluster.Node // or would be, if they took riders
	awaited int
	heard   []nodeReply
}

type nodeReply struct {
	protocol.RiderReply
	node cluster.Node
	// incarnations are those that the answer named.
	incarnations protocol.Incarnations
}

type rideAnswer struct {
	node   string
	riders []int
	reply  protocol.RidersReply // with no Riders if the call has failed
}

// NewRide takes at most protocol.MaxRiders.
func (l *Link) NewRide(riders []protocol.Rider) *Ride {
	m, now := l.to.Map(), time.Now()
	r := &Ride{link: l, m: m, riders: riders, polls: make([]riderPoll, len(riders)), seats: map[string][]int{}, answers: make(chan rideAnswer, len(m.Nodes))}
	for i := range riders {
		p := &r.polls[i]
		p.errand, p.asked = riders[i].Errand, protocol.Candidates(m, cluster.PartitionOf(riders[i].LogClaim.Log.Room))
		if p.errand == protocol.Look {
			p.asked = p.asked[:m.HomeCount()]
		}
		for _, node := range p.asked {
			if l.Flow.TakesRiders(node.Name, now) {
				r.seats[node.Name] = append(r.seats[node.Name], i)
				p.awaited++
			}
		}
	}
	return r
}

// appendCall makes a call of protocol.Append.
type appendCall func(*protocol.AppendReply) error

// board returns the call that sends a node a pack, which may be empty, with any riders that it has yet to be sent. The ride may be nil.
func (r *Ride) board(l *Link, node string, pack []byte) appendCall {
	if r == nil || r.seats[node] == nil {
		return func(reply *protocol.AppendReply) error { return l.call(l.ctx, node, protocol.Append, pack, reply) }
	}
	a := rideAnswer{node: node, riders: r.seats[node]}
	delete(r.seats, node)
	riders := make([]protocol.Rider, len(a.riders))
	for k, i := range a.riders {
		riders[k] = r.riders[i]
	}
	return func(reply *protocol.AppendReply) error {
		err := l.call(l.ctx, node, protocol.Append, protocol.WithRiders(riders, pack), &a.reply)
		if err != nil || len(a.reply.Riders) != len(riders) || a.reply.Map != r.m.Version {
			a.reply.Riders = nil
		}
		if r.answers <- a; err != nil || len(pack) == 0 {
			return err
		}
		return protocol.Decode(a.reply.Pack, reply)
	}
}

// Leave sends the riders that no pack has taken. The ride may be nil.
func (r *Ride) Leave() {
	if r == nil {
		return
	}
	for node := range r.seats {
		l, call, sentAt := r.link, r.board(r.link, node, nil), time.Now()
		l.Flow.Sent(node, bytesOfCall, sentAt)
		l.running.Go(func() { l.noteAnswer(node, bytesOfCall, sentAt, call(nil)) })
	}
}

// Await returns what the homes have agreed on for each rider. One that isn't Done may still have taken effect on some.
// It may run beside Leave, and the Shipment.
func (r *Ride) Await(ctx context.Context) []protocol.RiderReply {
	began, replies := time.Now(), make([]protocol.RiderReply, len(r.riders))
	left := 0
	for i := range r.polls {
		if r.polls[i].awaited > 0 {
			left++
		}
	}
	impatient := time.NewTimer(longestRide)
	defer impatient.Stop()
	for isFirst := true; left > 0; {
		select {
		case a := <-r.answers:
			left -= r.count(a, replies)
			if isFirst && a.reply.Riders != nil { // it shows how long an answer takes just now
				isFirst = false
				impatient.Reset(min(flow.MinHedge+ridePatience*time.Since(began), longestRide))
			}
		case <-impatient.C:
			return replies
		case <-ctx.Done():
			return replies
		}
	}
	return replies
}

const (
	// ridePatience is how many times as long as the quickest node the others may take, before a coordinator gets the errand.
	ridePatience = 4
	// longestRide outlasts most queues. While no node answers, a coordinator would be no quicker, and would add to their work.
	longestRide = 30 * time.Second
)

// count takes in an answer, and returns how many riders it decides.
func (r *Ride) count(a rideAnswer, replies []protocol.RiderReply) (decided int) {
	node, _ := r.m.Node(a.node)
	for k, i := range a.riders {
		p := &r.polls[i]
		if p.awaited == 0 {
			continue
		}
		if p.awaited--; a.reply.Riders != nil {
			p.heard = append(p.heard, nodeReply{a.reply.Riders[k], node, a.reply.Incarnations})
			replies[i].Unended = replies[i].Unended || a.reply.Riders[k].Unended
		}
		if agreed, isEnough := p.agreement(r.m); isEnough {
			replies[i], p.awaited = agreed, 0
		}
		if p.awaited == 0 {
			decided++
		}
	}
	return decided
}

// agreement returns the reply that enough nodes have given for the errand to be done.
func (p *riderPoll) agreement(m *cluster.Map) (_ protocol.RiderReply, isEnough bool) {
	heard := slices.DeleteFunc(slices.Clone(p.heard), p.hasLostDisk)
	if p.errand == protocol.Enter {
		unaware := slices.DeleteFunc(slices.Clone(p.asked), func(n cluster.Node) bool {
			return slices.ContainsFunc(heard, func(h nodeReply) bool { return h.node.Name == n.Name && h.Saved })
		})
		if m.MaySave(unaware) {
			return protocol.RiderReply{}, false
		}
	}
	for _, one := range heard {
		var holders cluster.Holders
		alike := 0 // all of them homes, but for Tell
		for _, other := range heard {
			if other.Done && reflect.DeepEqual(one.RiderReply, other.RiderReply) {
				holders.Add(m.Domain(other.node))
				alike++
			}
		}
		if holders.Save(m) && (p.errand == protocol.Tell || alike >= m.Majority()) {
			return one.RiderReply, true
		}
	}
	return protocol.RiderReply{}, false
}

// hasLostDisk reports whether another answer names a later incarnation of a reply's node.
func (p *riderPoll) hasLostDisk(h nodeReply) bool {
	return slices.ContainsFunc(p.heard, func(other nodeReply) bool { return other.incarnations.Outdate(h.node.Name, h.incarnations) })
}
