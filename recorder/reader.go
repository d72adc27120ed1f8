package recorder

import (
	"bytes"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
)

const (
	// readBytes is how much is copied out of the spool at a time: little enough to stay in the cache.
	readBytes = 32 << 10
	// keptBytes is the most scratch space that is kept for another use.
	keptBytes = 256 << 10
)

// reader turns spooled entries back into records. Nobody holds one while
// waiting, so a process needs only a few, and they stay in the cache.
type reader struct {
	flaws []*Error // records that had to be dropped

	read    []byte
	record  history.Record
	content []byte
	canon   canonicaliser
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func newReader() *reader { return readers.Get().(*reader) }

func (r *reader) close() {
	if cap(r.read) <= keptBytes {
		readers.Put(r)
	}
}

func (r *reader) takeFlaws() (flaws []*Error) {
	flaws, r.flaws = r.flaws, nil
	return flaws
}

// scan offers a log's unread entries to take, in order, until that reports
// false. An entry is valid only during the call, and one not taken stays unread.
func (r *reader) scan(w *writer, take func(pos history.Pos, e entry) bool) {
	for more := true; more; {
		var next uint64
		r.read, next = w.log.read(r.read, w.unread)
		for raw, after := range spool.Entries(r.read) {
			e := readEntry(raw)
			if !take(w.position(e.number), e) {
				return
			}
			w.unread = next - after
		}
		w.unread, more = next, len(r.read) >= readBytes
	}
}

// decode leaves an entry's record in r.record, and returns its content, which
// is valid as long as the entry is. It notes a flawed one, and returns nil.
func (r *reader) decode(w *writer, pos history.Pos, e *entry) []byte {
	content, err := r.canonical(pos, e, w.epoch)
	if err == nil && r.record.Kind == history.Event && pos > w.progress.Pos {
		if full := w.progress.Cut.CheckLimits(); full != nil {
			err = invalid("%v", full)
		}
	}
	if err != nil {
		r.flaws = append(r.flaws, w.errorAt(pos, e.tag, err))
		return nil
	}
	return content
}

func (r *reader) canonical(pos history.Pos, e *entry, epoch uint64) (content []byte, err error) {
	record := &r.record
	record.Pos, record.Time = pos, e.stamp*int64(time.Millisecond)
	if record.ReadContent(e.content) != nil {
		return nil, invalid("it is malformed")
	}
	if record.Kind != history.Event {
		if _, err := history.ReadCut(new(history.Origins), record.Extra.Cut); err != nil {
			return nil, invalid("its cut is malformed")
		}
	}
	if e.canonical {
		return e.content, nil
	}
	if err := r.canon.rewrite(record, epoch); err != nil {
		return nil, err
	}
	r.content = record.AppendContent(r.content[:0])
	return r.content, checkShape(record, len(r.content))
}

// repeats digests a log's next entries, for as long as they are at consecutive
// positions that were given already.
func (r *reader) repeats(w *writer) (request protocol.CompareRequest, tags []uint64) {
	request.Log, request.Rounded = w.log.id, map[int]protocol.Digest{}
	r.scan(w, func(pos history.Pos, e entry) bool {
		n := len(request.Digests)
		if pos > w.progress.Pos || n == protocol.MaxDigests || (n > 0 && pos != request.From+history.Pos(n)) {
			return false
		}
		// A flawed one may be the very record that left a gap here.
		if content := r.decode(w, pos, &e); content != nil {
			request.From, request.Digests = pos-history.Pos(n), append(request.Digests, protocol.DigestOf(content))
			tags = append(tags, e.tag)
			if rounded := r.record.Rounded().AppendContent(nil); !bytes.Equal(rounded, content) {
				request.Rounded[n] = protocol.DigestOf(rounded)
			}
		}
		return true
	})
	return request, tags
}
