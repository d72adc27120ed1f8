package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/marks"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/timeline"
)

// refuseExpired refuses if a split from before retention had not healed where retention begins.
func (in *inquiry) refuseExpired() error {
	if err := in.refuseUncompared(); err != nil {
		return err
	}
	for _, t := range in.threads {
		start := history.NewCut(in.extent.room.Origins)
		for _, l := range t.logs {
			progress, err := l.ProgressAt(l.Expired)
			if err != nil {
				return err
			}
			start = start.Union(progress.Cut)
		}
		older, err := t.find(filter{
			page: func(t *thread, p marks.Page) bool {
				return p.Healed >= t.rangeFrom && (p.First <= t.rangeFrom || p.Oldest[0] <= t.logs[0].Expired || p.Oldest[1] <= t.logs[1].Expired)
			},
			finding: func(t *thread, f *examine.Finding) bool {
				counts := f.Standing == examine.Firm || f.Standing == examine.Faint && f.Kind == examine.Opening && !f.Healed()
				return counts && (t.expired(f) || f.Kind == examine.Opening && f.Clock < t.rangeFrom) && (outlives(f, start) || f.Kind == examine.Opening && f.At[f.Side] == t.Lives[f.Side].Base)
			},
		}, 0)
		if len(older) > 0 || err != nil {
			return alreadyDiffered(t, older, err, source.Expired, "where retention begins")
		}
		if veiled, err := t.veiled(); err != nil {
			return err
		} else if veiled {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can't be compared where retention begins: a fault lies across that very cut", t.logs[0].Replica, t.logs[1].Replica)}
		}
	}
	return nil
}

// refuseUncompared refuses if a snapshot that parts two replicas may come from a life which
// was replaced before it could be compared with any other, and so may hold an expired split.
func (in *inquiry) refuseUncompared() error {
	for _, l := range in.extent.logs {
		life := l.lives[0]
		original := func(t *thread) bool { return t.Lives[1-slices.Index(t.Lives[:], life)].Start != timeline.Restored }
		if life.Start != timeline.AfterExpiry || !life.Replaced || slices.ContainsFunc(in.compared(life), original) {
			continue
		}
		parted, err := in.anyFinding(func(_ *thread, f *examine.Finding) bool {
			return f.Kind == examine.Opening && f.Standing == examine.Firm && !f.Healed()
		})
		if err != nil {
			return err
		} else if parted {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"a snapshot may hold a split from before retention: replica %q was restored at %d before it could be compared", l.Replica, life.End+1)}
		}
	}
	return nil
}

// veiled reports whether a fault kept the sides from being compared where retention
// begins. The marks don't say, but that matters only if the sweeper began there too.
func (t *thread) veiled() (bool, error) {
	began := func(side int) bool { return t.Lives[side].Start == timeline.AfterExpiry && t.saved.Bases[side] > 0 }
	if t.upTo == 0 || len(t.saved.Pages) == 0 || !began(0) && !began(1) {
		return t.from.Veiled, nil
	}
	first, _, err := t.Begin()
	return first.Veiled, err
}

