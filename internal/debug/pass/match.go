package pass

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// A lane's waiting steps keep copies of their records while they are this few. Others are read again if need be.
// A pass over growing logs is one of thousands.
const keptRecords, keptWhileGrowing = 1 << 16, 1 << 10

// table numbers the events and keys of the lanes' steps, for one Settle.
type table struct {
	eventIDs index
	keyIDs   index
	events   []event
	keys     []key
	rows     []row // one for each lane
	edges    []edge
	blocked  []int32
	seen     agreement
}

type row struct {
	events []int32 // for each step; -1 for one that floats
	keys   []int32 // for each use of each step
	closed []bool  // for each step: it is in the match
}

type event struct {
	dot          history.Dot
	record, keys uint64 // hashes of the first lane's
	payload      uint64
	lanes        int32 // that have it
	next         int32 // its first edge, from 1
	applied      bool
	differs      bool // not all its records are the same
	sampled      bool // they are, and it is replayed all the same
	odd          bool // or have the same keys, or the same payload
	untied       bool
	blocked      bool
	uncleared    bool

	sound [2]*judge.Step // the last that the reducer is known to give: in a rollout, one of each build

	// For thinning: the lanes that have lost it, and those that have gone on past it.
	lost, passed                   int32
	cut, spared, skipped, disputed bool
}

type key struct {
	name          string
	lane          int32 // which of the lanes the next fields are for, from 1
	last          int32 // event
	value, digest uint64
	start         uint64
	started       bool
	marked        bool
	group         int32
	waiting       int32 // events that every lane has, and that no thinning has passed
}

// edge says that an event comes after another on some lane and key.
type edge struct{ to, next int32 }

var tables = sync.Pool{New: func() any { return new(table) }}

// Settle judges and forgets the greatest set of events on which all lanes match.
func (p *Pass) Settle() error { return p.learn(p.settle()) }

func (p *Pass) settle() error {
	if err := p.decideHoles(func(*lane) bool { return false }); err != nil || len(p.lanes) == 0 {
		return err
	}
	t := tables.Get().(*table)
	defer t.release()
	t.number(p.lanes)
	if tied, err := p.tie(t); err != nil {
		return err
	} else if tied {
		t.number(p.lanes)
	}
	p.block(t)
	if err := p.screen(t); err != nil {
		return err
	}
	sides, reach := make([]judge.Side, len(p.lanes)), p.Reach()
	matched := make([]uint64, len(p.lanes))
	for i, l := range p.lanes {
		if sides[i], matched[i] = p.split(t, i); l.fed {
			l.Active, l.fed = reach, false
		}
	}
	if err := p.judgePairs(sides); err != nil {
		return err
	}
	for i, l := range p.lanes {
		l.Matched = max(l.Matched, matched[i])
	}
	if err := p.hold(sides); err != nil {
		return err
	}
	if err := p.holdIdle(); err != nil {
		return err
	}
	if err := p.noteEarly(); err != nil {
		return err
	}
	if err := p.thin(t); err != nil {
		return err
	}
	return p.keepAll()
}

// keepAll has each lane keep its waiting steps, side by side if many are new.
func (p *Pass) keepAll() error {
	width := inTurn
	if slices.ContainsFunc(p.lanes, func(l *lane) bool { return len(l.Steps)-l.owned >= parallelEvents }) {
		width = len(p.lanes)
	}
	err := p.each(len(p.lanes), width, (*Pass).replayWorker, func(_ *worker, i int) error {
		p.lanes[i].keep(p.opt.Growing)
		return nil
	})
	for _, l := range p.lanes {
		l.release()
	}
	return err
}

func (t *table) release() {
	clear(t.events)
	if clear(t.keys); cap(t.events)+cap(t.keys) <= 64*DefaultPace {
		tables.Put(t)
	}
}

func (t *table) eventID(dot history.Dot) int32 {
	return t.eventIDs.number(uint64(dot.Origin), dot.Seq)
}

func (t *table) keyID(use *judge.Use) int32 {
	if use.Name == [2]uint64{} {
		use.Name = nameOf(use.Key)
	}
	id := t.keyIDs.number(use.Name[0], use.Name[1])
	if int(id) == len(t.keys) {
		t.keys = append(t.keys, key{name: use.Key, group: id})
	}
	return id
}

func (t *table) number(lanes []*lane) {
	t.eventIDs.reset(len(lanes[0].Steps))
	t.keyIDs.reset(len(lanes[0].Steps))
	t.events, t.keys, t.rows = t.events[:0], t.keys[:0], slices.Grow(t.rows[:0], len(lanes))[:len(lanes)]
	for i, l := range lanes {
		r := &t.rows[i]
		r.events, r.keys = r.events[:0], r.keys[:0]
		for _, step := range l.Steps {
			record, keys := step.Payload, uint64(0)
			for j := range step.Uses {
				use := &step.Uses[j]
				id := t.keyID(use)
				r.keys, keys, record = append(r.keys, id), mix(keys, uint64(id)+1), mix(mix(record, use.Before), use.After)
			}
			if step.Floats() {
				r.events = append(r.events, -1)
				continue
			}
			id := t.eventID(step.Dot)
			if int(id) == len(t.events) {
				t.events = append(t.events, event{dot: step.Dot, record: record, keys: keys, payload: step.Payload})
			}
			e := &t.events[id]
			e.untied = e.untied || e.keys != keys
			e.odd = e.odd || e.untied || e.payload != step.Payload || step.Kind != judge.Applied
			e.lanes, e.differs, r.events = e.lanes+1, e.differs || e.odd || e.record != record, append(r.events, id)
		}
	}
}

