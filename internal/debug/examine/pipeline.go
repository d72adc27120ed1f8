package examine

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// recordsInFlight bounds the memory of the windows that are examined at once.
	recordsInFlight = 1 << 17
	// batchRecords is how much a long run hands to one goroutine. Woken for each
	// window, the aligner would find its cuts gone from the cache every time.
	batchRecords = 1 << 12
)

// batch is neighbouring windows, which are examined in turn.
type batch struct {
	windows []*window
	records int64
	done    chan error
}

func (b *batch) examine() (err error) {
	for i := 0; i < len(b.windows) && err == nil; i++ {
		err = b.windows[i].examine()
	}
	return err
}

// pipeline examines w and the aligner's further windows in parallel, and hands their results to take in order.
func (s *Stretch) pipeline(ctx context.Context, a *aligner, w *window, take func(*Result) error) error {
	group, ctx := errgroup.WithContext(ctx)
	inFlight := int64(min(recordsInFlight, cmp.Or(s.MaxRecords, recordsInFlight)))
	room, batches := semaphore.NewWeighted(inFlight), make(chan *batch, 64*runtime.GOMAXPROCS(0))
	start := func(b *batch) error {
		if b.records, b.done = min(b.records, inFlight), make(chan error, 1); b.windows[0].stowed != nil {
			b.records = inFlight // it asks the ledger what is damaged
		}
		if err := room.Acquire(ctx, b.records); err != nil {
			return err
		}
		select {
		case batches <- b:
			go func() { b.done <- b.examine() }()
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	group.Go(func() error {
		defer close(batches)
		defer s.Pace.leave(s)
		r := &relay{aligner: a, cores: runtime.GOMAXPROCS(0)}
		defer r.running.Wait()
		return s.gather(r, w, inFlight, start)
	})
	group.Go(func() error {
		for b := range batches {
			if err := <-b.done; err != nil {
				return err
			}
			for _, w := range b.windows {
				if err := take(w.Result); err != nil {
					return err
				}
				w.recycle()
			}
			room.Release(b.records)
		}
		return nil
	})
	return group.Wait()
}

// gather puts windows in batches, which start small so that a short run has every core. A wide window goes alone.
func (s *Stretch) gather(r *relay, w *window, inFlight int64, start func(*batch) error) (err error) {
	var b batch
	var gathered int64
	flush := func() error {
		full := b
		if gathered, b = gathered+b.records, (batch{}); len(full.windows) == 0 {
			return nil
		}
		return start(&full)
	}
	for {
		if w.stowed != nil {
			if err := flush(); err != nil {
				return err
			}
		}
		s.Pace.advance(s, len(w.items[0]))
		b.windows, b.records = append(b.windows, w), b.records+int64(len(w.items[0])+len(w.items[1]))
		if w.Final || w.stowed != nil || b.records > min(gathered/64, inFlight/16, batchRecords) {
			if err := flush(); err != nil || w.Final {
				return err
			}
		}
		if w, err = r.next(); err != nil {
			return err
		} else if w.Ragged && s.SkipRagged {
			return flush()
		}
	}
}
