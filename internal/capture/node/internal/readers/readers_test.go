package readers

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
)

func connect(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	return ctx
}

// answeredAtOnce makes a read of some size, whose reply then leaves.
func answeredAtOnce(a *Admission, connection context.Context, class schedule.Class, size int) bool {
	defer synctest.Wait()
	ctx, cancel := context.WithTimeout(connection, time.Millisecond)
	defer cancel()
	return a.Admit(ctx, connection, class, func(int) (int, error) { return size, nil }) == nil
}

func TestQuestionsPassBulkReadsUntilTheyScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, export, debugger := New(schedule.New(func() schedule.Load { return schedule.Load{} })), connect(t), connect(t)
		for range 1000 {
			go func() {
				_ = a.Admit(export, export, schedule.Bulk, func(int) (int, error) { <-export.Done(); return 0, nil })
			}()
		}
		synctest.Wait()
		Equal(t, "another export", answeredAtOnce(a, connect(t), schedule.Bulk, 1), false)
		for range allowanceBytes/calls.ReplyBytes + 1 {
			Equal(t, "a question", answeredAtOnce(a, debugger, schedule.Page, calls.ReplyBytes-1), true)
		}
		Equal(t, "the rest of its scan", answeredAtOnce(a, debugger, schedule.Page, 1), false)
		Equal(t, "a node's scan", answeredAtOnce(a, debugger, schedule.Opening, 1), true)
		Equal(t, "another's question", answeredAtOnce(a, connect(t), schedule.Page, 1), true)
		time.Sleep(3 * time.Second)
		Equal(t, "its next question", answeredAtOnce(a, debugger, schedule.Page, 1), true)
	})
}

func TestAShortQuestionPassesLongOnes(t *testing.T) {
	for name, load := range map[string]schedule.Load{"with cores to spare": {}, "on the floors": {Queue: time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			a := New(schedule.New(func() schedule.Load { return load }))
			for range 3 { // each reads far ahead in a busy room
				long := connect(t)
				for range 16 * runtime.GOMAXPROCS(0) {
					go func() {
						_ = a.Admit(long, long, schedule.Page, func(int) (int, error) { return 1, wait.For(long, 100*time.Millisecond) })
					}()
				}
			}
			time.Sleep(time.Second / 2)
			short, asked := connect(t), time.Now()
			for range 8 {
				Check(a.Admit(short, short, schedule.Glance, func(int) (int, error) { return 10_000, nil }))
			}
			Equal(t, name, time.Since(asked), time.Duration(0))
		})
	}
}

func TestALongQuestionGetsMoreOfAFullNodeThanAnExport(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	took := map[schedule.Class]time.Duration{}
	for _, class := range []schedule.Class{schedule.Page, schedule.Bulk} {
		synctest.Test(t, func(t *testing.T) {
			a, from, began := New(schedule.New(func() schedule.Load { return schedule.Load{IsShedding: true} })), connect(t), time.Now()
			for range 150 {
				Check(a.Admit(from, from, class, func(int) (int, error) { return 0, wait.For(from, 20*time.Millisecond) }))
			}
			took[class] = time.Since(began)
		})
	}
	if took[schedule.Page] > 4*time.Second || took[schedule.Bulk] < 15*time.Second {
		t.Errorf("3 s of work took a question %v, and an export %v", took[schedule.Page], took[schedule.Bulk])
	}
}

func TestRepliesThatDoNotLeaveHoldUpOnlyTheirOwnConnections(t *testing.T) {
	const connections, block = 60, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		a := New(schedule.New(func() schedule.Load { return schedule.Load{} }))
		unsent, send := context.WithCancel(t.Context())
		var made, replies atomic.Int64
		for range connections {
			connection := connect(t)
			for range 8 {
				go func() {
					_ = a.Admit(unsent, connection, schedule.Page, func(budget int) (int, error) {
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
		Equal(t, "another's question", answeredAtOnce(a, connect(t), schedule.Page, 1), true)
		send()
		synctest.Wait()
		Equal(t, "bytes held once all have left", a.held, 0)
	})
}

func TestSmallRepliesThatTakeLongGiveWayToPacks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		// Pages still take what they like at this load.
		a := New(schedule.New(func() schedule.Load { return schedule.Load{Queue: 400 * time.Millisecond} }))
		work := func() error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}
		for name, call := range map[string]func(context.Context, schedule.Class) error{
			"search": func(from context.Context, class schedule.Class) error { return a.Search(from, from, class, work) },
			"read": func(from context.Context, class schedule.Class) error {
				return a.Admit(from, from, class, func(int) (int, error) { return 1, work() })
			},
		} {
			for class, rests := range map[schedule.Class]bool{schedule.Glance: true, schedule.Page: true, schedule.Sweep: true, schedule.Bulk: true, schedule.Opening: false} {
				began, from := time.Now(), connect(t)
				for range 300 {
					Check(call(from, class))
				}
				Equal(t, fmt.Sprint("a ", name, " of class ", class, " rests"), time.Since(began) > 4*time.Second, rests)
			}
		}
	})
}
