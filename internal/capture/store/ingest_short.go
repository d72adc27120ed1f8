package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// A store takes a short record only if it soundly holds all that the record may rest on. So it can spell out
// whatever it has acknowledged, with no other node's help, and never holds a position in two forms.

// ErrUnfounded refuses a short run that the store would take if it were whole.
var ErrUnfounded = errors.New("the node lacks the records that these rest on")

// bears reports whether records of a locked room's run can rest on its positions since..from-1.
// While the room is being cut, its floors are worked out without them.
func (g *ingest) bears(r *room, run *run, since, from history.Pos) bool {
	held := &run.held
	if g.retrying { // damage and floors may be younger than the records' acknowledgement. Damage may pass, and a floor keeps their values.
		held, since = &Holding{Expired: held.Expired, Extents: held.Extents}, max(since, held.Expired+1)
	}
	return since == from || held.soundSince(from-1) <= since && g.cutter.of(r.name) == nil
}

// linksOf returns a holding whose chain hashes a locked room's run can go on from. At the end of a replay the floor's is among them.
func (g *ingest) linksOf(r *room, run *run) *Holding {
	held := &run.held
	if !g.retrying || held.Expired == 0 {
		return held
	}
	floor, err := loadFloor(g.index, RunID{r.name, run.replica, run.epoch}, held.Expired)
	if g.health.Fail(err) != nil || floor.Pos != held.Expired {
		return held
	}
	atFloor := Extent{From: floor.Pos, To: floor.Pos, Chain: floor.Chain}
	return &Holding{Extents: slices.Concat([]Extent{atFloor}, held.Extents)}
}

// soundSince returns the first position from which all up to pos are soundly held and unexpired, or else pos+1.
func (h *Holding) soundSince(pos history.Pos) history.Pos {
	e := h.extentAt(pos)
	if e == nil {
		return pos + 1
	}
	since := max(e.From, h.Expired+1)
	for _, d := range h.Damaged {
		if d.From <= pos {
			since = max(since, d.To+1)
		}
	}
	return min(since, pos+1)
}

// chainAt returns the chain hash after a position, if an extent ends there or follows it.
func (h *Holding) chainAt(pos history.Pos) (_ history.ChainHash, isKnown bool) {
	if i := h.reaching(pos); i < len(h.Extents) && h.Extents[i].To == pos {
		return h.Extents[i].Chain, true
	} else if i < len(h.Extents) && h.Extents[i].after() == pos {
		return h.Extents[i].Prev, true
	}
	return history.ChainHash{}, false
}

// lendPrev completes the Prev of a run that states only a part of it, if that is known here. It reports false if the two differ.
func (h *Holding) lendPrev(r *pack.Run) bool {
	if prev, isKnown := h.chainAt(r.First - 1); isKnown && r.Rests() {
		if !r.Follows(prev) {
			return false
		}
		r.Prev = prev
	}
	return true
}

// cut returns the part of a run at from..to. It reports false if neither the run nor the holding has the chain hashes at its ends.
func (h *Holding) cut(r *pack.Run, from, to history.Pos) (_ pack.Run, ok bool) {
	chainAt := func(pos history.Pos) (history.ChainHash, bool) {
		if pos < r.First && !r.Rests() {
			return r.Prev, true
		} else if pos >= r.First {
			if chain, isStated := r.ChainAt(pos); isStated {
				return chain, true
			}
		}
		return h.chainAt(pos)
	}
	prev, hasPrev := chainAt(from - 1)
	chain, hasChain := chainAt(to)
	return r.Between(from, to, prev, chain), hasPrev && hasChain
}

// refuseSpoilt has the sender of a short pack that fails its checks send all of it again, whole.
func (g *ingest) refuseSpoilt(packed []byte, flaw error) []Refusal {
	g.logger.Warn("a pack of short records fails its checks, so a recorder's memory may be faulty", "error", flaw)
	refused := make([]Refusal, pack.CountRuns(packed))
	for i := range refused {
		refused[i] = Refusal{Index: i, Err: ErrUnfounded}
	}
	return refused
}

