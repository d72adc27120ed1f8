// Package feed is the protocol of `splitpoint record`: it gives a writer's history lines to a recorder, and
// writes back acknowledgements and questions. docs/recording.md has the usual lines of both directions.
//
// # Unusual input
//
//   - With no pos, a line that comes again is saved again. A complete input's lines wait under $TMPDIR until
//     all of it is checked, so that it can be given again after a bad one. A live line that is too broken to
//     name its log is a gap in all the input's logs with no pos.
//   - Positions that have expired are not acknowledged. That is an error, unless a later position proves
//     equal to what is saved. A live log that stands there, short of its end, is unflushed.
//
// A line of live input that is too broken to name its log may have belonged to any. Each log then counts as
// `unflushed`, and can't be closed, until it goes on past all that was given or saved, which shows whether it lost
// one. A log that was closed before counts so once a line names it, also an `end` line. A bad line that names its log
// but no position does the same to that log alone. So does one in the middle of which the input ends, and its writer
// may send it again. A whole line with an empty or overlong name is for no log, and affects none.
//
// A complete input that fails without adding to a log leaves it as it was. A gap that an earlier input began with, by
// jumping, is filled by an input whose first new position is the gap's first. So is one that a damaged spool has
// left. What it gives beyond the gap is compared with what is saved.
//
// A live line that names its room but no replica may be of any. Unless one of the input's logs shows the loss, the room gets an
// open log called `(unnamed)`. A room that is erased, or outside the credential's prefix, costs no other room anything.
//
// A writer is known to flush once it has written under 4,096 bytes that end a line, at least 0.1 s after any larger write.
//
// # A host that answers
//
// A writer that queues lines, as the Node package does, sets `SPLITPOINT_HOST_CLOCK` to its steady clock's microseconds as it
// starts `record`. It gives that clock as `"host_clock"` on each line, by which runs are then ordered. If that clock is
// `CLOCK_MONOTONIC`, it also sets `SPLITPOINT_HOST_CLOCK_KIND=monotonic`, as the Node package does on Linux. Otherwise it gives the
// Unix milliseconds as `SPLITPOINT_HOST_TIME`, to date the lines that wait for `record` to start. `record` vouches only on its
// word, and also prints:
//
//   - {"question":N}: the host writes {"answer":N}, behind all the lines that it holds.
//   - {"room":R,"replica":A,"check":true}: it writes a check of that log, or a gap, before its next answer.
//   - {"room":R,"replica":A,"lost":WHY}: that log has a gap or an error.
//   - {"taken":N}: it may forget the logs that it ended by line N. If `record` dies sooner, it gives the next one a gap and an end
//     for each.
//
// The host's last line is an empty one. If the input ends otherwise, the host may have died with more, and the recorder counts as
// silent. It leaves an empty `.partial` file in the spool's folder, so that no later one answers for it. To be spared that, the
// host makes a file of 32 zeros in `/dev/shm`, or off Linux in `$TMPDIR`, and gives its path as `SPLITPOINT_HOST_TALLY`. Before
// each log's first line it writes that line's number over the first 16 digits. The recorder is then silent only if that line was
// never read, also if `record` dies too. `record` appends a name to that file. To restart it, the host appends that name to the new
// file, which begins with the number of lines that wait.
package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// savingGrace is how long an interrupted `record` goes on saving, once it has stopped reading.
const savingGrace = 5 * time.Second

// busyDiskTime is how long a disk may take over the spool's file before that is worth a warning. Saving doesn't wait for it.
const busyDiskTime = time.Minute

// Writer is the program that gives the lines, and whoever is told what becomes of them.
type Writer struct {
	Lines    io.Reader
	Replies  io.Writer     // gets acknowledgements, and the other lines that the writer reads
	Complete bool          // the input is, though it is no regular file
	Grace    time.Duration // for which a live pipe is still read once the context has ended

	OnError   func(error)  // a line or a log is lost, and the others go on
	OnWarning func(error)  // nothing is lost
	OnNote    func(string) // at the end, why logs stay open
}

// ErrDestinationFailed, as the cause of a context's end, says that nothing more can be saved, so that no grace is given.
var ErrDestinationFailed = errors.New("the folder takes no more")

