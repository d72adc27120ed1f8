package liveness

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A recorder that has once called may hold a run that no node knows, however long it has been cut off.
// So it stays on the roll until it is excused: by its own leave, by one that has sent its spool, or by an operator.

const (
	// An excused session is remembered until all nodes have been in touch for excusedFor, since
	// one that has missed the excuse would bring it back. Past mostExcused some go anyway: first those that came while a node was away.
	excusedFor  = 10 * time.Minute
	mostExcused = 1 << 14
)

// attendance is a session's entry on the roll.
type attendance struct {
	enrolled  bool
	hearsay   bool // only the node's file tells of it
	turn      protocol.Turn
	turned    moment    // when that last changed
	learnt    time.Time // the same by the steady clock, so that no leap makes an excuse older than a call
	seat      protocol.Seat
	lapse     protocol.Lapse // if it was written off at this turn
	accounted bool           // and this node has since seen, in this life, that each of its rows has a run
	first     moment         // its first call in this life, or zero
	last      moment         // its last that is known of, which may be before the start
	hungUp    bool           // as in protocol.Enrolled
	met       moment         // the last in this life at which it is known to have heard the node, or zero
	closed    moment         // when its end closed the connection soon after that, or zero

	origin  protocol.Session // as originOf gives it
	cleared moment           // when its folder last came to hold fewer unsent spools
	listed  moment           // when it was last found to have silent logs, which are shown with its name

	// As in its last protocol.VouchRequest.
	inherited                bool
	sent, unsent, unreadable []uint64
	waits                    bool // it left out every partition, and isn't Embedded
}

func (s *session) entry(id protocol.Session, now moment) protocol.Enrolled {
	e := protocol.Enrolled{Session: id, Turn: s.turn, For: now - s.last, HungUp: s.hungUp, About: protocol.About{Seat: s.seat, Lapse: s.lapse}}
	if s.turn.Excused() {
		e.For = time.Since(s.learnt)
	} else if s.hungUp && s.closed > 0 {
		e.For = min(e.For, now-s.closed)
	}
	return e
}

// awaited reports whether a session is on the roll, and not excused.
func (s *session) awaited() bool { return s.enrolled && !s.turn.Excused() }

// killed reports whether a session has hung up, and has had the time to connect again.
func (s *session) killed(now moment) bool { return s.hungUp && now-max(s.last, s.closed) >= pokeAbsent }

// gone reports whether a session has dropped its connection, or makes no calls on it.
func (s *session) gone(now moment) bool { return !s.connected() || now-s.last > protocol.MaxLag }

// advance enrols a session, and raises its turn. Like the next four, it needs r.mu.
func (r *Roll) advance(s *session, turn protocol.Turn, at moment) {
	if !s.enrolled || turn > s.turn {
		s.enrolled, s.turn, s.turned, s.learnt = true, turn, at, time.Now()
		s.lapse, s.accounted = protocol.Lapse{}, false
		r.awaited.update(s)
		r.noteChange()
	}
}

func (r *Roll) strikeOff(s *session) {
	s.attendance = attendance{}
	r.awaited.update(s)
	r.noteChange()
}

func (r *Roll) setHungUp(s *session, hungUp bool) {
	if s.hungUp != hungUp {
		s.hungUp = hungUp
		r.noteChange()
	}
}

// note takes in a call.
func (r *Roll) note(s *session, request *protocol.VouchRequest) {
	now, turn := s.touched, s.turn
	fresh := now-s.met <= hangUpWithin // or else it may have been held up since before a kill
	if s.last = now; s.first == 0 {
		s.first = now
		r.noteNewcomer(s)
	}
	if request.Leaving {
		turn = protocol.Left
	} else if turn.Excused() && turn != protocol.Left { // a call that was under way may come after the leave
		turn++
	} else if s.hungUp && fresh && turn != protocol.Left { // which outranks the nodes that still take it for killed
		turn += 2
	}
	news := request.Inherited && (!s.inherited || !slices.Equal(request.Sent, s.sent))
	r.setHungUp(s, s.hungUp && !fresh)
	r.noteRegistry(s, request.Registry)
	request.Registry, request.Scope = s.seat.Registry, cmp.Or(request.Scope, s.seat.Scope)
	s.hearsay, s.closed, s.seat = false, 0, request.Seat
	s.waits = len(request.Behind) == cluster.Partitions && !request.Embedded
	if len(request.Unsent) < len(s.unsent) {
		s.cleared = now
	}
	s.inherited, s.sent, s.unsent, s.unreadable = request.Inherited, request.Sent, request.Unsent, request.Unreadable
	if r.advance(s, turn, now); news {
		r.excuseSucceeded(s)
	}
	for _, id := range append(request.Earlier, request.Replaces) {
		if replaced := r.sessions[id]; replaced != nil && replaced.enrolled {
			replaced.connection = nil
			r.advance(replaced, protocol.Left, now)
		}
	}
}

