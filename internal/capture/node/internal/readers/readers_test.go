package readers

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/leisure"
)

func connect(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	return ctx
}

// answeredAtOnce makes a read of some size, whose reply then leaves.
func answeredAtOnce(a *Admission, connection context.Context, kind Kind, size int) bool {
	defer synctest.Wait()
	ctx, cancel := context.WithTimeout(connection, time.Millisecond)
	defer cancel()
	return a.Admit(ctx, connection, kind, func(int) (int, error) { return size, nil }) == nil
}

func TestQuestionsPassBulkReadsUntilTheyScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, export, debugger := New(new(leisure.Pressure)), connect(t), connect(t)
		for range 1000 {
			go func() { _ = a.Admit(export, export, Bulk, func(int) (int, error) { <-export.Done(); return 0, nil }) }()
		}
		synctest.Wait()
		Equal(t, "another export", answeredAtOnce(a, connect(t), Bulk, 1), false)
		for range allowanceBytes/calls.ReplyBytes + 1 {
			Equal(t, "a question", answeredAtOnce(a, debugger, Question, calls.ReplyBytes-1), true)
		}
		Equal(t, "the rest of its scan", answeredAtOnce(a, debugger, Question, 1), false)
		Equal(t, "a sweeper's scan", answeredAtOnce(a, debugger, Service, 1), true)
		Equal(t, "another's question", answeredAtOnce(a, connect(t), Question, 1), true)
		time.Sleep(3 * time.Second)
		Equal(t, "its next question", answeredAtOnce(a, debugger, Question, 1), true)
	})
}

func TestRepliesThatDoNotLeaveHoldUpOnlyTheirOwnConnections(t *testing.T) {
	const connections, block = 60, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		a := New(new(leisure.Pressure))
		unsent, send := context.WithCancel(t.Context())
		var made, replies atomic.Int64
		for range connections {
			connection := connect(t)
			for range 8 {
				go func() {
					_ = a.Admit(unsent, connection, Question, func(budget int) (int, error) {
						made.Add(int64(max(budget, block)))
						replies.Add(1)
						return max(budget, block), nil
					})
				}()
				synctest.Wait()
			}
			Equal(t, "each connection gets a reply", replies.Swap(0) > 0, true)
		}
		Equal(t, fmt.Sprint(made.Load(), " bytes fit"), made.Load() <= memoryBytes+connections*block, true)
		Equal(t, "another's question", answeredAtOnce(a, connect(t), Question, 1), true)
		send()
		synctest.Wait()
		Equal(t, "bytes held once all have left", a.held, 0)
	})
}

func TestBulkReadsRestWhilePacksAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pressure leisure.Pressure
		a := New(&pressure)
		for range 100 {
			pressure.Note(time.Now().Add(-time.Second))
		}
		for kind, rests := range map[Kind]bool{Question: false, Service: false, Bulk: true} {
			began := time.Now()
			Check(a.Admit(t.Context(), connect(t), kind, func(int) (int, error) { time.Sleep(time.Millisecond); return 1, nil }))
			Equal(t, fmt.Sprint("kind ", kind, " rests"), time.Since(began) > time.Millisecond, rests)
		}
	})
}

func TestSmallRepliesThatTakeLongGiveWayToPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pressure leisure.Pressure
		a := New(&pressure)
		work := func() error {
			time.Sleep(10 * time.Millisecond)
			pressure.Note(time.Now().Add(-3 * time.Second))
			return nil
		}
		for name, call := range map[string]func(context.Context, Kind) error{
			"search": func(from context.Context, kind Kind) error { return a.Search(from, from, kind, work) },
			"read": func(from context.Context, kind Kind) error {
				return a.Admit(from, from, kind, func(int) (int, error) { return 1, work() })
			},
		} {
			for kind, rests := range map[Kind]bool{Question: true, Sweep: true, Service: false} {
				began, from := time.Now(), connect(t)
				for range 300 {
					Check(call(from, kind))
				}
				Equal(t, fmt.Sprint("a ", name, " of kind ", kind, " rests"), time.Since(began) > 4*time.Second, rests)
			}
		}
	})
}
