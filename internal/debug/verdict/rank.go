package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// decide fills in the verdict.
func (in *inquiry) decide(f *findings) error {
	r := in.report
	r.Culprit, r.Lasting = nil, nil
	if r.Background.Examined > 0 && !in.book.SignedOnlyBy(in.Reducer.Name()) {
		r.Notes = append(r.Notes, "the room was swept with a reducer of another name. Records which that reproduced, and which ended equal, are assumed to hold no split under this one: --exhaustive replays them")
	}
	current, older, err := f.sortOut()
	if err != nil {
		return err
	}
	first, err := f.earliestSure(current)
	if err != nil {
		return err
	} else if first == nil {
		return f.agree(older)
	}
	lasting, err := f.lastingBehind(first, current, older)
	if err != nil {
		return err
	}
	for _, found := range []*finding{first, lasting} {
		if found == nil {
			continue
		} else if err := f.checkNeverCame(found, r); err != nil {
			return err
		}
	}
	r.Outcome = Split
	if r.Culprit, err = f.name(first); err == nil && lasting != nil {
		r.Lasting, err = f.name(lasting)
	}
	if refused, ok := err.(*refusal); ok && len(refused.missing) == 0 { //nolint:errorlint // it is never wrapped here
		refused.lead, err = f.firstDispute(current)
		if err == nil {
			return refused
		}
	}
	if err != nil {
		return err
	}
	return f.checkPremises(first, lasting)
}

// agree gives the verdict on a range with no split of its own.
func (f *findings) agree(older []*finding) error {
	for _, found := range older {
		if differed, err := f.differedAtStart(found); err != nil {
			return err
		} else if differed {
			return cmp.Or(f.checkPlaced(), f.refuseOlder(found))
		}
	}
	f.report.Outcome = Agree
	if err := cmp.Or(f.checkPlaced(), f.checkCompared(), f.checkBehindLateParents()); err != nil {
		return err
	}
	return f.checkLastWords()
}

// checkBehindLateParents refuses if a late parent has hidden an older difference. Past an unknown start only hashes show one
// on an idle key, and the pass compares none while two lineages differ anyway. So they are compared here, without that parent.
func (f *findings) checkBehindLateParents() error {
	compared := map[[2]*end]bool{}
	for _, incident := range f.incidents {
		cameLate := func(s *judge.Split) bool {
			return f.bySplit[s] == nil && (s.Kind == judge.Skip || s.Kind == judge.OwnDrift)
		}
		if incident.Healed() || !slices.ContainsFunc(incident.Splits, cameLate) {
			continue
		}
		pair := [2]*end{f.holderInUse(incident, 0), f.holderInUse(incident, 1)}
		if pair[0] == nil || pair[1] == nil || compared[pair] {
			continue
		}
		compared[pair] = true
		x, y := pair[0].life.Root(), pair[1].life.Root()
		if x == y || !x.Blind() && !y.Blind() {
			continue
		}
		p, err := f.construct(pair, allEvents, (*history.Cut).Clone)
		if err != nil {
			return err
		} else if p.sure() && !p.equal() {
			sums := &judge.Split{Kind: judge.Earlier, Side: judge.Neither}
			return f.refuseOlder(&finding{Split: sums, sightings: []sighting{{sums, incident, judge.Neither}}})
		}
	}
	return nil
}

// lastingBehind returns the split to name beside a culprit whose damage is no longer seen, or nil. Behind a healed culprit
// that is the earliest which isn't proved to have healed. Behind one whose healing is unknown it is the earliest that is proved to last.
func (f *findings) lastingBehind(first *finding, current, older []*finding) (*finding, error) {
	healing := f.healing(first)
	if healing == Unhealed || !f.healed(first) {
		return nil, nil
	}
	if healing == HealingUnknown && f.mayHaveMissedAKey(first) {
		return nil, nil
	}
	mayLast := func(found *finding) bool { return !f.healed(found) || f.mayLiveOn(cmp.Or(found.cause, found)) }
	if !slices.ContainsFunc(current, mayLast) {
		if lasting, err := f.lastingBefore(older); lasting != nil || err != nil {
			return lasting, f.withLead(err, first)
		}
	}
	return f.earliestSure(slices.DeleteFunc(slices.Clone(current), func(found *finding) bool {
		later := f.healing(found)
		return later == Healed || later == healing
	}))
}

// lastingBefore is for a range whose own splits all seem healed. If two replicas still differ, it returns the older split that is why, or refuses.
func (f *findings) lastingBefore(older []*finding) (*finding, error) {
	older = slices.DeleteFunc(older, f.healed)
	if i := slices.IndexFunc(older, f.blind); i >= 0 {
		return nil, f.refuseOlder(older[i])
	} else if len(older) > 0 {
		return f.earliest(older)
	}
	if err := cmp.Or(f.checkPlaced(), f.checkInherited(), f.checkBehindLateParents()); err != nil {
		return nil, err
	}
	return nil, f.checkLastWords()
}

