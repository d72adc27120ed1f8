package verdict_test

import (
	"testing"
	"time"
)

func TestASkipInALateLogsFirstSecondsIsNamedIfItsKeyWasEqualBefore(t *testing.T) {
	p, a, b := runningRoom()
	run(20, "n+1", a, b)
	a.make("n+1")
	run(3, "n+1", a, b)
	p.spaceOut(time.Millisecond)
	p.wantDoubts(t, "skipped a:1 on b [n]")
}
