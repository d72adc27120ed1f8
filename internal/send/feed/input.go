package feed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/recorder"
)

// A writer that a full pipe has held up needs a moment to fill it again. So after
// a large read, an empty pipe counts only once it has been so for refillTime in all.
// If the writer seems to be in the middle of its writing, that takes blockedTime.
const (
	fullPipe      = 60 << 10 // or nearly
	blockedTime   = 3 * time.Second
	largeRead     = 4096 // the least that a pipe holds
	refillTime    = 100 * time.Millisecond
	lookingPeriod = 2 * time.Millisecond
)

// input is record's standard input, which can tell when all that was written to it has been taken.
type input struct {
	*lines.Reader
	source  io.Reader
	file    *os.File           // nil if the source is none
	watched syscall.RawConn    // a copy of that, or nil if it isn't watched
	tally   *spool.Tally       // nil unless its writer keeps one
	rec     *recorder.Recorder // that its lines go to, once that is open
	size    int                // of the last read
	carry   int                // of the reads just before, which had no room for more
	alone   bool               // that wasn't the rest of a large write
	marked  bool               // that ended in its only empty line

	mu       sync.Mutex
	waiting  bool      // for the file, having dealt with every whole line, and taken nothing more
	done     uint64    // the lines that were dealt with when it last waited
	begun    uint64    // those, and the one that had begun then
	emptied  time.Time // when it last began to wait
	filled   time.Time // when it last came back from a large read
	fed      time.Time // when it last had something to read
	attended time.Time // see lastRead
	blocked  bool      // it last found the pipe full, or whole pages in it
	prompt   bool      // its writer has shown that it flushes
}

func newInput(source io.Reader) *input {
	in := &input{source: source}
	in.file, _ = source.(*os.File)
	in.Reader = lines.NewReader(in)
	return in
}

// is reports whether the input is a file of one of the types, of which a regular file's is zero.
func (in *input) is(types ...fs.FileMode) bool {
	info, err := in.file.Stat() // which fails on nil
	return err == nil && slices.Contains(types, info.Mode().Type())
}

// Read is called by the lines.Reader, and so only when its caller has dealt with all earlier lines.
func (in *input) Read(b []byte) (_ int, err error) {
	in.tally.Take(in.Number() - 1)
	in.mu.Lock()
	in.waiting, in.emptied, in.done, in.begun = true, time.Now(), in.Number()-1, in.Number()-1
	if in.size >= largeRead {
		in.filled = time.Now()
	}
	if in.Begun() {
		in.begun++
	} else if in.marked || in.alone && in.size < largeRead {
		in.prompt = true
	}
	in.mu.Unlock()
	if in.rec != nil && hook.HoldsUpInput(in.rec) && !in.readable(0) {
		hook.NoteInputRead(in.rec)
	}
	in.await()
	in.mu.Lock()
	in.waiting, in.fed = false, time.Now()
	in.mu.Unlock()
	in.size, err = in.source.Read(b)
	found := in.carry + in.size
	if in.carry = 0; in.size == len(b) {
		in.carry = found
	}
	in.mu.Lock()
	in.blocked = found >= fullPipe || found%largeRead == 0
	if errors.Is(err, io.EOF) {
		in.attended = time.Time{}
	}
	in.mu.Unlock()
	in.alone = time.Since(in.filled) >= refillTime
	in.marked = in.size >= 2 && bytes.Index(b[:in.size], []byte("\n\n")) == in.size-2
	return in.size, err
}

// showReading keeps the spool told that the pipe is being read, until stop has returned.
func (in *input) showReading() (stop func()) {
	const period = 200 * time.Millisecond
	if in.tally != nil || !in.is(fs.ModeNamedPipe, fs.ModeSocket) {
		return func() {}
	}
	in.attended = time.Now()
	hook.SetLastRead(in.rec, in.attended)
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for wait.For(ctx, period) == nil {
			hook.SetLastRead(in.rec, in.lastRead())
		}
	})
	return func() { cancel(); showing.Wait() }
}

// lastRead returns when the pipe was last read or found empty, or the zero Time if it has ended or isn't shown.
func (in *input) lastRead() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch now := time.Now(); {
	case in.attended.IsZero():
	case in.waiting && !in.readable(0):
		in.attended = now
	case in.fed.After(in.attended):
		in.attended = in.fed
	}
	return in.attended
}

// hasStalled reports whether a whole run may be waiting in such a pipe.
func (in *input) hasStalled() bool {
	last := in.lastRead()
	return !last.IsZero() && time.Since(last) >= spool.LongestStall
}

// readable reports false only if a read would wait. An input that has ended is readable.
func (in *input) readable(timeoutMillis int) bool {
	for in.file != nil {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(in.file.Fd()), Events: unix.POLLIN}}, timeoutMillis)
		if !errors.Is(err, unix.EINTR) {
			return err != nil || ready > 0
		}
	}
	return true
}

// idleTime is how long lines may wait in a writer's buffer before a vouch has to say so.
const idleTime = 2 * time.Second

// buffered reports whether the writer may have held lines for that long. It shows that it
// flushes by a short write that ends a line, or by an empty line after a batch, which a full buffer doesn't give.
func (in *input) buffered() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return !in.prompt && time.Since(in.fed) > idleTime
}

// drained waits until every line that had begun before the call is dealt with.
// That is never known of an input which has ended, since its writer may have died.
func (in *input) drained(ctx context.Context) error {
	var empty float64 // the share of its time for which the pipe has been so
	for begun, looked := uint64(0), time.Now(); ; {
		in.mu.Lock()
		if empty < 1 && in.waiting && !in.readable(0) {
			lately := min(time.Since(looked), time.Since(in.emptied))
			empty, begun = max(empty+in.share(max(lately, lookingPeriod)), in.share(time.Since(in.filled))), in.begun
		}
		drained := empty >= 1 && in.done >= begun
		looked = time.Now()
		in.mu.Unlock()
		if drained {
			return nil
		}
		if err := wait.For(ctx, lookingPeriod); err != nil {
			return err
		}
	}
}

// share returns what part a time is of that for which the pipe must be empty. It needs in.mu.
func (in *input) share(empty time.Duration) float64 {
	if in.blocked {
		return empty.Seconds() / blockedTime.Seconds()
	}
	return empty.Seconds() / refillTime.Seconds()
}