// Run records a writer's lines until they end or the context does, and then until they are saved.
// A nil destination stands for Options.Cluster. Its error leaves out those that OnError was told of.
func Run(ctx context.Context, to uplink.Destination, options recorder.Options, w Writer) error {
	var (
		in   = newInput(w.Lines)
		acks = startAcks(w.Replies)
		f    = &feeder{in: in, acks: acks, live: !w.Complete && !in.is(0), turn: make(chan struct{}, 1), logs: map[logName]*fedLog{}, torn: map[string]uint64{}}
		err  error
	)
	if options.ExactDecimals {
		in.WithExactDecimals()
	}
	refused, refuse := context.WithCancelCause(context.Background()) // by the first error in a complete input
	defer refuse(nil)
	if f.live {
		f.host = newDialogue(os.Getenv(envHostClock), os.Getenv(envHostClockKind), os.Getenv(envHostTime), acks)
	}
	f.warn = func(err error) {
		if f.host != nil {
			f.host.tellLoss(err)
		}
		w.OnError(withLine(err))
	}
	f.tags = options.Tags
	f.registration.isOn, f.registration.warn = options.Registry != nil, f.warn
	kind := pump.Complete
	if f.live {
		kind = pump.Live
	}
	options.OnSaved, options.CatchUp = acks.add, f.catchUp
	options.OnError = func(err error) {
		if failure, ok := errors.AsType[*recorder.Error](err); ok && failure.Recovered {
			w.OnWarning(err)
		} else if f.live || isBeyondMending(err) {
			f.warn(err)
		} else {
			refuse(err)
		}
	}
	var tally string
	if f.host != nil {
		tally = os.Getenv(envHostTally)
	}
	if f.rec, in.tally, err = hook.OpenTallied(kind, tally, to, options); err != nil {
		return errors.Join(err, acks.close())
	}
	defer in.tally.Close()
	in.rec = f.rec
	defer in.watch()()
	if f.host != nil {
		hook.SetRelay(f.rec, pump.Relay{AskForCheck: acks.askForCheck})
	} else {
		hook.SetRelay(f.rec, pump.Relay{Buffered: in.buffered})
	}
	stopWarning := warnWhileStuck(f.rec, acks, w.OnWarning)

	// A service's stop signals the pipe's writer too, whose last lines are still to come.
	reading, stopReading := ctx, func() {}
	if f.live && in.is(fs.ModeNamedPipe, fs.ModeSocket) {
		reading, stopReading = outlast(ctx, w.Grace)
	}
	defer stopReading()
	// The reader may be stuck in a read for good, so nothing waits for it.
	untilStopped := func(run func() error) (err error) {
		read := make(chan error, 1)
		go func() { read <- run() }()
		select {
		case err = <-read:
		case <-refused.Done():
		case <-reading.Done():
		}
		return cmp.Or(err, context.Cause(refused), reading.Err())
	}
	defer f.held.discard()
	if f.live {
		defer in.showReading()()
	}
	if err = untilStopped(f.run); err == nil {
		hook.NoteInputRead(f.rec)
		hook.SetUnrepeatable(f.rec, false)
	}
	if f.parted.Load() {
		var stop func()
		ctx, stop = whileHostWaits(ctx, w.Replies)
		defer stop()
	}
	saving, stopSaving := outlast(ctx, savingGrace)
	defer stopSaving()

	flush := func() error { return cmp.Or(unreported(f.rec.Flush(saving)), context.Cause(refused)) }
	if err == nil && f.held.any.Load() {
		if err = flush(); err == nil {
			err = untilStopped(f.release)
		}
	}
	if err == nil && !f.live {
		// Closing says that the logs are complete, so first see that no line is refused.
		if err = flush(); err == nil {
			err = f.closeAll()
		}
	}
	if f.live {
		err = cmp.Or(err, f.endLive(saving))
	}
	if f.host != nil && !f.parted.Load() && (!f.ended.Load() || in.tally.Short()) || hook.HoldsUpInput(f.rec) || in.hasStalled() {
		hook.Bereave(f.rec)
	}
	f.stopping.Store(true)
	stopErr := unreported(f.rec.Stop(saving))
	stopWarning()
	if late := context.Cause(refused); late != nil {
		err, stopErr = errors.Join(withLine(late), stopErr), late // perhaps found late, but about an earlier line
	} else {
		err = cmp.Or(err, stopErr)
	}
	if errors.As(err, new(*lines.Error)) && stopErr == nil && acks.count.Load() > 0 {
		err = fmt.Errorf("%w; the lines before it are saved, and their logs stay unclosed until a later record continues them", err)
	}
	if err == nil {
		for _, note := range f.whyOpen() {
			w.OnNote(note)
		}
	}
	return errors.Join(err, acks.close())
}

// isBeyondMending reports whether no correction of a log's lines would mend an error. It costs only that log, on any input.
func isBeyondMending(err error) bool {
	return errors.Is(err, recorder.ErrExpired) || errors.Is(err, recorder.ErrErased) || errors.Is(err, wire.ErrDenied)
}

// unreported leaves out of a recorder's errors those that OnError was told of.
func unreported(err error) (rest error) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok && errors.As(err, new(*recorder.Error)) {
		for _, part := range joined.Unwrap() {
			rest = errors.Join(rest, unreported(part))
		}
	} else if !errors.As(err, new(*recorder.Error)) {
		rest = err
	}
	return rest
}

// outlast returns a context that ends some time after another, or at once if nothing more can be saved.
func outlast(ctx context.Context, by time.Duration) (context.Context, func()) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), ErrDestinationFailed) {
			by = 0
		}
		time.AfterFunc(by, cancel)
	})
	return later, func() { stop(); cancel() }
}

func withLine(err error) error {
	if failure := new(recorder.Error); errors.As(err, &failure) && failure.Tag != 0 {
		return &lines.Error{Line: failure.Tag, Cause: failure}
	}
	return err
}

// warnWhileStuck says why, whenever lines have waited some seconds in vain, and when the spool's disk fails.
func warnWhileStuck(rec *recorder.Recorder, acks *ackPrinter, warn func(error)) (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		troubled, began := false, time.Now()
		for printed, waiting, pause := uint64(0), false, 2*time.Second; ; {
			select {
			case <-done:
				return
			case <-time.After(pause):
			}
			stats, now := rec.Stats(), acks.count.Load()
			if waiting && now == printed && stats.Trouble != nil {
				warn(fmt.Errorf("nothing is being saved, still trying: %w", stats.Trouble))
				pause = min(2*pause, time.Minute)
			}
			if errors.Is(stats.SpoolTrouble, spool.ErrSilent) && time.Since(began) < busyDiskTime {
				stats.SpoolTrouble = nil
			}
			if stats.SpoolTrouble != nil && !troubled {
				warn(stats.SpoolTrouble)
			}
			printed, waiting, troubled = now, stats.SpoolBytes > 0, stats.SpoolTrouble != nil
		}
	})
	return func() { close(done); running.Wait() }
}
