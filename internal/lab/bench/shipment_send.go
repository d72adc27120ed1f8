package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// A node that has missed short records takes none that rest on them. If it is needed for a second copy, a recorder
// sends it those whole, and forgets. Packs that are made ahead can't change, so it is sent what it has missed instead.

const (
	// maxUnanswered is how many shipments a node may owe one sender before it is passed over, and left to repair.
	maxUnanswered = 32
	// maxMissed is more shipments than lie between a record and what it rests on.
	maxMissed = 4096
)

var errUnfounded = errors.New("the node lacks what some records rest on")

// missedPacks has the packs that one node has not taken all of, by their shipments' numbers.
type missedPacks struct {
	mu    sync.Mutex
	packs map[int64][]byte
}

func (m *missedPacks) note(shipment int64, body []byte, isMissed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.packs == nil {
		m.packs = map[int64][]byte{}
	}
	if delete(m.packs, shipment-maxMissed); isMissed {
		m.packs[shipment] = body
	} else {
		delete(m.packs, shipment)
	}
}

func (m *missedPacks) get(shipment int64) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.packs[shipment]
}

type appendAnswer struct {
	node int
	err  error
}

// refusal is an error that no retry mends.
type refusal struct{ error }

// send returns once all nodes but one have acknowledged their bodies, so that two homes have each run.
func (s *clusterShipper) send(ctx context.Context, bodies [][]byte) (toAll bool, err error) {
	number := s.begun.Add(1)
	answers, sent, failures := make(chan appendAnswer, len(bodies)), make([]bool, len(bodies)), make([]error, len(bodies))
	offer := func() {
		for node, body := range bodies {
			isBehind := errors.Is(failures[node], errUnfounded)
			isNeeded := slices.ContainsFunc(slices.Concat(failures[:node], failures[node+1:]), func(err error) bool { return err != nil })
			if sent[node] || isBehind && !isNeeded {
				continue
			}
			if s.missed[node].note(number, body, true); s.unanswered[node].Load() < maxUnanswered {
				sent[node] = true
				s.unanswered[node].Add(1)
				s.running.Go(func() { answers <- appendAnswer{node, s.deliver(node, number, isBehind)} })
			}
		}
	}
	offer()
	retry := time.NewTicker(retryAfter)
	defer retry.Stop()
	for acknowledged := 0; acknowledged < len(bodies)-1; {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-retry.C:
			offer()
		case a := <-answers:
			if _, isRefused := errors.AsType[refusal](a.err); isRefused {
				return false, a.err
			}
			if failures[a.node], sent[a.node] = a.err, a.err == nil; a.err == nil {
				acknowledged++
			}
		}
	}
	s.saved.Add(1)
	return !slices.Contains(sent, false), nil
}

// deliver sends a node one shipment's pack, or also those that it has missed before. It outlives its shipment, since the last copy is not waited for.
func (s *clusterShipper) deliver(node int, last int64, withEarlier bool) (err error) {
	defer s.unanswered[node].Add(-1)
	number := last
	if withEarlier {
		number -= maxMissed - 1
	}
	for ; number <= last && (err == nil || errors.Is(err, errUnfounded)); number++ {
		if body := s.missed[node].get(number); body != nil {
			err = s.append(node, body)
			s.missed[node].note(number, body, err != nil)
		}
	}
	return err
}

func (s *clusterShipper) append(node int, body []byte) error {
	name := s.m.Nodes[node].Name
	encoded, err := s.client.Peer(name).Call(s.ctx, protocol.Append, body)
	var reply protocol.AppendReply
	if err == nil {
		err = protocol.Decode(encoded, &reply)
	}
	if len(reply.Refused) > 0 {
		return refusal{fmt.Errorf("%s refuses records: %s", name, reply.Refused[0].Detail)}
	} else if len(reply.Unfounded) > 0 {
		return errUnfounded
	}
	return err
}
