package pass

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// To land is to move a pass past a sifted window, to just the state that feeding its records and a Settle would have left.
// A rule that is added to those must hold here too, or keep the pass from landing. audit.go checks that.

// mostDiffering bounds the keys that are looked up in each window.
const mostDiffering = 1 << 12

// steady reports whether nothing is under way that a round would have to attend to, whatever it read.
func (p *Pass) steady() bool {
	switch {
	case p.opt.Oracle, len(p.lanes) < 2, len(p.lanes) > siftedLanes, len(p.differing) > mostDiffering:
		return false
	case len(p.waiting) > 0, p.misdated != nil, p.unsettled():
		return false
	}
	return !slices.ContainsFunc(p.lanes, func(l *lane) bool { return !l.steady() })
}

func (l *lane) steady() bool {
	switch {
	case l.Whole, l.Root.Sight > judge.Partial, l.Lost != nil && !l.Joined:
		return false
	case l.Residue != 0, len(l.Finds) > 0, len(l.Watched) > 0: // any record may bear on a drift
		return false
	}
	return l.decided()
}

// admits reports whether a steady pass is as a window has assumed.
func (p *Pass) admits(w *window) bool {
	if p.opt.Limit != nil && p.opt.Limit.HasHoles() {
		return false
	}
	for i, l := range p.lanes {
		if from := &w.lanes[i]; !p.admitsSteps(w, from, l) || !p.admitsEvents(w, from, l) || !l.admitsChecks(from) {
			return false
		}
	}
	return p.admitsDamage(w) && p.admitsOwns(w)
}

// admitsSteps reports whether the steps that wait are those that the sieve has guessed, and others that don't bear on the window.
func (p *Pass) admitsSteps(w *window, from *windowLane, l *lane) bool {
	carried := from.carried
	for _, step := range l.Steps {
		switch {
		case p.opt.Hints.Tying[step.Dot]: // it may block any key
			return false
		case len(carried) > 0 && step.Kind == judge.Applied && step.N == l.ahead(carried[0]):
			if !p.isOrdinary(step) || from.drops(l, step) && slices.ContainsFunc(step.Uses, func(use judge.Use) bool { return use.Unlisted }) {
				return false
			}
			carried = carried[1:]
		case w.mayAwait(step.Dot), slices.ContainsFunc(step.Uses, func(use judge.Use) bool { return w.mayTouch(use.Key) }):
			return false
		}
	}
	return len(carried) == 0 && !slices.ContainsFunc(from.steps, func(step judge.Step) bool { return p.opt.Hints.Tying[step.Dot] })
}

func (from *windowLane) drops(l *lane, step *judge.Step) bool {
	_, dropped := slices.BinarySearchFunc(from.dropped, step.N, func(offset int32, n uint64) int { return cmp.Compare(l.ahead(offset), n) })
	return dropped && step.Kind == judge.Applied
}

// isOrdinary reports whether a step waits for no more than the other lanes' records.
func (p *Pass) isOrdinary(step *judge.Step) bool {
	lost := slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.Lost != nil && l.Lost.Has(step.Dot) })
	return !lost && step.Thinned == nil && (p.opt.Limit == nil || p.opt.Limit.Has(step.Dot))
}

// admitsEvents reports whether the window's events follow on from a lane's cut, are in range, and show no guess to be wrong.
func (p *Pass) admitsEvents(w *window, from *windowLane, l *lane) bool {
	for i, top := range from.tops {
		origin := w.origins[i]
		has := l.Cut.Top(origin)
		switch {
		case has < top.from:
			return false
		case top.from == top.to:
		case has > top.from, p.retired.Top(origin) > has, p.opt.Limit != nil && p.opt.Limit.Top(origin) < top.to:
			return false
		}
	}
	return !slices.ContainsFunc(from.repeats, func(dot siftedDot) bool { return l.skipped.Has(w.dot(dot)) })
}

// admitsChecks reports whether the window's checks state nothing new.
func (l *lane) admitsChecks(from *windowLane) bool {
	return !slices.ContainsFunc(from.checks, func(c windowCheck) bool { return !l.Calibrated || c.start != l.Sum+l.Skew })
}

// admitsDamage reports whether the lanes are known to differ on just those calm keys on which the sieve found them to.
func (p *Pass) admitsDamage(w *window) bool {
	wouldHeal := func(key string) bool {
		return w.mayTakeOut(key) && !slices.ContainsFunc(w.damaged, func(d windowDamage) bool { return d.key == key })
	}
	for key := range p.differing {
		if wouldHeal(key) {
			return false
		}
	}
	for _, pair := range p.pairs {
		if slices.ContainsFunc(pair.Incidents, func(i *judge.Incident) bool { return slices.ContainsFunc(i.Damage, wouldHeal) }) {
			return false
		}
	}
	for i := range w.damaged {
		if !p.accountsFor(&w.damaged[i]) {
			return false
		}
	}
	return true
}

// accountsFor reports whether the lanes hold what a damaged key begins with, and just those pairs that differ have splits for that.
func (p *Pass) accountsFor(d *windowDamage) bool {
	for i, l := range p.lanes {
		if held := l.Held[d.key]; !held.Known || held.Hash != d.start[i] {
			return false
		}
		for j, other := range p.lanes[:i] {
			pair, equal := p.pairs[pairOf(l, other)], d.start[i] == d.start[j]
			if equal && pair != nil && pair.Differs(d.key) {
				return false
			}
			if !equal && (pair == nil || !pair.Explains(d.key)) {
				return false
			}
		}
	}
	return true
}

