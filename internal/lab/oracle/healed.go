package oracle

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// erased reports whether the events up to a match leave no trace of a wound.
func (p *pair) erased(w wound, by match) bool {
	touches := p.sides[w.side].keys[w.at.key]
	for _, t := range touches[slices.Index(touches, w.at)+1 : by.taken[w.side]] {
		if w.have != w.want && t.what == applying && p.end.events[t.ID] {
			w.have, w.want = t.replay(w.have), t.replay(w.want)
		}
	}
	return w.have == w.want
}

func (p *pair) erasedAtEnd(w wound) bool {
	matches := p.matches[w.at.key]
	return p.erased(w, matches[len(matches)-1])
}

// healed says whether, by the end of the range, every field that the split
// damaged has been overwritten or has been equal at a match.
func (s *split) healed() answer {
	p := s.pair
	if s.what == inheriting {
		stillDiffer := func(key string) bool { return p.matchAt(p.end, key).differs() != no }
		return max(maybe, answerOf(len(s.wounds) > 0 && !slices.ContainsFunc(s.keys(), stillDiffer)))
	}
	other := p.sides[1-s.side].steps
	if i := slices.IndexFunc(other, func(o *step) bool { return o.hidden == s.hidden }); s.what == hiding && i >= 0 {
		// The other side has come by the same change, as from a snapshot. If there were more, no hash says so.
		more := slices.ContainsFunc(other[i+1:], func(o *step) bool { return o.what == hiding && o.Kind == history.Restore }) ||
			slices.ContainsFunc(p.sides[s.side].steps[s.index:], func(o *step) bool { return o.what == drifting && s.Kind == history.Restore })
		return max(maybe, min(p.end.holds(1-s.side, other[i]), answerOf(!more)))
	}
	if s.what == hiding {
		// A hash alone can't say whether some other change, on either side, has undone it or matched it.
		hides := func(o *step) bool {
			return o.what == hiding && (s.Kind == history.Restore || o.Kind == history.Restore)
		}
		return min(maybe, answerOf(slices.ContainsFunc(other, hides) || slices.ContainsFunc(p.sides[s.side].steps[s.index:], func(o *step) bool { return o.what == drifting || o != s.step && o.what == hiding })))
	}
	healed := yes
	for _, key := range s.keys() {
		matches := p.matches[key]
		end := matches[len(matches)-1]
		var erased, stays, equal, masked bool
		for _, w := range s.wounds {
			if w.at.key != key {
				continue
			}
			gone := p.erased(w, end)
			erased, stays = erased || gone, stays || !gone
			// A write that lost to one from outside the range may still count inside it.
			masked = masked || w.have == w.want && end.differs() != no
			if twin := p.sides[1-w.side].event[s.ID]; s.what == skipping && end.differs() != no { // it may have come last there
				t := twin.touchOf(key)
				there := p.erased(wound{1 - w.side, t, t.after, t.before}, end)
				masked, erased = masked || !there, erased || there && t.after != t.before
			}
			equal = equal || w.have != w.want && slices.ContainsFunc(matches[p.matchAfter(w.side, w.at):], func(m match) bool {
				return m.known && equalIn(differingFields(w.have, w.want), m.values[0], m.values[1])
			})
		}
		switch {
		case !stays && !masked, equal && p.end.holds(s.side, s.step) == yes:
		case erased || !end.known || p.end.holds(s.side, s.step) != yes || s.evenedByDrift(key):
			healed = min(healed, maybe)
		default:
			healed = no
		}
	}
	return healed
}

// evenedByDrift reports whether a key's damaged fields are equal at the cut where a later drift was
// found, or one on each side. Such a cut can be constructed, though it may be no match.
func (s *split) evenedByDrift(key string) bool {
	p := s.pair
	pasts := [2][][]entry{{nil}, {nil}}
	for i, side := range p.sides {
		for _, t := range side.keys[key] {
			if t.what == drifting && t.step != s.step {
				if s.foundEqual(i, t) {
					return true
				}
				pasts[i] = append(pasts[i], side.entries[:slices.Index(side.entries, t.entry)+1])
			}
		}
	}
	own := p.sides[s.side].entries
	own = own[:slices.Index(own, s.entry)+1]
	for _, a := range pasts[0] {
		for _, b := range pasts[1] {
			if a == nil && b == nil {
				continue
			}
			found := &bound{events: events{}, replica: "drift"}
			for _, e := range slices.Concat(own, a, b) {
				found.events[e.ID] = p.end.events[e.ID]
			}
			c := p.cutAt(found)
			m := p.matchAt(c, key)
			open := func(w wound) bool {
				return w.at.key == key && (w.have == w.want || !equalIn(differingFields(w.have, w.want), m.values[0], m.values[1]))
			}
			if m.known && c.holds(s.side, s.step) == yes && !slices.ContainsFunc(s.wounds, open) {
				return true
			}
		}
	}
	return false
}

