package recorder

import (
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/pack"
	"example.com/splitpoint/internal/protocol"
	"example.com/splitpoint/internal/spool"
)

const (
	// readBytes is how much is copied out of the spool at a time: little enough to stay in the cache.
	readBytes = 32 << 10
	// checkpointBytes is about the size of a checkpoint without its cut.
	checkpointBytes = 40
)

// batch turns spooled entries into runs, for one shipment. It has at most one
// run for each log, and keeps its memory from one use to the next.
type batch struct {
	runs     []pack.Run
	receipts []receipt // one for each run
	flaws    []*Error  // records that had to be dropped

	bytes    []byte // the runs' contents
	contents [][]byte
	times    []int64

	read    []byte
	record  history.Record
	canon   canonicaliser
	chainer history.Chainer
}

// receipt is what becomes true of a log once some of its entries are dealt with.
type receipt struct {
	writer *writer
	pos    history.Pos // is saved
	offset uint64      // the spool may release what lies before it
	bytes  int
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func newBatch() *batch {
	b := batches.Get().(*batch)
	b.runs, b.receipts, b.flaws = b.runs[:0], b.receipts[:0], nil
	b.bytes, b.contents, b.times = b.bytes[:0], b.contents[:0], b.times[:0]
	return b
}

// scan offers a log's unread entries to take, in order, until that reports
// false. An entry is valid only during the call, and one not taken stays unread.
func (b *batch) scan(w *writer, take func(pos history.Pos, e *entry) bool) {
	for more := true; more; {
		var next uint64
		b.read, next = w.log.read(b.read, w.unread)
		for raw, after := range spool.Entries(b.read) {
			e := readEntry(raw)
			if !take(w.position(e.number), &e) {
				return
			}
			w.unread = next - after
		}
		more = len(b.read) >= readBytes
	}
}

// decode leaves an entry's record in b.record, and appends its content to b.bytes.
func (b *batch) decode(pos history.Pos, e *entry) (content []byte, err error) {
	r, start := &b.record, len(b.bytes)
	r.Pos, r.Time = pos, e.stamp*int64(time.Millisecond)
	if r.ReadContent(e.content) != nil {
		return nil, invalid("it is malformed")
	}
	if r.Kind == history.Restore {
		if _, err := history.ReadCut(new(history.Origins), r.Extra.Cut); err != nil {
			return nil, invalid("its cut is malformed")
		}
	}
	if e.canonical {
		b.bytes = append(b.bytes, e.content...)
		return b.bytes[start:], nil
	}
	if err := b.canon.rewrite(r); err != nil {
		return nil, err
	}
	b.bytes = r.AppendContent(b.bytes)
	return b.bytes[start:], checkShape(r, len(b.bytes)-start)
}

// add makes a log's next new records a run of about maxBytes at most, all but
// its chain. It stops before a jump, and before a position that was given already.
func (b *batch) add(w *writer, maxBytes int) (added bool) {
	run := pack.Run{Room: w.log.id.Room, Replica: w.log.id.Replica, Epoch: w.epoch}
	first, size := len(b.contents), 0
	interval := w.log.recorder.options.CheckpointInterval
	b.scan(w, func(pos history.Pos, e *entry) bool {
		begun := len(b.contents) > first
		if pos <= w.progress.Pos || (begun && (pos != w.progress.Pos+1 || size >= maxBytes)) {
			w.repeats = pos <= w.progress.Pos
			return false
		}
		content, err := b.decode(pos, e)
		if err != nil {
			b.flaws = append(b.flaws, w.errorAt(pos, e.tag, err))
			return true
		}
		if !begun {
			run.First, run.Gap = pos, uint64(pos-w.progress.Pos-1)
		}
		_, _ = w.progress.Advance(&b.record) // it fails only on a cut, which decode has read
		if w.progress.CheckpointDue(&b.record, interval) {
			checkpoint := w.progress.Checkpoint(history.ChainHash{})
			run.Checkpoints, size = append(run.Checkpoints, checkpoint), size+checkpointBytes+len(checkpoint.Cut)
		}
		size += len(content)
		b.contents, b.times = append(b.contents, content), append(b.times, b.record.Time)
		return true
	})
	if len(b.contents) == first {
		return false
	}
	w.wrote = true
	run.Contents, run.Times = b.contents[first:], b.times[first:]
	b.runs = append(b.runs, run)
	b.receipts = append(b.receipts, receipt{writer: w, pos: run.Last(), offset: w.unread, bytes: size})
	return true
}

// chain fills in the runs' chain hashes. It is apart from add so that it can run
// on another goroutine.
func (b *batch) chain() {
	for i := range b.runs {
		run, w := &b.runs[i], b.receipts[i].writer
		checkpoints := run.Checkpoints
		run.Prev, run.Chain = w.chain, w.chain
		for j, content := range run.Contents {
			pos := run.First + history.Pos(j)
			run.Chain = b.chainer.Next(run.Chain, pos, content)
			if len(checkpoints) > 0 && checkpoints[0].Pos == pos {
				checkpoints[0].Chain, checkpoints = run.Chain, checkpoints[1:]
			}
		}
		w.chain = run.Chain
	}
}

// repeats digests a log's next entries, for as long as they are at consecutive
// positions that were given already.
func (b *batch) repeats(w *writer) (request protocol.CompareRequest, tags []uint64) {
	request.Log = w.log.id
	b.scan(w, func(pos history.Pos, e *entry) bool {
		n := len(request.Digests)
		if pos > w.progress.Pos || n == protocol.MaxDigests || (n > 0 && pos != request.From+history.Pos(n)) {
			return false
		}
		b.bytes = b.bytes[:0]
		content, err := b.decode(pos, e)
		if err != nil { // it may be the very record that left a gap here
			b.flaws = append(b.flaws, w.errorAt(pos, e.tag, err))
			return true
		}
		request.From, request.Digests = pos-history.Pos(n), append(request.Digests, protocol.DigestOf(content))
		tags = append(tags, e.tag)
		return true
	})
	return request, tags
}
