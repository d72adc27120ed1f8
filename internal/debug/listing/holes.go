package listing

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// mostDated bounds the holes whose ages one listing works out from records. The others count from the sweeper's first sight.
const mostDated = 16

// sortOutHoles notes the events that live replicas seem to have skipped, and leaves out those that may yet come.
// It returns apart those that are old, but whose recorders are silent: the event may lie in what they haven't sent.
func (r *lister) sortOutHoles(current []*finding.Finding) (kept, unheard []*finding.Finding, err error) {
	l, now := r.listed, r.Now()
	var holes []facts.Hole
	fresh, dated := map[string]source.Log{}, 0
	l.HoleDue, l.VouchDue = time.Time{}, time.Time{}
	for _, found := range current {
		if seam, err := r.Gate.SeamUnder(found.Named()); err != nil {
			return nil, nil, err
		} else if seam.Pos > 0 {
			unheard = append(unheard, found)
			continue
		}
		if doubt, err := r.Gate.OutlastedTheSeal(found); err != nil {
			return nil, nil, err
		} else if doubt != nil { // its run is over, so it gets no older
			unheard = append(unheard, found)
			continue
		}
		log, shown, err := r.openLogOf(found)
		if err != nil {
			return nil, nil, err
		} else if log == nil {
			kept = append(kept, found)
			continue
		}
		h := r.holeAt(shown, now)
		if isYoung := now.Sub(h.Since) < facts.HoleGrace; isYoung && dated < mostDated {
			dated++
			if age := r.ageOnNodes(shown); age > now.Sub(h.Since) {
				h.Since = now.Add(-age)
			}
		}
		old := now.Sub(h.Since) >= facts.HoleGrace
		if old && !h.Lasted && r.readToItsEnd(log) {
			if log, err = r.liveHeirOf(log); err != nil {
				return nil, nil, err
			}
		}
		if old && h.Through.Pos == 0 && log.Tail == source.Live {
			if _, asked := fresh[log.Replica]; !asked {
				head, err := r.FreshHead([]string{log.Replica})
				if err != nil {
					return nil, nil, err
				}
				if i := slices.IndexFunc(head.Logs, func(l source.Log) bool { return l.Replica == log.Replica }); i >= 0 {
					fresh[log.Replica] = head.Logs[i]
				}
			}
			if vouched := fresh[log.Replica]; vouched.Tail == source.Live {
				h.Through = history.Place{Replica: log.Replica, Pos: vouched.End}
			}
		}
		outlivedItsLog := old && r.readToItsEnd(log)
		readPastItsGrace := h.Through.Pos > 0 && r.Book.Anchors[h.Through.Replica].Pos >= h.Through.Pos
		h.Lasted = outlivedItsLog || readPastItsGrace
		switch {
		case h.Lasted:
			kept = append(kept, found)
		case old && log.Tail != source.Live && !log.Ended():
			unheard, l.VouchDue = append(unheard, found), now.Add(facts.HoleGrace)
		case l.HoleDue.IsZero() || h.Since.Add(facts.HoleGrace).Before(l.HoleDue):
			l.HoleDue = h.Since.Add(facts.HoleGrace)
		}
		holes = append(holes, h)
	}
	for _, h := range l.Holes { // nothing else shows a sealed log's to have lasted
		log, err := r.Extent.Log(h.At.Replica)
		sealed := err == nil && log.Tail == source.Sealed || r.Extent.SealedBetween(h.At, history.MaxPos)
		if h.Lasted && sealed && !r.Extent.HasExpired(h.At) {
			holes = append(holes, h)
		}
	}
	l.Holes = merged(r.Extent, holes)
	kept, unsent, err := r.holdForSources(kept)
	if err != nil {
		return nil, nil, err
	}
	kept, held, err := r.holdUnproved(kept)
	return kept, slices.Concat(unheard, unsent, held), err
}

// openLogOf returns the log that may yet get the event of a skip, or nil, and where its hole shows.
func (r *lister) openLogOf(found *finding.Finding) (_ *timeline.Log, shown history.Place, _ error) {
	for _, s := range found.Sightings {
		lacks, err := r.Lacks(s.Split)
		if err != nil {
			return nil, shown, err
		}
		for _, lack := range lacks {
			at := s.Incident.Sides[lack.Side]
			log, err := r.Extent.Log(at.Replica)
			shown = s.At[lack.Side]
			if err != nil {
				continue
			} else if !r.readToItsEnd(log) {
				return log, shown, nil
			} else if at.Pos == log.End {
				_, hasRecorders := r.Src.(source.Follower)
				if moves, err := roster.MayMoveNext(log, hasRecorders, r.Now()); moves || err != nil {
					return log, shown, err
				}
			}
		}
	}
	return nil, shown, nil
}

// liveHeirOf returns a live log in which the replica of one that has ended may go on, or else that one. It may yet bring the event.
func (r *lister) liveHeirOf(log *timeline.Log) (*timeline.Log, error) {
	last := r.Extent.At(history.Place{Replica: log.Replica, Pos: log.End})
	if last == nil {
		return log, nil
	}
	logs, err := r.Sequel().Logs(last)
	if i := slices.IndexFunc(logs, func(l *timeline.Log) bool { return l.Tail == source.Live }); i >= 0 {
		return logs[i], err
	}
	return log, err
}

// readToItsEnd reports whether a log has ended, and the pass has had all of it. The head may be the newer of the two.
func (r *lister) readToItsEnd(log *timeline.Log) bool {
	return log.Ended() && r.Book.Anchors[log.Replica].Pos >= log.End
}

// holeAt returns what is known of a hole that shows at some place.
func (r *lister) holeAt(at history.Place, now time.Time) facts.Hole {
	covers := func(p history.Place) bool { return p.Replica == at.Replica && p.Pos >= at.Pos }
	h := facts.Hole{Since: now}
	if i := slices.IndexFunc(r.listed.Holes, func(h facts.Hole) bool { return covers(h.At) && !h.Since.After(now) }); i >= 0 {
		h = r.listed.Holes[i]
	} else if slices.ContainsFunc(r.LastLanes, covers) {
		h.Since = r.LastVisit
	}
	h.At = at
	return h
}

// ageOnNodes is how much of a hole's grace a cluster had seen pass before this listing, as a query counts it.
func (r *lister) ageOnNodes(shown history.Place) time.Duration {
	first, _ := r.Retained(shown) // a record that can't be read only proves nothing
	if first == nil || first.Log.Idle == 0 {
		return 0
	}
	age, err := scope.ProvedAge(first, first.Log.End)
	if err != nil {
		return 0
	}
	return scope.Grace - max(scope.GraceLeft(first.Log, shown.Pos, scope.Grace-age), 0)
}

// merged sorts holes by place, and keeps one for a run's neighbours that are as old, or have lasted.
func merged(x *facts.Extent, holes []facts.Hole) (kept []facts.Hole) {
	slices.SortFunc(holes, func(x, y facts.Hole) int { return judge.ComparePlaces(x.At, y.At) })
	for _, h := range holes {
		last := len(kept) - 1
		sameRun := last >= 0 && kept[last].At.Replica == h.At.Replica && !x.SealedBetween(kept[last].At, h.At.Pos)
		if sameRun && (h.Lasted || h.Since.Equal(kept[last].Since)) {
			kept = kept[:last]
		}
		kept = append(kept, h)
	}
	return kept
}
