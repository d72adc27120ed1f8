// Package readers decides in which class a node reads records for a caller, and how many. However many callers come:
//
//   - A question never queues behind a scan. An export says that it is bulk, and a question counts as a scan
//     while it is past its allowance, which both the bytes of its replies and the time that they take use up.
//   - Replies get shorter as those that wait to leave fill their memory. Once that is full, a
//     connection gets one reply at a time. So a reader on a thin link waits only for itself.
package readers

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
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
)

// Admission is one node's. It is safe for concurrent use.
type Admission struct {
	schedule *schedule.Scheduler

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

// New returns an admission that takes its turns from a scheduler.
func New(s *schedule.Scheduler) *Admission {
	return &Admission{schedule: s, accounts: map[context.Context]*account{}}
}

// Admit calls read when its turn has come, with the size at which to end its reply. Read returns the size that it came to.
// That memory is held until ctx ends, as a call's does once its reply has left. A connection is known by its context.
func (a *Admission) Admit(ctx, connection context.Context, class schedule.Class, read func(budget int) (int, error)) error {
	from := a.accountOf(connection)
	takeTurn, longest := a.turnOf(from, class), calls.ReplyBytes
	if class == schedule.Bulk {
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
func (a *Admission) Search(ctx, connection context.Context, class schedule.Class, search func() error) error {
	return a.turnOf(a.accountOf(connection), class)(ctx, search)
}

// turnOf returns how a connection's next step gets its turn, which charges the time that it takes.
func (a *Admission) turnOf(from *account, class schedule.Class) func(context.Context, func() error) error {
	if isQuestion := class == schedule.Glance || class == schedule.Page; isQuestion && from.allowance.Tokens() <= 0 {
		class = schedule.Scan
	}
	return func(ctx context.Context, step func() error) error {
		return a.schedule.Reading(class).Do(ctx, func() error {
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
