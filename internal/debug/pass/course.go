package pass

import (
	"cmp"
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/collate"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/block"
)

// Where every lane has far to go, a survey collates the blocks ahead on other cores, and the pass jumps over the calm ones (jump.go).
// A block that is collated in vain costs as much as one that isn't. So with no jump for a while the survey pauses, for longer each time.

// These are in units, but for mostMissed, which is in run-ups.
const (
	// leastCourse is the shortest way that is worth a survey. A query that resumes from marks mostly has less than
	// leastResumed to go, and wants those records in the cache. A visit has mostly put them there.
	leastCourse, leastResumed = 8, 32
	// mostMissed is how far the pass goes by rounds before the survey pauses, and firstPause for how long it then does.
	mostMissed, firstPause = 32, 64
)

// mostDiffering bounds the keys that are looked up in each leaf.
const mostDiffering = 1 << 12

// course is a survey of the lives that the lanes were in when it began.
type course struct {
	*collate.Survey
	lives  []*lineage.Life
	reach  uint64 // the pass's, when it last asked
	ledger ledger
}

// luck is how surveys have paid so far.
type luck struct {
	missed  uint64 // the events that the pass has taken by rounds since its last jump or pause, on any course, while it might have jumped
	pause   uint64 // the length of the last, in events
	resumes uint64 // the Reach at which it ends
}

// runUp is how many records before a landing are read, to see which of them wait.
func (p *Pass) runUp() uint64 { return min(max(2*p.opt.Pace, 2*leastRound), collate.DefaultRunUp) }

// unit is runUp, but as short as rounds are, so that tests with a slow pace jump in small rooms.
func (p *Pass) unit() uint64 { return min(p.runUp(), (p.opt.Pace+3)/4) }

// survey returns the course that the lanes are on, or nil if they can't jump for now.
func (p *Pass) survey() *course {
	if c := p.course; c != nil && !slices.EqualFunc(c.lives, p.lanes, func(life *lineage.Life, l *lane) bool { return l.life == life }) {
		p.Rest()
	}
	// What waits is gone through in every round, so those must be free to grow.
	crowded := uint64(p.Pending()) > 4*uint64(len(p.lanes))*p.runUp()
	if p.opt.Collators == 0 || p.opt.ReplayTwins || crowded || !p.steady() {
		if p.course != nil {
			p.course.reach = math.MaxUint64
		}
		return nil
	}
	if p.course == nil && p.Reach() >= p.luck.resumes {
		p.course = p.plot()
	}
	c := p.course
	if c == nil {
		return nil
	}
	p.luck.missed, c.reach = p.luck.missed+p.Reach()-min(c.reach, p.Reach()), p.Reach()
	if p.luck.missed > mostMissed*p.runUp() {
		p.pause()
	}
	return p.course
}

func (p *Pass) pause() {
	p.Rest()
	p.luck.missed, p.luck.pause = 0, max(2*p.luck.pause, firstPause*p.unit())
	p.luck.resumes = p.Reach() + p.luck.pause
}

