package pass

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	// A leg is the windows that one goroutine sifts in a row. Only its first needs a run-up.
	shortestLeg, longestLeg = 4, 32
	// windowBytes bounds the records that a sieve holds.
	windowBytes = 64 << 20
	// A partition is one window, of at most longestWindow records and the size of the room's cache. longSieves work on such at a time.
	longestWindow, longSieves = 1 << 19, 2
)

// course is the windows ahead of some lanes, and the goroutines that sift them. Those read nothing that the pass changes.
type course struct {
	opt         Options
	hasty       bool
	forest      *lineage.Forest
	lives       []*lineage.Life
	logs        []*timeline.Log
	bases       []history.Pos // where the first window begins
	span, runUp history.Pos
	windows     int
	mostLead    int

	legs    []*leg // that have been queued, and that the pass has yet to leave
	planned int    // the first window that is in none
	coasts  bool   // it plans no more
	workers int
	queue   chan *leg
	long    chan struct{} // has an item for each long sieve at work
	needed  atomic.Int64  // the first window that the pass may yet ask for
	failed  atomic.Bool   // the reducer has
	working sync.WaitGroup
}

type leg struct {
	first, end int
	skipsApart uint64
	results    chan *readWindow // those that could be sifted, in order
	peeked     *readWindow      // the pass has taken it from there, and isn't yet so far
}

// readWindow is a window that was read past the cache.
type readWindow struct {
	window
	number  int
	anchors [siftedLanes][2]timeline.Anchor // each lane's next, from its start and from its end
	times   [siftedLanes][]int64            // for Options.Leapt
}

var readWindows = sync.Pool{New: func() any { return new(readWindow) }}

func (p *Pass) newCourse(bases []history.Pos, windows int) *course {
	c := &course{opt: p.opt, hasty: p.Hasty(), forest: p.forest, bases: bases, span: history.Pos(p.span()), runUp: history.Pos(p.runUp()), windows: windows}
	c.mostLead = 2 * p.opt.Sieves * longestLeg
	c.queue, c.long = make(chan *leg, (firstLead+c.mostLead)/shortestLeg+1), make(chan struct{}, longSieves)
	for _, l := range p.lanes {
		c.lives, c.logs = append(c.lives, l.life), append(c.logs, l.life.Log)
	}
	return c
}

// start is the position just before a window.
func (c *course) start(lane, window int) history.Pos {
	return c.bases[lane] + history.Pos(window)*c.span
}

func (c *course) starts(window int) []history.Pos {
	starts := make([]history.Pos, len(c.logs))
	for i := range starts {
		starts[i] = c.start(i, window)
	}
	return starts
}

// locate returns the first window that no lane has entered.
func (c *course) locate(lanes []*lane) (number int, atItsStart bool) {
	for i, l := range lanes {
		number = max(number, int((max(l.At.Pos, c.bases[i])-c.bases[i]+c.span-1)/c.span))
	}
	for i, l := range lanes {
		if l.At.Pos != c.start(i, number) {
			return number, false
		}
	}
	return number, true
}

// end is the first window that won't be sifted.
func (c *course) end() int {
	if c.coasts {
		return c.planned
	}
	return c.windows
}

// await returns a window, or nil if it couldn't be sifted. It sets the sieves to work on some number from there on.
func (c *course) await(number, lead int, skipsApart uint64) *readWindow {
	c.needed.Store(int64(number))
	c.legs = slices.DeleteFunc(c.legs, func(l *leg) bool { return l.end <= number })
	lead = min(lead, firstLead+c.mostLead)
	for c.planned = max(c.planned, number); c.planned < min(number+lead, c.end()); {
		length := min(max(min(lead, c.windows-number)/c.opt.Sieves, shortestLeg), longestLeg)
		l := &leg{first: c.planned, end: min(c.planned+length, c.windows), results: make(chan *readWindow, length)}
		l.skipsApart = skipsApart + uint64(c.span)/256 // more may be found by then
		c.legs, c.planned = append(c.legs, l), l.end
		if c.workers < min(c.opt.Sieves*3/2, len(c.legs)) { // some wait for their blocks
			c.workers++
			c.working.Go(c.work)
		}
		c.queue <- l
	}
	return c.legs[0].take(number)
}

