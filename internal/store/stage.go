package store

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/pack"
)

const (
	laneBits   = 9
	chunkBits  = 15
	chunkBytes = 1 << chunkBits
	// A larger run repays a visit to its room. If the
	// chunks are its own it reads ahead, so that the cache misses overlap.
	stagedRunBytes = 4 << 10
	noPin          = math.MaxUint64
)

// stage holds small runs that are accepted, but not yet in their rooms.
//
// At the usual load a run is a record or two, and visiting its room costs some
// twenty cache misses, several times all its other work. So a run that
// continues its log's tip is only copied to the end of a lane, and a room is
// visited once for all that has gathered: when its lane is drained, or when
// somebody is about to look at it.
type stage struct {
	limit int // chunks in use, above which lanes are drained

	mu      sync.Mutex
	tips    tips
	lanes   [1 << laneBits]lane
	free    [][]byte
	inUse   int
	next    int    // the lane to drain next
	touched uint64 // keeps loads that only warm the cache from being compiled away

	// A lane's lock is held from taking runs out of it until they are in their
	// rooms. It comes before a room's lock, and that before mu.
	moving [1 << laneBits]sync.Mutex
}

// lane is the staged runs of a share of the rooms.
type lane struct {
	tail []byte // the last chunk, as far as it is filled
	// keys sort runs by room, log and arrival: 24 bits of the room's hash, 8 of
	// the log's, and 32 that say where in the chunks the run is.
	keys   []uint64
	pin    uint64 // the oldest commit of its runs
	moving uint64 // the same, of those that a drain has taken out
	chunks [][]byte
}

func newStage(memory int64) *stage {
	st := &stage{limit: int(max(memory/6/chunkBytes, 1)), tips: make(tips, max(memory>>13, 1))}
	for i := range st.lanes {
		st.lanes[i].pin, st.lanes[i].moving = noPin, noPin
	}
	return st
}

func (h logHash) lane() int   { return int(h >> 32 % (1 << laneBits)) }
func (h logHash) key() uint64 { return uint64(h)>>40<<40 | uint64(uint8(h))<<32 }

// stagedSize is an upper bound on what stage.put writes.
func stagedSize(r *pack.Run) int {
	size := len(r.Room) + len(r.Replica) + 64
	for _, content := range r.Contents {
		size += len(content) + 32
	}
	return size
}

// offer stages the runs that it can, and appends the others' indexes to rest.
// Runs that were accepted before need not continue a tip.
func (st *stage) offer(runs []pack.Run, hashes []logHash, pin uint64, accepted bool, rest []int) []int {
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, h := range hashes { // these misses overlap, where the loop below would take them in turn
		st.touched += st.tips.bucket(h)[0]
	}
	for i, h := range hashes {
		r := &runs[i]
		size := stagedSize(r)
		plain := size <= stagedRunBytes && r.Gap == 0 && len(r.Checkpoints)+len(r.Restores) == 0
		if plain && (accepted || st.tips.advance(h, h.tip(r.Epoch, r.First-1, &r.Prev), h.tip(r.Epoch, r.Last(), &r.Chain))) {
			st.put(&st.lanes[h.lane()], h, r, size, pin)
		} else {
			rest = append(rest, i)
		}
	}
	return rest
}

// put writes: room, replica, epoch (8 bytes), first, records, prev, and for each
// record its chain, its time (8 bytes) and its content.
func (st *stage) put(l *lane, h logHash, r *pack.Run, size int, pin uint64) {
	if cap(l.tail)-len(l.tail) < size {
		if last := len(st.free) - 1; last >= 0 {
			l.tail, st.free = st.free[last][:0], st.free[:last]
		} else {
			l.tail = make([]byte, 0, chunkBytes)
		}
		l.chunks, st.inUse = append(l.chunks, l.tail[:chunkBytes]), st.inUse+1
	}
	l.keys, l.pin = append(l.keys, h.key()|uint64((len(l.chunks)-1)<<chunkBits+len(l.tail))), min(l.pin, pin)
	b := binary.LittleEndian.AppendUint64(field.Text(field.Text(l.tail, r.Room), r.Replica), r.Epoch)
	b = append(field.Uints(b, uint64(r.First), uint64(len(r.Contents))), r.Prev[:]...)
	for i, content := range r.Contents {
		b = field.Text(binary.LittleEndian.AppendUint64(append(b, r.Chains[i][:]...), uint64(r.Times[i])), content)
	}
	l.tail = b
}

// oldestPin returns the first commit that a staged run depends on.
func (st *stage) oldestPin() uint64 {
	st.mu.Lock()
	defer st.mu.Unlock()
	oldest := uint64(noPin)
	for i := range st.lanes {
		oldest = min(oldest, st.lanes[i].pin, st.lanes[i].moving)
	}
	return oldest
}

// changeTips runs with the stage locked.
func (st *stage) changeTips(change func(tips)) {
	st.mu.Lock()
	defer st.mu.Unlock()
	change(st.tips)
}

