package liveness

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A server that no node has heard is on no roll, and only its rows tell of it. So each registry has an entry of its own, which
// stands for all such servers within one prefix. It is stored, merged and sealed like a recorder's, and outlasts those that
// named it. A whole reading of its rows is its vouch, since the nodes then have a run for each.

// registryName is what people are shown for such an entry.
const registryName = "the registry"

// RememberRegistry is for a vouch at protocol.RegistryEntryLevel, before Vouch. It gives the request its Scope, Kin and Began:
// the last two also before the promise, which this node may hear of only from a peer.
func (r *Roll) RememberRegistry(prefix cluster.Prefix, request *protocol.VouchRequest) {
	if request.Registry == 0 && request.Age == 0 {
		return
	}
	isStranger := func(id protocol.Session) bool { return id != protocol.Session{} && !id.IsKinOf(request.Session) }
	request.Kin = !isStranger(request.Replaces) && !slices.ContainsFunc(request.Earlier, isStranger)
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.sessions[request.Session]
	if request.Began = r.startOf(s, request); request.Registry == 0 {
		return
	}
	request.Scope = protocol.ScopeOf(prefix)
	if isNews := s == nil || s.seat.Registry == 0; isNews || r.registryOf(request.Seat) == nil {
		r.enrolRegistry(reading{request.Registry, prefix})
	}
}

// startOf dates a recorder's start from its token, so that no delay makes it later. It needs r.mu.
func (r *Roll) startOf(s *session, request *protocol.VouchRequest) int64 {
	issued := moment(request.Echo.Serial)
	switch {
	case s != nil && s.seat.Began != 0:
		return s.seat.Began
	case request.Age <= 0 || request.Echo.Life != r.life || issued <= 0 || issued >= r.now():
		return 0
	}
	r.noteChange()
	return r.unixMicro(issued) - request.Age.Microseconds()
}

// enrolRegistry sees to it that a registry has an entry for a prefix, and that this is waited for. Like the rest of this file, it needs r.mu.
func (r *Roll) enrolRegistry(read reading) {
	seat := read.seat()
	entry := r.session(seat.RegistrySession())
	seat.Table = entry.seat.Table
	if entry.seat, entry.prefix = seat, &read.prefix; !entry.awaited() {
		r.awaitRegistry(entry)
	}
}

// awaitRegistry enrols an entry, or undoes its seal.
func (r *Roll) awaitRegistry(entry *session) {
	entry.last, entry.hearsay = r.now(), false
	if entry.first == 0 {
		entry.first = entry.last
	}
	r.advance(entry, entry.turn+entry.turn%2, entry.last)
}

// registryOf returns the entry of a recorder's registry, or nil.
func (r *Roll) registryOf(seat protocol.Seat) *session {
	if entry := r.sessions[seat.RegistrySession()]; seat.Registry != 0 && entry != nil && entry.enrolled {
		return entry
	}
	return nil
}

func (s *session) isRegistry() bool { return s.seat.Registry != 0 && s.id == s.seat.RegistrySession() }

// liesWithin reports whether all of a registered session's rooms are known to have a prefix.
func (s *session) liesWithin(prefix cluster.Prefix) bool {
	return prefix == "" || s.seat.Scope == protocol.ScopeOf(prefix) || s.prefix != nil && prefix.Covers(string(*s.prefix))
}

// hasUnreadRows reports whether a recorder's registry is silent, so that the nodes may lack some of its runs.
func (r *Roll) hasUnreadRows(s *session) bool {
	entry := r.registryOf(s.seat)
	return entry != nil && !entry.liveAt(r.now())
}

// noteRead takes in a whole reading of the rows within a prefix, which began at some moment.
func (r *Roll) noteRead(read reading, began moment) {
	r.enrolRegistry(read)
	for _, entry := range r.sessions {
		if entry.seat.Registry != read.registry || !entry.isRegistry() || !entry.liesWithin(read.prefix) {
			continue
		}
		r.noteReadFor(entry, began)
	}
}

func (r *Roll) noteReadFor(entry *session, began moment) {
	r.awaitRegistry(entry)
	entry.echoed(began, entry.last, nil)
	r.awaited.update(entry)
	entry.heard = time.Now().Add(began - entry.last)
}

// noteContinued has that reading count for the generations that it continues. Its own entry stands for their
// strangers from now on, so theirs are kept only while a recorder on the roll names them.
func (r *Roll) noteContinued(read reading, began moment) {
	earlier := r.relay.generationsOf(read)[1:]
	if own := r.registryOf(read.seat()); len(earlier) > 0 && own.seat.Table == 0 {
		own.seat.Table = earlier[len(earlier)-1]
		r.noteChange()
	}
	var entries []*session
	isNamed := map[protocol.Session]bool{}
	for _, s := range r.sessions {
		switch {
		case !s.enrolled || !slices.Contains(earlier, s.seat.Registry):
		case s.isRegistry() && s.liesWithin(read.prefix):
			entries = append(entries, s)
		case !s.isRegistry() && s.awaited():
			isNamed[s.seat.RegistrySession()] = true
		}
	}
	for _, entry := range entries {
		if isNamed[entry.id] {
			r.noteReadFor(entry, began)
		} else if entry.awaited() {
			r.advance(entry, entry.turn.Excuse(), r.now())
		}
	}
}
