package bench

import (
	"context"
	"io"
	"math"
	"runtime"
	"runtime/debug"
	"time"
)

// BackdropOptions describe healthy rooms of three to five replicas that stay loaded, and whose records are packed ahead.
type BackdropOptions struct {
	Seed    uint64
	Rates   []float64 // each room's records a second
	Senders int
	Small   bool // it has SmallValues, not LargeValues

	// The rooms run for these three times in turn, and Surge times as fast during Duration.
	WarmUp, Duration, Recovery time.Duration
	Surge                      float64
	// NodeReturns, unless zero, is how far into Duration a node that was killed is started again.
	NodeReturns time.Duration
	// Ahead is how much is packed before the start, by the rooms' clock. The rest is packed as they run.
	Ahead time.Duration
}

// Backdrop is a load that runs beside another benchmark's. It goes on however late the cluster is.
type Backdrop struct {
	load *load
	sent chan struct{} // is closed once the senders have stopped
}

// OpenBackdrop opens the logs and packs their traffic. Close it afterwards.
func OpenBackdrop(ctx context.Context, o BackdropOptions, cluster *Cluster, narration io.Writer) (*Backdrop, error) {
	defer debug.SetGCPercent(debug.SetGCPercent(30)) // or the heap would grow to twice the packs
	t := Traffic{
		Seed: o.Seed, Senders: o.Senders, Rooms: len(o.Rates), Replicas: []int{4, 3, 5}, Payloads: jsonPayloads,
		Shards: 1, Workers: runtime.GOMAXPROCS(0), WarmUp: o.WarmUp, Duration: o.Duration, Ahead: o.Ahead,
		roomRates: o.Rates, joins: true, nodeReturns: o.NodeReturns,
	}
	if o.Small {
		t.Payloads = smallJSONPayloads
	}
	for _, rate := range o.Rates {
		t.Rate += rate
	}
	if o.Surge > 1 {
		t.Surge = o.Surge * t.Rate
	}
	t.ends = o.WarmUp + time.Duration(t.speed()*float64(o.Duration)) + o.Recovery
	l, err := openLoad(ctx, t, cluster, narration)
	if err != nil {
		return nil, err
	}
	l.timer.patience = math.MaxInt64
	return &Backdrop{load: l, sent: make(chan struct{})}, nil
}

// Start begins the traffic, and returns what times it.
func (b *Backdrop) Start(at time.Time) *Acks {
	b.load.start(at)
	go func() {
		b.load.generating.Wait()
		close(b.sent)
	}()
	return &Acks{&b.load.timer}
}

// Halt drops the traffic that isn't on its way yet.
func (b *Backdrop) Halt() { b.load.halt() }

// Drain waits until the traffic has ended, and is saved. Its error is the context's, or what made the senders fail.
func (b *Backdrop) Drain(ctx context.Context) error {
	select {
	case <-b.sent:
		return context.Cause(b.load.ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stockouts counts how often the senders had to wait for the packing.
func (b *Backdrop) Stockouts() int64 { return b.load.counts.stockouts.Load() }

// JoinWait is how long a sender has waited, on average, for a core on which to join its overdue packs.
func (b *Backdrop) JoinWait() time.Duration {
	return time.Duration(b.load.counts.joinWaits.Load() / int64(b.load.senders))
}

// ReadBack compares every log with what was sent, which must have drained.
func (b *Backdrop) ReadBack(ctx context.Context) ReadBack {
	l := b.load
	return ReadRooms(ctx, len(l.tracks), func(room int) (result ReadBack, _ error) {
		read, err := l.target.ReadBack(ctx, l.rooms[room:room+1])
		if err != nil {
			return result, err
		}
		for _, tally := range read {
			result.Records += tally.Records
		}
		for _, difference := range l.tracks[room].compare(read, l.newRoom) {
			result.Add(ReadBack{Faults: 1, Example: difference.Error()})
		}
		return result, nil
	})
}

// Close ends the senders at once, and leaves their logs open.
func (b *Backdrop) Close() {
	b.load.fail(nil)
	_ = b.load.stop() // it says that the load was cancelled
}
