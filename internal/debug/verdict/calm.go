package verdict

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/skim"
	"example.com/splitpoint/internal/format/source"
)

const (
	// unsavedReplays bounds, along with one window of events, the work that a
	// query may have to repeat because the sweeper has yet to save it.
	unsavedReplays = 256
	// calmBytes bounds the memory of calm rooms. Those beyond it are opened anew on each visit.
	calmBytes = 512 << 20
	// A calm room is forgotten once it is idle, and is opened anew now and then for the sake of retention.
	calmIdle, calmLife = 5 * time.Minute, time.Hour
	// A room that is saved less often than this reads its book again for each save, since that far outweighs the rest.
	keepBook = 10 * time.Second
)

// calmRoom is a room with no unhealed finding, which can be skimmed.
type calmRoom struct {
	skim.Room
	book      *marks.Book // or nil, if the nodes have it as version
	version   uint64
	stretches []uint64 // each pair's generation; nil while the book has none
	split     *Culprit
	replayed  int64 // since the book was saved
	slices    int   // skims in a row that left a backlog
	weight    int

	since, visited, saved, handed time.Time
}

// calm returns the room as its book has it, if it can be skimmed from there.
func (v *visit) calm() *calmRoom {
	if v.stirred || v.moved || slices.ContainsFunc(v.threads, (*thread).troubled) {
		return nil
	}
	c := v.newCalmRoom()
	for _, l := range v.extent.logs {
		c.Logs = append(c.Logs, skim.Log{Replica: l.Replica, Epoch: l.Epoch, End: l.End, Chain: l.Chain})
		if len(l.Missing) > 0 || slices.ContainsFunc(l.Restores, func(pos history.Pos) bool { return pos > v.book.Anchors[l.Replica].Pos }) {
			return nil
		}
	}
	for _, t := range v.threads {
		if t.saved.Done {
			continue
		}
		place, err := t.saved.Place(v.extent.room.Origins)
		if err != nil || !skim.CanStart(place) {
			return nil
		}
		c.add(t, place)
	}
	if v.book.Split != nil && json.Unmarshal(v.book.Split, &c.split) != nil {
		return nil
	}
	return c
}

// troubled reports whether a thread has work ahead that only a full visit can do.
func (t *thread) troubled() bool {
	unhealed := func(p marks.Page) bool { return p.Healed == examine.Never }
	return t.saved == nil || !t.saved.Done && (!t.last() || slices.ContainsFunc(t.saved.Pages, unhealed))
}

// newborn returns a room at its very beginning, if it has no marks and can be
// skimmed from there.
func (v *visit) newborn() *calmRoom {
	if v.book.Version > 0 || len(v.threads) == 0 || slices.ContainsFunc(v.extent.logs, func(l *log) bool {
		return l.Expired > 0 || len(l.Missing)+len(l.Restores) > 0
	}) {
		return nil
	}
	c, start := v.newCalmRoom(), &history.Progress{Cut: history.NewCut(v.extent.room.Origins)}
	for _, l := range v.extent.logs {
		c.Logs = append(c.Logs, skim.Log{Replica: l.Replica, Epoch: l.Epoch})
	}
	for _, t := range v.threads {
		c.add(t, examine.Place{Progress: [2]*history.Progress{start, start}})
	}
	return c
}

func (v *visit) newCalmRoom() *calmRoom {
	room := skim.Room{Name: v.Room, Window: history.Pos(v.Window), Logs: make([]skim.Log, 0, len(v.extent.logs)), Pairs: make([]skim.Pair, 0, len(v.threads))}
	return &calmRoom{Room: room, version: v.book.Version, since: time.Now()}
}

func (c *calmRoom) add(t *thread, place examine.Place) {
	logs := t.in.extent.logs
	pair := skim.Pair{Logs: [2]int{slices.Index(logs, t.logs[0]), slices.Index(logs, t.logs[1])}, Place: place}
	if c.Pairs = append(c.Pairs, pair); t.saved != nil {
		c.stretches = append(c.stretches, t.saved.Generation)
	}
}

