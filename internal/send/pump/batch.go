package pump

import (
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/uplink"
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
	from      outbox
	chain     *history.ChainHash // the outbox's, after the last run that was chained
	pos       history.Pos        // is saved
	lastTag   uint64             // the host's tag for that record
	offset    uint64             // the spool may release what lies before it
	bytes     int                // the memory that its run takes
	repeat    bool               // the position was only compared
	restore   history.Pos        // the first among its records, if any
	first     history.Pos        // of its records
	succeeded time.Time          // unless zero, a moment by which a later run of the log had records
	lapsed    history.Pos        // the last of its positions that readers aren't shown, since later ones have expired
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
		if len(content) > len(chunk{}) {
			return slices.Clone(content)
		}
		c := chunks.Get().(*chunk)
		b.chunks, b.free = append(b.chunks, c), c[:]
	}
	kept := b.free[:copy(b.free, content)]
	b.free = b.free[len(kept):]
	return kept
}

// receiptFor returns a run's receipt, with what the nodes have said of it.
func (b *batch) receiptFor(outcome uplink.Outcome) receipt {
	r := b.receipts[outcome.Run]
	r.succeeded, r.lapsed = outcome.Succeeded, outcome.Lapsed
	return r
}

// chain fills in the runs' chain hashes. It is apart from add so that it can run
// on another goroutine.
func (b *batch) chain() {
	var chainer history.Chainer
	for i := range b.runs {
		run, chain := &b.runs[i], b.receipts[i].chain
		checkpoints := run.Checkpoints
		run.Prev, run.Chain = *chain, *chain
		for j, content := range run.Contents {
			pos := run.First + history.Pos(j)
			run.Chain = chainer.Next(run.Chain, pos, content)
			if len(checkpoints) > 0 && checkpoints[0].Pos == pos {
				checkpoints[0].Chain, checkpoints = run.Chain, checkpoints[1:]
			}
		}
		*chain = run.Chain
	}
}