// tie gives each step of an event the keys that any lane's record of it has, and reports whether any lacked some.
func (p *Pass) tie(t *table) (bool, error) {
	if !slices.ContainsFunc(t.events, func(e event) bool { return e.untied }) {
		return false, nil
	}
	keys := map[int32][]string{}
	for i, l := range p.lanes {
		for j, step := range l.Steps {
			if id := t.rows[i].events[j]; id >= 0 && t.events[id].untied {
				for _, use := range step.Uses {
					keys[id] = append(keys[id], use.Key)
				}
			}
		}
	}
	for id := range keys {
		slices.Sort(keys[id])
		keys[id] = slices.Compact(keys[id])
	}
	for i, l := range p.lanes {
		for j, step := range l.Steps {
			all := keys[t.rows[i].events[j]]
			if len(all) <= len(step.Uses) {
				continue
			}
			// Other lanes and kept states may share the step.
			tied, uses := *step, step.Uses
			tied.Uses = make([]judge.Use, len(all))
			for k, name := range all {
				if len(uses) > 0 && uses[0].Key == name {
					tied.Uses[k], uses = uses[0], uses[1:]
				} else if tied.Uses[k] = (judge.Use{Key: strings.Clone(name), Unlisted: true}); step.Kind == judge.Applied && max(l.Matched, l.ThinnedTo) > step.N {
					if err := p.checkUnmatched(l, j, name); err != nil {
						return false, err
					}
				}
			}
			l.Steps[j] = &tied
		}
	}
	return true, nil
}

// checkUnmatched fails if an earlier match has taken a use of a key that came after one of a lane's steps.
func (p *Pass) checkUnmatched(l *lane, index int, key string) error {
	f, err := p.opt.Forest()
	if err != nil {
		return err
	}
	step, waiting := l.Steps[index], judge.FirstUse(l.Steps[index+1:], key)
	if l.Tied[key] > step.N && !p.foreknown[step.Dot] {
		return errTying(step.Dot)
	}
	for e, err := range f.Between(step.At, l.At) {
		if err != nil || waiting != nil && waiting.Thinned == nil && waiting.At == (history.Place{Replica: e.Log.Replica, Pos: e.Pos}) {
			return err
		}
		repeat := e.Kind != history.Event || !e.Changed() && e.Dot == step.Dot
		if !repeat && e.Change(key) != nil && !p.foreknown[step.Dot] {
			return errTying(step.Dot)
		}
	}
	return nil
}

// block finds the events that no match of all lanes can hold yet: those that
// some lane lacks, and all that follow one of those on a shared key.
func (p *Pass) block(t *table) {
	t.edges, t.blocked = t.edges[:0], t.blocked[:0]
	block := func(id int32) {
		if !t.events[id].blocked {
			t.events[id].blocked, t.blocked = true, append(t.blocked, id)
		}
	}
	link := func(from, to int32) {
		t.edges = append(t.edges, edge{to, t.events[from].next})
		t.events[from].next = int32(len(t.edges))
	}
	follow := func(lane int, id int32, keys []int32, thinned, skipped bool) {
		for _, key := range keys {
			k := &t.keys[key]
			if k.lane == int32(lane)+1 {
				if link(k.last, id); thinned {
					link(id, k.last)
				}
			}
			if !skipped { // as for the judge, nothing waits for a skip
				k.lane, k.last = int32(lane)+1, id
			}
		}
	}
	for i, l := range p.lanes {
		if l.Lost != nil && p.lose(t, l) {
			// All its records follow all that it has lost.
			for j, other := range p.lanes {
				t.rows[j].each(other, func(step *judge.Step, id int32, keys []int32) {
					if id >= 0 && other != l && l.Lost.Has(step.Dot) {
						follow(i, id, keys, false, false)
					}
				})
			}
		}
		t.rows[i].each(l, func(step *judge.Step, id int32, keys []int32) {
			if id >= 0 {
				follow(i, id, keys, step.Thinned != nil, step.Kind == judge.Skipped)
			}
		})
	}
	for id := range t.events {
		if !p.common(&t.events[id]) {
			block(int32(id))
		}
	}
	for i, l := range p.lanes {
		if l.Lost != nil && !l.Joined {
			p.settleLost(l)
		}
		held := l.Lost != nil && !l.Joined
		for _, id := range t.rows[i].events {
			if !held && len(p.opt.Hints.Tying) == 0 {
				break
			} else if id >= 0 {
				if held = held || int(t.events[id].lanes) < len(p.lanes) && p.opt.Hints.Tying[t.events[id].dot]; held {
					block(id)
				}
			}
		}
	}
	for i := 0; i < len(t.blocked); i++ {
		for at := t.events[t.blocked[i]].next; at != 0; at = t.edges[at-1].next {
			block(t.edges[at-1].to)
		}
	}
	for i, l := range p.lanes {
		t.close(i, l, -int32(i)-1)
	}
}

