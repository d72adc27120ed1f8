package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// The feed outlasts a restart, so that its readers needn't go over all rooms after one.
//
// Each save of a room that has changed puts its stamp in the index. A change that no save has followed is in
// the journal or the write-ahead log, whose replay stamps the room again. Every life's serials lie above the last one's.
//
//	index.ChangeKeys  serial (8 bytes), room: when it was saved, in seconds
//	index.FeedKey     openings, forgotten, the lives whose cursors hold
//
// Cursors of a life that the index has never heard of don't hold, so none of this has to be flushed.

const (
	readingBits = 40 // of a serial; the rest counts openings
	keptLives   = 64
	// changesKeptFor bounds the feed, in which a room that wakes each minute has as many entries.
	changesKeptFor = 24 * time.Hour
	// changesPerTrim bounds one write. A trim each evictEvery still keeps up with 2,000 changes a second.
	changesPerTrim = 1 << 16
)

// feedPast is what the index says of the feed as a whole.
type feedPast struct {
	mu        sync.Mutex
	openings  uint64
	forgotten uint64   // changes up to this serial may have been trimmed
	lives     []uint64 // the present one is last
}

func newLife() uint64 { return rand.Uint64() | 1 }

// put needs p.mu, once the store is open.
func (p *feedPast) put(batch index.Batch) {
	batch.Set([]byte(index.FeedKey), field.Uints(field.Uints(nil, p.openings, p.forgotten), p.lives...))
}

// reaches reports whether no change since a cursor has been forgotten.
func (p *feedPast) reaches(since Cursor) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Contains(p.lives, since.Life) && since.Serial >= p.forgotten
}

// resumeFeed comes before any room is saved.
func (s *Store) resumeFeed() error {
	encoded, err := s.index.Get([]byte(index.FeedKey))
	if err != nil {
		return err
	}
	f, past := &s.feed, &s.feed.past
	if encoded != nil {
		in := field.NewReader(encoded)
		past.openings, past.forgotten = in.Uint(), in.Uint()
		for !in.Done() && !in.Failed() {
			past.lives = append(past.lives, in.Uint())
		}
		if in.Failed() {
			return fmt.Errorf("the feed's entry: %w", ErrIndex)
		}
	}
	past.openings++
	past.lives = append(past.lives[max(len(past.lives)+1-keptLives, 0):], f.life)
	f.dropped = past.openings << readingBits
	f.read.Store(f.dropped)
	return s.index.Write(past.put)
}

// BreakFeed makes every reader of the feed begin again with all rooms. It is for a disk
// that turns out to be an old one, which may hold what they were never shown.
func (s *Store) BreakFeed() error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	f, life := &s.feed, newLife()
	f.past.mu.Lock()
	defer f.past.mu.Unlock()
	f.mu.Lock()
	f.life = life
	f.mu.Unlock()
	f.past.lives = []uint64{life}
	defer s.log.noteBypass()
	return s.index.Write(f.past.put)
}

func changeKey(serial uint64, room string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{index.ChangeKeys}, serial), room...)
}

// splitChange takes a key without its kind.
func splitChange(key []byte) (serial uint64, room string) {
	return binary.BigEndian.Uint64(key), string(key[8:])
}

// putChange stores a locked room's stamp, in place of the last one since it was loaded.
func (j *journal) putChange(batch index.Batch, r *room) {
	if !j.feed.awaitsSave(r) || j.erased(r.name) {
		return
	}
	if r.fed > 0 {
		batch.Delete(changeKey(r.fed, r.name))
	}
	r.fed = r.noted.Load()
	batch.Set(changeKey(r.fed, r.name), field.Uints(nil, uint64(j.clock.now().Unix())))
}

func (f *feed) awaitsSave(r *room) bool { return r.noted.Load() > r.fed }

// addStored lists the stored changes after a serial, the newest first.
func (s *Store) addStored(list *changeList, after uint64) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	return s.index.Walk(index.Range{Prefix: []byte{index.ChangeKeys}, Start: []byte{0xff}, Backward: true}, func(key, _ []byte) bool {
		serial, room := splitChange(key)
		return serial > after && list.add(room)
	})
}

// trimFeed forgets the old changes. A reader that has missed any begins again with all rooms.
func (s *Store) trimFeed() {
	past := &s.feed.past
	past.mu.Lock()
	defer past.mu.Unlock()
	deadline := s.Now().Add(-min(time.Duration(s.retention.Load()), changesKeptFor)).Unix()
	var old [][]byte
	// Before the last trim's end there are only tombstones.
	untrimmed := index.Range{Prefix: []byte{index.ChangeKeys}, Start: binary.BigEndian.AppendUint64(nil, past.forgotten)}
	_ = s.index.Walk(untrimmed, func(key, value []byte) bool { // the next trim gets any that this one misses
		in := field.NewReader(value)
		if int64(in.Uint()) > deadline {
			return false
		}
		serial, room := splitChange(key)
		past.forgotten, old = serial, append(old, changeKey(serial, room))
		return len(old) < changesPerTrim
	})
	if len(old) == 0 {
		return
	}
	_ = s.health.Fail(s.index.Write(func(batch index.Batch) {
		past.put(batch)
		for _, key := range old {
			batch.Delete(key)
		}
	}))
}

// dropErasedChanges takes the erased rooms' names out of the stored feed.
func (s *Store) dropErasedChanges() error {
	var erased [][]byte
	err := s.list(index.Range{Prefix: []byte{index.ChangeKeys}}, func(key, _ []byte) bool {
		if serial, room := splitChange(key); s.options.Erased(room) {
			erased = append(erased, changeKey(serial, room))
		}
		return true
	})
	if err != nil {
		return err
	}
	return s.index.Write(func(batch index.Batch) {
		for _, key := range erased {
			batch.Delete(key)
		}
	})
}
