package store

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store/health"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/source"
)

// markTable orders the writes of marks, which lie in the index alone.
type markTable struct {
	index      *index.Index
	flushIndex func() error
	noteBypass func() // has the index flushed within seconds
	health     *health.Latch
	erased     func(room string) bool

	writing [roomShards]sync.Mutex // by room
	syncing wait.Turn
	syncs   atomic.Uint64 // begun so far
	lapsed  time.Time     // see lapseMarksIfDue, whose own it is
}

func markKey(room, key string) []byte { return append(roomPrefix(index.MarkKeys, room), key...) }

func readMark(key string, encoded []byte) source.Mark {
	in := field.NewReader(encoded)
	return source.Mark{Key: key, Version: in.Uint(), Value: in.Rest()}
}

// Mark returns a mark, or the zero Mark.
func (s *Store) Mark(room, key string) (source.Mark, error) {
	if err := s.calls.enter(); err != nil {
		return source.Mark{}, err
	}
	defer s.calls.leave()
	encoded, err := s.index.Get(markKey(room, key))
	if encoded == nil || s.options.Erased(room) {
		return source.Mark{}, err
	}
	return readMark(key, encoded), nil
}

// Marks lists a room's marks, in order of key.
func (s *Store) Marks(room string) iter.Seq2[source.Mark, error] {
	return func(yield func(source.Mark, error) bool) {
		err := s.list(index.Range{Prefix: roomPrefix(index.MarkKeys, room)}, func(key, value []byte) bool { return yield(readMark(string(key), value), nil) })
		if err != nil {
			yield(source.Mark{}, err)
		}
	}
}

// PutMarks stores marks together, as source.MarkWriter does. They become
// durable within seconds, and a crash before that loses them together.
func (s *Store) PutMarks(room string, marks []source.Mark) error {
	if err := s.enterToWrite(); err != nil {
		return err
	}
	defer s.calls.leave()
	book, size := s.space.BookToFree, 0
	for _, mark := range marks {
		if size += len(room) + len(mark.Key) + len(mark.Value); len(mark.Value) > 0 {
			book = s.space.Book
		}
	}
	done, err := book(int64(size))
	if err != nil {
		return err
	}
	defer done()
	return s.marks.put(room, marks)
}

func (t *markTable) put(room string, marks []source.Mark) error {
	writing := &t.writing[hashRoom(room)%roomShards]
	writing.Lock()
	defer writing.Unlock()
	var newer []source.Mark
	for _, mark := range marks {
		held, err := t.index.Get(markKey(room, mark.Key))
		if err != nil {
			return err
		}
		if held == nil || readMark(mark.Key, held).Version < mark.Version {
			newer = append(newer, mark)
		}
	}
	if t.erased(room) {
		return nil
	}
	defer t.noteBypass()
	return t.index.Write(func(batch index.Batch) {
		for _, mark := range newer {
			if key := markKey(room, mark.Key); len(mark.Value) == 0 {
				batch.Delete(key)
			} else {
				batch.Set(key, append(field.Uints(nil, mark.Version), mark.Value...))
			}
		}
	})
}

// SyncMarks makes all that PutMarks has stored durable. Callers that wait together share one flush.
func (s *Store) SyncMarks() error {
	begun := s.marks.syncs.Load()
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	return s.marks.syncAfter(begun)
}

// syncAfter flushes the index, unless a sync has begun since so many had.
func (t *markTable) syncAfter(begun uint64) error {
	defer t.syncing.Take()()
	if !t.syncs.CompareAndSwap(begun, begun+1) {
		return t.health.Err()
	}
	return t.flushIndex()
}
