package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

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
		if t.start == nil && !t.partlyExpired() {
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
