package pump

import (
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
)

// fail ends a run that can't go on. After a conflict w.unread is past the record at fault.
func (p *pump) fail(w *writer, err *Error) {
	l := w.log
	inGap := errors.Is(err, ErrInGap)
	p.hasten()
	if inGap && err.Pos != w.basedFor && !w.wrote && w.end == 0 {
		w.state, w.rejoin = misplaced, err.Pos
		p.resumeOnceCovered(w)
		return
	}
	defer p.resume(w)
	switch {
	case (inGap || errors.Is(err, ErrConflict)) && (w.recovered || p.recorder.options.Input == Live):
		l.mu.Lock()
		l.setFlag(flagDropping, true)
		l.mu.Unlock()
		w.state = failing
		w.release(w.unread, 0)
	default:
		p.recorder.forget(l)
		l.mu.Lock()
		l.setEnding(stopped)
		l.queue.SetWord(wordClosed, 0)
		last, end := w.position(l.last), l.queue.End()
		l.err, l.intake = err, intake{ending: stopped}
		l.mu.Unlock()
		p.recorder.lost.Add(uint64(last - min(last, max(w.end, w.found, history.Pos(w.offset())))))
		w.state = w.state.broken()
		w.release(end, 0)
	}
	p.report(err)
}

// drop passes over a failed run's entries, and has a new run begin at the first restore.
func (r *round) drop(w *writer, n *news) bool {
	var restore history.Pos
	r.reader.allowance = spool.MaxEntry
	r.reader.scan(w, func(pos history.Pos, e entry) bool {
		if record := &r.reader.record; record.ReadContent(e.content) == nil && record.Kind == history.Restore {
			restore = pos
		} else if pos > max(w.end, w.found) {
			r.recorder.lost.Add(1)
		}
		return restore == 0
	})
	r.reportFlaws(r.reader.takeFlaws())
	w.release(w.unread, 0)
	r.recorder.wakeWaiters()
	switch {
	case restore > 0:
		r.renew(w, restore)
	case w.large: // the rest is for the next round
		w.large, r.hurry = false, true
		return false
	case n.ending != going:
		r.finish(w)
	default:
		r.unsettled.remove(w)
	}
	return true
}

// woundUp goes on with a run whose last word the nodes have heard.
func (p *pump) woundUp(w *writer) {
	switch w.state {
	case misplaced:
		p.renew(w, w.rejoin)
	case failing:
		w.state = dropping
		p.resume(w)
	default:
		p.finish(w)
	}
}

// epochToFollow returns the epoch of a run that takes over from another.
func (p *pump) epochToFollow(w *writer) uint64 {
	if w.recovered {
		return protocol.NextEpoch(w.epoch)
	}
	return p.epochAfter(w.epoch)
}

// renew gives the rest of a numbered run's entries to a new run.
func (p *pump) renew(w *writer, first history.Pos) {
	l := w.log
	w.ask(p.epochToFollow(w))
	l.mu.Lock()
	*w = writer{
		log: l, turn: w.turn, released: w.released,
		claimant: claimant{tag: w.renewedTag(), epoch: w.epoch, began: w.began},
		cursor:   cursor{partition: w.partition, waiting: w.waiting},
	}
	l.first = first
	l.queue.SetWord(wordOffset, 0)
	l.queue.SetWord(wordTag, w.tag)
	l.queue.SetWord(wordEpoch, w.epoch)
	l.setFlag(flagDropping|flagHostTime, false)
	l.mu.Unlock()
	p.hasten()
	p.resume(w)
}

// passExpired notes that expired positions were given, up to a last one. Nothing shows that they were ever saved, so the
// host is told, once for each stretch.
func (p *pump) passExpired(w *writer, err *Error, last history.Pos) {
	if !w.adrift {
		p.report(err)
	}
	w.adrift = last < w.found
}

// flaw is some records that had to be dropped.
type flaw struct {
	*Error
	records uint64
}

func (p *pump) reportFlaws(flaws []flaw) {
	for _, f := range flaws {
		p.recorder.lost.Add(f.records)
		p.report(f.Error)
	}
}

// keptErrors is how many errors wait for Flush one by one. Further ones are only counted.
const keptErrors = 1024

func (p *pump) report(err *Error) {
	p.mu.Lock()
	switch {
	case err.Recovered:
	case len(p.errs) < keptErrors && p.unkept == 0:
		p.errs = append(p.errs, err)
	default:
		p.unkept, p.lastErr = p.unkept+1, err
	}
	p.mu.Unlock()
	if notify := p.recorder.options.OnError; notify != nil {
		notify(err)
	}
}

func (p *pump) takeError() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.errs) > 0:
		err, p.errs = p.errs[0], p.errs[1:]
	case p.unkept > 0:
		err, p.unkept = fmt.Errorf("%d more errors, of which the last is: %w", p.unkept, p.lastErr), 0
	}
	return err
}
