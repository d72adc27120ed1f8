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

	chainer   history.Chainer
	shortener pack.Shortener
	short     []pack.Run
}

// sent is what a log's next run goes on from. Only batch.chain uses it, until the log's run ends.
type sent struct {
	chain history.ChainHash
	basis *pack.Basis // or nil
}

type chunk [16 << 10]byte

// receipt is what becomes true of a log once some of its entries are dealt with.
type receipt struct {
	from      outbox
	sent      *sent       // the outbox's
	pos       history.Pos // is saved
	lastTag   uint64      // the host's tag for that record
	offset    uint64      // the spool may release what lies before it
	bytes     int         // the memory that its run takes
	repeat    bool        // the position was only compared
	restore   history.Pos // the first among its records, if any
	first     history.Pos // of its records
	succeeded time.Time   // unless zero, a moment by which a later run of the log had records
	lapsed    history.Pos // the last of its positions that readers aren't shown, since later ones have expired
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
	if cap(b.runs) > 4*len(b.runs) || cap(b.contents) > 4*len(b.contents) || b.shortener.Size() > min(2*b.bytes, keptBytes) {
		return
	}
	b.shortener.Reset()
	*b = batch{
		runs: emptied(b.runs), receipts: emptied(b.receipts), contents: emptied(b.contents), times: b.times[:0], chunks: emptied(b.chunks),
		chainer: b.chainer, shortener: b.shortener, short: emptied(b.short),
	}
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

// chain fills in the runs' chain hashes, and shortens them if the nodes take that. It is apart from
// fill so that it can run on another goroutine. A log's batches must come here in order.
func (b *batch) chain(link *uplink.Link, bases *pack.Budget) (short uplink.Shortened) {
	shortens, lap := link.Shortens(), link.Lap()
	if shortens {
		short = uplink.Shortened{Runs: b.short[:0], Bases: make([]*pack.Basis, 0, len(b.runs)), At: time.Now()}
	}
	for i := range b.runs {
		run, sent := &b.runs[i], b.receipts[i].sent
		run.Link(&b.chainer, sent.chain)
		if sent.chain = run.Chain; !shortens {
			continue
		}
		if sent.basis == nil {
			sent.basis = bases.NewBasis()
		}
		short.Runs, short.Bases = append(short.Runs, b.shortener.Shorten(run, sent.basis, short.At, lap)), append(short.Bases, sent.basis)
	}
	b.short = short.Runs
	return short
}
