package sim

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// snapshot carries a replica's state from a save step to a later restore step,
// which may run on another goroutine.
type snapshot struct {
	view
	from  history.Place // zero unless the restore names it
	ready chan struct{}
	state state
	hash  history.StateHash
	cut   *history.Cut
}

func (s *script) cueLife(life Life) {
	var saved *snapshot
	if life.Kind == Rollback {
		s.cue(life.Back, 2, func(time.Duration) {
			if saved = s.save(life.Replica); saved != nil {
				s.saved = append(s.saved, saved)
			}
		})
	}
	s.cue(life.Event, 3, func(now time.Duration) {
		r, p := life.Replica, &s.peers[life.Replica]
		if !p.online && life.Kind != Join {
			return
		}
		s.flush(r)
		switch life.Kind {
		case Leave:
			p.online = false
		case Restart:
			saved = s.save(r)
			if life.Checked {
				saved.from = history.Place{Replica: replicaNames[r], Pos: s.record(step{replica: r, action: check, snapshot: saved})}
			}
		case Join, Resync:
			saved = s.save(life.Peer)
		case Rollback:
			s.saved = slices.DeleteFunc(s.saved, func(other *snapshot) bool { return other == saved })
		}
		if saved != nil {
			p.view, p.online, p.time = saved.view, true, now
			s.record(step{replica: r, action: restore, snapshot: saved})
		}
		s.reconnect(r)
	})
}

// save takes a snapshot of a replica, if it is there.
func (s *script) save(r int) *snapshot {
	if !s.peers[r].online {
		return nil
	}
	saved := &snapshot{view: s.peers[r].view, ready: make(chan struct{})}
	s.steps = append(s.steps, step{replica: r, action: save, snapshot: saved})
	return saved
}

func (r *replica) save(to *snapshot) {
	to.state, to.hash, to.cut = r.state.clone(), r.hash, r.cut.Clone()
	close(to.ready)
}

// restore replaces the state. Splits stay open on the keys that are still wrong.
func (r *replica) restore(s *step) {
	<-s.snapshot.ready
	old := r.state
	r.state, r.hash, r.cut = s.snapshot.state, s.snapshot.hash, s.snapshot.cut
	for was := range old.all() {
		if was.damage == nil {
			continue
		}
		r.state.reserve(1)
		if c := r.state.cell([]byte(was.key())); c.damage != nil {
			c.touched, c.damage.open, c.damage.unseen = was.touched, was.damage.open, was.damage.unseen
		} else {
			was.damage.settle(0, Healing{Clock: s.cut, Pos: s.pos})
		}
	}
	extra := r.describe(s, history.Restore)
	extra.Cut, extra.From = r.cut.Bytes(), s.snapshot.from
}

// describe makes the record a statement of the whole state.
func (r *replica) describe(s *step, kind history.Kind) *history.Extra {
	extra := &history.Extra{Listed: r.config.Listed}
	r.begin(s, kind).Extra = extra
	for c := range r.state.all() {
		extra.State = extra.State.Add(history.KeyHash(c.key(), c.value()))
		if c.damage != nil {
			c.damage.expose(c.touched, s.pos, s.cut, r.index)
		}
		if extra.Listed && len(c.value()) > 0 {
			r.record.Changes = append(r.record.Changes, history.Change{Key: c.key(), After: c.value()})
		}
	}
	if r.config.KeyHash != nil {
		extra.State = r.hash
	}
	slices.SortFunc(r.record.Changes, byKey)
	return extra
}