// settle moves a room's staged runs into it. Whoever reads a room does this first.
func (s *Store) settle(room string) error {
	st, h := s.stage, hashRoom(room)
	l := &st.lanes[h.lane()]
	st.moving[h.lane()].Lock()
	defer st.moving[h.lane()].Unlock()
	m := movers.Get().(*mover)
	defer movers.Put(m)
	st.mu.Lock()
	m.keys = m.keys[:0]
	l.keys = slices.DeleteFunc(l.keys, func(key uint64) bool {
		if key>>40 != uint64(h)>>40 {
			return false
		}
		m.keys = append(m.keys, key)
		return true
	})
	chunks, pin := l.chunks, l.pin
	st.mu.Unlock()
	return s.move(m, chunks, pin, false)
}

// drain empties the next lane in turn. With onlyIfFull it reports false, and
// does nothing, while the stage has room.
func (s *Store) drain(onlyIfFull bool) (bool, error) {
	st := s.stage
	st.mu.Lock()
	i, roomy := st.next, st.inUse <= st.limit
	if onlyIfFull && roomy {
		st.mu.Unlock()
		return false, nil
	}
	st.next = (i + 1) % len(st.lanes)
	st.mu.Unlock()
	return true, s.drainLane(i)
}

// drainSome goes round the lanes, so that quiet ones don't wait for the stage to fill.
func (s *Store) drainSome() {
	for range len(s.stage.lanes) / int(stageTime/regroupEvery) {
		_, _ = s.drain(false) // it has failed the store
	}
}

func (s *Store) drainAll() error {
	var drainers errgroup.Group
	drainers.SetLimit(runtime.GOMAXPROCS(0))
	for lane := range s.stage.lanes {
		drainers.Go(func() error { return s.drainLane(lane) })
	}
	return drainers.Wait()
}

func (s *Store) drainLane(i int) error {
	st, l := s.stage, &s.stage.lanes[i]
	st.moving[i].Lock()
	defer st.moving[i].Unlock()
	m := movers.Get().(*mover)
	defer movers.Put(m)
	st.mu.Lock()
	chunks, pin := l.chunks, l.pin
	m.keys, *l = l.keys, lane{keys: m.keys[:0], pin: noPin, moving: pin}
	st.inUse -= len(chunks)
	st.mu.Unlock()
	if err := s.move(m, chunks, pin, true); err != nil {
		return err
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	l.moving, st.free = noPin, append(st.free, chunks...)
	return nil
}

// mover is scratch space for moving runs into their rooms.
type mover struct {
	keys    []uint64
	run     pack.Run
	touched byte
}

var movers = sync.Pool{New: func() any { return new(mover) }}

// move joins each log's staged runs into one, and hands that to its room. If the
// chunks are its own it reads ahead, so that the cache misses overlap.
func (s *Store) move(m *mover, chunks [][]byte, pin uint64, own bool) (err error) {
	const lookAhead = 32
	at := func(key uint64) []byte { return chunks[uint32(key)>>chunkBits][key%chunkBytes:] }
	slices.Sort(m.keys)
	var r *room
	joined := &m.run
	hand := func() {
		if len(joined.Contents) > 0 && err == nil {
			if r != nil && r.name != joined.Room {
				r.mu.Unlock()
				r = nil
			}
			if r == nil {
				r, err = s.lock(joined.Room)
			}
			if joined.Chain = joined.Chains[len(joined.Chains)-1]; err == nil && s.take(r, joined, pin) != nil {
				s.options.Logger.Error("accepted records contradict others", "room", r.name, "replica", joined.Replica, "from", joined.First)
			}
		}
		joined.Contents, joined.Times, joined.Chains = joined.Contents[:0], joined.Times[:0], joined.Chains[:0]
	}
	for i, key := range m.keys {
		if own && i%lookAhead == 0 {
			for _, key := range m.keys[i:min(i+lookAhead, len(m.keys))] {
				for b, line := at(key), 0; line < min(len(b), 320); line += 64 {
					m.touched += b[line]
				}
			}
		}
		in := field.NewReader(at(key))
		room, replica, epoch := in.View(), in.View(), binary.LittleEndian.Uint64(in.Take(8))
		first, records, prev := history.Pos(in.Uint()), in.Uint(), history.ChainHash(in.Hash())
		if count := len(joined.Chains); count == 0 || prev != joined.Chains[count-1] || epoch != joined.Epoch {
			hand()
			joined.Room, joined.Replica, joined.Epoch, joined.First, joined.Prev = room, replica, epoch, first, prev
		}
		for range records {
			joined.Chains = append(joined.Chains, in.Hash())
			joined.Times = append(joined.Times, int64(binary.LittleEndian.Uint64(in.Take(8))))
			joined.Contents = append(joined.Contents, in.Bytes())
		}
	}
	if hand(); r != nil {
		r.mu.Unlock()
	}
	return s.fail(err)
}