// withLead keeps a proved split in a refusal that only doubts whether all has healed since.
func (f *findings) withLead(outcome error, found *finding) error {
	r, refused := errors.AsType[*refusal](outcome)
	if !refused || r.reason != source.Expired && r.reason != source.Earlier {
		return outcome
	}
	if doubt, err := f.doubt(found); doubt != nil || err != nil {
		return r
	}
	if lead, err := f.name(found); err == nil { // the refusal stands without one
		r.lead = lead
	}
	return r
}

// sortOut parts the splits in the range from the differences that are older.
func (f *findings) sortOut() (current, older []*finding, err error) {
	var hidden []*finding // the older drifts that only a hash showed
	for _, found := range f.hidden {
		if !f.blind(found) {
			if past, err := f.precedes(found); err != nil {
				return nil, nil, err
			} else if past {
				hidden = append(hidden, found)
			}
		}
	}
	for _, found := range f.all {
		past := f.blind(found) || slices.ContainsFunc(hidden, func(check *finding) bool { return f.mayBePart(found, check) })
		if !past {
			if past, err = f.precedes(found); err != nil {
				return nil, nil, err
			}
		}
		if past {
			older = append(older, found)
		} else {
			current = append(current, found)
		}
	}
	return current, older, nil
}

// mayBePart reports whether a drift may be part of what an earlier check's hash showed.
func (f *findings) mayBePart(drift, check *finding) bool {
	return drift.Kind == judge.Drift && len(drift.Keys) > 0 && f.leadsTo(check.blamed, drift.blamed) && (drift.Left.Replica == "" || f.leadsTo(drift.Left, check.blamed))
}

// blind reports whether the records that would show a split's cause are gone, or never were.
func (f *findings) blind(found *finding) bool {
	life := f.extent.At(found.Shown())
	inherited := found.Kind == judge.Skip && life != nil && life.Begins == found.Shown() && life.Source == nil && !f.extent.Intact()
	return found.Kind == judge.Earlier || inherited || f.expired(found) || f.showsOlder(found)
}

// expired reports whether every sighting of a split rests on a record that has. If one doesn't, it takes that.
func (f *findings) expired(found *finding) bool {
	gone := func(s *judge.Split) bool {
		return slices.ContainsFunc([]history.Place{s.At[0], s.At[1], s.WithAt[0], s.WithAt[1], s.Left}, f.extent.expired)
	}
	for _, s := range found.sightings {
		if gone(found.Split) && !gone(s.Split) {
			found.Split = s.Split
		}
	}
	return gone(found.Split)
}

func (x *extent) expired(at history.Place) bool {
	if at.Replica == "" {
		return false
	}
	l, err := x.Log(at.Replica)
	return err != nil || l.Expired > 0 && at.Pos <= l.Expired
}

// refuseOlder refuses for a difference whose cause the range doesn't show. It may also have arisen unseen within the range, so the words don't say when.
func (f *findings) refuseOlder(found *finding) error {
	sides := found.sightings[0].incident.Sides
	detail := fmt.Sprintf("replicas %q and %q aren't known to be equal where the range begins", sides[0].Replica, sides[1].Replica)
	switch at := found.Shown(); {
	case found.Rounded:
		detail = fmt.Sprintf("position %d of replica %q differs from records of the first release, perhaps only in numbers which that rounded", at.Pos, at.Replica)
	case len(found.Keys) > 0 && judge.IsVeil(found.Keys[0]):
		detail += ", on a key whose records have expired"
	case len(found.Keys) > 0:
		detail += fmt.Sprintf(", on key %q", found.Keys[0])
	case found.bySumsAlone():
		detail += ": their hashes differ, and no record in the range says in which key. " +
			"They may differ, or a drift that has healed since has left its trace in a hash, or one is behind and replay lacked a key: with the same events, a check on each settles it"
	}
	return f.blameRetention(&refusal{reason: source.Earlier, detail: detail})
}

// bySumsAlone reports whether a difference is only that of two lineages' hashes, with no key and no record that shows a change.
func (found *finding) bySumsAlone() bool {
	return found.Kind == judge.Earlier && found.Side == judge.Neither && len(found.Keys) == 0
}

// blameRetention turns a refusal for what came before the range into one for what has expired, if that is where the range begins.
// It blames a gap if a lineage rests on a snapshot whose log was never captured.
func (f *findings) blameRetention(r *refusal) error {
	for _, e := range f.inUse {
		from := e.life.Root().Awaits
		if _, err := f.extent.Log(from.Replica); err != nil && from.Pos > 0 && f.Since.IsZero() && f.extent.Intact() && r.reason == source.Earlier {
			r.reason, r.missing = source.Gap, []source.Missing{{Range: source.Range{Replica: from.Replica, From: 1, To: from.Pos}, Reason: source.Gap}}
		}
	}
	for _, l := range f.extent.logs {
		if l.Expired > 0 && f.Since.IsZero() {
			r.missing = append(r.missing, l.Lacks(1, 1)[0])
		}
	}
	if f.Since.IsZero() && slices.ContainsFunc(f.extent.Room.Logs, func(l *timeline.Log) bool { return l.Expired > 0 }) {
		r.reason = source.Expired
	}
	return r
}

