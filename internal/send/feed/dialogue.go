package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/recorder"
)

// envHostClock is set by a host that answers questions, to its steady clock's microseconds as it starts record.
// It is no flag and no line, since an older record would refuse those.
const envHostClock = "SPLITPOINT_HOST_CLOCK"

// envHostClockKind is "monotonic" if that clock is the machine's CLOCK_MONOTONIC.
const envHostClockKind = "SPLITPOINT_HOST_CLOCK_KIND"

// envHostTime is the Unix milliseconds of that reading, by which a clock of another kind shows how long record took to start.
const envHostTime = "SPLITPOINT_HOST_TIME"

// envHostTally is the path of the host's spool.Tally.
const envHostTally = "SPLITPOINT_HOST_TALLY"

// longestStart bounds the time that record takes to start. A clock that says more is another machine's.
const longestStart = time.Minute

// dialogue is record's talk with such a host, whose empty pipe says nothing of what it still holds.
type dialogue struct {
	out  *ackPrinter
	zero time.Time // the latest moment at which the host's clock can have read zero; the feeder's

	mu              sync.Mutex
	asked, answered uint64
	heard           chan struct{} // closed at each answer
}

// newDialogue returns nil unless it is given a host's clock.
func newDialogue(clock, kind, unixMillis string, out *ackPrinter) *dialogue {
	micros, err := strconv.ParseInt(clock, 10, 53)
	if err != nil {
		return nil
	}
	out.setNewest("taken", 0) // by which the host knows that this record talks
	return &dialogue{out: out, zero: hostZero(time.Duration(micros)*time.Microsecond, kind, unixMillis), heard: make(chan struct{})}
}

// hostZero returns the latest moment at which a host's clock can have read zero, given its reading as it started record.
func hostZero(reading time.Duration, kind, unixMillis string) time.Time {
	var start time.Duration
	var own unix.Timespec
	if kind == "monotonic" && unix.ClockGettime(unix.CLOCK_MONOTONIC, &own) == nil {
		start = time.Duration(own.Nano()) - reading
	} else if millis, err := strconv.ParseInt(unixMillis, 10, 64); err == nil {
		start = time.Since(time.UnixMilli(millis + 1))
	}
	if start > 0 && start < longestStart {
		reading += start
	}
	return time.Now().Add(-reading)
}

// age returns how long ago, at least, the host's clock had a reading. Zero stands for none.
func (d *dialogue) age(clock time.Duration) time.Duration {
	if clock == 0 {
		return 0
	}
	age := time.Since(d.zero) - clock
	d.zero = d.zero.Add(min(age, 0))
	return max(age, 0)
}

// drained asks a question, and waits for the answer, which the host writes behind all its lines.
func (d *dialogue) drained(ctx context.Context) error {
	d.mu.Lock()
	d.asked++
	question := d.asked
	d.out.setNewest("question", question)
	for d.answered < question {
		heard := d.heard
		d.mu.Unlock()
		select {
		case <-heard:
		case <-ctx.Done():
			return ctx.Err()
		}
		d.mu.Lock()
	}
	d.mu.Unlock()
	return nil
}

// hear takes an answer, which also covers all earlier questions.
func (d *dialogue) hear(answer uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if answer > d.answered && answer <= d.asked {
		close(d.heard)
		d.answered, d.heard = answer, make(chan struct{})
	}
}

// whileHostWaits returns a context that outlasts a signal for as long as somebody reads the output.
// A service's stop signals such a host too, and it is the one to say how long saving may take.
func whileHostWaits(ctx context.Context, stdout io.Writer) (context.Context, func()) {
	out, isFile := stdout.(*os.File)
	if !isFile {
		return ctx, func() {}
	}
	later, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		for !errors.Is(context.Cause(ctx), ErrDestinationFailed) && hasReader(out) && wait.For(later, time.Second/10) == nil {
		}
		cancel(context.Cause(ctx))
	})
	return later, func() { stop(); cancel(nil) }
}

func hasReader(out *os.File) bool {
	if info, err := out.Stat(); err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return false
	}
	polled := []unix.PollFd{{Fd: int32(out.Fd()), Events: unix.POLLOUT}}
	_, _ = unix.Poll(polled, 0) // the next look makes up for a failure
	return polled[0].Revents&(unix.POLLERR|unix.POLLHUP) == 0
}

// tellTaken says that the lines up to one would outlive record, so that the host need remember no log which they end.
func (d *dialogue) tellTaken(number uint64) { d.out.setNewest("taken", number) }

// tellLoss passes on an error that names a log.
func (d *dialogue) tellLoss(err error) {
	var name logName
	if bad, ok := errors.AsType[*lines.Error](err); ok {
		name = logName{bad.Room, bad.Replica}
	} else if failure, ok := errors.AsType[*recorder.Error](err); ok {
		name = logName{failure.Room, failure.Replica}
	}
	if name.room != "" {
		d.out.addNotice(fmt.Appendf(appendLogName(nil, name), `,"lost":%s}`+"\n", canon.AppendText(nil, err.Error())))
	}
}
