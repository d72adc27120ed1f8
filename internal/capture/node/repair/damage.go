package repair

import (
	"context"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

const (
	// shownDamage is how many ranges a status lists, about. A backup may lack millions.
	shownDamage = 1000

	scrubRate     = 32 << 20 // bytes a second, for about a tenth of the time
	scrubRest     = 9
	minScrubPause = time.Minute
	maxScrubPause = 24 * time.Hour
)

// damage lists the records that the store can't read. The rounds copy them like any that it lacks.
type damage struct {
	store *store.Store
	rooms *holdings.Rooms

	mu      sync.Mutex
	damaged []string // rooms in order, as of the last full survey
}

func (d *damage) setRooms(damaged []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damaged = damaged
}

func (d *damage) surveyed() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.damaged
}

// in leaves out superseded records. They are no part of any log, and no peer may have them.
// Those that have merely lapsed are no fault to report, though repair has to look for their floor.
func (d *damage) in(name string, room store.Room, lapsed bool) (found []protocol.Damage) {
	for _, stored := range room.Logs {
		for _, run := range stored.Runs {
			for _, stretch := range run.Damaged {
				if !lapsed {
					stretch.From = max(stretch.From, run.Lapsed+1)
				}
				for _, part := range succession.Between(stretch.From, stretch.To).Without(d.superseded(name, stored.Replica, run.Epoch)) {
					found = append(found, protocol.Damage{Room: name, Range: source.Range{Replica: stored.Replica, From: part.From, To: part.To}})
				}
			}
		}
	}
	return found
}

// superseded returns the positions of a run at which the log has another run's records.
func (d *damage) superseded(room, replica string, epoch uint64) succession.Set {
	held, err := d.rooms.Holding(room, &replica)
	log := succession.Find(succession.Resolve([]succession.Answer{{Holding: held}}), replica)
	if err != nil || log == nil {
		return nil
	} else if log.Run(epoch) == nil { // it is spent
		return succession.Between(1, history.MaxPos)
	}
	return log.Superseded(log.Run(epoch))
}

// list returns what is still damaged in the rooms that the survey found, until it has enough.
func (d *damage) list(lapsed bool, enough int) (found []protocol.Damage) {
	for _, name := range d.surveyed() {
		if len(found) >= enough {
			break
		}
		if room, err := d.store.Room(name); err == nil { // the survey reports an unreadable store
			found = append(found, d.in(name, room, lapsed)...)
		}
	}
	return found
}

// verify reads every block, and lists what is damaged. It first has the newest
// records put in blocks, so that nothing rests on the write-ahead log unread.
func (d *damage) verify(ctx context.Context, _ *wire.Session, _ protocol.None) (verified protocol.Verified, err error) {
	s := d.store
	if err := s.Flush(ctx); err != nil {
		return verified, err
	}
	scrubbed, err := s.Scrub(ctx, 0)
	if err != nil {
		return verified, err
	}
	verified.Bytes = scrubbed.Bytes
	for name, err := range s.RoomsInUse("") {
		var room store.Room
		if err == nil {
			room, err = s.Room(name)
		}
		if err != nil {
			return verified, err
		}
		verified.Damage = append(verified.Damage, d.in(name, room, false)...)
	}
	return verified, nil
}

// Scrub reads all blocks over and over. The survey sees what it finds.
func (r *Repairer) Scrub(ctx context.Context) {
	for pause := minScrubPause; wait.For(ctx, pause) == nil; {
		began := time.Now()
		scrubbed, err := r.store.ResumeScrub(ctx, scrubRate)
		if ctx.Err() == nil && (err != nil || scrubbed.DamagedBlocks > 0) {
			r.log.Warn("the scrubber met trouble", "damaged_blocks", scrubbed.DamagedBlocks, "error", err)
		}
		pause = min(max(minScrubPause, scrubRest*time.Since(began)), maxScrubPause)
	}
}

// Reread takes back, within a second or so, the blocks whose read errors have passed.
func (r *Repairer) Reread(ctx context.Context) {
	for wait.For(ctx, time.Second) == nil {
		if err := r.store.Reread(ctx); err != nil {
			r.log.Debug("can't read a damaged block again", "error", err)
		}
	}
}
