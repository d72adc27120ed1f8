package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/sim"
)

// With --ahead there are no recorders. Logs are opened and traffic is packed before the start, in about 220
// MB of memory for each second of the peak. A sender has one shipment under way, and only a Backdrop's joins two.

// leastStock is how little of the traffic may be left, by the rooms' clock, before more is packed.
const leastStock = 10 * time.Second

// packedDriver offers a load from shipments that are made ahead.
type packedDriver struct {
	load    *load
	packer  packer
	window  int
	stock   chan *packedStretch // is closed once the traffic's end is packed
	packed  bool
	joiners joiners
}

func (d *packedDriver) open(start time.Time, places [][]logPlace, narration io.Writer) error {
	l := d.load
	target, ok := l.target.(PackedTarget)
	if !ok {
		return errors.New("the target takes no packs that are made ahead")
	}
	p := &d.packer
	*p = packer{tracks: l.tracks, queues: make([][sim.MaxReplicas]logQueue, len(l.tracks)), workers: l.Workers, start: start.UnixNano(), isDoubted: l.isDoubted}
	p.interval, d.window = target.Pace(len(places), cmp.Or(l.Rate, peakRate))
	if l.joins {
		p.speedAt = l.speedAt
	}
	for i, mine := range places {
		if err := d.addSender(target, mine, float64(i+1)/float64(len(places))); err != nil {
			return err
		}
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	if err := d.eachSender(func(s *packingSender) error { return s.Open(ctx) }); err != nil {
		return fmt.Errorf("opening the logs: %w", err)
	}
	fmt.Fprintf(narration, "opened %d logs in %.1f s; packing %v of traffic\n", l.logs, time.Since(began).Seconds(), l.Ahead)
	d.stock = make(chan *packedStretch, 1+l.Ahead/p.length())
	return d.restock(l.ctx, cap(d.stock))
}

func (d *packedDriver) addSender(target PackedTarget, places []logPlace, phase float64) (err error) {
	s := &packingSender{phase: phase, sampler: newSampler(d.load.Traffic)}
	var logs []PackedLog
	for _, place := range places {
		t := d.load.tracks[place.room]
		logs = append(logs, PackedLog{t.logName(place.replica), t.room.Replicas()})
		s.logs, s.queues = append(s.logs, &t.logs[place.replica]), append(s.queues, &d.packer.queues[place.room][place.replica])
	}
	s.Shipper, err = target.NewShipper(logs)
	if err == nil {
		d.packer.senders = append(d.packer.senders, s)
	}
	return err
}

func (d *packedDriver) eachSender(do func(*packingSender) error) error {
	const together = 16 // more calls about hundreds of logs would only time out
	return inParallel(together, len(d.packer.senders), func(i int) error { return do(d.packer.senders[i]) })
}

func (d *packedDriver) restock(ctx context.Context, stretches int) error {
	for len(d.stock) < stretches && !d.packed && ctx.Err() == nil {
		s, err := d.packer.next()
		if err != nil {
			return err
		}
		d.stock <- s
		if ends := d.load.ends; ends > 0 && d.packer.made >= ends {
			d.packed = true
			close(d.stock)
		}
	}
	return nil
}

// play ends once every sender has sent the same stretches, so that their tallies hold.
func (d *packedDriver) play(generating context.Context) error {
	group, sending := errgroup.WithContext(d.load.ctx)
	generating, halt := context.WithCancel(generating)
	defer halt()
	defer context.AfterFunc(sending, halt)()
	group.Go(func() error {
		for wait.For(generating, 5*pollEvery) == nil {
			if err := d.restock(generating, min(cap(d.stock), 1+int(leastStock/d.packer.length()))); err != nil {
				return err
			}
		}
		return nil
	})
	// A sender may get so many stretches ahead of the slowest. Flat out, nothing else keeps a room's replicas together.
	lead := 4
	if d.load.Rate == 0 {
		lead = 1
	} else if d.load.joins {
		lead = 1 + int(longestJoin/d.packer.length())
	}
	d.joiners = newJoiners()
	lanes := make([]chan []round, len(d.packer.senders))
	for i := range lanes {
		lanes[i] = make(chan []round, lead)
		group.Go(func() error { return d.send(sending, lanes[i]) })
	}
	d.deal(generating, sending, lanes)
	halt()
	for _, lane := range lanes {
		close(lane)
	}
	return group.Wait()
}

// deal hands each stretch to all the senders.
func (d *packedDriver) deal(generating, sending context.Context, lanes []chan []round) {
	for generating.Err() == nil {
		var s *packedStretch
		ranOut := len(d.stock) == 0
		select {
		case s = <-d.stock:
		case <-generating.Done():
		}
		if s == nil {
			return
		}
		if ranOut {
			d.load.counts.stockouts.Add(1)
		}
		for i, lane := range lanes {
			select {
			case lane <- s.rounds[i]:
			case <-sending.Done():
				return
			}
		}
		for room, t := range d.load.tracks {
			for replica, tally := range s.tallies[room] {
				t.logs[replica].tally = tally
			}
		}
	}
}

// savedRounds counts a sender's shipments up to the first that isn't saved.
type savedRounds struct{ atomic.Uint64 }

func (s *savedRounds) Saved() history.Pos { return history.Pos(s.Load()) }

// send sends one sender's shipments, each at its time.
func (d *packedDriver) send(ctx context.Context, lane <-chan []round) error {
	l := d.load
	flights, ctx := errgroup.WithContext(ctx)
	flights.SetLimit(d.window)
	saved, count := new(savedRounds), history.Pos(0)
	latest := make(chan struct{}) // is closed once the last shipment and all before it are saved
	close(latest)
	queue := roundQueue{lane: lane}
	for r, ok := queue.next(); ok; r, ok = queue.next() {
		err := wait.For(ctx, l.timer.due(r.due)-l.timer.now())
		if err == nil && l.joins {
			<-latest
			var waited time.Duration
			r, waited, err = d.joiners.join(r, queue.overdue(func(r *round) bool { return l.timer.due(r.due) <= l.timer.now() }))
			l.counts.joinWaits.Add(int64(waited))
		}
		if err != nil {
			return errors.Join(flights.Wait(), err)
		}
		count++
		for _, s := range r.samples {
			s.log, s.pos, s.due = saved, count, l.timer.due(s.due)
			l.timer.add(s)
		}
		earlier, landed := latest, make(chan struct{})
		latest = landed
		flights.Go(func() error {
			defer close(landed)
			toAll, err := r.shipment.Send(ctx)
			if err != nil {
				return err
			}
			l.counts.shipments.Add(1)
			if !toAll {
				l.counts.short.Add(1)
			}
			<-earlier
			saved.Add(1)
			return nil
		})
	}
	return flights.Wait()
}

func (d *packedDriver) close(ctx context.Context) error {
	d.stock = nil // the read-back needs the memory
	return d.eachSender(func(s *packingSender) error {
		ends := make([]history.Pos, len(s.logs))
		for i, log := range s.logs {
			ends[i] = history.Pos(log.tally.Records)
		}
		return s.Close(ctx, ends)
	})
}