// steady reports whether nothing is under way that a round would have to attend to, whatever it read.
func (p *Pass) steady() bool {
	switch {
	case p.opt.Oracle, len(p.lanes) < 2, len(p.lanes) > collate.Lanes, len(p.differing) > mostDiffering:
		return false
	case len(p.waiting) > 0, p.misdated != nil, p.unsettled():
		return false
	case p.opt.Limit != nil && p.opt.Limit.HasHoles():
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

// plot returns nil unless all lanes have far to go before anything ends or forks, each in a stored log of its own.
func (p *Pass) plot() *course {
	ctx, src := p.forest.Room.Source()
	blocks, stored := src.(block.Source)
	if !stored || timeline.RoundsAsBefore(ctx) { // only the cache rounds records so
		return nil
	}
	least := leastCourse * p.unit()
	if p.opt.Cleared != nil || p.forest.Room.HoldsItsNews() {
		least = leastResumed * p.unit()
	}
	c := &course{reach: p.Reach()}
	plan := collate.Plan{Blocks: blocks, Workers: p.opt.Collators, RunUp: history.Pos(p.runUp()), Unit: history.Pos(p.unit()), KeepsTimes: p.opt.Jumped != nil}
	for i, l := range p.lanes {
		track := collate.Track{Log: l.life.Log, Base: l.life.Base, Stop: p.lastPlain(l), Holes: l.Cut.Filled().Without(l.Cut)}
		sharesALog := slices.ContainsFunc(plan.Tracks, func(t collate.Track) bool { return t.Log == track.Log })
		if sharesALog || track.Stop < l.At.Pos+history.Pos(least) {
			return nil
		}
		plan.Tracks, plan.From[i], c.lives = append(plan.Tracks, track), l.At.Pos, append(c.lives, l.life)
	}
	isBounded := p.opt.Limit != nil || slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.life.Stop < l.life.End })
	if isBounded && !p.endWithinRange(plan.Tracks, history.Pos(least)) {
		p.luck.resumes = p.Reach() + least
		return nil
	}
	if !p.Hasty() {
		plan.Replayer = p.opt.Replayer
	}
	if cleared := p.opt.Cleared; cleared != nil {
		plan.Cleared = func(at collate.Place) bool { return cleared(c.lives[at.Lane].Place(at.Pos)) }
	}
	c.Survey = collate.NewSurvey(ctx, plan)
	return c
}

// endWithinRange ends the tracks about where a jump can last land, and reports whether all still have far to go.
// With a bound inside a partition that is at its start: a later event is out of range, or some lane lacks it until it has left the range.
func (p *Pass) endWithinRange(tracks []collate.Track, least history.Pos) bool {
	common := p.opt.Limit
	for _, l := range p.lanes {
		reached, err := l.life.Reached()
		if err != nil { // rounds will meet it, if it matters
			return false
		}
		common = reached.Cut.Filled().Intersect(cmp.Or(common, reached.Cut.Filled()))
	}
	common, ok := p.endWithin(common, tracks, least)
	if ok {
		_, ok = p.endWithin(common, tracks, least)
	}
	return ok
}

// endWithin ends each track at the checkpoint by which its lane has left a cut. It returns what all had at the checkpoint before.
func (p *Pass) endWithin(within *history.Cut, tracks []collate.Track, least history.Pos) (common *history.Cut, ok bool) {
	common = within
	for i, l := range p.lanes {
		last, err := l.life.Seek(tracks[i].Stop, func(cut *history.Cut) bool { return !within.Contains(cut) })
		if err != nil {
			return nil, false
		}
		nextCheckpoint := last.Pos + history.Pos(last.Spacing(history.DefaultInterval))
		if tracks[i].Stop = min(tracks[i].Stop, nextCheckpoint); tracks[i].Stop < l.At.Pos+least {
			return nil, false
		}
		common = common.Intersect(last.Cut.Filled())
	}
	return common, true
}

// lastPlain returns the last position before the one at which a lane ends or forks.
func (p *Pass) lastPlain(l *lane) history.Pos {
	stop := l.life.Stop
	if len(l.copies) > 0 {
		stop = min(stop, l.copies[0].From.Pos)
	}
	if l.life.Page != nil && p.pageLane == 0 {
		stop = min(stop, l.life.Page.Stop)
	}
	return max(stop, 1) - 1
}

// Coast starts no more work ahead of the pass. It reports whether Rest would waste some.
func (p *Pass) Coast() bool { return p.course != nil && p.course.Coast() && p.steady() }

// Rest stops the work ahead of the pass. Its owner calls it before it counts replays, or changes or lets go of the forest or the reducer.
func (p *Pass) Rest() {
	if p.course != nil {
		p.course.Stop()
		p.course = nil
	}
}