// healed joins the pairs' opinions. Damage that any two replicas still show is there.
func (r *Ruling) healed(views []*split) answer {
	unseen := r.copiedUnseen(views[0])
	views = slices.DeleteFunc(slices.Clone(views), func(s *split) bool { return !s.pair.final() })
	if len(views) == 0 { // a restore did away with the run that had it
		return max(maybe, min(r.differAtEnd.not(), answerOf(!unseen)))
	}
	healed := yes
	for _, s := range views {
		own := s.healed()
		if own == no && (r.partedByAnother(s) || !r.retained(s.pair) && s.overwritten() || s.copiedInHiding()) {
			own = maybe
		}
		if healed = min(healed, own); healed == yes && s.kind == verdict.Order && r.hasLastingKin(s) {
			healed = maybe
		}
	}
	return healed
}

// copiedUnseen reports whether the other replica has taken a drift over in a snapshot that gives just a hash. After
// retention nothing says what that held: the drifted replica's own hash has traces that no record explains.
func (r *Ruling) copiedUnseen(s *split) bool {
	return r.Expired != nil && s.what == drifting && slices.ContainsFunc(r.pairs, func(p *pair) bool {
		return p.final() && slices.ContainsFunc(p.sides[:], func(other *side) bool {
			i := slices.Index(other.entries, s.entry)
			return other.replica != s.replica && i >= 0 && slices.ContainsFunc(other.entries[i:], givesOnlyHash)
		})
	})
}

func givesOnlyHash(e entry) bool { return e.Kind == history.Restore && !e.Extra.Listed }

// copiedInHiding reports whether the other side may have taken a drift over: it has a restore
// that gives only a hash, one that the logs don't explain, and then finds the same key changed.
func (s *split) copiedInHiding() bool {
	other := s.pair.sides[1-s.side]
	i := slices.IndexFunc(other.steps, func(o *step) bool { return o.what == hiding && o.Kind == history.Restore })
	return s.what == drifting && i >= 0 && slices.ContainsFunc(other.keys[s.keys()[0]], func(t *touch) bool { return t.what == drifting && t.index > i })
}

// overwritten reports whether a split's damage is gone by the end of its own side's log, which may lie past the pair's last cut.
func (s *split) overwritten() bool {
	return !slices.ContainsFunc(s.wounds, func(w wound) bool {
		touches := s.pair.sides[w.side].keys[w.at.key]
		for _, t := range touches[slices.Index(touches, w.at)+1:] {
			if t.what == applying {
				w.have, w.want = t.replay(w.have), t.replay(w.want)
			}
		}
		return w.have != w.want
	})
}

// partedByAnother reports whether both sides got an event wrong or repeated it, maybe alike,
// and another split on its keys can be all that parts them.
func (r *Ruling) partedByAnother(s *split) bool {
	if s.kind != verdict.Misapplied && s.kind != verdict.Duplicate || s.pair.sides[1-s.side].event[s.ID].what != applying || s.alike() == no {
		return false
	}
	return !slices.ContainsFunc(s.keys(), func(key string) bool {
		earlier := s.pair.matchAt(s.pair.base, key).differs() == yes
		return !earlier && !slices.ContainsFunc(r.splits, func(o *split) bool { return o.pair == s.pair && o.ID != s.ID && slices.Contains(o.keys(), key) })
	})
}

// hasLastingKin reports whether one of an order split's events, with another
// partner, leaves the same key different. The event's damage is then still there.
func (r *Ruling) hasLastingKin(s *split) bool {
	for _, p := range r.pairs {
		for _, key := range s.keys() {
			for _, t := range p.sides[0].keys[key] {
				for _, id := range s.events {
					if kin := p.orderSplitEver(id, t.ID); kin != nil && p.final() && kin.healed() != yes {
						return true
					}
				}
			}
		}
	}
	return false
}

// foundEqual reports whether the event that found a later drift found the damaged fields the same on the other side.
func (s *split) foundEqual(side int, drift *touch) bool {
	twin := s.pair.sides[1-side].event[drift.ID]
	if drift.floats || twin == nil || twin.touchOf(drift.key) == nil || !s.pair.end.events[drift.ID] {
		return false
	}
	return !slices.ContainsFunc(s.wounds, func(w wound) bool {
		after := []*step{drift.step, twin}[(side+w.side)%2].index > w.at.index
		return w.at.key == drift.key && (!after || w.have == w.want || !equalIn(differingFields(w.have, w.want), drift.after, twin.touchOf(drift.key).before))
	})
}
