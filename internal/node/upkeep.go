package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/lineage"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/store"
	"example.com/splitpoint/internal/wait"
	"example.com/splitpoint/internal/wire"
)

const (
	surveyInterval = time.Second
	// handOffRest is how many times its own length a hand-off rests. While records spill, most receipts fail.
	handOffRest = 20

	// A store of at most this many bytes is checked outright when the node starts.
	smallStore = 256 << 20

	scrubRate     = 32 << 20 // bytes a second, for about a tenth of the time
	scrubRest     = 9
	minScrubPause = time.Minute
	maxScrubPause = 24 * time.Hour
)

// upkeep is what the survey of the node's own store has found.
type upkeep struct {
	surveyedMap atomic.Uint64
	strayCount  atomic.Int64
	handedOff   atomic.Uint64

	mu      sync.Mutex
	damaged []string // rooms in order, as of the last full survey
}

// survey looks for damage and for rooms that belong elsewhere.
func (n *Node) survey(ctx context.Context) {
	var cursor protocol.Cursor
	var version uint64
	var damagedBlocks int64
	var handOffDue time.Time
	strays := strays{}
	for ok := true; ok; ok = wait.For(ctx, surveyInterval) == nil {
		n.vouches.forget()
		m := n.view.Map()
		if now := n.store.Stats().DamagedBlocks; now != damagedBlocks {
			cursor, damagedBlocks = protocol.Cursor{}, now
		}
		if m.Version != version {
			cursor, version = protocol.Cursor{}, m.Version
			clear(strays)
			n.store.SetRetention(m.Retention)
		}
		// Where every node is a home to every room, no change makes a stray.
		if cursor == (protocol.Cursor{}) || len(m.Nodes) > m.HomeCount() {
			next, err := n.inspect(ctx, m, cursor, strays)
			if err != nil {
				n.warnUnlessStopping(ctx, "can't survey the store", err)
				continue
			}
			cursor = next
		}
		if began := time.Now(); began.After(handOffDue) {
			n.warnUnlessStopping(ctx, "can't hand rooms off", n.handOff(ctx, m, strays))
			handOffDue = time.Now().Add(min(handOffRest*time.Since(began), keepAfterReceipts))
		}
		n.upkeep.strayCount.Store(int64(len(strays)))
		n.upkeep.surveyedMap.Store(m.Version)
	}
}

func (n *Node) warnUnlessStopping(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil {
		n.log.Warn(message, "error", err)
	}
}

// inspect adds to strays, and from the zero cursor also lists the damaged rooms.
func (n *Node) inspect(ctx context.Context, m *cluster.Map, cursor protocol.Cursor, strays strays) (protocol.Cursor, error) {
	full := cursor == protocol.Cursor{}
	var damaged []string
	for more := true; more; more = cursor.From != "" {
		rooms, next, err := n.Changed(cursor)
		if cursor = next; err != nil {
			return cursor, err
		}
		err = inSteps(ctx, n.tending, rooms, func(name string) error {
			_, known := strays[name]
			suspect := !known && !m.IsHome(cluster.PartitionOf(name), n.name)
			if !suspect && !full {
				return nil
			}
			room, err := n.store.Room(name)
			if len(n.damageIn(name, room)) > 0 {
				damaged = append(damaged, name)
			}
			if suspect && n.isStray(m, summarize(name, room)) {
				strays[name] = receipt{}
			}
			return err
		})
		if err != nil {
			return cursor, err
		}
	}
	if full {
		n.upkeep.mu.Lock()
		defer n.upkeep.mu.Unlock()
		if n.upkeep.damaged = damaged; len(damaged) > 0 {
			n.wantRounds(0)
		}
	}
	return cursor, nil
}

// damageIn leaves out superseded records. They are no part of any log, and no peer may have them.
func (n *Node) damageIn(name string, room store.Room) (damage []protocol.Damage) {
	for _, stored := range room.Logs {
		for _, run := range stored.Runs {
			for _, d := range run.Damaged {
				for _, part := range lineage.Between(d.From, d.To).Without(n.superseded(name, stored.Replica, run.Epoch)) {
					damage = append(damage, protocol.Damage{Room: name, Range: source.Range{Replica: stored.Replica, From: part.From, To: part.To}})
				}
			}
		}
	}
	return damage
}

// superseded returns the positions at which a run is known to have given way to a later one.
func (n *Node) superseded(room, replica string, epoch uint64) lineage.Set {
	held, err := n.holding(room, &replica)
	log := lineage.Find(lineage.Resolve([]lineage.Answer{{Holding: held}}), replica)
	if err != nil || log == nil || log.Tip.Epoch == epoch {
		return nil
	}
	positions := lineage.Between(1, history.MaxPos)
	for _, piece := range log.Pieces {
		if piece.Run.Epoch == epoch {
			positions = positions.Without(piece.Positions())
		}
	}
	return positions
}

// damage lists what is still damaged in the rooms that the survey found.
func (n *Node) damage() (damage []protocol.Damage) {
	n.upkeep.mu.Lock()
	damaged := n.upkeep.damaged
	n.upkeep.mu.Unlock()
	for _, name := range damaged {
		if room, err := n.store.Room(name); err == nil { // the survey reports an unreadable store
			damage = append(damage, n.damageIn(name, room)...)
		}
	}
	return damage
}

// scrub reads all blocks over and over. The survey sees what it finds.
func (n *Node) scrub(ctx context.Context) {
	for pause := minScrubPause; wait.For(ctx, pause) == nil; {
		began := time.Now()
		scrubbed, err := n.store.Scrub(ctx, scrubRate)
		if ctx.Err() == nil && (err != nil || scrubbed.DamagedBlocks > 0) {
			n.log.Warn("the scrubber met trouble", "damaged_blocks", scrubbed.DamagedBlocks, "error", err)
		}
		pause = min(max(minScrubPause, scrubRest*time.Since(began)), maxScrubPause)
	}
}

// verify reads every block, and lists what is damaged. It first has the newest
// records put in blocks, so that nothing rests on the write-ahead log unread.
func (n *Node) verify(ctx context.Context, _ *wire.Session, _ protocol.None) (verified protocol.Verified, err error) {
	s := n.store
	if err := s.Flush(ctx); err != nil {
		return verified, err
	}
	scrubbed, err := s.Scrub(ctx, 0)
	if err != nil {
		return verified, err
	}
	verified.Bytes = scrubbed.Bytes
	for name, err := range s.Rooms("") {
		var room store.Room
		if err == nil {
			room, err = s.Room(name)
		}
		if err != nil {
			return verified, err
		}
		verified.Damage = append(verified.Damage, n.damageIn(name, room)...)
	}
	return verified, nil
}
