package pump

import (
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// round gathers many logs' steps into few calls.
type round struct {
	*pump
	now          time.Time
	shed         shedRound
	reader       *reader
	openings     [2]calls[protocol.Opening] // for each session
	declarations calls[declaration]
	passengers   passengers
	isAside      bool // see aside.go
}

// round starts the next step of each ready log. Those that are shed, or for which there is no room, stay first in line.
func (p *pump) round(isAside bool) {
	p.gather()
	r, ready := round{pump: p, now: time.Now(), reader: newReader(), isAside: isAside}, p.ready
	p.ready, p.asideDue, r.shed = p.spare, time.Time{}, p.beginShedRound(isAside, r.now)
	for _, w := range ready {
		w.listed = false
		if r.isShed(w) || !r.step(w) {
			p.list(w)
		}
		w.isPressed = false
	}
	p.spare = emptied(ready)
	r.sender.ship(r.startRide(), isAside)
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
		return !r.holdsRecords(w) && r.write(w, n.end-max(w.unread, n.start))
	case doTell:
		return r.declare(w, n, protocol.Claim{})
	case doEnd:
		return r.declare(w, n, protocol.Claim{End: s.reach})
	case doClose:
		repeatsOlder := !n.counted && 0 < n.last && n.last < uint64(w.base.Pos) // its end is no word on the later records' run
		return r.declare(w, n, protocol.Claim{End: s.reach, Closed: true, Concludes: n.concludes && !repeatsOlder})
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

func (r *round) write(w *writer, bytes uint64) bool {
	var result uptake
	if w.lane != 0 { // another lane's run of the log may be in the batch, which takes only one of each log
		result = r.sender.offerAlone(w)
	} else {
		result = r.sender.offer(w, bytes, r.reader, r.now)
	}
	if result == nothing {
		return r.step(w)
	}
	w.busy = result == taken
	return w.busy
}
