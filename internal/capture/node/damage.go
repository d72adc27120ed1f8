package node

import (
	"context"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

const (
	// A store of at most this many bytes is checked outright when the node starts.
	smallStore = 256 << 20

	// shownDamage is how many ranges a status lists, about. A backup may lack millions.
	shownDamage = 1000

	scrubRate     = 32 << 20 // bytes a second, for about a tenth of the time
	scrubRest     = 9
	minScrubPause = time.Minute
	maxScrubPause = 24 * time.Hour
)

// damageIn leaves out superseded records. They are no part of any log, and no peer may have them.
// Those that have merely lapsed are no fault to report, though repair has to look for their floor.
func (n *Node) damageIn(name string, room store.Room, lapsed bool) (damage []protocol.Damage) {
	for _, stored := range room.Logs {
		for _, run := range stored.Runs {
			for _, d := range run.Damaged {
				if !lapsed {
					d.From = max(d.From, run.Lapsed+1)
				}
				for _, part := range succession.Between(d.From, d.To).Without(n.superseded(name, stored.Replica, run.Epoch)) {
					damage = append(damage, protocol.Damage{Room: name, Range: source.Range{Replica: stored.Replica, From: part.From, To: part.To}})
				}
			}
		}
	}
	return damage
}

// superseded returns the positions of a run at which the log has another run's records.
func (n *Node) superseded(room, replica string, epoch uint64) succession.Set {
	held, err := n.rooms.Holding(room, &replica)
	log := succession.Find(succession.Resolve([]succession.Answer{{Holding: held}}), replica)
	if err != nil || log == nil {
		return nil
	} else if log.Run(epoch) == nil { // it is spent
		return succession.Between(1, history.MaxPos)
	}
	return log.Superseded(log.Run(epoch))
}

// damage lists what is still damaged in the rooms that the survey found, until it has enough.
func (n *Node) damage(lapsed bool, enough int) (damage []protocol.Damage) {
	n.upkeep.mu.Lock()
	damaged := n.upkeep.damaged
	n.upkeep.mu.Unlock()
	for _, name := range damaged {
		if len(damage) >= enough {
			break
		}
		if room, err := n.store.Room(name); err == nil { // the survey reports an unreadable store
			damage = append(damage, n.damageIn(name, room, lapsed)...)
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
		verified.Damage = append(verified.Damage, n.damageIn(name, room, false)...)
	}
	return verified, nil
}