// admitsOwns reports whether the sieve has paired the own hashes as the judge would, and has dropped none that opens a split.
func (p *Pass) admitsOwns(w *window) bool {
	if !w.ownsThinned {
		return true
	}
	matched := func(i int) judge.Events {
		l, from := p.lanes[i], &w.lanes[i]
		return l.Skips.Add(judge.Events{Size: l.Size - uint64(len(from.carried)), Digest: l.Digest - from.carriedDigest})
	}
	for i := range p.lanes {
		if matched(i) != matched(0) {
			return false
		}
	}
	for _, m := range w.mismatches {
		x, y := p.lanes[m.lanes[0]], p.lanes[m.lanes[1]]
		pair := cmp.Or(p.pairs[pairOf(x, y)], p.newPair(m.lanes[0], m.lanes[1]))
		sides := [2]judge.Side{x.ownsThrough(&w.lanes[m.lanes[0]]), y.ownsThrough(&w.lanes[m.lanes[1]])}
		if pair.Lanes[0] != x.ID || !pair.Overlooks(sides, x.Sum-y.Sum, m.distances) {
			return false
		}
	}
	return p.skipsApart() <= w.skipsApart
}

// skipsApart is the most by which two lanes' counts of skipped events differ.
func (p *Pass) skipsApart() uint64 {
	least, most := ^uint64(0), uint64(0)
	for _, l := range p.lanes {
		least, most = min(least, l.Skips.Size), max(most, l.Skips.Size)
	}
	return most - least
}

func (l *lane) ownsThrough(from *windowLane) judge.Side {
	owns := slices.Grow(slices.Clip(l.Owns), len(from.owns))
	for _, own := range from.owns {
		owns = append(owns, l.ownAhead(own))
	}
	return judge.Side{Owns: owns}
}

func (l *lane) ownAhead(own windowOwn) judge.Own {
	applied := own.applied.Add(judge.Events{Size: l.Size, Digest: l.Digest})
	return judge.Own{Applied: applied, Skipped: l.Skips, Hash: own.hash, Sum: l.Sum + own.sum, N: l.ahead(own.offset), At: l.placeAhead(own.offset)}
}

// ahead is the N of a record, by its offset from the lane's next.
func (l *lane) ahead(offset int32) uint64 { return l.N + uint64(offset+1) }

// placeAhead is the place of a record that is yet to come, or that waits.
func (l *lane) placeAhead(offset int32) history.Place {
	if offset >= 0 {
		return history.Place{Replica: l.At.Replica, Pos: l.At.Pos + history.Pos(offset+1)}
	}
	return l.Steps[slices.IndexFunc(l.Steps, func(step *judge.Step) bool { return step.N == l.ahead(offset) })].At
}

// land moves the pass past a window that it admits.
func (p *Pass) land(w *window) error {
	for i := range w.damaged {
		p.followDamage(&w.damaged[i])
	}
	var matched [siftedLanes]uint64
	for i, l := range p.lanes {
		from := &w.lanes[i]
		if from.matches {
			matched[i] = l.ahead(from.lastMatched)
		}
		p.advance(l, w, from)
	}
	p.Examined, p.Tried = p.Examined+w.calm, p.Tried+w.tried
	err := p.settle()
	for i, l := range p.lanes { // only now, or the steps that were left would seem to have been passed over by an earlier match
		l.Matched = max(l.Matched, matched[i])
	}
	return err
}

func (p *Pass) followDamage(d *windowDamage) {
	for i, l := range p.lanes {
		at := l.placeAhead(d.last[i])
		l.hold(d.key, lineage.Value{Hash: d.end[i], At: at, Known: true})
		for _, other := range p.lanes {
			if pair := p.pairs[pairOf(l, other)]; pair != nil {
				pair.StillDiffers(d.key, slices.Index(pair.Lanes[:], l.ID), l.ahead(d.last[i]), at)
			}
		}
	}
}

// advance is feed for all of a lane's records in a window.
func (p *Pass) advance(l *lane, w *window, from *windowLane) {
	l.keep(p.opt.Growing) // any that a restore has added since the last match
	l.Steps = slices.DeleteFunc(l.Steps, func(step *judge.Step) bool { return from.drops(l, step) })
	for i := range from.steps {
		step := &from.steps[i]
		step.N, step.At = l.ahead(int32(step.N)), l.placeAhead(int32(step.N))
		l.Steps = append(l.Steps, step)
	}
	l.owned, l.inside = len(l.Steps), 0
	for _, own := range from.owns {
		p.noteOwn(l, l.ownAhead(own), own.kind)
	}
	for _, check := range from.checks {
		l.Stated, l.Checked = cmp.Or(l.Stated, l.ahead(check.offset)+1), l.placeAhead(check.offset)
		l.LastCheck, l.Found = l.Checked.Pos, 0
	}
	for i, top := range from.tops {
		for seq := top.from + 1; seq <= top.to; seq++ {
			l.Cut.Add(history.Dot{Origin: w.origins[i], Seq: seq})
		}
	}
	l.N, l.At.Pos = l.N+uint64(from.records), l.At.Pos+history.Pos(from.records)
	l.Size, l.Digest, l.Sum = l.Size+from.applied.Size, l.Digest+from.applied.Digest, l.Sum+from.sum
	l.Owned, l.fed = l.Owned || from.owned, l.fed || from.records > 0
	p.Records, p.unkept = p.Records+int64(from.records), p.unkept+from.records
}
