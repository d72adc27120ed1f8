package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/porch"
	"example.com/splitpoint/internal/format/field"
)

// The index's keys. Names inside a key have their length in front, and
// numbers are 8 bytes, big-endian.
const (
	claimKeys = 'c' // room, replica, epoch: a long claim (runs.go)
	lostKeys  = 'd' // room, replica, epoch, last position, location: the first position of an entry that was lost
	entryKeys = 'e' // room, replica, epoch, last position, latest second, oldest period: a row of entries (entry.go)

	// These change all the time. As neighbours they give tables that overlap none of the others.
	journalKeys = 'h' // a serial number: a block's header and location (journal.go)
	fileKeys    = 'i' // a block file's name: its durable size; how much of it is bad, is waste, and is missing from its end; its earliest arrival
	clockKey    = "k" // readings of the two clocks (clock.go)
	replayKey   = "l" // the first commit of the write-ahead log that isn't wholly in the index
	markKeys    = 'm' // room, key: version, value
	metaKeys    = 'n' // a key of the node's own

	pastKeys   = 'p' // room: the runs that others have succeeded
	roomKeys   = 'r' // room: each log's newest run (runs.go)
	probeKey   = "u" // only ever deleted: see checkNumbering
	versionKey = "v" // of the whole folder (level.go)
	floorKeys  = 'x' // room, replica, epoch, position: a checkpoint that outlives its records

	indexFormat = pebble.FormatVirtualSSTables
)

// index is a Pebble database without a log of its own. What it loses in a
// crash is replayed from the store's.
type index struct {
	db      *pebble.DB
	closing chan struct{}
	brake   *brake
	broken  *atomic.Pointer[error] // set once Pebble's results can't be trusted
}

func (s *Store) openIndex() error {
	cache := pebble.NewCache(s.options.Memory / 5) // memtables count against it
	defer cache.Unref()
	options := &pebble.Options{
		FS: indexFS{s.options.FS, s}, Cache: cache, Logger: indexLogger{s}, DisableWAL: true,
		FormatMajorVersion: indexFormat,
		MaxOpenFiles:       min(porch.FileLimit()/8, 1000),
		// Writers hold a room's lock, so they must not be stalled for the sake of compactions. See brake.
		MemTableSize: uint64(max(s.options.Memory/64, 1<<18)), MemTableStopWritesThreshold: 1 << 20, L0StopWritesThreshold: 1 << 20,
		L0CompactionThreshold:   16,
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{latestSecond.collector, oldestPeriod.collector},
		EventListener: &pebble.EventListener{
			BackgroundError: s.indexFailed,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.condemnIndex(info.Details) },
		},
	}
	options.Experimental.SpanPolicyFunc = splitTables
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Pebble's note of its options has no checksum, and a flipped bit there would stop every start.
	names, _ := s.options.FS.List(s.path(indexDir)) // Pebble meets the same error
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			_ = s.options.FS.Remove(s.options.FS.PathJoin(s.path(indexDir), name)) // it writes another
		}
	}
	s.index.closing, s.index.broken = make(chan struct{}), new(atomic.Pointer[error])
	s.index.brake = &brake{failed: s.failed, batch: max(s.options.Memory/16, 1<<20), turn: newTurn()}
	db, err := pebble.Open(s.path(indexDir), options)
	if s.index.db = db; s.fatal() != nil {
		return s.Err()
	} else if err != nil {
		return classify(err)
	}
	return s.index.checkNumbering()
}

// indexFailed takes an error of Pebble's background work, which doesn't report all the rot that it meets as such.
func (s *Store) indexFailed(err error) {
	if errors.Is(classify(err), ErrIndex) {
		s.condemnIndex(err)
	}
	_ = s.fail(err)
	// Only the loader of tables' statistics gets this far so often. It would retry at once and for ever, and holds no lock.
	if !errors.Is(err, ErrFailed) && s.indexFailures.Add(1) > 8 {
		_ = indexFS{s.options.FS, s}.park()
	}
}