// refuseUnseen refuses where retention has hidden a split. No cut may be
// constructible where it begins, and the damaged key may never be touched again.
func (in *inquiry) refuseUnseen() error {
	if !slices.ContainsFunc(in.extent.logs, (*log).beginsAtExpiry) {
		return nil
	}
	var equal []*thread
	for _, t := range in.threads {
		if !t.last() {
			continue
		}
		if t.empty || t.from.Adrift {
			if parted, err := t.partedByRetention(); err != nil {
				return err
			} else if !parted {
				continue
			}
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can't be compared: one lacks events that have expired on the other", t.logs[0].Replica, t.logs[1].Replica)}
		}
		// Sides that began equal can hide nothing, whatever traces their running hashes pick up later.
		first, _, err := t.Begin()
		if equal = append(equal, t); err != nil {
			return err
		} else if first.Even {
			continue
		}
		end, err := t.ProbeEnd(nil)
		same := !end.Sure || !end.Differs()
		if err == nil && !same {
			same, err = t.HoldSame(end.Cut)
		}
		if err != nil || !same {
			return alreadyDiffered(t, []*examine.Finding{{}}, err, source.Expired, "where retention begins")
		}
		if !end.Sure {
			return &refusal{reason: source.Expired, detail: fmt.Sprintf(
				"replicas %q and %q can be compared neither where retention begins nor at the end", t.logs[0].Replica, t.logs[1].Replica)}
		}
	}
	// Each replica must be tied to the first by pairs that were seen equal.
	tied := map[*log]bool{in.extent.logs[0]: true}
	for range in.extent.logs {
		for _, t := range equal {
			if tied[t.logs[0]] || tied[t.logs[1]] {
				tied[t.logs[0]], tied[t.logs[1]] = true, true
			}
		}
	}
	if i := slices.IndexFunc(in.extent.logs, func(l *log) bool { return !tied[l] }); i >= 0 {
		return &refusal{reason: source.Expired, detail: fmt.Sprintf(
			"every cut at which replicas %q and %q could be compared is past retention", in.extent.logs[0].Replica, in.extent.logs[i].Replica)}
	}
	return nil
}

// partedByRetention reports whether retention is why a thread has no cut to
// compare at.
func (t *thread) partedByRetention() (bool, error) {
	if !t.empty {
		return t.logs[0].Expired+t.logs[1].Expired > 0, nil
	}
	for side, life := range t.Lives {
		other := t.Lives[1-side]
		if life.Start != timeline.AfterExpiry || life.End == life.Base || other.End == other.Base {
			continue
		}
		first, err := life.First()
		last, lastErr := other.Last()
		if err = cmp.Or(err, lastErr); err != nil || !last.Cut.Filled().Contains(first.Cut) {
			return err == nil, err
		}
	}
	return false, nil
}

// expired reports whether a finding rests on records that are past retention.
func (t *thread) expired(f *examine.Finding) bool {
	oldest := f.Oldest()
	return oldest[0] <= t.logs[0].Expired || oldest[1] <= t.logs[1].Expired
}

// outlives reports whether a finding's damage was still there at a cut.
func outlives(f *examine.Finding, cut *history.Cut) bool {
	return !f.Healed() || f.HealedBy.Seq > 0 && !cut.Has(cut.Origins().Dot(f.HealedBy))
}

func alreadyDiffered(t *thread, older []*examine.Finding, err error, reason source.Reason, where string) error {
	if err != nil {
		return err
	}
	detail := fmt.Sprintf("replicas %q and %q already differed %s", t.logs[0].Replica, t.logs[1].Replica, where)
	if len(older[0].Keys) > 0 {
		detail += fmt.Sprintf(", on keys %q", older[0].Keys)
	}
	return &refusal{reason: reason, detail: detail}
}

// refuseEarlier refuses if the replicas differed where the range begins: if the
// history up to there has a split that lasts, or one that can't be seen did.
func (in *inquiry) refuseEarlier() error {
	past, err := in.upToRange()
	if err != nil {
		return err
	}
	for _, t := range in.threads {
		start := past.extent.logs[slices.Index(in.extent.logs, t.logs[0])].limit
		unseen := func(t *thread, f *examine.Finding) bool {
			hidden := f.Kind == examine.Opening && t.Lives[f.Side].Start != timeline.Restored || t.expired(f)
			return f.Standing == examine.Firm && hidden && outlives(f, start)
		}
		if t.start == nil && t.logs[0].Expired+t.logs[1].Expired == 0 {
			continue
		}
		older, err := t.find(filter{page: func(t *thread, p marks.Page) bool { return p.Healed >= t.rangeFrom }, finding: unseen}, 0)
		if len(older) > 0 || err != nil {
			return alreadyDiffered(t, older, err, source.Earlier, "at --since")
		}
	}

	past.weave()
	err = past.eachThread(func(t *thread) error { return t.examine(false) })
	in.examined.Add(past.examined.Load())
	if err != nil {
		return err
	}
	lasting, err := past.firstSplit(true)
	if lasting == nil && err == nil {
		// A fault comes before a time or a position even if the other replica gets its event only afterwards.
		past = in
		in.anywhere = true
		defer func() { in.anywhere = false }() // the verdict is sought again if the marks prove unusable
		lasting, err = in.firstSplit(true)
	}
	if lasting == nil && err == nil {
		lasting, err = in.skippedUnseen()
	}
	if lasting == nil {
		return err
	}
	if lasting.Kind != examine.Unexplained {
		// With the wrong reducer, healthy replicas may seem to have split.
		if _, err := past.name(lasting); err != nil {
			return err
		}
	}
	return alreadyDiffered(lasting.thread, []*examine.Finding{lasting.Finding}, nil, source.Earlier, "at --since")
}