// life numbers the periods of calmLife. The name shifts them, so that rooms that were opened together aren't again.
func (c *calmRoom) life(t time.Time) uint64 {
	return (uint64(t.UnixNano()) + xxh3.HashString(c.Name)%uint64(calmLife)) / uint64(calmLife)
}

// weigh estimates the room's memory. An origin is in each cut, saved and not.
func (c *calmRoom) weigh() int {
	weight := 1024
	if len(c.Pairs) > 0 {
		weight += 256*len(c.Pairs) + (64+16*len(c.Pairs))*c.Pairs[0].Progress[0].Cut.Weight()
	}
	for i := 0; c.book != nil && i < len(c.book.Stretches); i++ {
		s := c.book.Stretches[i]
		weight += 256 + 2*len(s.Progress[0]) + 128*len(s.Pages) + 32*len(s.Recent)
	}
	return weight
}

// skim visits a calm room, and keeps it. After an error it takes a full visit,
// which goes on from the saved book, and meets any lasting error again.
func (s *Sweeper) skim(ctx context.Context, c *calmRoom, mustSave bool) (Swept, error) {
	replayer := replay.New(s.reducer, 0)
	skimmed, err := c.Advance(ctx, s.src, replayer)
	var unsaved int64
	for _, p := range c.Pairs {
		unsaved = max(unsaved, p.Events)
	}
	// A visit for no new record may be for marks that a node has lost.
	if err != nil || !skimmed.Grew && !skimmed.More && unsaved == 0 {
		return Swept{}, cmp.Or(err, skim.ErrNotCalm)
	}
	if c.replayed += replayer.Calls(); mustSave || !skimmed.Grew || unsaved >= int64(c.Window) || c.replayed >= unsavedReplays {
		if err := s.save(ctx, c); err != nil {
			return Swept{}, err
		}
		unsaved = 0
	}
	if c.slices++; !skimmed.More {
		c.slices = 0
	}
	swept := Swept{
		Split: c.split, Behind: skimmed.More, Again: unsaved > 0 || skimmed.Ragged,
		Skimmed: true, Examined: skimmed.Events, Replayed: replayer.Calls(), Handover: s.handOver(c),
	}
	if c.slices*source.MaxSequel < skimmedBacklog || unsaved > 0 { // or else the next visit looks how long the backlog is
		s.calm.keep(c)
	}
	return swept, nil
}

func (s *Sweeper) save(ctx context.Context, c *calmRoom) (err error) {
	book := c.book
	if book == nil {
		if book, err = marks.Load(ctx, s.src, c.Name, s.reducer, c.Window); err != nil {
			return err
		}
	}
	for i := len(c.stretches); i < len(c.Pairs); i++ {
		logs := c.Pairs[i].Logs
		c.stretches = append(c.stretches, book.Begin([2]string{c.Logs[logs[0]].Replica, c.Logs[logs[1]].Replica}, [2]history.Pos{}).Generation)
	}
	for i, generation := range c.stretches {
		at := slices.IndexFunc(book.Stretches, func(s *marks.Stretch) bool { return s.Generation == generation })
		if at < 0 || book.Version != c.version {
			return marks.ErrUnusable
		}
		p, stretch := &c.Pairs[i], book.Stretches[at]
		if err := book.Move(stretch, p.Place, p.Passed); err != nil {
			return err
		}
		stretch.Examined, p.Events, p.Passed = stretch.Examined+p.Events, 0, nil
	}
	for _, l := range c.Logs {
		anchor := book.Anchors[l.Replica]
		anchor.Pos, anchor.Chain = l.End, l.Chain
		book.Anchors[l.Replica] = anchor
	}
	book.Replayed, c.replayed = book.Replayed+c.replayed, 0
	err = book.Save(ctx, s.writer)
	if c.book, c.version = book, book.Version; time.Since(c.saved) > keepBook {
		c.book = nil
	}
	c.saved = time.Now()
	return err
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
	if all.weight -= c.weight; time.Since(c.visited) > calmIdle || c.life(time.Now()) != c.life(c.since) {
		return nil
	}
	return c
}

func (all *calmRooms) keep(c *calmRoom) {
	c.weight = c.weigh()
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