func (l *leg) take(number int) *readWindow {
	for more := true; more && (l.peeked == nil || l.peeked.number < number); {
		l.peeked, more = <-l.results
	}
	w := l.peeked
	if w == nil || w.number > number {
		return nil
	}
	l.peeked = nil
	return w
}

func (c *course) stop() {
	c.needed.Store(int64(c.windows))
	close(c.queue)
	c.working.Wait()
}

func (c *course) needs(window int) bool {
	return int64(window) >= c.needed.Load() && !c.failed.Load()
}

// scout is a sieve that reads its own records.
type scout struct {
	sieve
	reader timeline.Abreast
	// waiting has each lane's records that wait before the next window, by their offsets from that. It is nil unless that is known.
	waiting [][]int32
}

var scouts = sync.Pool{New: func() any { return new(scout) }}

func (c *course) work() {
	s := scouts.Get().(*scout)
	defer scouts.Put(s)
	s.origins, s.replayer, s.failed = c.opt.Origins, c.opt.Replayer.Fork(), false
	for l := range c.queue {
		c.siftLeg(s, l)
		close(l.results)
	}
	c.opt.Replayer.Count(s.replayer.Calls())
}

func (c *course) siftLeg(s *scout, l *leg) {
	s.waiting = nil
	s.reader.Begin(c.logs, c.starts(l.end), min(windowBytes, c.logs[0].Room.CacheBytes))
	for number := l.first; number < l.end; number++ {
		if !c.needs(number) {
			s.waiting = nil
			continue
		}
		waiting := s.waiting
		w, outcome := c.sift(s, l, number, 1)
		if outcome == sifted {
			l.results <- w
			continue
		}
		// Each side of a partition lacks about all that waits on the other. A fast room is crowded by far fewer events in flight.
		if outcome == crowded && s.lacked >= int(c.runUp*3/4) {
			number += c.siftPartition(&scout{sieve: sieve{origins: s.origins, replayer: s.replayer}, waiting: waiting}, l, w) - 1
			s.waiting = nil
		}
		readWindows.Put(w)
	}
}

// siftPartition sifts all of a partition as one window, if it began in the one given. It returns over how many windows to pass.
func (c *course) siftPartition(s *scout, l *leg, first *readWindow) (spans int) {
	begunEarlier := slices.ContainsFunc(first.lanes, func(l windowLane) bool { return len(l.carried) >= int(c.runUp/2) })
	if begunEarlier {
		spans, _ = c.rejoining(first.number, l.end)
		return max(spans-rejoinStride, 1) // whoever sifts it may end it sooner
	}
	spans, rejoins := c.rejoining(first.number, min(c.windows, first.number+longestWindow/int(c.span)))
	if !rejoins {
		return max(spans-rejoinStride, 1)
	}
	c.long <- struct{}{}
	defer func() { <-c.long }()
	if c.needs(first.number) {
		s.reader.Begin(c.logs, c.starts(first.number+spans), c.logs[0].Room.CacheBytes)
		if w, outcome := c.sift(s, l, first.number, spans); outcome == sifted {
			l.results <- w
		}
	}
	return spans
}

// rejoinStride is how many windows lie between two looks at the lanes' cuts.
const rejoinStride = 4

// rejoining returns in how many windows the lanes have about the same events again, or else how far it has looked.
func (c *course) rejoining(number, end int) (spans int, rejoins bool) {
	for spans = rejoinStride; number+spans <= end && c.needs(end-1); spans += rejoinStride {
		var cuts []*history.Cut
		for i, log := range c.logs {
			progress, err := log.ProgressAt(c.start(i, number+spans))
			if err != nil {
				return spans, false
			}
			cuts = append(cuts, progress.Cut)
		}
		if !slices.ContainsFunc(cuts, func(cut *history.Cut) bool { return cut.CountOutside(cuts[0]) > uint64(c.runUp)/16 }) {
			return spans, true
		}
	}
	return spans, false
}