// skippedUnseen finds a skip from before --since whose damage was still there at it, but
// which only a later event shows to be a skip. Up to the range its replica seems to be just behind.
func (in *inquiry) skippedUnseen() (*lead, error) {
	since := in.extent.since
	for _, t := range in.threads {
		if since == nil {
			break
		}
		skips, err := t.find(filter{
			page: func(t *thread, p marks.Page) bool { return p.Healed >= t.rangeFrom },
			finding: func(t *thread, f *examine.Finding) bool {
				return f.Standing == examine.Firm && f.Kind == examine.Skipped && t.inRange(f) && since.Has(since.Origins().Dot(f.ID)) && outlives(f, since)
			},
		}, history.MaxPos)
		if err != nil {
			return nil, err
		}
		for _, f := range skips {
			skip := &lead{f, t}
			last, err := skip.life().Last()
			if err != nil {
				return nil, err
			} else if last.Cut.Reaches(since.Origins().Dot(f.ID)) {
				continue
			}
			w, err := skip.woundOn(1 - f.Side)
			gone := err != nil || w.values == nil
			if !gone {
				gone, err = w.erasedBy(t.Replayer, since, w.from+overwriteReach)
			}
			if !gone || err != nil {
				return skip, err
			}
		}
	}
	return nil, nil
}

// upToRange returns an inquiry into the history that precedes the range.
func (in *inquiry) upToRange() (*inquiry, error) {
	x := &extent{room: in.extent.room, replicas: in.extent.replicas}
	for _, l := range in.extent.logs {
		earlier := &log{Log: l.Log, stop: l.stop, limit: in.extent.since, end: l.end}
		if l.first > 0 {
			earlier.stop = l.first - 1
		}
		if earlier.limit == nil {
			var err error
			if earlier.limit, _, err = x.cutAt(l.Replica, earlier.stop); err != nil {
				return nil, err
			}
		}
		earlier.lives = slices.DeleteFunc(slices.Clone(l.lives), func(life *timeline.Life) bool { return life.Base > earlier.stop })
		x.logs = append(x.logs, earlier)
	}
	q := in.Query
	q.Since, q.Progress = Bound{}, nil
	return &inquiry{Query: q, ctx: in.ctx, src: in.src, replayer: in.replayer, prover: in.prover, book: in.book, extent: x}, nil
}

// mayRepeatGap reports whether an event that a replica seems to have ignored may be a harmless
// repeat of one from its gap. It can't be if the replica applied an ancestor, to effect, only afterwards.
func (l *lead) mayRepeatGap() (bool, error) {
	life := l.life()
	if l.Kind != examine.Misapplied || !l.Healed() || l.At[l.Side] <= life.Base || !life.FollowsGap() {
		return false, nil
	}
	ancestors := map[history.Dot]bool{l.thread.in.extent.room.Origins.Dot(l.ID): true}
	for e, err := range life.Log.Backward(life.Base+1, l.At[l.Side]) {
		if err != nil || e.Kind == history.Event && ancestors[e.Dot] && e.Changed() {
			return false, err
		}
		if e.Kind == history.Event && ancestors[e.Dot] {
			ancestors[history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1}] = true
			for _, parent := range e.ParentDots {
				ancestors[parent] = true
			}
		}
	}
	return true, nil
}
