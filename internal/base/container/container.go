// Package container sizes a process by the memory that it may use. Go itself goes by a limit on its CPU.
package container

import (
	"cmp"
	"context"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/splitpoint/internal/base/bulk"
)

// Memory returns how much memory the process may use: its container's or else the machine's,
// or its limit on data (`ulimit -d`) or GOMEMLIMIT if that is less.
func Memory() int64 {
	const unknown = 8 << 30
	bytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // zero if it isn't known
	bytes = cmp.Or(bytes, unknown)
	allowed := min(int64(min(bytes, math.MaxInt64)), Mappable())
	if os.Getenv("GOMEMLIMIT") != "" {
		allowed = min(allowed, debug.SetMemoryLimit(-1))
	}
	return allowed
}

// Mappable returns the process's limit on data. That one also counts what is never touched, such as most of each thread's stack.
func Mappable() int64 {
	if data := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_DATA, data) == nil {
		return int64(min(data.Cur, math.MaxInt64))
	}
	return math.MaxInt64
}

// Confine has the collector aim at the usual bytes until free is called. Near the most, it takes what cores
// it must and gives memory back at once, since the alternative is to be killed. GOGC and GOMEMLIMIT take their places.
func Confine(usual, most int64) (free func()) {
	before := debug.SetMemoryLimit(-1)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(most)
	}
	ctx, stop := context.WithCancel(context.Background())
	var keeping sync.WaitGroup
	if os.Getenv("GOGC") == "" {
		keeping.Go(func() { bulk.KeepUnder(ctx, usual) })
	}
	return func() {
		stop()
		keeping.Wait()
		debug.SetMemoryLimit(before)
	}
}