// sift reads and sifts some windows as one.
func (c *course) sift(s *scout, l *leg, number, spans int) (*readWindow, sifting) {
	w := readWindows.Get().(*readWindow)
	w.number, w.skipsApart = number, l.skipsApart
	outcome := unread
	if c.brief(s, number, spans) && c.read(s, w, spans) {
		outcome = s.sift(&w.window, int(c.runUp/2))
	}
	if s.failed {
		c.failed.Store(true)
	}
	if outcome != sifted {
		s.waiting = nil
		return w, outcome
	}
	s.waiting = make([][]int32, len(w.lanes))
	for i, lane := range w.lanes {
		s.waiting[i] = make([]int32, len(lane.waiting))
		for j, offset := range lane.waiting {
			s.waiting[i][j] = offset - int32(lane.records)
		}
	}
	return w, outcome
}

// brief tells a scout all but the records. It reports false if the judge would be spared only some replays, since a sieve would make them all.
func (c *course) brief(s *scout, number, spans int) bool {
	s.waits = func(lane int, offset int32) bool {
		if s.waiting == nil { // the other lanes may have had an early record's event before their own run-ups
			return offset >= -int32(c.runUp/2)
		}
		_, waits := slices.BinarySearch(s.waiting[lane], offset)
		return waits
	}
	s.recall = func(lane int, offset int32, key string) (lineage.Value, error) {
		return c.forest.Recall(key, c.lives[lane].Place(c.start(lane, number)+history.Pos(offset+1)))
	}
	s.sampleEvery, s.sampleFrom, s.cleared = c.opt.sampleEvery(), number*int(c.span), false
	if c.opt.Cleared == nil {
		return true
	}
	s.cleared = c.hasty || c.opt.Cleared(c.lives[0].Place(c.start(0, number)+1))
	for i := 0; i < len(c.lives) && !c.hasty; i++ {
		for pos := c.from(s, i, number); pos <= c.start(i, number+spans); pos++ {
			if c.opt.Cleared(c.lives[i].Place(pos)) != s.cleared {
				return false
			}
		}
	}
	return true
}

// from is the first position that a scout reads for a window.
func (c *course) from(s *scout, lane, number int) history.Pos {
	start, runUp := c.start(lane, number), c.runUp
	if s.waiting != nil {
		runUp = 2 * leastRound // where a repeat mostly finds its original
		if waiting := s.waiting[lane]; len(waiting) > 0 {
			runUp = min(max(runUp, history.Pos(-waiting[0])), c.runUp)
		}
	}
	return start + 1 - min(runUp, start-c.lives[lane].Base)
}

func (c *course) read(s *scout, w *readWindow, spans int) bool {
	var froms [siftedLanes]history.Pos
	for i := range c.logs {
		froms[i] = c.from(s, i, w.number)
	}
	s.reader.Release(froms[:])
	s.rows = sized(s.rows, len(c.logs))
	for i := range s.rows {
		row, start, end := &s.rows[i], c.start(i, w.number), c.start(i, w.number+spans)
		if !s.reader.Read(&row.Strip, i, froms[i], end) {
			return false
		}
		row.earlier = sized(row.earlier, int(start+1-froms[i]))
		for j := range row.earlier {
			row.earlier[j] = int32(j - len(row.earlier))
		}
		w.anchors[i], w.times[i] = [2]timeline.Anchor{row.AnchorPast(start), row.AnchorPast(end)}, w.times[i][:0]
		for j := len(row.earlier); j < len(row.Records) && c.opt.Leapt != nil; j++ {
			w.times[i] = append(w.times[i], row.Records[j].Time)
		}
	}
	return true
}
