package container

import (
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestMemoryKeepsToTheLimitOnData(t *testing.T) {
	var usual syscall.Rlimit
	Check(syscall.Getrlimit(syscall.RLIMIT_DATA, &usual))
	lower := Memory() - 1<<20
	Check(syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: uint64(lower), Max: usual.Max}))
	got := Memory()
	Check(syscall.Setrlimit(syscall.RLIMIT_DATA, &usual))
	Equal(t, "the memory", got, lower)
}
