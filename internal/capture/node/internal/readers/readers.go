// Package readers decides when a node reads records for a caller, and how many. However many callers come:
//
//   - Capture goes first. Bulk reads have half the cores, and rest when packs get slow.
//   - A question never queues behind bulk reads, since it has places of its own. An export
//     says that it is bulk, and any other reader counts as that while it is past its allowance,
//     which both the bytes of its replies and the time that they take use up.
//   - Replies get shorter as those that wait to leave fill their memory. Once that is full, a
//     connection gets one reply at a time. So a reader on a thin link waits only for itself.
package readers

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/leisure"
)

const (
	// A connection's allowance is far more than a swept verdict reads, and is back within seconds.
	allowanceBytes, allowancePerSecond = 16 << 20, 4 << 20
	// allowanceTime is the work that uses it up, however small the replies.
	allowanceTime = time.Second

	// memoryBytes is for all the replies that are being made or wait to leave. Each gets a share of what is free.
	memoryBytes, shares = 128 << 20, 8
	// A reply ends with the block that passes its size, which is between leastReplyBytes and calls.ReplyBytes.
	leastReplyBytes, bulkReplyBytes = 256 << 10, 2 << 20

	// briskForBulk is how long a pack may take before bulk reads give way.
	briskForBulk = 250 * time.Millisecond
	// briskForSweepers lets them give way last. They take under a tenth of
	// what their records cost to capture, and have a deadline of their own.
	briskForSweepers = 2 * time.Second
)

// Kind is what a read is for.
type Kind int

// The kinds of read.
const (
	Question Kind = iota // it counts as Bulk past its connection's allowance
	Sweep                // past its connection's allowance it passes the gate for Following
	Service              // a node's, which capture may be waiting for, and which has no allowance to pass
	Bulk
)

// Admission is one node's. It is safe for concurrent use.
type Admission struct {
	// Following is the gate for sweepers' reads of the newest records.
	Following leisure.Gate

	prompt *semaphore.Weighted
	bulk   leisure.Gate

	mu       sync.Mutex
	held     int // of memoryBytes
	accounts map[context.Context]*account
}

// account is one connection's.
type account struct {
	allowance *rate.Limiter
	// Admission.mu guards these.
	replies int           // that hold memory
	idle    chan struct{} // closed when the last of those has left
}

// New returns an admission that gives way to the packs that pressure measures.
func New(pressure *leisure.Pressure) *Admission {
	return &Admission{
		Following: leisure.NewGate(pressure, briskForSweepers), bulk: leisure.NewGate(pressure, briskForBulk),
		prompt: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0), 4))), accounts: map[context.Context]*account{},
	}
}

// Admit calls read when its turn has come, with the size at which to end its reply. Read returns the size that it came to.
// That memory is held until ctx ends, as a call's does once its reply has left. A connection is known by its context.
func (a *Admission) Admit(ctx, connection context.Context, kind Kind, read func(budget int) (int, error)) error {
	from := a.accountOf(connection)
	takeTurn, longest := a.turnOf(from, kind), calls.ReplyBytes
	if kind == Bulk {
		longest = bulkReplyBytes
	}
	for {
		var blocked <-chan struct{}
		err := takeTurn(ctx, func() (err error) {
			var budget, size int
			if budget, blocked = a.reserve(from, longest); blocked != nil {
				return nil
			}
			defer func() { a.charge(ctx, from, budget, size) }()
			size, err = read(budget)
			return err
		})
		if blocked == nil {
			return err
		}
		select {
		case <-blocked:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Search calls search when its turn has come. It is for work whose reply is small.
func (a *Admission) Search(ctx, connection context.Context, kind Kind, search func() error) error {
	return a.turnOf(a.accountOf(connection), kind)(ctx, search)
}

// turnOf returns how a connection's next step gets its turn, which charges the time that it takes.
func (a *Admission) turnOf(from *account, kind Kind) func(context.Context, func() error) error {
	takeTurn, isPast := a.promptly, from.allowance.Tokens() <= 0
	switch {
	case kind == Bulk, kind == Question && isPast:
		takeTurn = a.bulk.Do
	case kind == Sweep && isPast:
		takeTurn = a.Following.Do
	}
	return func(ctx context.Context, step func() error) error {
		return takeTurn(ctx, func() error {
			began := time.Now()
			defer func() { from.spend(int(min(time.Since(began), allowanceTime) * allowanceBytes / allowanceTime)) }()
			return step()
		})
	}
}

// spend bounds the debt, so that a server's questions go first again soon after its scan.
func (from *account) spend(bytes int) {
	if from.allowance.Tokens() > -allowancePerSecond {
		from.allowance.ReserveN(time.Now(), min(bytes, allowanceBytes))
	}
}

func (a *Admission) promptly(ctx context.Context, step func() error) error {
	if err := a.prompt.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.prompt.Release(1)
	return step()
}

func (a *Admission) accountOf(connection context.Context) *account {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.accounts[connection] == nil {
		a.accounts[connection] = &account{allowance: rate.NewLimiter(allowancePerSecond, allowanceBytes)}
		context.AfterFunc(connection, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			delete(a.accounts, connection)
		})
	}
	return a.accounts[connection]
}

// reserve sets memory aside for a reply, or else returns what to wait for.
func (a *Admission) reserve(from *account, longest int) (budget int, blocked <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if from.replies == 0 {
		from.idle = make(chan struct{})
	} else if a.held >= memoryBytes {
		return 0, from.idle
	}
	budget = min(max((memoryBytes-a.held)/shares, leastReplyBytes), longest)
	a.held += budget
	from.replies++
	return budget, nil
}

// charge replaces a reply's budget by its size, until ctx ends.
func (a *Admission) charge(ctx context.Context, from *account, budget, size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	from.spend(size)
	a.held += size - budget
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.held -= size
		if from.replies--; from.replies == 0 {
			close(from.idle)
		}
	})
}
