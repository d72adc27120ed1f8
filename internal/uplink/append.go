package uplink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/pack"
	"example.com/splitpoint/internal/prefetch"
	"example.com/splitpoint/internal/protocol"
)

// ErrFenced says that a later writer has the log.
var ErrFenced = errors.New("another recorder has taken the log over")

// Outcome is the end of one run of a shipment: saved, unless Err is set.
type Outcome struct {
	Run int
	Err error
}

// copyState is how far one run has got on one of its candidates.
type copyState uint8

const (
	unsent copyState = iota
	sent
	synced
	refused
)

// place is one candidate of one run.
type place struct {
	node  uint16 // its number in the map
	state copyState
}

// Shipment is some runs, of different logs, on their way to being saved. Each
// node gets one pack with all its runs, however many sets of homes they have.
type Shipment struct {
	link   *Link
	runs   []pack.Run
	done   []bool
	left   int
	routes *routes // that chose the candidates
	places []place // routes.width for each run
	packs  []packed
	pace   pace
	// heldBack says that the last plan wanted a copy on a node that took no packs.
	heldBack bool
}

// packed is the pack of some of a shipment's runs. Nodes often get the same.
type packed struct {
	runs []int32
	body []byte
}

// Prepare compresses the runs for their homes, so that Save starts at once.
func (l *Link) Prepare(runs []pack.Run) *Shipment {
	s := &Shipment{link: l, runs: runs, done: make([]bool, len(runs)), left: len(runs)}
	s.route(l.to.Map())
	for _, runs := range s.plan() {
		if len(runs) > 0 {
			s.pack(runs)
		}
	}
	return s
}

// route starts afresh under a map: copies made under another count for nothing.
func (s *Shipment) route(m *cluster.Map) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	r := s.link.currentRoutes(m)
	s.pace = pace{nodes: make([]owing, len(m.Nodes))}
	s.routes, s.places = r, make([]place, 0, len(s.runs)*r.width)
	for runs := range prefetch.Chunks(s.runs, func(run *pack.Run) { prefetch.Slice(r.row(cluster.PartitionOf(run.Room))) }) {
		for i := range runs {
			partition := cluster.PartitionOf(runs[i].Room)
			if r.row(partition)[0] == 0 {
				r.fill(partition)
			}
			for _, next := range r.row(partition) {
				s.places = append(s.places, place{node: next - 1})
			}
		}
	}
}

func (s *Shipment) candidates(run int32) []place {
	return s.places[int(run)*s.routes.width:][:s.routes.width]
}

// placeOn returns a run's place on a node that is one of its candidates.
func (s *Shipment) placeOn(run int32, node int) *place {
	candidates := s.candidates(run)
	return &candidates[slices.IndexFunc(candidates, func(p place) bool { return int(p.node) == node })]
}

// outlook is what can be expected of a node for now.
type outlook struct{ takesPacks, stalled bool }

func (s *Shipment) outlooks() []outlook {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	outlooks, now := make([]outlook, len(s.routes.health)), time.Now()
	for node, h := range s.routes.health {
		outlooks[node] = outlook{h.takesPacks(now), s.link.stalled(h, now) || s.pace.late(node, now)}
	}
	return outlooks
}

// plan says which runs to send to each node now: each to its homes, and on down
// its candidates until enough of them can be counted on.
func (s *Shipment) plan() [][]int32 {
	r, outlooks := s.routes, s.outlooks()
	plan := make([][]int32, len(outlooks))
	s.heldBack = false
	for run := range int32(len(s.runs)) {
		candidates := s.candidates(run)
		for i, likely := 0, 0; !s.done[run] && i < len(candidates) && (i < r.homes || likely < r.enough); i++ {
			node, state := candidates[i].node, candidates[i].state
			if state == unsent && outlooks[node].takesPacks {
				if plan[node] == nil {
					plan[node] = make([]int32, 0, min(s.left, 2*s.left*r.homes/len(plan)))
				}
				plan[node], state = append(plan[node], run), sent
			}
			s.heldBack = s.heldBack || state == unsent
			if state == synced || (state == sent && !outlooks[node].stalled) {
				likely++
			}
		}
	}
	return plan
}

// mayLack reports whether a plan could find something to send. In an overload
// hundreds of shipments wait, and walking all their runs would add to it.
func (s *Shipment) mayLack() bool {
	return s.heldBack || (s.routes.width > s.routes.homes && slices.ContainsFunc(s.outlooks(), func(o outlook) bool { return o.stalled }))
}

// packer is scratch space, so that a pack which waits takes no more than its size.
type packer struct {
	pack.Builder
	body []byte
}

// keptPackBytes keeps a rare huge record from leaving its size in use for good.
const keptPackBytes = 8 << 20

var packers = sync.Pool{New: func() any { return new(packer) }}

