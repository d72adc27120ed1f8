package recorder

import (
	"context"
	"fmt"
	"slices"
)

// barrier waits for everything that was accepted before it was raised.
type barrier struct {
	ctx    context.Context
	flush  bool // the host waits, so rounds don't, and recovered logs count too
	waits  []wait
	passed chan struct{}
}

type wait struct {
	writer *writer
	news   news
}

// settle waits until all that was accepted before the call is saved or declared
// lost. Its cost grows with the logs that have work left, not with idle ones.
func (p *pump) settle(ctx context.Context, flush bool) error {
	b := &barrier{ctx: ctx, flush: flush, passed: make(chan struct{})}
	p.post(func() { p.raise(b) })
	select {
	case <-b.passed:
		return nil
	case <-ctx.Done():
	case <-p.ctx.Done():
	}
	if ctx.Err() == nil {
		return ErrClosed
	}
	if trouble := p.link.Trouble(); trouble != nil {
		return fmt.Errorf("%w, with records still in the spool: %w", ctx.Err(), trouble)
	}
	return ctx.Err()
}

func (p *pump) raise(b *barrier) {
	p.gather()
	for w := range p.unsettled {
		if b.flush || !w.recovered {
			b.waits = append(b.waits, wait{w, w.log.look()})
		}
	}
	p.barriers = append(p.barriers, b)
}

func (p *pump) flushing() bool {
	return slices.ContainsFunc(p.barriers, func(b *barrier) bool { return b.flush })
}

func (p *pump) passBarriers() {
	p.barriers = slices.DeleteFunc(p.barriers, func(b *barrier) bool {
		for len(b.waits) > 0 && b.waits[0].writer.covers(&b.waits[0].news) {
			b.waits = b.waits[1:]
		}
		if len(b.waits) == 0 {
			close(b.passed)
		}
		return len(b.waits) == 0 || b.ctx.Err() != nil
	})
}
