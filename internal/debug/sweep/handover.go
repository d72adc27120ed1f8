package sweep

import (
	"context"
	"maps"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// A handover is left with so many of the room's homes.
	handoverCopies = 2
	// handoverBytes bounds those on one Board. Rooms beyond that are taken over from their marks.
	handoverBytes = 64 << 20
	// handoverWait is how long a takeover waits for a node's handovers.
	handoverWait = time.Second
)

// handovers is a Board's store of them. Board.mu guards it.
type handovers struct {
	byRoom map[string]heard[[]byte]
	bytes  int
}

func (h *handovers) put(room string, value []byte, now time.Time) {
	if h.drop(room); h.bytes < handoverBytes {
		h.byRoom[room], h.bytes = heard[[]byte]{value, now}, h.bytes+len(value)
	}
}

func (h *handovers) drop(room string) {
	h.bytes -= len(h.byRoom[room].value)
	delete(h.byRoom, room)
}

func (h *handovers) dropIdle() {
	for room, handover := range h.byRoom {
		if time.Since(handover.at) > forgetAfter {
			h.drop(room)
		}
	}
}

func (b *Board) handOver(_ context.Context, _ *wire.Session, wanted share) ([]handover, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var found []handover
	for room, h := range b.handovers.byRoom {
		if wanted[cluster.PartitionOf(room)] {
			found = append(found, handover{Room: room, Value: h.value})
		}
	}
	return found, nil
}

// leave has a handover go out with the next check-ins. It needs s.mu.
func (s *Sweeper) leave(r *room, value []byte) {
	homes := s.options.Cluster.Map().Homes(r.partition)
	for _, home := range homes[:min(len(homes), handoverCopies)] {
		if f := s.followers[home.Name]; f != nil {
			f.handovers = append(f.handovers, handover{Room: r.name, Value: value})
		}
	}
}

// takeOver gets from the nodes how far the last owners of some partitions had come.
func (s *Sweeper) takeOver(ctx context.Context, gained share) {
	ctx, cancel := context.WithTimeout(ctx, handoverWait)
	defer cancel()
	s.mu.Lock()
	answering := maps.Clone(s.followers)
	maps.DeleteFunc(answering, func(_ string, f *follower) bool { return !f.answers() })
	s.mu.Unlock()
	var asking sync.WaitGroup
	for _, f := range answering {
		asking.Go(func() {
			found, _ := handoverMethod.Call(ctx, f.peer, gained) // the marks will do instead
			for _, h := range found {
				s.options.TakeOver(h.Room, h.Value)
			}
		})
	}
	asking.Wait()
}
