package pump

import (
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/flow"
	"example.com/splitpoint/internal/send/uplink"
)

// maxCalls is how many openings and declarations the pump has in progress at once.
const maxCalls = 8

// round gathers many logs' steps into few calls.
type round struct {
	*pump
	now          time.Time
	reader       *reader
	batch        *batch
	waited       time.Duration              // by the batch's runs, in all
	openings     [2]calls[protocol.Opening] // for each session
	declarations calls[declaration]
}

// round starts the next step of each ready log. Those for which there is no room stay first in line.
func (p *pump) round() {
	r, ready := round{pump: p, now: time.Now(), reader: newReader()}, p.ready
	p.ready = p.spare
	for _, w := range ready {
		if w.listed = false; !r.step(w) {
			p.list(w)
		}
	}
	p.spare = emptied(ready)
	r.ship()
	r.sendOpenings(0)
	r.sendOpenings(1)
	r.sendDeclarations()
	r.reader.close()
}

// step starts what a run needs next, and reports false if it has to wait for room.
func (r *round) step(w *writer) bool {
	n := w.log.look()
	return r.act(w, &n)
}

func (r *round) act(w *writer, n *news) bool {
	s := w.situation(n)
	switch next(&s) {
	case doOpen:
		return r.open(w, n)
	case doSend:
		return r.write(w, n.end-max(w.unread, n.start))
	case doTell:
		return r.declare(w, n, protocol.Claim{})
	case doEnd:
		return r.declare(w, n, protocol.Claim{End: s.reach})
	case doClose:
		return r.declare(w, n, protocol.Claim{End: s.reach, Closed: true, Concludes: n.concludes})
	case doDrain:
		host, correction, set := r.link.Clock.Read()
		return set && r.declare(w, n, protocol.Claim{End: s.reach, Drained: true, Session: r.session, Adopted: protocol.EpochAt(host.Add(correction))})
	case doUndo:
		return r.declare(w, n, protocol.Claim{Closed: true})
	case doAbandon:
		return r.declare(w, n, protocol.Claim{Abandoned: true})

	case doKeepRun:
		w.rejoin = 0
		return r.act(w, n)
	case doRelease:
		w.release(n.end, n.last)
		return r.act(w, n)
	case doClearDoubt:
		r.recorder.doubts.clear(w.log)
		return r.act(w, n)

	case doAnnounce:
		r.announce(w)
	case doHandBack:
		r.handBack(w)
	case doRenew:
		w.release(w.unread, 0)
		r.renew(w, w.rejoin)
	case doDrop:
		return r.drop(w, n)
	case doFailErased:
		r.fail(w, w.errorAt(0, 0, ErrErased))
	case doFinish:
		r.finish(w)
	case doRest:
		r.unsettled.remove(w)
	case doHold: // it stays among the unsettled
	}
	return true
}

func (r *round) write(w *writer, backlog uint64) bool {
	due := flow.Backlog{Bytes: backlog, Since: w.waiting}
	if r.link.Flow.Hot(due, r.now) || w.halted() || w.late {
		return r.startStream(w)
	}
	maxBytes, ok := r.link.Flow.Allow(due, r.now)
	if !ok {
		return false
	}
	if r.batch == nil {
		r.batch = newBatch()
	}
	unread := w.unread
	r.reader.allowance = 0
	added := r.batch.add(r.reader, w, bytesOfRun+maxBytes)
	if r.reportFlaws(r.reader.takeFlaws()); !added {
		return r.step(w) // it has halted, or met only flawed entries
	}
	w.busy = true
	r.waited += r.now.Sub(w.waiting)
	w.waiting = due.After(w.unread-unread, r.now)
	r.link.Flow.Batched(r.batch.receipts[len(r.batch.receipts)-1].bytes)
	if r.link.Flow.EndsBatch(r.batch.bytes) {
		r.ship()
	}
	return true
}

func (r *round) ship() {
	p, b := r.pump, r.batch
	if r.batch = nil; b == nil || len(b.runs) == 0 {
		return
	}
	left := time.Now()
	p.link.Flow.BatchLeft(r.waited/time.Duration(len(b.runs)), left)
	r.waited = 0
	p.running.Go(func() {
		b.chain()
		err := p.link.Prepare(b.runs).Save(p.ctx, func(outcomes []uplink.Outcome) {
			p.post(func() { p.landed(b, outcomes) })
		})
		if err == nil {
			p.post(func() {
				b.release()
				p.link.Flow.BatchSaved(left)
			})
		}
	})
}

// landed takes in the outcomes of some of a batch's runs.
func (p *pump) landed(b *batch, outcomes []uplink.Outcome) {
	// Logs that had to wait for room have waited long enough.
	p.hurry = p.hurry || p.link.Flow.Full()
	for _, outcome := range outcomes {
		p.land(b.receipts[outcome.Run], outcome)
	}
	p.recorder.wakeWaiters()
}

func (p *pump) land(r receipt, outcome uplink.Outcome) {
	w := r.writer
	p.link.Flow.Batched(-r.bytes)
	if outcome.Err != nil {
		p.fail(w, w.errorAt(0, 0, outcome.Err))
		return
	}
	p.hurry = p.hurry || w.next != nil || w.halted()
	r.succeeded, r.lapsed = outcome.Succeeded, outcome.Lapsed
	p.acknowledge(r)
	if n := w.log.look(); w.covers(&n) && !w.log.doubted.Load() { // as most have, and the next round needn't visit them again
		w.busy = false
		p.unsettled.remove(w)
	} else {
		p.resume(w)
	}
}

func (p *pump) acknowledge(r receipt) {
	w, l := r.writer, r.writer.log
	if !r.succeeded.IsZero() {
		l.mu.Lock()
		l.succeeded, l.rivalled = true, l.rivalled || (l.given > 0 && r.succeeded.Sub(l.writer.began) < l.given)
		l.mu.Unlock()
	}
	if w.restored == 0 {
		w.restored = r.restore
	}
	if w.adrift = w.adrift && r.pos == 0; !r.repeat {
		w.end = max(w.end, r.pos)
		p.reportExpired(w)
	} else if r.pos > 0 {
		delete(p.suspects, w)
	}
	if !r.repeat && r.lapsed >= r.first && r.lapsed > 0 {
		p.recorder.lost.Add(uint64(min(r.lapsed, r.pos) - r.first + 1))
		p.report(w.errorAt(r.first, 0, ErrExpired))
	}
	if w.release(r.offset, uint64(r.pos)-w.offset()); r.pos <= max(l.Saved(), r.lapsed) {
		return
	}
	l.saved.Store(uint64(r.pos))
	l.savedTag.Store(r.lastTag)
	if notify := p.recorder.options.OnSaved; notify != nil && !w.recovered {
		notify(l, r.pos)
	}
}
