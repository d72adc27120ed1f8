package liveness

import (
	"context"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// summoner answers protocol.Summons. It keeps nothing for a recorder that is between two calls.
type summoner struct {
	listening sync.Map // of *wire.Session to chan cluster.Partition
}

func (s *summoner) listen(ctx context.Context, from *wire.Session, _ protocol.None) ([]cluster.Partition, error) {
	const mostAtOnce = 8
	inbox := make(chan cluster.Partition, mostAtOnce)
	s.listening.Store(from, inbox)
	defer s.listening.CompareAndDelete(from, inbox)
	select {
	case first := <-inbox:
		partitions := []cluster.Partition{first}
		for range len(inbox) {
			partitions = append(partitions, <-inbox)
		}
		return partitions, nil
	case <-time.After(offerLasts):
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

// summon tells the recorder on a connection that someone waits for a partition. It never blocks.
func (s *summoner) summon(to *wire.Session, partition cluster.Partition) {
	if inbox, listens := s.listening.Load(to); listens {
		select {
		case inbox.(chan cluster.Partition) <- partition:
		default:
		}
	}
}
