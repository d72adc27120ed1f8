package pump

import (
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/pack"
)

// About what a batch needs for each of these, besides contents and cuts.
const (
	bytesOfRun        = 320
	bytesOfRecord     = 32
	bytesOfCheckpoint = 80
)

// batch is the runs of one shipment, at most one for each log.
//
// A recorder that is pushed back holds dozens of small batches for seconds. If
// their memory were reused whole, each would grow to the largest that was ever
// needed. So contents lie in chunks of one size, and lists are kept only while
// they are well used.
type batch struct {
	runs     []pack.Run
	receipts []receipt // one for each run
	bytes    int       // the receipts' sum

	contents [][]byte
	times    []int64
	chunks   []*chunk
	free     []byte // the rest of the last chunk
}

type chunk [16 << 10]byte

// receipt is what becomes true of a log once some of its entries are dealt with.
type receipt struct {
	writer    *writer
	pos       history.Pos // is saved
	lastTag   uint64      // as in writer
	offset    uint64      // the spool may release what lies before it
	bytes     int         // the memory that its run takes
	repeat    bool        // the position was only compared
	restore   history.Pos // the first among its records, if any
	first     history.Pos // of its records
	succeeded time.Time   // as in uplink.Outcome
	lapsed    history.Pos // likewise
}

var (
	chunks  = sync.Pool{New: func() any { return new(chunk) }}
	batches = sync.Pool{New: func() any { return new(batch) }}
)

func newBatch() *batch { return batches.Get().(*batch) }

// release gives up the batch, and its memory.
func (b *batch) release() {
	for _, c := range b.chunks {
		chunks.Put(c)
	}
	if cap(b.runs) > 4*len(b.runs) || cap(b.contents) > 4*len(b.contents) {
		return
	}
	*b = batch{runs: emptied(b.runs), receipts: emptied(b.receipts), contents: emptied(b.contents), times: b.times[:0], chunks: emptied(b.chunks)}
	batches.Put(b)
}

// emptied leaves nothing for a list's spare room to keep alive.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

// keep copies a record's content into the batch.
func (b *batch) keep(content []byte) []byte {
	if len(content) > len(b.free) {
		if len(content) > len(chunk{})/4 {
			return slices.Clone(content)
		}
		c := chunks.Get().(*chunk)
		b.chunks, b.free = append(b.chunks, c), c[:]
	}
	kept := b.free[:copy(b.free, content)]
	b.free = b.free[len(kept):]
	return kept
}

// add makes a log's next new records a run of about maxBytes at most, all but
// its chain. It stops before a jump, and before a position that the log may hold.
func (b *batch) add(r *reader, w *writer, maxBytes int) (added bool) {
	run := pack.Run{Room: w.log.id.Room, Replica: w.log.id.Replica, Epoch: w.epoch}
	first, size, progress := len(b.contents), bytesOfRun, &w.progress
	interval := w.log.recorder.options.CheckpointInterval
	now, restore := time.Now(), history.Pos(0)
	if !w.wrote {
		w.checkpointed = now
	}
	lapped := now.Sub(w.checkpointed) >= w.log.recorder.pump.link.Lap()
	// A node that expires the run can't work out where it began, if that record lies elsewhere.
	lapped = lapped || (!w.wrote && w.base.Pos > 0 && w.base.Epoch == 0)
	lapped = lapped || (!w.wrote && w.atEnd) // so that the next opening needn't look further back
	w.jumps, w.large = false, false
	r.scan(w, func(pos history.Pos, e entry) bool {
		if pos <= w.resumed && (pos > w.base.Pos || !w.told.numbered) {
			return true
		}
		begun := len(b.contents) > first
		if w.repeats, w.jumps = w.mayBeHeld(pos), begun && pos != progress.Pos+1; w.halted() || begun && size >= maxBytes {
			return false
		}
		content := r.decode(w, pos, &e)
		if content == nil {
			return true
		}
		if !begun {
			run.First, run.Gap = pos, uint64(pos-progress.Pos-1)
		}
		if r.record.Kind == history.Restore && restore == 0 {
			restore = pos
		}
		_, _ = progress.Advance(&r.record) // it fails only on a cut, which decode has read
		if progress.CheckpointDue(&r.record, interval) || lapped {
			w.checkpointed, lapped = now, false
			checkpoint := progress.Checkpoint(history.ChainHash{})
			run.Checkpoints, size = append(run.Checkpoints, checkpoint), size+bytesOfCheckpoint+len(checkpoint.Cut)
		}
		size += bytesOfRecord + len(content)
		b.contents, b.times = append(b.contents, b.keep(content)), append(b.times, r.record.Time)
		return true
	})
	if len(b.contents) == first {
		return false
	}
	w.wrote = true
	run.Contents, run.Times = b.contents[first:], b.times[first:]
	b.runs, b.bytes = append(b.runs, run), b.bytes+size
	b.receipts = append(b.receipts, receipt{writer: w, first: run.First, pos: run.Last(), lastTag: w.lastTag, offset: w.unread, bytes: size, restore: restore})
	return true
}

// halted reports whether the run's next entry can't go on with its last batch, and so needs a stream.
func (w *writer) halted() bool { return w.repeats || w.jumps || w.large }

// chain fills in the runs' chain hashes. It is apart from add so that it can run
// on another goroutine.
func (b *batch) chain() {
	var chainer history.Chainer
	for i := range b.runs {
		run, w := &b.runs[i], b.receipts[i].writer
		checkpoints := run.Checkpoints
		run.Prev, run.Chain = w.chain, w.chain
		for j, content := range run.Contents {
			pos := run.First + history.Pos(j)
			run.Chain = chainer.Next(run.Chain, pos, content)
			if len(checkpoints) > 0 && checkpoints[0].Pos == pos {
				checkpoints[0].Chain, checkpoints = run.Chain, checkpoints[1:]
			}
		}
		w.chain = run.Chain
	}
}
