package pass

import (
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// Where every lane has far to go, the way is cut into windows, and other cores sift those (course.go).
// The pass leaps over each that it admits. It goes through any other by rounds, which stop where the next begins.
//
// A window that is sifted in vain costs as much as one that isn't. So the pass earns its lead: each leap lets the
// sieves go one window further ahead, and each miss holds them back. With no lead left they pause, for longer each time.

const (
	// leastWindows is the shortest way that is worth a course. A query that resumes from marks mostly has less than
	// leastResumed to go, and wants those records in the cache.
	leastWindows, leastResumed = 4, 16
	// firstLead and firstPause are in windows.
	firstLead, firstPause = 8, 32
)

// luck is how leaps have paid so far.
type luck struct {
	lead    int    // how many windows may be sifted ahead of the pass, beyond firstLead
	pause   uint64 // the length of the last pause, in windows
	resumes uint64 // the Reach at which it ends
}

// span is the length of a window, which stays in a core's own cache.
func (p *Pass) span() uint64 { return (p.opt.Pace + 1) / 2 }

// runUp is how many records before a window a sieve reads, to guess which of them wait.
func (p *Pass) runUp() uint64 { return max(p.opt.Pace, 2*leastRound) }

// leap passes the next window if it can. If not, it may fence the lanes in at a window's start.
func (p *Pass) leap() (leapt bool, err error) {
	for _, l := range p.lanes {
		l.fence = 0
	}
	if w := p.nextWindow(); w != nil {
		return true, p.leapOver(w)
	}
	for _, l := range p.lanes {
		if l.fence != 0 {
			l.life.Log.Expect(l.At.Pos+1, l.fence)
		}
	}
	for _, l := range p.lanes {
		if err := l.moor(timeline.Anchor{}); err != nil {
			return false, err
		}
	}
	return false, nil
}

// moor checks that what a lane reads next lies on the same chain as what it read last. The zero anchor stands for the cache.
func (l *lane) moor(next timeline.Anchor) error {
	last := l.anchor
	l.anchor = next
	return l.life.Log.Joins(l.At.Pos, last, next)
}

// nextWindow returns the window at whose start the lanes stand, if there is one and the pass admits it.
func (p *Pass) nextWindow() *readWindow {
	if c := p.course; c != nil && !slices.EqualFunc(c.lives, p.lanes, func(life *lineage.Life, l *lane) bool { return l.life == life }) {
		p.Rest()
	}
	// What waits is gone through in every round, so those must be free to grow.
	if p.opt.Sieves == 0 || uint64(p.Pending()) > uint64(len(p.lanes))*p.runUp() || !p.steady() {
		return nil
	}
	if p.course == nil && p.Reach() >= p.luck.resumes {
		p.course = p.plot()
	}
	c := p.course
	if c == nil {
		return nil
	}
	if c.failed.Load() { // each failure may cost a timeout. Rounds will meet it, if it matters.
		p.Rest()
		p.luck.resumes = math.MaxUint64
		return nil
	}
	number, atItsStart := c.locate(p.lanes)
	if number >= c.end() || atItsStart && p.outOfStep() {
		p.Rest()
		return nil
	}
	if atItsStart {
		w := c.await(number, firstLead+p.luck.lead, p.skipsApart())
		if w != nil && p.admits(&w.window) {
			return w
		}
		p.noteMiss()
		number++
	}
	for i, l := range p.lanes {
		l.fence = c.start(i, number)
	}
	return nil
}

// outOfStep reports whether repeats and checks have shifted the lanes so far that a window no longer has about the same events on all.
func (p *Pass) outOfStep() bool {
	reach := p.Reach()
	return slices.ContainsFunc(p.lanes, func(l *lane) bool { return reach-l.Size > p.runUp()/16 })
}

func (p *Pass) noteMiss() {
	p.luck.lead -= 2 + p.luck.lead/16
	if firstLead+p.luck.lead > 0 {
		return
	}
	p.Rest()
	pause := max(2*p.luck.pause, firstPause)
	p.luck = luck{pause: pause, resumes: p.Reach() + pause*p.span()}
}

func (p *Pass) leapOver(w *readWindow) error {
	for i, l := range p.lanes {
		if err := l.moor(w.anchors[i][0]); err != nil {
			return err
		}
		l.anchor, l.cursor = w.anchors[i][1], l.life.Log.Cursor(l.At.Pos+history.Pos(w.lanes[i].records)+1, l.life.Stop)
		if p.opt.Leapt != nil {
			p.opt.Leapt(l.placeAhead(0), w.times[i])
		}
	}
	if 2*w.unsure > w.calm { // an event that is left costs a copy and a round, on top of its sifting
		p.noteMiss()
	} else {
		p.luck.lead = min(p.luck.lead+1, p.course.mostLead)
		p.luck.pause -= min(p.luck.pause, 1)
	}
	defer readWindows.Put(w)
	if auditing.Load() {
		return p.auditLeap(&w.window)
	}
	return p.land(&w.window)
}

// plot returns nil unless all lanes have far to go before anything ends or forks.
func (p *Pass) plot() *course {
	span, least := p.span(), leastWindows
	if p.opt.Cleared != nil {
		least = leastResumed
	}
	first := (p.Reach() + span - 1) / span * span // so that windows end where a sweeper takes its snapshots
	windows, bases := int(^uint32(0)>>1), make([]history.Pos, len(p.lanes))
	for i, l := range p.lanes {
		stop := l.life.Stop
		if len(l.copies) > 0 {
			stop = min(stop, l.copies[0].From.Pos)
		}
		if l.life.Page != nil && p.pageLane == 0 {
			stop = min(stop, l.life.Page.Stop)
		}
		bases[i] = l.At.Pos + history.Pos(first-l.Size)
		windows = min(windows, int(uint64(stop-min(stop, bases[i]+1))/span))
	}
	if windows < least {
		return nil
	}
	return p.newCourse(bases, windows)
}

// Coast starts no more work ahead of the pass. It reports whether Rest would waste some.
func (p *Pass) Coast() bool {
	c := p.course
	if c == nil {
		return false
	}
	c.coasts = true
	return int(c.needed.Load())+1 < c.planned && p.steady()
}

// Rest stops the work ahead of the pass. Its owner calls it before it counts replays, or changes or lets go of the forest or the reducer.
func (p *Pass) Rest() {
	if p.course != nil {
		p.course.stop()
		p.course = nil
	}
}
