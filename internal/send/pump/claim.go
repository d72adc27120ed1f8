package pump

import (
	"cmp"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/send/uplink"
)

// claimant is what a run asks for its place with.
type claimant struct {
	tag       uint64    // random, and its name before it has an epoch
	epoch     uint64    // the one that it asks for, and then the one that it was granted
	began     time.Time // when the host opened the log, unless it is recovered
	opening   uint64    // that moment as an epoch, once the nodes have told the time; zero if it was recovered with its base
	follows   uint64    // the epoch of this recorder's run before it
	herald    *writer   // that run, while it waits for this one to claim the log
	claimed   bool      // it has done so
	atEnd     bool      // that run has gone past all that it found
	hostTime  bool      // the epoch is by the host's clock, which has yet to be compared with the nodes'
	asked     bool      // it has sent an opening
	opensWith opener
	waits     uint8 // how often it has waited for the run before it to end
	// overtaken asks the nodes to place it at its own epoch, even if later runs exist.
	overtaken bool
}

// placing is where the nodes have put a run.
type placing struct {
	base     protocol.Base
	after    history.Pos // its automatic positions follow this one
	basedFor history.Pos // the first position that the nodes knew of when they gave it its base
	found    history.Pos // where the earlier runs ended when it began
	unended  bool        // and they might have had more
	resumed  history.Pos // its last record that was saved before it was recovered
}

// maxWaits is how often a run asks again while the one before it is open. In a
// move that one is about to close, and records that needn't be moved are cheaper to read.
const maxWaits = 3

func (c *claimant) rounding() canon.Rounding { return protocol.RoundingOf(c.epoch, c.tag) }

func (w *writer) mayWait() bool { return !w.recovered && w.waits < maxWaits }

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
	w.bequeathRecall()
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
	w.opening = cmp.Or(w.opening, w.epoch)
	if w.epoch <= w.follows {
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
	if w.cover.AwaitsRow(r.now) { // and then most likely a restore, with which the run needs no tail
		w.busy = true
		r.resumeLater([]*writer{w})
		return true
	}
	if !w.based() && !r.date(w) {
		return false
	}
	opening := protocol.Opening{
		Log: w.log.id, Epoch: w.epoch, Tag: w.tag, Began: w.opening, Members: n.members, Revised: uint64(n.roster),
		First: n.first, Overtaken: w.overtaken, Based: w.based(), Follows: w.follows * bit(w.atEnd && !w.standsIn),
		Undated:  w.recovered && !w.based() && w.log.recall(wordFlags)&flagHostTime != 0,
		Tags:     n.tags.orNone().list,
		Restores: w.tag != 0 && !w.based() && r.reader.beginsWithRestore(w),
	}
	if w.recall.holds(n.first) { // so it fills no gap, and the nodes needn't look for one
		opening.First, opening.Restores = w.recall.end(), false
	}
	if r.rideToOpen(w, n, &opening) {
		return true
	}
	w.noteAsked(n)
	unvouched := bit(w.recovered)
	return r.openings[unvouched].add(r.pump, w, opening, func() { r.sendOpenings(unvouched) })
}

// noteAsked notes what the nodes may have heard by an opening.
func (w *writer) noteAsked(n *news) {
	if len(n.relistings) == 0 { // only a declaration can carry them
		w.told.roster = n.roster
	}
	w.told.tags = n.tags.orNone().revision
	if !w.asked { // a node may keep the first try's session, which only a declaration outranks
		w.asked, w.told.life = true, w.life()
	}
}

func (r *round) sendOpenings(unvouched uint64) {
	p, session := r.pump, r.session
	if unvouched == 1 {
		session = protocol.Session{}
	}
	var waiting []uint64
	for _, w := range r.openings[unvouched].writers {
		asksAgain := w.herald != nil || w.mayWait()
		if asksAgain && !w.recovered { // a recovered run's tag may be another's too
			waiting = append(waiting, w.tag)
		}
	}
	sendCalls(p, &r.openings[unvouched], func(logs []protocol.Opening) []uplink.Result[protocol.Opened] {
		return p.link.Open(p.ctx, protocol.OpenRequest{Session: session, Logs: logs, Waiting: waiting})
	}, p.opened)
}

func (p *pump) opened(w *writer, asked *protocol.Opening, answer *protocol.Opened) (retry bool) {
	if answer.Outcome.Done() {
		w.noteOnNodes()
	}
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
	case answer.Unended && w.mayWait():
		w.waits++
		return true
	case !w.begin(w.keepBase(asked, answer)):
		return true
	}
	p.resume(w)
	return false
}

// overtakenBy reports whether another run began while this one's opening was on its
// way. One from the future only shows a wrong clock. A host that goes on counting
// records is the log's latest writer in any case, once we have caught up with what it did at that time.
func (w *writer) overtakenBy(epoch uint64, clock *uplink.Clock) bool {
	w.log.mu.Lock()
	defer w.log.mu.Unlock()
	counting := w.log.ending == going && (w.log.counted || w.log.last == 0)
	now := clock.Now()
	counting = counting && epoch < protocol.EpochAt(now.Add(-w.log.recorder.hostAge()))
	present := protocol.EpochAt(now)
	if !w.recovered { // the clock may have been corrected meanwhile
		present = min(present, protocol.EpochPlus(w.epoch, time.Since(w.began)+time.Microsecond))
	}
	return !counting && epoch < present
}

// begin starts the run from its tail, and reports false if the answer won't do.
func (w *writer) begin(asked *protocol.Opening, opened *protocol.Opened) bool {
	w.epoch, w.base, w.after, w.found, w.unended = opened.Epoch, opened.Base, opened.After, opened.End, opened.Unended
	w.told.numbered, w.told.based = asked.First > 0, opened.After == 0 && opened.Base.Pos == 0
	w.basedFor = asked.First
	if asked.Based {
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
	w.chain = opened.Tail.Chain
	if opened.Tail.Pos == 0 {
		w.chain = history.ChainStart(w.log.id.Room, w.log.id.Replica)
	}
	if opened.Tail.Pos > opened.Base.Pos {
		w.resumed, w.end, w.wrote = opened.Tail.Pos, opened.Tail.Pos, true
	} else {
		w.lacksTail = asked.NeedsNoTail(opened.End)
	}
	if !w.recovered {
		w.log.recorder.doubts.inherit(w.log)
	}
	w.beginRecall()
	w.state, w.riding = w.state.placed(), riding{}
	if w.told.based {
		w.rememberBase()
	}
	return true
}
