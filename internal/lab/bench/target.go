package bench

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// Target is a capture system under load: a splitpoint cluster, or the peer
// that it is compared with.
type Target interface {
	// NewSender stands for one server of the product.
	NewSender() (Sender, error)
	// ReadBack reads all that is saved of the rooms.
	ReadBack(ctx context.Context, rooms []string) (map[LogName]*Tally, error)
	// Copies is how many copies it keeps of a record.
	Copies() int
}

// Sender saves the records of many logs. It is safe for concurrent use.
type Sender interface {
	Log(name LogName, members []string) (Log, error)
	// Close saves what is left, unless the context has ended.
	Close(ctx context.Context) error
}

func closeSenders(ctx context.Context, senders []Sender) error {
	var group errgroup.Group
	for _, sender := range senders {
		group.Go(func() error { return sender.Close(ctx) })
	}
	return group.Wait()
}

// Log takes one replica's records. Saved may be called from any goroutine.
type Log interface {
	AppendRecord(*history.Record) error
	Saved() history.Pos
}

// LogName names a log.
type LogName struct{ Room, Replica string }

// Tally sums up a log's records, in any order, so that what was read can be
// compared with what was sent while neither is kept.
type Tally struct {
	Expired history.Pos // records up to here are left out
	Records uint64
	Digest  uint64
}

// Add counts a record, given its content as history.Record.AppendContent writes it.
func (t *Tally) Add(pos history.Pos, content []byte) {
	t.Records++
	t.Digest += xxh3.HashSeed(content, uint64(pos))
}

// expire takes the oldest record out again.
func (t *Tally) expire(pos history.Pos, content []byte) {
	var gone Tally
	gone.Add(pos, content)
	t.Expired, t.Records, t.Digest = pos, t.Records-1, t.Digest-gone.Digest
}

// PackedTarget is a Target that also takes shipments which are made ahead of their time.
// Sending those costs next to nothing, so one machine can offer more than its recorders could.
type PackedTarget interface {
	// Pace says how far apart a sender's shipments are, and how many may be under way, given the records a second of all.
	Pace(senders int, rate float64) (interval time.Duration, window int)
	// NewShipper stands for one server of the product, which has these logs.
	NewShipper(logs []PackedLog) (Shipper, error)
}

// Shipper makes and sends one server's shipments.
type Shipper interface {
	Open(context.Context) error
	// Pack makes the next shipment, while earlier ones may be under way. It keeps nothing of the runs.
	Pack([]PackedRun) (Shipment, error)
	// Close takes the last position that was sent of each log.
	Close(ctx context.Context, ends []history.Pos) error
}

// Shipment is some runs, ready to be sent.
type Shipment interface {
	// Send returns once they are saved. It reports whether no node was passed over.
	Send(context.Context) (toAll bool, err error)
}

// SendFunc is a function as a Shipment.
type SendFunc func(context.Context) (toAll bool, err error)

// Send implements Shipment.
func (f SendFunc) Send(ctx context.Context) (bool, error) { return f(ctx) }

// PackedLog is one of a Shipper's logs.
type PackedLog struct {
	LogName
	Members []string
}

// PackedRun is a log's next records, as history.Record.AppendContent writes them.
type PackedRun struct {
	Log      int // its place among the Shipper's
	First    history.Pos
	Contents [][]byte
	// IsDoubted says that a recorder would hear by then of a node which lacks what its short records rest on.
	IsDoubted bool
}
