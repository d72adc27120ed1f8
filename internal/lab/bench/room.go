package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

// recording is a big room on its way through one sender for each replica.
type recording struct {
	room      *sim.Room
	product   document
	target    Target
	senders   []Sender
	logs      []Log
	witnesses []witness
}

// RecordRoom records a big room as fast as it can, prints what that cost and
// passes the facts to saved. Then it goes on in real time, if the room is to,
// until that or the context ends.
func RecordRoom(ctx context.Context, out Output, big BigRoom, cluster *Cluster, saved func(*Facts) error) (err error) {
	config, err := big.config(time.Now())
	if err != nil {
		return err
	}
	if _, err := cluster.Source.Head(ctx, big.Name); !errors.Is(err, source.ErrNoRoom) {
		return cmp.Or(err, fmt.Errorf("the cluster already has a room %q", big.Name))
	}
	r := recording{target: cluster, product: big.product()}
	if r.room, err = sim.NewRoom(config); err != nil {
		return err
	}
	r.witnesses = newWitnesses(config)
	closeAll := sync.OnceValue(func() error { return r.close(ctx) })
	defer func() { err = cmp.Or(err, closeAll()) }()
	if err := r.open(); err != nil {
		return err
	}

	meter := cluster.Meter()
	storedBefore, err := meter.storedAtRest(ctx)
	if err != nil {
		return err
	}
	start, before := time.Now(), meter.Read()
	ends, err := r.runHistory(ctx, out, big)
	if err != nil {
		return err
	}
	if big.Live == 0 {
		err = closeAll()
	} else {
		err = r.awaitSaved(ctx, ends)
	}
	if err != nil {
		return err
	}
	capture := Capture{Elapsed: time.Since(start), Used: meter.Read().Since(before)}
	for _, end := range ends {
		capture.Records += int64(end)
	}
	facts := gatherFacts(big, config, r.room, r.witnesses)
	out.heading("Room %s (%s): %d events on %d replicas, a state of %s MB, %d faults",
		big.Name, strings.Join(append([]string{big.Shape}, big.With...), ", "), big.Events, big.Replicas, megabytes(facts.StateBytes), len(facts.Splits))
	capture.print(out)
	_, err = printStored(ctx, out, meter, storedBefore, uint64(capture.Records), cluster.Copies())
	if err := errors.Join(err, saved(facts)); err != nil {
		return err
	}
	return r.runLive(ctx)
}

func (r *recording) open() error {
	for replica := range r.room.Replicas() {
		sender, err := r.target.NewSender()
		if err != nil {
			return err
		}
		r.senders, r.logs = append(r.senders, sender), append(r.logs, nil)
		if err := r.openLog(replica); err != nil {
			return err
		}
	}
	return nil
}

func (r *recording) openLog(replica int) (err error) {
	members := r.room.Replicas()
	r.logs[replica], err = r.senders[replica].Log(LogName{Room: r.room.Name(), Replica: members[replica]}, members)
	return err
}

// send appends a record to its log. A restore comes from the server that the replica has moved to.
func (r *recording) send(ctx context.Context, replica int, record *history.Record) error {
	if record.Kind == history.Restore {
		if err := r.move(ctx, replica); err != nil {
			return err
		}
	}
	return r.logs[replica].AppendRecord(record)
}

func (r *recording) move(ctx context.Context, replica int) error {
	next, err := r.target.NewSender()
	if err != nil {
		return err
	}
	old := r.senders[replica]
	r.senders[replica] = next
	if err := old.Close(ctx); err != nil {
		return err
	}
	return r.openLog(replica)
}

// runHistory runs the room up to where it goes live, and returns each log's last position.
func (r *recording) runHistory(ctx context.Context, out Output, big BigRoom) ([]history.Pos, error) {
	running, pause := context.WithCancel(ctx)
	defer pause()
	progress := big.narrator(out)
	err := r.room.Run(running, func(replica int, record *history.Record) error {
		record = r.product.record(record)
		r.witnesses[replica].see(record)
		progress(replica, record.Pos)
		if big.Live > 0 && uint64(record.Pos) == big.Events {
			pause()
		}
		return r.send(ctx, replica, record)
	})
	if errors.Is(err, context.Canceled) {
		err = ctx.Err()
	}
	ends := make([]history.Pos, len(r.witnesses))
	for i := range ends {
		ends[i] = r.witnesses[i].last
	}
	return ends, err
}

// narrator is told of each record, and says when another tenth of the room is done.
func (b BigRoom) narrator(out Output) func(replica int, pos history.Pos) {
	start, step := time.Now(), history.Pos(b.Events/10)
	return func(replica int, pos history.Pos) {
		if replica == 0 && pos%step == 0 {
			fmt.Fprintf(out.Narration, "%4.0f s %10d events recorded\n", time.Since(start).Seconds(), pos)
		}
	}
}

func (r *recording) awaitSaved(ctx context.Context, ends []history.Pos) error {
	for i, log := range r.logs {
		for log.Saved() < ends[i] {
			if err := wait.For(ctx, 10*pollEvery); err != nil {
				return err
			}
		}
	}
	return nil
}

// runLive holds each remaining record back until its time. An interrupt is its ordinary end.
func (r *recording) runLive(ctx context.Context) error {
	err := r.room.Run(ctx, func(replica int, record *history.Record) error {
		if early := time.Until(time.Unix(0, record.Time)); early > 0 {
			if err := wait.For(ctx, early); err != nil {
				return err
			}
		}
		return r.send(ctx, replica, r.product.record(record))
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// close ends the logs cleanly even after an interrupt, so that the room still gets verdicts.
func (r *recording) close(ctx context.Context) error {
	wait := patience
	if ctx.Err() != nil {
		wait = 5 * time.Second
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), wait)
	defer cancel()
	return closeSenders(ctx, r.senders)
}
