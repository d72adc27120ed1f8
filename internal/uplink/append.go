package uplink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/pack"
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

// cargo is a run on its way.
type cargo struct {
	candidates []cluster.Node
	copies     []copyState // one for each candidate
	done       bool
}

// place names one copy of one run.
type place struct{ run, candidate int }

// Shipment is some runs, of different logs, on their way to being saved. Each
// node gets one pack with all its runs, however many sets of homes they have.
type Shipment struct {
	link  *Link
	runs  []pack.Run
	m     *cluster.Map // that chose the candidates
	cargo []cargo
	packs map[string][]byte // by the runs in them: nodes often get the same
	left  int
	// heldBack says that the last plan wanted a copy on a node that took no packs.
	heldBack bool
}

// Prepare compresses the runs for their homes, so that Save starts at once.
func (l *Link) Prepare(runs []pack.Run) *Shipment {
	s := &Shipment{link: l, runs: runs, cargo: make([]cargo, len(runs)), packs: map[string][]byte{}, left: len(runs)}
	s.route(l.to.Map())
	for _, places := range s.plan() {
		s.pack(places)
	}
	return s
}

// route starts afresh under a map: copies made under another count for nothing.
func (s *Shipment) route(m *cluster.Map) {
	s.m = m
	states := make([]copyState, len(s.runs)*(m.HomeCount()+2))
	for i := range s.cargo {
		c := &s.cargo[i]
		c.candidates = protocol.Candidates(m, cluster.PartitionOf(s.runs[i].Room))
		c.copies, states = states[:len(c.candidates)], states[len(c.candidates):]
	}
}

// plan says what to send where now: each run to its homes, and on down its
// candidates until enough of them can be counted on.
func (s *Shipment) plan() map[string][]place {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	plan, now := map[string][]place{}, time.Now()
	homes, enough := s.m.HomeCount(), s.m.SaveCount()
	s.heldBack = false
	for run, c := range s.cargo {
		for i, likely := 0, 0; !c.done && i < len(c.copies) && (i < homes || likely < enough); i++ {
			node := c.candidates[i].Name
			h, state := s.link.health(node), c.copies[i]
			if state == unsent && h.takesPacks(now) {
				plan[node], state = append(plan[node], place{run, i}), sent
			}
			s.heldBack = s.heldBack || state == unsent
			if state == synced || (state == sent && !s.link.stalled(h, now)) {
				likely++
			}
		}
	}
	return plan
}

// mayLack reports whether a plan could find something to send. In an overload
// hundreds of shipments wait, and walking all their runs would add to it.
func (s *Shipment) mayLack() bool {
	if s.heldBack {
		return true
	}
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	now, spares := time.Now(), len(s.m.Nodes) > s.m.HomeCount()
	for _, h := range s.link.nodes {
		if spares && s.link.stalled(h, now) {
			return true
		}
	}
	return false
}

var builders = sync.Pool{New: func() any { return new(pack.Builder) }}

func (s *Shipment) pack(places []place) []byte {
	key := make([]byte, 0, 2*len(places))
	for _, p := range places {
		key = binary.AppendUvarint(key, uint64(p.run))
	}
	if s.packs[string(key)] == nil {
		builder := builders.Get().(*pack.Builder)
		for _, p := range places {
			builder.Add(&s.runs[p.run])
		}
		if _, inProcess := s.link.to.(singleNode); inProcess {
			s.packs[string(key)] = builder.FinishPlain(nil)
		} else {
			s.packs[string(key)] = builder.Finish(make([]byte, 0, builder.Size()/3))
		}
		builders.Put(builder)
	}
	return s.packs[string(key)]
}

// answer is a node's answer to one pack.
type answer struct {
	m      *cluster.Map
	places []place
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
		if m := s.link.to.Map(); m != s.m {
			s.route(m)
			send = true
		}
		if send {
			for node, places := range s.plan() {
				s.send(node, places, answers, over)
			}
		}
		select {
		case a := <-answers:
			send = a.err != nil || len(a.reply.Refused) > 0
			if outcomes := s.count(a); len(outcomes) > 0 {
				report(outcomes)
			}
		case <-retry.C:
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
func (s *Shipment) send(node string, places []place, answers chan<- answer, over <-chan struct{}) {
	for _, p := range places {
		s.cargo[p.run].copies[p.candidate] = sent
	}
	l, body, a := s.link, s.pack(places), answer{m: s.m, places: places}
	l.mu.Lock()
	h, sentAt := l.health(node), time.Now()
	if h.owedBytes == 0 {
		h.heardAt = sentAt
	}
	h.owedBytes += len(body)
	l.mu.Unlock()
	l.running.Go(func() {
		a.err = l.call(l.ctx, node, protocol.Append, body, &a.reply)
		l.mu.Lock()
		if h.owedBytes -= len(body); a.err == nil {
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
	if a.m != s.m {
		return nil
	}
	refusals := map[int]protocol.Refusal{}
	for _, refusal := range a.reply.Refused {
		refusals[refusal.Span] = refusal
	}
	enough := s.m.SaveCount()
	for i, p := range a.places {
		c := &s.cargo[p.run]
		refusal, isRefused := refusals[i]
		var err error
		switch {
		case c.done:
			continue
		case a.err != nil || a.reply.Map > s.m.Version:
			c.copies[p.candidate] = unsent
			continue
		case !isRefused:
			if c.copies[p.candidate] = synced; c.tally(synced) < enough {
				continue
			}
		case refusal.Fenced:
			err = ErrFenced
		default: // one node's copy may be damaged, so its word alone doesn't end the log
			if c.copies[p.candidate] = refused; c.tally(refused) < enough && len(c.copies)-c.tally(refused) >= enough {
				continue
			}
			err = fmt.Errorf("the nodes refuse the records: %s", refusal.Detail)
		}
		c.done, outcomes = true, append(outcomes, Outcome{p.run, err})
		s.left--
	}
	return outcomes
}

func (c *cargo) tally(state copyState) (n int) {
	for _, other := range c.copies {
		if other == state {
			n++
		}
	}
	return n
}
