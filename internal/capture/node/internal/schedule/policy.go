package schedule

import (
	"container/list"
	"slices"
	"time"
)

const (
	// place is what a step takes of its line, unless it is small.
	place = 256
	// overdue is how long a step keeps its core from other classes. By then it most likely waits for the disk.
	overdue = 25 * time.Millisecond
	// A class saves up its floor for this long at most, and works off a debt within longestRest, however long the step was.
	longestSaving, longestRest = 250 * time.Millisecond, 2 * time.Second
	// leastStep is about what a call costs to read and to answer, which no step sees.
	leastStep = 100 * time.Microsecond
)

// work is what a step does.
type work struct {
	class  Class
	writes bool
	size   int // up to place
}

// step is one turn, from when it is asked for until it ends.
type step struct {
	work
	inLine  *list.Element // while it waits
	began   time.Time
	onFloor bool          // its time counts against its class's floor
	start   chan struct{} // the Scheduler's own
}

// policy decides which step goes next. It reads no clock and takes no lock.
type policy struct {
	cores    int
	accounts [classes]account
	credited time.Time
	sharing  []*step // those that run, and aren't awaited
}

// account is one class's.
type account struct {
	credit time.Duration // what is left of its floor
	used   time.Duration
	// Steps that write have a line of their own, so that a disk that hangs on writes holds up no read.
	reads, writes line
}

type line struct {
	waiting list.List // of *step
	taken   int       // the sizes of those that run
}

func (p *policy) lineOf(w work) *line {
	if w.writes {
		return &p.accounts[w.class].writes
	}
	return &p.accounts[w.class].reads
}

// join puts a step in line.
func (p *policy) join(s *step) { s.inLine = p.lineOf(s.work).waiting.PushBack(s) }

// next begins the step whose turn has come, or returns nil. Floors come before ranks.
func (p *policy) next(load Load, now time.Time) *step {
	p.credit(now)
	hasCore := p.hasSharedCore(now)
	for _, onFloor := range [...]bool{true, false} {
		for class := range classes {
			a, rule := &p.accounts[class], &rules[class]
			isDue := a.credit > 0
			if !onFloor {
				isDue = rule.tolerates(load)
			}
			if mayRun := hasCore || rule.isAwaited; !isDue || !mayRun {
				continue
			}
			if s := p.firstOf(a); s != nil {
				p.begin(s, onFloor, now)
				return s
			}
		}
	}
	return nil
}

// firstOf returns a step of a class for which its line has room. Writes go first, since they use up what reads have brought.
func (p *policy) firstOf(a *account) *step {
	for _, l := range [...]*line{&a.writes, &a.reads} {
		if l.waiting.Len() == 0 {
			continue
		}
		if s := l.waiting.Front().Value.(*step); l.taken+s.size <= p.places(s.class)*place {
			return s
		}
	}
	return nil
}

// places is how many steps of a line may run at once. Some of them wait for the disk.
func (p *policy) places(c Class) int {
	if rules[c].isAwaited {
		return max(p.cores+1, 4)
	}
	return p.cores
}

// hasSharedCore leaves one core to packs and pages, which would otherwise wait in Go's queues behind the rest.
func (p *policy) hasSharedCore(now time.Time) bool {
	p.sharing = slices.DeleteFunc(p.sharing, func(s *step) bool { return now.Sub(s.began) >= overdue })
	return len(p.sharing) < max(p.cores-1, 1)
}

func (p *policy) begin(s *step, onFloor bool, now time.Time) {
	l := p.lineOf(s.work)
	l.waiting.Remove(s.inLine)
	l.taken += s.size
	s.inLine, s.began, s.onFloor = nil, now, onFloor
	if !rules[s.class].isAwaited {
		p.sharing = append(p.sharing, s)
	}
}

// leave ends a step, or takes it out of its line.
func (p *policy) leave(s *step, now time.Time) {
	l, a := p.lineOf(s.work), &p.accounts[s.class]
	if s.inLine != nil {
		l.waiting.Remove(s.inLine)
		return
	}
	l.taken -= s.size
	p.sharing = slices.DeleteFunc(p.sharing, func(other *step) bool { return other == s })
	took := now.Sub(s.began)
	if a.used += took; s.onFloor {
		p.credit(now)
		a.credit = max(a.credit-max(took, leastStep), -p.floorOf(s.class, longestRest))
	}
}

// credit gives each class its floor for the time that has passed.
func (p *policy) credit(now time.Time) {
	passed := min(now.Sub(p.credited), longestSaving+longestRest)
	p.credited = now
	for class := range classes {
		a := &p.accounts[class]
		a.credit = min(a.credit+p.floorOf(class, passed), p.floorOf(class, longestSaving))
	}
}

func (p *policy) floorOf(c Class, during time.Duration) time.Duration {
	return time.Duration(rules[c].floor * float64(p.cores) * float64(during))
}

// waiting counts a class's steps that are in line.
func (p *policy) waiting(c Class) int {
	return p.accounts[c].reads.waiting.Len() + p.accounts[c].writes.waiting.Len()
}