// common reports whether an event is in range, and on every lane.
func (p *Pass) common(e *event) bool {
	return int(e.lanes) >= len(p.lanes) && (p.opt.Limit == nil || p.opt.Limit.Has(e.dot))
}

// lose counts a lane among those that have each event from before its root, and reports whether there are any.
func (p *Pass) lose(t *table, l *lane) (any bool) {
	for id := range t.events {
		if e := &t.events[id]; l.Lost.Has(e.dot) {
			e.lanes, e.lost, any = e.lanes+1, e.lost+1, true
		}
	}
	return any
}

// close notes which of a lane's steps are in the match. A float is if the next event on its key is.
func (t *table) close(i int, l *lane, stamp int32) {
	r := &t.rows[i]
	r.closed = slices.Grow(r.closed[:0], len(l.Steps))[:len(l.Steps)]
	end := len(r.keys)
	for j, step := range slices.Backward(l.Steps) {
		keys := r.keys[end-len(step.Uses) : end]
		if end -= len(keys); r.events[j] < 0 {
			k := &t.keys[keys[0]]
			r.closed[j] = k.lane == stamp && !t.events[k.last].blocked
			continue
		}
		r.closed[j] = !t.events[r.events[j]].blocked
		for u, id := range keys {
			if !step.Uses[u].Unlisted {
				t.keys[id].lane, t.keys[id].last = stamp, r.events[j]
			}
		}
	}
}

func (r *row) each(l *lane, visit func(step *judge.Step, event int32, keys []int32)) {
	keys := r.keys
	for i, step := range l.Steps {
		visit(step, r.events[i], keys[:len(step.Uses)])
		keys = keys[len(step.Uses):]
	}
}

// split leaves a lane the steps that wait. It returns those of the match that the judge must see, and the match's last N.
func (p *Pass) split(t *table, i int) (side judge.Side, matched uint64) {
	l, r := p.lanes[i], &t.rows[i]
	waiting, keys, owned := l.Steps[:0], r.keys, 0
	for j, step := range l.Steps {
		switch {
		case !r.closed[j]:
			if waiting = append(waiting, step); j < l.owned {
				owned++
			}
			if i == 0 && len(step.Uses) == 1 && r.events[j] >= 0 && step.Thinned == nil && p.common(&t.events[r.events[j]]) {
				t.keys[keys[0]].waiting++
			}
		case len(step.Uses) > 0 && t.keys[t.root(keys[0])].marked:
			if side.Steps = append(side.Steps, step); step.Kind == judge.Applied {
				t.events[r.events[j]].vouch(step)
				l.noteTies(step)
			}
			fallthrough
		default:
			if step.Kind <= judge.Skipped {
				matched = step.N
			}
		}
		keys = keys[len(step.Uses):]
	}
	clear(l.Steps[len(waiting):])
	l.Steps, l.owned, l.inside = waiting, owned, 0
	maps.DeleteFunc(l.Tied, func(_ string, n uint64) bool { return len(waiting) == 0 || n < waiting[0].N })
	side.Later, side.Lineage = waiting, l.Lineage
	return side, matched
}

func (l *lane) noteTies(step *judge.Step) {
	for _, use := range step.Uses {
		if use.Unlisted {
			if l.Tied == nil {
				l.Tied = map[string]uint64{}
			}
			l.Tied[use.Key] = step.N
		}
	}
}

// vouch spares the judge the replay of a record that is the same as a sound one.
func (e *event) vouch(step *judge.Step) {
	if step.Sound {
		e.sound = [...]*judge.Step{step, e.sound[0]}
		return
	}
	step.Sound = slices.ContainsFunc(e.sound[:], func(twin *judge.Step) bool {
		areAtHand := twin != nil && twin.Entry != nil && step.Entry != nil
		return areAtHand && !e.odd && !step.Entry.Whole() && twin.Entry.Build() == step.Entry.Build() &&
			slices.EqualFunc(twin.Uses, step.Uses, func(x, y judge.Use) bool { return x.Before == y.Before && x.After == y.After })
	})
}

// keep gives the waiting steps memory of their own, so that they hold on to nothing that was read.
func (l *lane) keep(growing bool) {
	records := keptRecords
	if growing {
		records = keptWhileGrowing
	}
	for i := l.owned; i < len(l.Steps); i++ {
		step := *l.Steps[i]
		if step.Uses = slices.Clone(step.Uses); step.Entry != nil && len(l.Steps) <= records && !step.Entry.Whole() {
			step.Entry = detach(step.Entry)
		} else {
			step.Entry = nil
		}
		for j := range step.Uses {
			step.Uses[j].Key = strings.Clone(step.Uses[j].Key)
		}
		l.Steps[i] = &step
	}
	l.owned = len(l.Steps)
}
