package pump

import (
	"cmp"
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
	if c.writers, c.requests = append(c.writers, w), append(c.requests, request); len(c.writers) >= p.callSize {
		send()
	}
	return true
}

// sendCalls makes the call as a job, and has the pump take each answer. Logs
// whose answer is to retry are listed again after a pause.
// A request that can never succeed fails its log.
func sendCalls[Request, Answer any](p *pump, c *calls[Request], call func([]Request) []uplink.Result[Answer], take func(*writer, *Request, *Answer) (retry bool)) {
	writers, requests := c.writers, c.requests
	if *c = (calls[Request]{}); len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		began := time.Now()
		answers := call(requests)
		took := time.Since(began)
		p.post(func() {
			var again []*writer
			for i, w := range writers {
				switch err := answers[i].Err; {
				case err != nil:
					p.refused(w, err)
				case take(w, &requests[i], &answers[i].Answer):
					again = append(again, w)
				}
			}
			p.calls, p.hurry = p.calls-1, true
			p.sizeCalls(len(writers), len(again), took)
			p.resumeLater(again)
		})
	})
}

const (
	// slowCall is half of what a node allows its peers for their part in a call.
	slowCall = 4 * time.Second
	// leastCallSize keeps a few logs whose nodes are down from taking up all the calls.
	leastCallSize = 64
)

// sizeCalls halves calls that time out for all their logs, since those may be too many, and doubles them once they are quick again.
func (p *pump) sizeCalls(logs, failed int, took time.Duration) {
	if failed == logs && took > slowCall && logs > leastCallSize {
		p.callSize = min(p.callSize, max(logs/2, leastCallSize))
	} else if failed < logs && took < slowCall/2 {
		p.callSize = min(2*p.callSize, protocol.MaxBatch)
	}
}

// refused fails a run that the nodes won't open or hear of, and gives up if they won't hear of that either.
func (p *pump) refused(w *writer, err error) {
	switch {
	case w.herald != nil:
		p.handBack(w)
	case w.state.hasFailed():
		p.finish(w)
	default:
		p.fail(w, w.errorAt(0, 0, err))
	}
}

func (p *pump) resumeLater(writers []*writer) {
	if len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		_ = wait.For(p.ctx, 2*uplink.RetryDelay)
		p.post(func() {
			for _, w := range writers {
				p.resume(w)
			}
		})
	})
}

// maxWaits is how often a run asks again while the one before it is open. In a
// move that one is about to close, and records that needn't be moved are cheaper to read.
const maxWaits = 3

// handBack lets the run go first that has announced this one.
func (p *pump) handBack(w *writer) {
	p.resume(w.herald)
	w.herald, w.claimed, w.busy = nil, true, true
}

// announce has the next run claim the log before this one closes. Otherwise the
// log would read as complete while the host is already giving it more.
func (p *pump) announce(w *writer) {
	w.busy, w.next.herald, p.hurry = true, w, true
	w.next.follows, w.next.atEnd = w.epoch, w.wrote && w.end > w.found
	p.resume(w.next)
}

// date settles the epoch that a run asks for, and reports false if the nodes have yet to tell the time.
func (p *pump) date(w *writer) bool {
	_, correction, set := p.link.Clock.Read()
	if !set { // a recovered run has its epoch, but overtakenBy needs the present too
		return false
	} else if p.keepDate(w); w.hostTime {
		w.ask(protocol.EpochPlus(w.epoch, correction))
		w.hostTime = false
	}
	if w.opening = cmp.Or(w.opening, w.epoch); w.epoch <= w.follows {
		w.ask(protocol.NextEpoch(w.follows))
	}
	return true
}

// keepDate corrects the spool's epoch of a run that our host opened before the nodes
// had told the time. The next recorder's clock may be wrong by another amount.
func (p *pump) keepDate(w *writer) {
	if !w.hostTime || w.recovered {
		return
	}
	if _, correction, set := p.link.Clock.Read(); set {
		l := w.log
		l.mu.Lock()
		defer l.mu.Unlock()
		l.queue.SetWord(wordEpoch, protocol.EpochPlus(w.epoch, correction))
		l.setFlag(flagHostTime, false)
	}
}

// ask changes the epoch that a run asks for. One of the first release stays known as such.
func (w *writer) ask(epoch uint64) {
	if history.RoundedIn(w.epoch) {
		epoch = history.RoundedEpoch(epoch)
	}
	w.epoch = epoch
}

// epochAfter returns an epoch for a run that begins now, and has to follow another whatever the clock says.
func (p *pump) epochAfter(other uint64) uint64 {
	if epoch := protocol.EpochAt(p.link.Clock.Now()); epoch > other {
		return epoch
	}
	return protocol.NextEpoch(other)
}

// based reports whether the run has had its base, perhaps under a recorder that has died.
func (w *writer) based() bool { return w.log.recall(wordOffset) > 0 }

func (r *round) open(w *writer, n *news) bool {
	if !w.based() && !r.date(w) {
		return false
	}
	opening := protocol.Opening{
		Log: w.log.id, Epoch: w.epoch, Tag: w.tag, Began: w.opening, Members: n.members, Revised: uint64(n.roster),
		First: n.first, Overtaken: w.overtaken, Based: w.based(), Follows: w.follows * bit(w.atEnd && !w.standsIn),
		Undated: w.recovered && !w.based() && w.log.recall(wordFlags)&flagHostTime != 0,
	}
	if w.told.roster = n.roster; !w.asked { // a node may keep the first try's session, which only a declaration outranks
		w.asked, w.told.life = true, w.life()
	}
	unvouched := bit(w.recovered)
	return r.openings[unvouched].add(r.pump, w, opening, func() { r.sendOpenings(unvouched) })
}

