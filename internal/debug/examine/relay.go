package examine

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
)

// One aligner feeds only about eight cores. So on a long run others start from
// checkpoints further on, and each aligns one leg. A leg's first window is only a
// run-up. Its others count if it then stood exactly as the aligner before it ends,
// so they are the windows that one aligner would have made:
//
//	before   ...|---|---|
//	leg               ..|---|---|---|
//	next leg                      ..|---|...

const (
	legWindows  = 96 // a leg's length; with the default window, a multiple of the checkpoints' spacing
	maxLegs     = 3  // at once, for each stretch
	coresPerLeg = 8
	// A leg gives up at a window of this many times the usual width, and leaves it to the aligner before.
	legWidest = 32
)

// relay is an aligner that hands over to the legs ahead of it.
type relay struct {
	*aligner
	cores    int
	aligned  []*window
	legs     []*leg
	launched history.Pos // where the last leg starts
	running  sync.WaitGroup
}

type leg struct {
	from history.Pos
	done chan struct{}

	start   stance
	windows []*window
	end     *aligner // nil if it gave up
}

// stance is what an aligner carries over a boundary, besides what follows from its positions.
type stance struct {
	at                   Boundary
	lastNew              [2]history.ID
	irregular, unsettled bool
	queues               [2][]item
}

func (a *aligner) stance() stance {
	s := stance{at: a.at, irregular: a.irregular, unsettled: a.unsettled}
	for i := range a.sides {
		s.lastNew[i], s.queues[i] = a.sides[i].lastNew, slices.Clone(a.sides[i].queue)
	}
	return s
}

func (s stance) equal(other stance) bool {
	same := func(x, y item) bool { return x.role == y.role && x.place == y.place }
	return s.at == other.at && s.lastNew == other.lastNew && s.irregular == other.irregular && s.unsettled == other.unsettled &&
		slices.EqualFunc(s.queues[0], other.queues[0], same) && slices.EqualFunc(s.queues[1], other.queues[1], same)
}

func (r *relay) next() (*window, error) {
	for len(r.aligned) == 0 {
		if r.launch(); len(r.legs) == 0 || r.at.From[0] <= r.legs[0].from {
			return r.aligner.next()
		}
		l := r.legs[0]
		if <-l.done; l.end != nil && r.stowed == nil && l.start.equal(r.stance()) {
			l.end.widen, l.end.most = r.widen, r.most
			r.aligner, r.aligned = l.end, l.windows
		}
		r.legs = slices.Delete(r.legs, 0, 1)
	}
	w := r.aligned[0]
	r.aligned[0], r.aligned = nil, r.aligned[1:]
	return w, nil
}

// launch starts as many legs as the cores and the cache have room for.
func (r *relay) launch() {
	length, log := legWindows*r.Window, r.Lives[0].Log
	bounded, uneven := r.MaxRecords > 0, r.adrift || r.start != nil || r.at.From[0] < r.counted[0] || r.at.From[1] < r.counted[1]
	if bounded || uneven || r.cores < 2*coresPerLeg || r.sides[0].pending < 2*uint64(length) {
		return
	}
	most := min(maxLegs, r.cores/coresPerLeg, int(log.Room.Reach()/length)-1)
	for most > 1 && len(r.legs) < most {
		l := &leg{from: max(r.launched, r.at.From[0]/length*length) + length, done: make(chan struct{})}
		if uint64(l.from+length-r.at.From[0]) > r.sides[0].pending {
			return
		}
		r.legs, r.launched = append(r.legs, l), l.from
		s := r.Stretch
		r.running.Go(func() {
			defer close(l.done)
			l.run(s, length)
		})
	}
}

// run aligns a leg. After an error it gives up, and the aligner before it meets that in its turn.
func (l *leg) run(s *Stretch, length history.Pos) {
	s.Lives[0].Log.ReadAhead(l.from+1, l.from+2*length)
	first, err := s.Lives[0].Log.ProgressAt(l.from)
	if err != nil {
		return
	}
	start, err := s.placeNear(first)
	if err != nil {
		return
	}
	s.Lives[1].Log.ReadAhead(start.From[1]+1, start.From[1]+2*length)
	a, err := newAligner(s, start)
	if err != nil {
		return
	}
	a.most, a.widen = int(legWidest*s.Window), func() error { return ErrTooWide }
	if w, err := a.next(); err != nil || w.Final {
		return
	}
	for l.start = a.stance(); a.at.From[0] <= l.from+length; {
		w, err := a.next()
		if err != nil || w.Final {
			return
		}
		l.windows = append(l.windows, w)
	}
	l.end = a
}