func (s *Shipment) pack(runs []int32) []byte {
	for _, made := range s.packs {
		if slices.Equal(made.runs, runs) {
			return made.body
		}
	}
	p := packers.Get().(*packer)
	for _, run := range runs {
		p.Add(&s.runs[run])
	}
	size := p.Size()
	if _, inProcess := s.link.to.(singleNode); inProcess {
		p.body = p.FinishPlain(p.body[:0])
	} else {
		p.body = p.Finish(p.body[:0])
	}
	// Retries during a long outage make packs of ever other runs.
	if len(s.packs) >= 2*len(s.routes.health) {
		s.packs = slices.Delete(s.packs, 0, 1)
	}
	body := slices.Clone(p.body)
	if size <= keptPackBytes {
		packers.Put(p)
	}
	s.packs = append(s.packs, packed{runs, body})
	return body
}

// answer is a node's answer to one pack.
type answer struct {
	routes *routes
	node   int
	runs   []int32
	reply  protocol.AppendReply
	err    error
}

// Save sends the runs, for as long as it takes, and reports each one's outcome
// as soon as it is known. Every earlier record of their logs must be saved.
// Once it returns, the runs' memory is the caller's again.
func (s *Shipment) Save(ctx context.Context, report func([]Outcome)) error {
	answers, over := make(chan answer), make(chan struct{})
	defer close(over)
	retry := time.NewTicker(RetryDelay)
	defer retry.Stop()
	for send := true; s.left > 0; {
		if m := s.link.to.Map(); m != s.routes.m {
			s.route(m)
			send = true
		}
		if send {
			for node, runs := range s.plan() {
				if len(runs) > 0 {
					s.send(node, runs, answers, over)
				}
			}
		}
		select {
		case a := <-answers:
			send = a.err != nil || len(a.reply.Refused) > 0
			if a.routes != s.routes {
				continue
			}
			if left := s.pace.ended(a.node, a.err != nil, time.Now()); left > 0 {
				retry.Reset(left)
			}
			if outcomes := s.count(a); len(outcomes) > 0 {
				report(outcomes)
			}
		case <-retry.C:
			retry.Reset(RetryDelay)
			send = s.mayLack()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	s.link.trouble = nil
	return nil
}

// send starts a call that outlives the shipment: the third copy is not waited for.
func (s *Shipment) send(node int, runs []int32, answers chan<- answer, over <-chan struct{}) {
	for _, run := range runs {
		s.placeOn(run, node).state = sent
	}
	l, body, a := s.link, s.pack(runs), answer{routes: s.routes, node: node, runs: runs}
	h, size, sentAt := s.routes.health[node], len(body)+bytesOfCall, time.Now()
	s.pace.sent(node, sentAt)
	l.mu.Lock()
	if h.owedBytes == 0 {
		h.heardAt = sentAt
	}
	h.owedBytes += size
	l.mu.Unlock()
	l.running.Go(func() {
		a.err = l.call(l.ctx, a.routes.m.Nodes[node].Name, protocol.Append, body, &a.reply)
		l.mu.Lock()
		if h.owedBytes -= size; a.err == nil {
			h.heardAt = time.Now()
			l.latency += (h.heardAt.Sub(sentAt) - l.latency) / 8
		} else {
			h.failedAt = time.Now()
		}
		l.mu.Unlock()
		select {
		case answers <- a:
		case <-over:
		}
	})
}

// count takes in an answer, and returns the runs that it decides.
func (s *Shipment) count(a answer) (outcomes []Outcome) {
	refusals := map[int]protocol.Refusal{}
	for _, refusal := range a.reply.Refused {
		refusals[refusal.Span] = refusal
	}
	enough := s.routes.enough
	for i, run := range a.runs {
		candidates, here := s.candidates(run), s.placeOn(run, a.node)
		refusal, isRefused := refusals[i]
		var err error
		switch {
		case s.done[run]:
			continue
		case a.err != nil || a.reply.Map > s.routes.m.Version:
			here.state = unsent
			continue
		case !isRefused:
			if here.state = synced; tally(candidates, synced) < enough {
				continue
			}
		case refusal.Fenced:
			err = ErrFenced
		default: // one node's copy may be damaged, so its word alone doesn't end the log
			if here.state = refused; tally(candidates, refused) < enough && len(candidates)-tally(candidates, refused) >= enough {
				continue
			}
			err = fmt.Errorf("the nodes refuse the records: %s", refusal.Detail)
		}
		s.done[run], outcomes = true, append(slices.Grow(outcomes, len(a.runs)-i), Outcome{int(run), err})
		s.left--
	}
	return outcomes
}

func tally(candidates []place, state copyState) (n int) {
	for _, p := range candidates {
		if p.state == state {
			n++
		}
	}
	return n
}