func (r *round) sendOpenings(unvouched uint64) {
	p, session := r.pump, r.session
	if unvouched == 1 {
		session = protocol.Session{}
	}
	sendCalls(p, &r.openings[unvouched], func(logs []protocol.Opening) []uplink.Result[protocol.Opened] {
		return p.link.Open(p.ctx, protocol.OpenRequest{Session: session, Logs: logs})
	}, p.opened)
}

func (p *pump) opened(w *writer, asked *protocol.Opening, answer *protocol.Opened) (retry bool) {
	switch later := answer.Outcome.Later; {
	case later != 0 && !asked.Overtaken && w.overtakenBy(later, p.link.Clock):
		w.overtaken = true
	case later != 0:
		w.ask(p.epochAfter(later))
		w.overtaken = false
	case answer.Outcome.Retry != "":
		return true
	case w.herald != nil:
		w.epoch = answer.Epoch
		p.handBack(w)
		return false
	case answer.Unended && !w.recovered && w.waits < maxWaits:
		w.waits++
		return true
	case !w.begin(asked, answer):
		return true
	}
	p.resume(w)
	return false
}

// overtakenBy reports whether another run began while this one's opening was on its
// way. One from the future only shows a wrong clock. A host that goes on counting
// records is the log's latest writer in any case.
func (w *writer) overtakenBy(epoch uint64, clock *uplink.Clock) bool {
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	counting := w.log.ending == going && (w.log.counted || w.log.last == 0)
	present := protocol.EpochAt(clock.Now())
	if !w.recovered { // the clock may have been corrected meanwhile
		present = min(present, protocol.EpochPlus(w.epoch, time.Since(w.began)+time.Microsecond))
	}
	return !counting && epoch < present
}

// begin starts the run from its tail, and reports false if the answer won't do.
func (w *writer) begin(asked *protocol.Opening, opened *protocol.Opened) bool {
	w.epoch, w.base, w.after, w.found, w.unended = opened.Epoch, opened.Base, opened.After, opened.End, opened.Unended
	w.told.numbered, w.told.based = asked.First > 0, opened.After == 0 && opened.Base.Pos == 0
	if w.basedFor = asked.First; asked.Based {
		w.basedFor = 0 // nothing tells any more
		w.after = history.Pos(w.log.recall(wordOffset) - 1)
		passed := w.log.recall(wordPassed)
		if opened.Partial && (w.after != opened.After || (passed > 0 && opened.Tail.Pos < w.position(passed))) {
			return false // its last records are on nodes that are out of reach
		}
	} else if w.based() { // another recorder is sending it too, and has been quicker
		return false
	}
	if w.resume(opened.Tail) != nil {
		return false
	}
	if w.chain = opened.Tail.Chain; opened.Tail.Pos == 0 {
		w.chain = history.ChainStart(w.log.id.Room, w.log.id.Replica)
	}
	if opened.Tail.Pos > opened.Base.Pos {
		w.resumed, w.end, w.wrote = opened.Tail.Pos, opened.Tail.Pos, true
	}
	if !w.recovered {
		w.log.recorder.doubts.inherit(w.log)
	}
	w.state = w.state.placed()
	if w.told.based {
		w.rememberBase()
	}
	return true
}

// declaration is a claim, and what the nodes will have heard by it.
type declaration struct {
	protocol.LogClaim
	told told
}

// declare tells the nodes all the news, and anything else that a claim says.
func (r *round) declare(w *writer, n *news, c protocol.Claim) bool {
	t := w.telling(n)
	c.Epoch, c.Tag, c.Base, c.After, c.Restored = w.epoch, w.tag, w.base, w.after, w.restored
	c.Numbered, c.Rivalled, c.Lasted, c.Late = t.numbered, t.rivalled, n.given, w.overtaken
	if t.life > 0 { // the nodes may have lost all that they had of the run
		c.Session, c.Adopted, c.Began, c.End = r.session, uint64(t.life), w.opening, max(c.End, w.end)
	}
	if len(n.members) > 0 && (t.roster > w.told.roster || t.life > w.told.life) {
		c.Members, c.Revised = n.members, uint64(n.roster)
	}
	return r.declarations.add(r.pump, w, declaration{protocol.LogClaim{Log: w.log.id, Claim: c}, t}, r.sendDeclarations)
}

func (r *round) sendDeclarations() {
	p := r.pump
	sendCalls(p, &r.declarations, func(declarations []declaration) []uplink.Result[protocol.Outcome] {
		var request protocol.DeclareRequest
		for i := range declarations {
			request.Logs = append(request.Logs, declarations[i].LogClaim)
		}
		return p.link.Declare(p.ctx, request)
	}, p.declared)
}

func (p *pump) declared(w *writer, asked *declaration, answer *protocol.Outcome) (retry bool) {
	if !answer.Done() {
		return true
	}
	if asked.told.rivalled && !w.told.rivalled {
		p.report(w.errorAt(0, 0, ErrFenced))
	}
	if !w.state.unplaced() {
		w.rememberBase()
	}
	w.told, w.end, w.closed = asked.told, max(w.end, asked.Claim.End), asked.Claim.Closed
	switch c := &asked.Claim; {
	case c.Drained && c.Session == p.session:
		p.inherit(w, c.End)
	case c.Closed || c.Abandoned:
		p.woundUp(w)
	default:
		p.resume(w)
	}
	return false
}
