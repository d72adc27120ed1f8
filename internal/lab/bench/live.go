package bench

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
)

// liveDriver offers a load record by record, to the target's own senders.
type liveDriver struct {
	load    *load
	senders []Sender
	players []*player
}

func (d *liveDriver) open(start time.Time, places [][]logPlace, _ io.Writer) error {
	l := d.load
	for range places {
		sender, err := l.target.NewSender()
		if err != nil {
			return err
		}
		d.senders = append(d.senders, sender)
	}
	for i, mine := range places {
		for _, place := range mine {
			t := l.tracks[place.room]
			log, err := d.senders[i].Log(t.logName(place.replica), t.room.Replicas())
			if err != nil {
				return err
			}
			t.logs[place.replica].Log = log
		}
	}
	for range l.Workers {
		d.players = append(d.players, newPlayer(l, start))
	}
	for i, t := range l.tracks {
		p := d.players[i%len(d.players)]
		p.tracks = append(p.tracks, t)
	}
	return inParallel(l.Workers, len(d.players), func(i int) error { d.players[i].prepare(); return nil })
}

func (d *liveDriver) play(generating context.Context) error {
	group, ctx := errgroup.WithContext(generating)
	for _, p := range d.players {
		group.Go(func() error { return p.play(ctx) })
	}
	if err := group.Wait(); generating.Err() == nil {
		return err
	}
	return nil
}

func (d *liveDriver) close(ctx context.Context) error { return closeSenders(ctx, d.senders) }
