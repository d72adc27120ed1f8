package cli

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestALineThatWaitedForRecordToStartKeepsItsAge(t *testing.T) {
	var now unix.Timespec
	Equal(t, "the clock's error", unix.ClockGettime(unix.CLOCK_MONOTONIC, &now), nil)
	for _, c := range []struct {
		what, kind, millis string
		ago                time.Duration
		aged               bool
	}{
		{"the machine's clock", "monotonic", "", 5 * time.Second, true},
		{"a clock of the host's own", "", "", 5 * time.Second, false},
		{"one that comes with the time", "", fmt.Sprint(time.Now().UnixMilli() - 5001), 5 * time.Second, true},
		{"another machine's clock", "monotonic", "", time.Hour, false},
	} {
		spawn := time.Duration(now.Nano()) - c.ago
		d := dialogue{zero: hostZero(spawn, c.kind, c.millis)}
		Equal(t, "aged by "+c.what, d.age(spawn) >= c.ago, c.aged)
	}
}
