package recorder

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

// calls is what some logs ask in one Open or Declare.
type calls[Request any] struct {
	writers  []*writer
	requests []Request
}

// add reports false if the pump has no room for another call.
func (c *calls[Request]) add(p *pump, w *writer, request Request, send func()) bool {
	if len(c.writers) == 0 {
		if p.calls == maxCalls {
			return false
		}
		p.calls++
	}
	w.busy = true
	if c.writers, c.requests = append(c.writers, w), append(c.requests, request); len(c.writers) == protocol.MaxBatch {
		send()
	}
	return true
}

// sendCalls makes the call as a job, and has the pump take each answer. Logs
// whose answer is to retry are listed again after a pause.
func sendCalls[Request, Answer any](p *pump, c *calls[Request], call func([]Request) []Answer, take func(*writer, *Request, *Answer) (retry bool)) {
	writers, requests := c.writers, c.requests
	if *c = (calls[Request]{}); len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		answers := call(requests)
		p.post(func() {
			var again []*writer
			for i, w := range writers {
				if take(w, &requests[i], &answers[i]) {
					again = append(again, w)
				}
			}
			p.calls, p.hurry = p.calls-1, true
			p.resumeLater(again)
		})
	})
}

func (p *pump) resumeLater(writers []*writer) { p.resumeAfter(2*uplink.RetryDelay, writers) }

func (p *pump) resumeAfter(pause time.Duration, writers []*writer) {
	if len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		_ = wait.For(p.ctx, pause)
		p.post(func() {
			for _, w := range writers {
				p.resume(w)
			}
		})
	})
}

// silence is the session of every run that must not count as alive. Nobody vouches
// for it, so a meek run that finds it there needn't wait to learn that.
var silence = protocol.Session{15: 1}

// unvouched reports whether the run must not count as alive.
func (w *writer) unvouched() bool { return w.recovered || w.disowned }

// follow spares a run the guessing, when the run before it was granted the log.
func (w *writer) follow(before *writer) {
	if before.closed {
		w.closedAt = before.end
	}
	if w.recovered {
		w.epoch = max(w.epoch, before.epoch+1)
	} else {
		w.epoch = protocol.NextEpoch(before.epoch)
	}
}

// awaited reports whether a live run waits for this one, and so will take the
// log from any other writer whatever this one does.
func (w *writer) awaited() bool {
	return w.next != nil && (!w.next.recovered || w.next.awaited())
}

func (r *round) open(w *writer, n *news) bool {
	if w.epoch == 0 {
		w.epoch = protocol.NextEpoch(0)
	}
	w.telling = n.roster
	session := bit(w.unvouched())
	opening := protocol.Opening{Log: w.log.id, Epoch: w.epoch, Members: n.members, Meek: w.meek && !w.awaited()}
	if w.resuming {
		opening.Meek, opening.Resumes = true, w.granted
	}
	return r.openings[session].add(r.pump, w, opening, func() { r.sendOpenings(session) })
}

func (r *round) sendOpenings(unvouched uint64) {
	p, session := r.pump, r.session
	if unvouched == 1 {
		session = silence
	}
	sendCalls(p, &r.openings[unvouched], func(logs []protocol.Opening) []protocol.Opened {
		return p.link.Open(p.ctx, protocol.OpenRequest{Session: session, Logs: logs})
	}, p.opened)
}

func (p *pump) opened(w *writer, asked *protocol.Opening, answer *protocol.Opened) (retry bool) {
	switch later := answer.Outcome.Later; {
	case later != 0 && asked.Meek && !w.awaited() && w.takenUp():
		p.fail(w, w.errorAt(0, 0, ErrFenced))
		return false
	case later != 0 && w.phase == unopened && w.outbids(later):
		w.epoch = protocol.NextEpoch(later)
	case later != 0 && asked.Meek && !w.resuming && w.awaited(): // since it asked
	case later != 0 && !w.resuming:
		p.refused(w, w.errorAt(0, 0, ErrFenced))
		return false
	case later != 0 || (w.resuming && answer.Outcome.Done() && answer.Base.Epoch > w.granted):
		p.fail(w, w.errorAt(0, 0, ErrFenced))
		return false
	case answer.Outcome.Retry != "":
		return true
	case w.phase == unopened && w.begin(answer) != nil:
		return true
	default:
		w.roster = w.telling
	}
	p.resume(w)
	return false
}

// outbids reports whether the run may try again at a higher epoch. A dead
// recorder's run must not fence its successor, nor a fenced one its rival: they ask
// meekly, which a live run refuses at any epoch.
func (w *writer) outbids(later uint64) bool {
	if w.meek || w.resuming {
		return later > w.epoch
	}
	return !w.unvouched()
}

// begin starts the run from the log's tail.
func (w *writer) begin(opened *protocol.Opened) error {
	if err := w.resume(opened.Tail); err != nil {
		return err
	}
	// Two recorders may be granted one dead run at once, and the loser must see that it is taken up.
	w.log.remember(wordEpoch, max(w.epoch, w.log.recall(wordEpoch)))
	// A claim that added nothing may have come between the close and us.
	if w.wasClosed = opened.Closed || (w.closedAt > 0 && w.closedAt == opened.End); w.wasClosed {
		w.closedAt = opened.End
	}
	w.granted, w.meek, w.resuming = w.epoch, false, false
	w.base, w.chain, w.end = opened.Base, opened.Tail.Chain, opened.End
	if w.phase = unbased; opened.Tail.Pos == 0 {
		w.phase, w.chain = writing, history.ChainStart(w.log.id.Room, w.log.id.Replica)
	}
	return nil
}

func (r *round) declare(w *writer, d protocol.Declaration) bool {
	d.Log, d.Epoch = w.log.id, w.epoch
	return r.declarations.add(r.pump, w, d, r.sendDeclarations)
}

func (r *round) sendDeclarations() {
	p := r.pump
	sendCalls(p, &r.declarations, func(logs []protocol.Declaration) []protocol.Outcome {
		return p.link.Declare(p.ctx, protocol.DeclareRequest{Logs: logs})
	}, p.declared)
}

func (p *pump) declared(w *writer, asked *protocol.Declaration, answer *protocol.Outcome) (retry bool) {
	switch {
	case answer.Later != 0:
		p.refused(w, w.errorAt(0, 0, ErrFenced))
	case answer.Retry != "":
		return true
	case asked.Closed:
		w.closed, w.end = true, asked.End
		p.finish(w)
	default:
		w.phase = writing
		w.cover(asked.End, 0)
		p.resume(w)
	}
	return false
}
