package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// interruptGrace is how long an interrupted `record` goes on saving.
const interruptGrace = 5 * time.Second

func newRecord(app *App) *cobra.Command {
	options := recorder.Options{WaitWhenFull: true}
	var spoolMiB uint32
	cmd := &cobra.Command{
		Use:   "record SOURCE",
		Short: "Save the history lines on standard input",
		Long: `Record reads one JSON line for each event that a replica applied, and prints
{"room":R,"replica":A,"saved":POS} as positions up to POS are acknowledged.

At the end of the input it closes its logs and exits 0, once all is saved. At a
bad line it saves what came before, leaves its logs unclosed, and exits 2. A later
record may continue the logs, and first sends what a killed one left in the spool.`,
		Example: `  splitpoint record --cluster cluster.json < history.jsonl
  echo '{"room":"r1","replica":"a","pos":1,"id":"a:1","parents":[],"payload":{"op":"add","key":"n","n":1},"before":{"n":null},"after":{"n":{"count":1}}}' |
    splitpoint record --local ./capture`,
		Args: cobra.NoArgs,
	}
	from := addSourceFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.Spool, "spool", "", "the `FOLDER` for lines that are not saved yet (default ~/.local/state/splitpoint/spool)")
	flags.Uint32Var(&spoolMiB, "spool-mib", recorder.DefaultSpoolBytes>>20, "stop reading while the spool holds this many `MiB`")
	flags.DurationVar(&options.FlushInterval, "flush-interval", 0, "the least `TIME` between batches (default 75ms, and more with over 400 recorders)")
	flags.Uint64Var(&options.CheckpointInterval, "checkpoint-interval", history.DefaultInterval, "the least `NUMBER` of positions between checkpoints")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.SpoolBytes = int64(spoolMiB) << 20
		return recordTo(cmd.Context(), from, options, app.record)
	}
	return cmd
}

func (app *App) record(ctx context.Context, options recorder.Options) error {
	acks := startAcks(app.Stdout)
	failed := make(chan error, 1)
	options.OnSaved = acks.add
	options.OnError = func(err error) {
		if failure := new(recorder.Error); errors.As(err, &failure) && failure.Recovered {
			fmt.Fprintln(app.Stderr, "warning:", render.Line(err.Error()))
			return
		}
		select {
		case failed <- err:
		default:
		}
	}
	rec, err := recorder.Open(options)
	if err != nil {
		return errors.Join(err, acks.close())
	}
	stopWarning := app.warnWhileStuck(rec, acks)

	// The reader may be stuck in a read for good, so nothing waits for it.
	read := make(chan error, 1)
	go func() { read <- feed(rec, app.Stdin) }()
	select {
	case err = <-read:
	case err = <-failed:
	case <-ctx.Done():
		err = ctx.Err()
	}

	saving, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptGrace, cancel) })()
	end := rec.Stop
	if err == nil {
		// Closing says that the logs are complete, so first see that no line is refused.
		if err = rec.Flush(saving); err == nil {
			end = rec.Close
		}
	}
	endErr := end(saving)
	stopWarning()
	if errors.As(endErr, new(*recorder.Error)) || err == nil {
		err = endErr // found late, but about an earlier line
	}
	if errors.As(err, new(*lines.Error)) && endErr == nil && acks.count.Load() > 0 {
		err = fmt.Errorf("%w; the lines before it are saved, and their logs stay unclosed until a later record continues them", err)
	}
	return errors.Join(withLine(err), acks.close())
}

// feed appends lines to their logs until the input ends.
func feed(rec *recorder.Recorder, in io.Reader) error {
	reader, logs := lines.NewReader(in), map[[2]string]*recorder.Log{}
	for {
		line, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		log := logs[[2]string{line.Room, line.Replica}]
		if log == nil || line.Members != nil {
			if log, err = rec.Log(line.Room, line.Replica, line.Members...); err == nil {
				logs[[2]string{log.Room(), log.Replica()}] = log
			}
		}
		if err == nil && line.Members == nil {
			err = log.AppendTagged(&line.Record, reader.Number())
		}
		if errors.As(err, new(*recorder.Error)) {
			return err
		} else if err != nil {
			return &lines.Error{Line: reader.Number(), Cause: err}
		}
	}
}

func withLine(err error) error {
	if failure := new(recorder.Error); errors.As(err, &failure) && failure.Tag != 0 {
		return &lines.Error{Line: failure.Tag, Cause: failure}
	}
	return err
}

// warnWhileStuck says why, whenever lines have waited some seconds in vain.
func (app *App) warnWhileStuck(rec *recorder.Recorder, acks *ackPrinter) (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for printed, waiting, pause := uint64(0), false, 2*time.Second; ; {
			select {
			case <-done:
				return
			case <-time.After(pause):
			}
			stats, now := rec.Stats(), acks.count.Load()
			if waiting && now == printed && stats.Trouble != nil {
				fmt.Fprintln(app.Stderr, "warning: nothing is being saved, still trying:", render.Line(stats.Trouble.Error()))
				pause = min(2*pause, time.Minute)
			}
			printed, waiting = now, stats.SpoolBytes > 0
		}
	})
	return func() { close(done); running.Wait() }
}

// recordTo runs record with options that name the destination. It gives up if
// a folder fails, since no other node could take its place.
func recordTo(ctx context.Context, to *sourceFlags, options recorder.Options, record func(context.Context, recorder.Options) error) error {
	if options.Cluster = to.cluster; to.local == "" {
		return record(ctx, options)
	}
	writer, err := folder.OpenWriter(ctx, to.local)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(writer.Failed(), cancel)()
	options.Spool, options.Destination = cmp.Or(options.Spool, filepath.Join(to.local, "spool")), uplink.Single(writer.ID(), writer)
	err = record(ctx, options)
	return cmp.Or(context.Cause(writer.Failed()), err)
}