// excuseSucceeded excuses the sessions that one of some heirs answers for.
func (r *Roll) excuseSucceeded(heirs ...*session) {
	now, sent := r.now(), map[uint64]bool{} // by protocol.Seat.File
	for _, heir := range heirs {
		r.excuseKnocker(heir)
		for _, file := range heir.sent {
			sent[file] = true
		}
	}
	for _, s := range r.sessions {
		switch {
		case !s.awaited() && !s.writtenOff() || !s.gone(now):
		case s.seat.File != 0 && sent[s.seat.File]:
			r.advance(s, (s.turn + 1).Excuse(), now) // which outranks a write-off
		case s.writtenOff():
		case slices.ContainsFunc(heirs, s.succeededBy):
			r.writeOff(s)
		case s.seat.File != 0 && slices.ContainsFunc(heirs, func(heir *session) bool { return slices.Contains(heir.unreadable, s.seat.File) }):
			r.setHungUp(s, true) // it is dead, though nobody knows what it had
		}
	}
}

// succeededBy reports whether a recorder began later in the session's folder, and found no spool of its. That
// counts only for a session that never named its spool: one that did, and that nobody has sent, is lost and needs a seal.
func (s *session) succeededBy(heir *session) bool {
	return s.seat.File == 0 && s.seat.Spool != 0 && heir.seat.Spool == s.seat.Spool && heir.inherited && heir.first > s.last
}

// ExcuseSealed takes an operator's word that a run's recorder is gone for good. One whose rows have yet to be read stays on the roll.
func (r *Roll) ExcuseSealed(run *protocol.Run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s, now := r.sessions[run.Claim.Session], r.now(); s != nil && s.awaited() && run.Claim.SealCovers(0) && s.gone(now) && !r.hasUnreadRows(s) {
		r.writeOff(s)
	}
}

// keepListed keeps a session that has silent logs from being struck off.
func (r *Roll) keepListed(id protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.session(id).listed = r.now()
}

// prune strikes off those that have been excused for long, given for how long all nodes have been in touch, and how
// long ago all last answered. It returns the absent with the written off, and the excused that may yet come back.
func (r *Roll) prune(inTouch, away, retention time.Duration) (absent, mayReturn []protocol.Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.excuseSucceeded(r.heirs()...)
	now := r.now()
	var excused []*session
	for id, s := range r.sessions {
		switch {
		case !s.enrolled:
		case s.mayBearOnRecords(r.lastWall, retention):
			absent, mayReturn = append(absent, id), append(mayReturn, id)
		case s.turn == protocol.Left:
			excused = append(excused, s)
		case s.turn.Excused():
			excused, mayReturn = append(excused, s), append(mayReturn, id)
		case s.gone(now):
			absent = append(absent, id)
		}
	}
	rank := func(s *session) int {
		if s.first > 0 && now-s.first+protocol.MaxLag >= away {
			return 0
		}
		return 1
	}
	slices.SortFunc(excused, func(a, b *session) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(b.turned, a.turned)) })
	for i, s := range excused {
		if i >= mostExcused || min(now-max(s.turned, s.listed), inTouch) > excusedFor {
			r.strikeOff(s)
		}
	}
	return absent, mayReturn
}

// heirs returns the sessions that may answer for others. It needs r.mu.
func (r *Roll) heirs() (heirs []*session) {
	for _, s := range r.sessions {
		if s.inherited || len(s.sent) > 0 {
			heirs = append(heirs, s)
		}
	}
	return heirs
}
