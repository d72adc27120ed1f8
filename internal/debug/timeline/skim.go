package timeline

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
)

const (
	// skimWindow is how many positions of each log are decoded at a time. They stay in a core's own cache.
	skimWindow = 1024
	// skimBytes bounds the records that one core holds.
	skimBytes = 32 << 20
	// fewSegments is how many of each log a visit reads through its cache at most.
	fewSegments = 4
)

// Skimmed is a range of a log, and what is to be made of it. Missing records are passed over.
type Skimmed struct {
	Log      *Log
	From, To history.Pos
	// Begin returns an empty digest for a part of the range. Calls may run at once.
	Begin func(from, to history.Pos) (Digest, error)
}

// Digest is what some consecutive records come to.
type Digest interface {
	// Add takes the next records, and keeps none of their memory.
	Add(records []*history.Record)
	// Close follows the last Add, on the same goroutine.
	Close()
	// Deliver is called once all the log's earlier digests are delivered. It reports whether another is wanted.
	Deliver() (more bool, _ error)
}

// Skim cuts ranges at the multiples of a segment's length, and digests the parts on all cores.
// It reads the logs side by side and past the cache, so that a block which holds them all is decoded once.
func Skim(ranges []Skimmed, segment history.Pos) error {
	var logs []*skimmedLog
	for _, r := range ranges {
		// A visit that keeps up has the end of the range at hand, and a node spends less on a read than on whole blocks.
		isCached := r.Log.Room.HoldsItsNews() && r.To < r.From+fewSegments*segment
		logs = append(logs, &skimmedLog{Skimmed: r, next: r.From, isCached: isCached})
	}
	var working sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	reading, undelivered := make(chan struct{}, cores), make(chan struct{}, 2*cores)
	for first := true; ; first = false {
		undelivered <- struct{}{}
		parts := nextParts(logs, segment)
		if len(parts) == 0 {
			break
		}
		reading <- struct{}{}
		working.Go(func() {
			digestParts(parts)
			<-reading
			deliverParts(parts)
			<-undelivered
		})
		if first { // which may be all that is wanted
			working.Wait()
		}
	}
	working.Wait()
	for _, l := range logs {
		if l.err != nil {
			return l.err
		}
	}
	return nil
}

type skimmedLog struct {
	Skimmed
	next     history.Pos   // the first position that is in no part
	last     chan struct{} // the done of its latest part
	stopped  atomic.Bool
	isCached bool // it is read through the cache

	// These belong to the part whose turn it is.
	anchor Anchor
	err    error
}

type skimmedPart struct {
	*skimmedLog
	from, to   history.Pos
	turn, done chan struct{}

	digest           Digest
	opening, closing Anchor // the first past its start, and past its end
	failure          error
}

// nextParts returns the logs' parts in the first segment that has any left.
func nextParts(logs []*skimmedLog, segment history.Pos) (parts []*skimmedPart) {
	left := slices.DeleteFunc(slices.Clone(logs), func(l *skimmedLog) bool { return l.next > l.To || l.stopped.Load() })
	end := ^history.Pos(0)
	for _, l := range left {
		end = min(end, (l.next+segment-1)/segment*segment)
	}
	for _, l := range left {
		if l.next <= end {
			part := &skimmedPart{skimmedLog: l, from: l.next, to: min(end, l.To), turn: l.last, done: make(chan struct{})}
			parts, l.next, l.last = append(parts, part), part.to+1, part.done
		}
	}
	return parts
}

// skimmer is the space that one goroutine reads into.
type skimmer struct {
	Abreast
	strip Strip
}

var skimmers = sync.Pool{New: func() any { return new(skimmer) }}

func digestParts(parts []*skimmedPart) {
	var logs []*Log
	var nexts, ends []history.Pos
	for _, p := range parts {
		logs, nexts, ends = append(logs, p.Log), append(nexts, p.from), append(ends, p.to)
		p.digest, p.failure = p.Begin(p.from, p.to)
	}
	s := skimmers.Get().(*skimmer)
	defer skimmers.Put(s)
	s.Begin(logs, ends, skimBytes)
	defer s.Begin(nil, nil, 0)
	for before := slices.Min(nexts) - 1; before < slices.Max(ends); before += skimWindow {
		s.Release(nexts)
		for i, p := range parts {
			if to := min(before+skimWindow, p.to); nexts[i] <= to {
				p.read(s, i, nexts[i], to)
				nexts[i] = to + 1
			}
		}
	}
	for _, p := range parts {
		if p.failure == nil {
			p.digest.Close()
		}
	}
}

// read adds a range to the digest of the skimmer's i-th part, unless that has failed.
func (p *skimmedPart) read(s *skimmer, i int, from, to history.Pos) {
	if p.failure != nil {
		return
	}
	var opening, closing Anchor
	if !p.isCached && s.Read(&s.strip, i, from, to) {
		opening, closing = s.strip.AnchorPast(from-1), s.strip.AnchorPast(to)
		p.digest.Add(s.strip.Records)
	} else {
		p.failure = p.readCached(from, to)
	}
	if from == p.from {
		p.opening = opening
	} else {
		p.failure = cmp.Or(p.failure, p.Log.Joins(from-1, p.closing, opening))
	}
	p.closing = closing
}

func (p *skimmedPart) readCached(from, to history.Pos) error {
	var records []*history.Record
	for _, saved := range p.Log.Saved(from, to) {
		weight := 0
		for e, err := range p.Log.short(saved.From, saved.To) {
			if err != nil {
				return err
			}
			// They may be too heavy to hold together.
			if records, weight = append(records, e.Record), weight+int(e.Weight); weight > readBytes || e.Pos == saved.To {
				p.digest.Add(records)
				records, weight = records[:0], 0
			}
		}
	}
	return nil
}

func deliverParts(parts []*skimmedPart) {
	var delivering sync.WaitGroup
	for _, p := range parts {
		delivering.Go(func() {
			defer close(p.done)
			if p.turn != nil {
				<-p.turn
			}
			if !p.stopped.Load() {
				more, err := p.deliver()
				p.err = err
				p.stopped.Store(!more || err != nil)
			}
		})
	}
	delivering.Wait()
}

func (p *skimmedPart) deliver() (more bool, _ error) {
	if p.failure != nil {
		return false, p.failure
	}
	if p.from > p.From {
		if err := p.Log.Joins(p.from-1, p.anchor, p.opening); err != nil {
			return false, err
		}
	}
	p.anchor = p.closing
	return p.digest.Deliver()
}
