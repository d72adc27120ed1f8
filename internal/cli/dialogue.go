package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/recorder"
)

// envHostClock is set by a host that answers questions, to its steady clock's microseconds as it starts record.
// It is no flag and no line, since an older record would refuse those.
const envHostClock = "SPLITPOINT_HOST_CLOCK"

// envHostClockKind is "monotonic" if that clock is the machine's CLOCK_MONOTONIC.
const envHostClockKind = "SPLITPOINT_HOST_CLOCK_KIND"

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
func newDialogue(clock, kind string, out *ackPrinter) *dialogue {
	micros, err := strconv.ParseInt(clock, 10, 53)
	if err != nil {
		return nil
	}
	out.setNewest("taken", 0) // by which the host knows that this record talks
	return &dialogue{out: out, zero: hostZero(time.Duration(micros)*time.Microsecond, kind), heard: make(chan struct{})}
}

// hostZero returns the latest moment at which a host's clock can have read zero, given its reading as it started record.
func hostZero(reading time.Duration, kind string) time.Time {
	var own unix.Timespec
	if kind == "monotonic" && unix.ClockGettime(unix.CLOCK_MONOTONIC, &own) == nil {
		if start := time.Duration(own.Nano()) - reading; start > 0 && start < longestStart {
			reading += start
		}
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