// senders has each sender's short packs taken in the order in which they were logged, since each may rest on the last.
type senders struct {
	mu   sync.Mutex
	last map[uint64]chan struct{} // the over of each one's last pack, while that is under way
}

// placeInLine is a pack's among its sender's. The zero value waits for none.
type placeInLine struct {
	sender      uint64
	after, over chan struct{}
}

// join takes a pack that pack.Measure accepts. Leave must follow.
func (s *senders) join(entry []byte) placeInLine {
	if !pack.IsShort(entry) {
		return placeInLine{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[uint64]chan struct{}{}
	}
	sender := pack.SenderOf(entry)
	p := placeInLine{sender, s.last[sender], make(chan struct{})}
	s.last[sender] = p.over
	return p
}

func (p placeInLine) isNext() bool {
	select {
	case <-p.after:
		return true
	default:
		return p.after == nil
	}
}

func (p placeInLine) wait() {
	if p.after != nil {
		<-p.after
	}
}

func (s *senders) leave(p placeInLine) {
	if p.over == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if close(p.over); s.last[p.sender] == p.over {
		delete(s.last, p.sender)
	}
}

// deferredRuns has the runs that a replay finds unfounded. Most were refused the first time too. But one may have been
// acknowledged, and rest on an import or a whole run that the replay has yet to take in. So they get another try at its end.
type deferredRuns struct {
	entries int // so far

	mu    sync.Mutex
	packs []deferredPack
}

type deferredPack struct {
	entry  int
	pin    uint64
	packed []byte
}

// next returns logged.unfounded for the log's next entry.
func (d *deferredRuns) next(pin uint64) func([]byte) {
	d.entries++
	entry := d.entries
	return func(packed []byte) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.packs = append(d.packs, deferredPack{entry, pin, packed})
	}
}

// setAside makes a pack of the runs that are unfounded, if any are.
func setAside(runs []pack.Run, refused []Refusal, keep func(packed []byte)) {
	var b pack.ShortBuilder
	for _, r := range refused {
		if errors.Is(r.Err, ErrUnfounded) {
			b.Add(&runs[r.Index])
		}
	}
	if b.Size() > 0 {
		keep(b.Finish(nil, 0))
	}
}

// retry ends a replay. It takes runs that rest on damage or on expired records too, and so puts them in doubt. It counts the packs
// with runs on damage that are dropped all the same, and may have been acknowledged.
func (g *ingest) retry(d *deferredRuns, doubts *doubts) (undermined uint64, err error) {
	g.retrying = true
	defer func() { g.retrying = false }()
	slices.SortFunc(d.packs, func(a, b deferredPack) int { return cmp.Compare(a.entry, b.entry) })
	for _, p := range d.packs {
		_, _, err := g.takeIn(logged{packed: p.packed, pin: p.pin, replayed: true}, func(runs []pack.Run, refused []Refusal) {
			for i := range runs {
				if r := &runs[i]; g.restsOn(r, damagedOrExpired) {
					id := RunID{strings.Clone(r.Room), strings.Clone(r.Replica), r.Epoch}
					doubts.add(doubt{id, Stretch{From: short.Earliest(r.First), To: restingOn(r.First).To}})
				}
			}
			if slices.ContainsFunc(refused, func(r Refusal) bool { return errors.Is(r.Err, ErrUnfounded) && g.restsOn(&runs[r.Index], damagedOnly) }) {
				undermined++
			}
		})
		if err != nil {
			return 0, err
		}
	}
	return undermined, nil
}

func damagedOnly(h *Holding) history.Positions { return h.Damaged }
func damagedOrExpired(h *Holding) history.Positions {
	return h.Damaged.Union(history.Between(1, h.Expired))
}

// restsOn reports whether a run's records may need values from some of its positions.
func (g *ingest) restsOn(arrived *pack.Run, some func(*Holding) history.Positions) bool {
	r := g.rooms.resident(arrived.Room, false)
	if r == nil {
		return false
	}
	defer r.mu.Unlock()
	i, found := r.find(arrived.Replica, arrived.Epoch)
	return found && len(some(&r.runs[i].held).Intersect(history.Between(arrived.Since, arrived.Last()))) > 0
}