// splitTables ends a table where the kind of key changes. Saving a few rooms would
// otherwise give one that spans the index, and compacting that rewrites all between.
func splitTables(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	for _, border := range []byte{entryKeys, journalKeys, pastKeys, floorKeys} {
		if len(start) == 0 || start[0] < border {
			return pebble.SpanPolicy{}, []byte{border}, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// checkNumbering finds a manifest that has rotted just after its list of tables.
// Pebble takes that for a torn end and numbers its writes from the start, so old values would hide them.
func (x index) checkNumbering() error {
	levels, err := x.db.SSTables()
	probe := x.db.NewBatch()
	defer probe.Close()
	if err = errors.Join(err, probe.Delete([]byte(probeKey), nil), x.commit(probe)); err != nil {
		return classify(err)
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return fmt.Errorf("%w: its manifest has lost the count of writes", ErrIndex)
		}
	}
	return nil
}

// classify marks Pebble's errors that mean a rotten, missing or shortened
// file. It reports some in words only.
func classify(err error) error {
	if err == nil {
		return nil
	}
	says := func(words string) bool { return strings.Contains(err.Error(), words) }
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		says("object size mismatch") || says("unknown to the objstorage provider") {
		return fmt.Errorf("%w: %w", ErrIndex, err)
	}
	return err
}

// SyncMeta makes all that NoteMeta has been given durable.
func (s *Store) SyncMeta() error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	return s.flushIndex()
}

// flushIndex makes all earlier writes to the index durable.
func (s *Store) flushIndex() error {
	if err := s.Err(); err != nil {
		return err // each flush that is asked for would hold a table in memory
	}
	noteFlushed := s.floorNote.beforeFlush()
	flushed, err := s.index.db.AsyncFlush()
	if err != nil {
		return s.fail(err)
	}
	select {
	case <-flushed:
	case <-s.failed.Done():
	}
	if err := s.Err(); err != nil {
		return err
	}
	noteFlushed()
	return nil
}

// get returns nil for a key that is absent.
func (x index) get(key []byte) ([]byte, error) {
	value, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, x.checked(nil)
	} else if err != nil {
		return nil, classify(err)
	}
	defer closer.Close()
	return bytes.Clone(value), x.checked(nil)
}

func (x index) set(key, value []byte) error {
	return x.write(func(batch *pebble.Batch) { _ = batch.Set(key, value, nil) })
}

// write commits what fill puts in a batch. A batch that isn't indexed can't fail to take a write.
func (x index) write(fill func(*pebble.Batch)) error {
	batch := x.db.NewBatch()
	defer batch.Close()
	const keyCost = 48 // in a memtable
	fill(batch)
	if err := x.awaitRoom(batch.Len() + keyCost*int(batch.Count())); err != nil {
		return err
	}
	return x.commit(batch)
}

// walk says which keys to visit: those with a prefix, from a start on.
type walk struct {
	prefix, start []byte
	backward      bool
	filter        pebble.BlockPropertyFilter
}

// walk calls visit, until it returns false, with keys that have lost their prefix.
func (x index) walk(w walk, visit func(key, value []byte) bool) error {
	options := &pebble.IterOptions{LowerBound: w.prefix, UpperBound: pastPrefix(w.prefix)}
	if w.filter != nil {
		options.PointKeyFilters = []pebble.BlockPropertyFilter{w.filter}
	}
	it, err := x.db.NewIter(options)
	if err != nil {
		return err
	}
	seek, step := it.SeekGE, it.Next
	if w.backward {
		seek, step = it.SeekLT, it.Prev
	}
	for more := seek(slices.Concat(w.prefix, w.start)); more && visit(it.Key()[len(w.prefix):], it.Value()); more = step() {
	}
	return x.checked(it.Close())
}

// list is a forward walk on a caller's behalf. It reads a page at a time, so
// that a slow caller holds up neither compactions nor Close.
func (s *Store) list(w walk, visit func(key, value []byte) bool) error {
	const pageKeys, pageBytes = 256, 4 << 20
	for {
		if err := s.enter(); err != nil {
			return err
		}
		var page [][2][]byte
		size, more := 0, false
		err := s.index.walk(w, func(key, value []byte) bool {
			page = append(page, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
			size += len(value)
			more = len(page) == pageKeys || size >= pageBytes
			return !more
		})
		s.leave()
		for _, pair := range page {
			if !visit(pair[0], pair[1]) {
				return nil
			}
		}
		if err != nil || !more {
			return err
		}
		w.start = append(page[len(page)-1][0], 0)
	}
}

// pastPrefix returns the least key after all those with a prefix.
func pastPrefix(prefix []byte) []byte {
	end := len(prefix)
	for prefix[end-1] == 0xff {
		end--
	}
	return append(bytes.Clone(prefix[:end-1]), prefix[end-1]+1)
}

func namedKey(kind byte, name string) []byte { return append([]byte{kind}, name...) }

func roomPrefix(kind byte, room string) []byte {
	return field.Text(append(make([]byte, 0, 64), kind), room)
}

func runPrefix(kind byte, id RunID) []byte {
	return binary.BigEndian.AppendUint64(field.Text(roomPrefix(kind, id.Room), id.Replica), id.Epoch)
}

func appendPos(key []byte, pos history.Pos) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(pos))
}
