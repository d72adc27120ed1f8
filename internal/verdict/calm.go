package verdict

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/marks"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/skim"
)

const (
	// unsavedReplays bounds, along with one window of events, the work that a
	// query may have to repeat because the sweeper has yet to save it.
	unsavedReplays = 256
	// calmBytes bounds the memory of calm rooms. Those beyond it get full visits.
	calmBytes = 512 << 20
	// A calm room is forgotten once it is idle, and gets a full visit now and then for the sake of retention.
	calmIdle, calmLife = 5 * time.Minute, time.Hour
)

// calmRoom is a room with no unhealed finding, which can be skimmed.
type calmRoom struct {
	skim.Room
	book      *marks.Book
	stretches []*marks.Stretch // for each pair
	replayed  int64            // since the book was saved
	weight    int

	since, visited time.Time
}

// calm returns the room as a full visit leaves it, if it can be skimmed from there.
func (v *visit) calm() *calmRoom {
	if v.stirred || v.behind {
		return nil
	}
	c := &calmRoom{Room: skim.Room{Name: v.Room, Window: history.Pos(v.Window)}, book: v.book, weight: 1024 + len(v.book.Split), since: time.Now()}
	for _, l := range v.extent.logs {
		c.Logs = append(c.Logs, skim.Log{Replica: l.Replica, Epoch: l.Epoch, End: l.End, Chain: l.Chain})
		if len(l.Missing) > 0 || slices.ContainsFunc(l.Restores, func(pos history.Pos) bool { return pos > v.book.Anchors[l.Replica].Pos }) {
			return nil
		}
	}
	for _, t := range v.threads {
		s := t.saved
		if s == nil {
			return nil
		}
		if c.weight += 512 + 8*len(s.Progress[0]) + 128*len(s.Pages) + 32*len(s.Recent); s.Done {
			continue
		}
		if !t.last() || !skim.CanStart(t.from) || slices.ContainsFunc(s.Pages, func(p marks.Page) bool { return p.Healed == examine.Never }) {
			return nil
		}
		logs := [2]int{slices.Index(v.extent.logs, t.logs[0]), slices.Index(v.extent.logs, t.logs[1])}
		c.Pairs, c.stretches = append(c.Pairs, skim.Pair{Logs: logs, Place: t.from}), append(c.stretches, s)
	}
	return c
}

// skim visits a calm room. It reports false if that takes a full visit, which
// goes on from the saved book, and meets any lasting error again.
func (s *Sweeper) skim(ctx context.Context, c *calmRoom) (swept Swept, ok bool) {
	replayer := replay.New(s.reducer, unsavedReplays)
	skimmed, err := c.Advance(ctx, s.src, replayer)
	var unsaved int64
	for _, p := range c.Pairs {
		unsaved = max(unsaved, p.Events)
	}
	// A visit for no new record may be for marks that a node has lost.
	if err != nil || !skimmed.Grew && unsaved == 0 {
		return Swept{}, false
	}
	if c.replayed += replayer.Calls(); !skimmed.Grew || unsaved >= int64(c.Window) || c.replayed >= unsavedReplays {
		unsaved, err = 0, s.save(ctx, c)
	}
	swept = Swept{Again: unsaved > 0 || skimmed.Ragged, Skimmed: true, Examined: skimmed.Events, Replayed: replayer.Calls()}
	if err == nil && c.book.Split != nil {
		err = json.Unmarshal(c.book.Split, &swept.Split)
	}
	return swept, err == nil
}

func (s *Sweeper) save(ctx context.Context, c *calmRoom) error {
	for i, stretch := range c.stretches {
		p := &c.Pairs[i]
		if err := c.book.Move(stretch, p.Place, p.Passed); err != nil {
			return err
		}
		stretch.Examined, p.Events, p.Passed = stretch.Examined+p.Events, 0, nil
	}
	for _, l := range c.Logs {
		anchor := c.book.Anchors[l.Replica]
		anchor.Pos, anchor.Chain = l.End, l.Chain
		c.book.Anchors[l.Replica] = anchor
	}
	c.book.Replayed, c.replayed = c.book.Replayed+c.replayed, 0
	return c.book.Save(ctx, s.writer)
}

// calmRooms keeps calm rooms between visits. When it is full it takes no more:
// rooms are visited in turn, so dropping the oldest would drop each just before its visit.
type calmRooms struct {
	mu     sync.Mutex
	rooms  map[string]*calmRoom
	weight int
	tidied time.Time
}

func (all *calmRooms) take(room string) *calmRoom {
	all.mu.Lock()
	defer all.mu.Unlock()
	c := all.rooms[room]
	if c == nil {
		return nil
	}
	delete(all.rooms, room)
	if all.weight -= c.weight; time.Since(c.visited) > calmIdle || time.Since(c.since) > calmLife {
		return nil
	}
	return c
}

func (all *calmRooms) keep(c *calmRoom) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.visited = time.Now(); c.visited.Sub(all.tidied) > time.Minute {
		all.tidied = c.visited
		maps.DeleteFunc(all.rooms, func(_ string, other *calmRoom) bool {
			idle := c.visited.Sub(other.visited) > calmIdle
			if idle {
				all.weight -= other.weight
			}
			return idle
		})
	}
	if all.rooms[c.Name] == nil && all.weight+c.weight <= calmBytes {
		all.rooms[c.Name], all.weight = c, all.weight+c.weight
	}
}