// cutOf returns the events that a lineage has applied.
func (f *findings) cutOf(e *end) (*history.Cut, error) {
	if e.cut != nil {
		return e.cut, nil
	}
	progress, err := e.life.Log.ProgressAt(e.pos)
	if err != nil {
		return nil, err
	}
	e.cut = progress.Cut
	return e.cut, nil
}

// earliest picks a split that has no other's culprit among its causal ancestors.
//
// What a lineage had applied before an event includes all that event's ancestors.
// So it starts from the first split in a fixed order, and moves to the first of those
// that came before it on its lineage, until none did. The choice among concurrent
// splits thus goes by the logs' order alone, and by no distance.
func (f *findings) earliest(candidates []*finding) (*finding, error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	chosen, rest := candidates[0], slices.Clone(candidates[1:])
	for len(rest) > 0 {
		before, err := f.ancestry(chosen)
		rest = slices.DeleteFunc(rest, func(found *finding) bool {
			var precedes bool
			if err == nil {
				precedes, err = f.ranksBefore(found, chosen, before)
			}
			return !precedes
		})
		if err != nil {
			return nil, err
		}
		if len(rest) > 0 {
			chosen, rest = rest[0], rest[1:]
		}
	}
	return chosen, nil
}

// pivot is the event whose ancestors a split's are. Of two that came in different orders, it is the first on one side.
func (found *finding) pivot() history.ID {
	if found.Kind == judge.Order && slices.Contains(found.WithAt[:], found.Shown()) {
		return found.With
	} else if found.Again { // it ranks by its place
		return history.ID{}
	}
	return found.ID
}

func (f *findings) ranksBefore(found, chosen *finding, before *history.Cut) (bool, error) {
	for i := 0; i < len(f.hidden) && found.Kind == judge.Drift; i++ { // a check may have been the first to show it
		if check := f.hidden[i]; check != chosen && f.mayBePart(found, check) {
			if precedes, err := f.ranksBefore(check, chosen, before); !precedes {
				return false, err
			}
		}
	}
	if found.pivot().Seq != 0 {
		if id := chosen.pivot(); id.Seq != 0 && (found.ID == id || found.With == id) && found.Kind != chosen.Kind {
			// A drift ranks just before the event that showed it.
			return chosen.Kind != judge.Drift && (found.Kind < chosen.Kind && chosen.Kind != judge.Order || found.Kind <= judge.Drift), nil
		}
		// A snapshot's cut may say nothing of a skipped event, but it has the descendant that showed the skip.
		has := func(id history.ID) bool { return id.Seq != 0 && before.Has(f.origins.Dot(id)) }
		return has(found.ID) || has(found.With) || has(found.Descendant), nil
	}
	// One that no event showed ranks just after its cut.
	at := found.Shown()
	if life := f.extent.At(at); life == nil || life.Size > before.Size() {
		return life == nil, nil
	}
	cut, err := f.extent.cutAt(at.Replica, at.Pos)
	return err == nil && before.Contains(cut) && (chosen.pivot().Seq != 0 || !cut.Contains(before) || f.leadsTo(at, chosen.Shown())), err
}

func (f *findings) leadsTo(earlier, later history.Place) bool {
	return earlier != later && f.extent.At(later).Through(later.Pos, earlier)
}

// ancestry returns a cut that holds all of a split's ancestors, and none of its descendants.
func (f *findings) ancestry(found *finding) (*history.Cut, error) {
	if found.pivot().Seq == 0 {
		return f.extent.cutAt(found.Shown().Replica, found.Shown().Pos)
	}
	places := []history.Place{found.Shown(), found.At[0], found.At[1]}
	switch {
	case found.Kind == judge.Skip:
		places = []history.Place{found.At[1-found.Side]}
	case found.Kind == judge.Duplicate:
		original, err := f.original(found)
		if places = []history.Place{original, found.Shown()}; err != nil {
			return nil, err
		}
	case found.pivot() != found.ID:
		places = []history.Place{found.Shown(), found.WithAt[0], found.WithAt[1]}
	}
	// A cut with no holes has its events' ancestors. Only where no lineage has one are those looked up.
	places = slices.DeleteFunc(places, func(at history.Place) bool { return at.Replica == "" || f.extent.expired(at) })
	for _, at := range places {
		e, err := f.extent.Entry(at)
		if err != nil {
			return nil, err
		}
		if cut, err := cutBefore(e, at.Pos-1); err != nil || !cut.HasHoles() {
			return cut, err
		}
	}
	return f.gatherAncestors(places[0])
}

// original finds the first application of a duplicate's event, or nothing if that isn't on record.
func (f *findings) original(found *finding) (history.Place, error) {
	return locate(f.extent.At(found.Shown()), found.ID, found.Shown().Pos)
}
