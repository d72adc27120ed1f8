package pass

import (
	"cmp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
)

const (
	// replaysEach is a goroutine's least share of a round's replays.
	replaysEach = 128
	// parallelPairs is the most pairs that are judged at once. Five replicas make ten.
	parallelPairs = 16
	// One event in sampleEvery is replayed even if its records are the same, to tell whether the reducer is the replicas'.
	sampleEvery = 1024
)

// screen marks the keys of the match that may hold a split. A key is clean if it
// begins equal, each use finds it as the last one left it, two lanes that have
// applied the same events to it hold the same value, and the reducer gives each
// record that isn't the same on all lanes.
func (p *Pass) screen(t *table) error {
	entries := 0
	for i, l := range p.lanes {
		for j, id := range t.rows[i].events {
			if !t.rows[i].closed[j] {
				continue
			}
			if entries += len(l.Steps[j].Uses) + 1; id >= 0 && (p.Judge.Cleared == nil || t.events[id].differs && !p.Judge.Clears(l.Steps[j].At)) {
				t.events[id].uncleared = true
			}
		}
	}
	t.seen = cleared(t.seen, entries)
	unsettled := p.unsettled()
	var suspects []*judge.Step
	for i, l := range p.lanes {
		r, stamp := &t.rows[i], int32(len(p.lanes)+i+1)
		all := r.keys
		for j, step := range l.Steps {
			keys := all[:len(step.Uses)]
			if all = all[len(keys):]; !r.closed[j] || len(keys) == 0 {
				continue
			}
			id := r.events[j]
			if id < 0 || t.events[id].odd || t.events[id].lost > 0 {
				t.join(keys).marked = true
				continue
			}
			e, inputs, outputs, marked := &t.events[id], mix(1, uint64(id)), uint64(0), false
			for u, keyID := range keys {
				k, use := &t.keys[keyID], &step.Uses[u]
				if k.lane != stamp {
					if !k.started {
						k.started, k.start, marked = true, use.Before, marked || unsettled || p.differing[k.name]
					}
					k.lane, k.value, k.digest = stamp, k.start, mix(2, uint64(keyID))
				}
				k.digest += mix(mix(3, uint64(id)), 4)
				_, differs := t.seen.put(mix(k.digest, 5), use.After)
				marked, k.value = marked || differs || use.Unlisted || use.Before != k.value, use.After
				inputs, outputs = mix(inputs, use.Before), mix(outputs, use.After)
			}
			if !e.applied {
				e.applied, p.Examined = true, p.Examined+1
				e.differs = e.differs || p.ReplayTwins || p.Growing && p.Examined%sampleEvery == 1
			}
			if e.differs {
				known, differs := t.seen.put(mix(inputs, 6), outputs)
				if marked = marked || differs; !known && e.uncleared && !step.Sound {
					suspects = append(suspects, step)
				}
			}
			if marked || len(keys) > 1 {
				root := t.join(keys)
				root.marked = root.marked || marked
			}
		}
	}
	err := p.verify(suspects)
	for _, step := range suspects {
		if step.Wrong {
			t.keys[t.root(t.keyID(&step.Uses[0]))].marked = true
		}
	}
	return err
}

func (p *Pass) unsettled() (unsettled bool) {
	for _, pair := range p.pairs {
		unsettled = unsettled || pair.Unsettled()
	}
	return unsettled
}

func (p *Pass) whole() bool {
	return slices.ContainsFunc(p.lanes, func(l *lane) bool { return l.Whole })
}

// join puts keys in one group, and returns the key that stands for it.
func (t *table) join(keys []int32) *key {
	root := t.root(keys[0])
	for _, id := range keys[1:] {
		if other := t.root(id); other != root {
			t.keys[other].group, t.keys[root].marked = root, t.keys[root].marked || t.keys[other].marked
		}
	}
	return &t.keys[root]
}

func (t *table) root(id int32) int32 {
	for t.keys[id].group != id {
		t.keys[id].group = t.keys[t.keys[id].group].group
		id = t.keys[id].group
	}
	return id
}

// verify replays some steps' records, and notes in each whether it is sound or wrong.
func (p *Pass) verify(suspects []*judge.Step) error {
	if slices.ContainsFunc(suspects, func(step *judge.Step) bool { return step.Entry == nil }) {
		if _, err := p.Judge.Forest(); err != nil { // before the goroutines ask for it
			return err
		}
	}
	verdicts := make([]replay.Verdict, len(suspects))
	verify := func(from, to int) error {
		replayer, merge := p.Replayer.Branch()
		defer merge()
		for i := from; i < to; i++ {
			e, err := p.Judge.Entry(suspects[i])
			if err == nil {
				verdicts[i], err = replayer.Verify(e)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	// Each whole state is worked out from the one before.
	share := max(len(suspects)/runtime.GOMAXPROCS(0)+1, replaysEach)
	if p.whole() {
		share = len(suspects)
	}
	var group errgroup.Group
	for from := share; from < len(suspects); from += share {
		group.Go(func() error { return verify(from, min(from+share, len(suspects))) })
	}
	err := verify(0, min(share, len(suspects)))
	if failed := group.Wait(); err != nil || failed != nil {
		return cmp.Or(err, failed)
	}
	for i, step := range suspects {
		if p.Tried++; verdicts[i] == replay.Wrong {
			p.Failed++
		}
		// A wrong reducer can't work out a whole state, and then has no opinion of what follows.
		if verdicts[i] != replay.Right && p.Unsound != nil {
			if err := p.Unsound(step); err != nil {
				return err
			}
		}
		step.Sound, step.Wrong = verdicts[i] == replay.Right, verdicts[i] == replay.Wrong
	}
	return nil
}

// judgePairs hands each pair of lanes' marked steps to the judge, with the own hashes that all lanes have passed.
func (p *Pass) judgePairs(sides []judge.Side) error {
	p.takeOwns(sides)
	busy := false
	due := func(i int) int { return len(sides[i].Owns) - sides[i].Undue }
	signatures := make([]uint64, len(sides))
	for i, l := range p.lanes {
		busy = busy || due(i)+len(sides[i].Steps) > 0
		for _, step := range sides[i].Steps {
			signatures[i] = mix(mix(mix(mix(signatures[i], uint64(step.Kind)), uint64(step.Dot.Origin)), step.Dot.Seq), step.Payload)
			if step.Kind == judge.Seen { // one may be the source of the other
				signatures[i] = mix(mix(signatures[i], nameOf(step.At.Replica)[0]), uint64(step.At.Pos))
			}
			for _, use := range step.Uses {
				signatures[i] = mix(mix(mix(signatures[i], use.Before), use.After), l.Held[use.Key].Hash)
			}
		}
	}
	type trial struct {
		pair   *pairing
		sides  [2]judge.Side
		healed []*judge.Incident
	}
	var trials []trial
	for i := 0; i < len(sides) && busy; i++ {
		for j := i + 1; j < len(sides); j++ {
			id := pairOf(p.lanes[i], p.lanes[j])
			if signatures[i] == signatures[j] && due(i)+due(j) == 0 && (len(p.pairs) == 0 || p.pairs[id] == nil) {
				continue
			}
			pair, both := p.pairs[id], [2]judge.Side{sides[i], sides[j]}
			if pair == nil {
				pair = &pairing{Lanes: id}
			}
			if pair.Lanes[0] != p.lanes[i].ID {
				both = [2]judge.Side{sides[j], sides[i]}
			}
			trials = append(trials, trial{pair: pair, sides: both})
		}
	}
	err := p.judgeEach(len(trials), len(sides[0].Steps), func(j *judge.Judge, i int) (err error) {
		trials[i].healed, err = j.Match(&trials[i].pair.Pair, trials[i].sides)
		return err
	})
	for _, t := range trials {
		if p.Closed, p.pairs[t.pair.id()] = append(p.Closed, t.healed...), t.pair; t.pair.Empty() {
			delete(p.pairs, t.pair.id())
		}
	}
	return err
}

// judgeEach judges some pairs, each with about so many steps. If that is much work, it has a judge for each.
func (p *Pass) judgeEach(pairs, steps int, do func(j *judge.Judge, pair int) error) error {
	if steps < replaysEach || pairs > parallelPairs || p.forest == nil || p.whole() {
		for i := range pairs {
			if err := do(p.Judge, i); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	var merges []func()
	for i := range pairs {
		j := *p.Judge
		if p.Branch != nil {
			merges = append(merges, p.Branch(&j))
		}
		group.Go(func() error { return do(&j, i) })
	}
	err := group.Wait()
	for _, merge := range merges {
		merge()
	}
	return err
}

// hold has every lane remember the keys that the match left different on some.
func (p *Pass) hold(sides []judge.Side) error {
	ends, tied := map[string][]lineage.Value{}, make([]map[string]bool, len(sides))
	for i, side := range sides {
		tied[i] = map[string]bool{}
		for _, step := range side.Steps {
			for _, use := range step.Uses {
				if use.Unlisted {
					tied[i][use.Key] = true
				}
				if ends[use.Key] == nil {
					ends[use.Key] = make([]lineage.Value, len(sides))
				}
				if !use.Unlisted {
					ends[use.Key][i] = lineage.Value{Hash: use.After, At: step.At, Known: true}
				} else if step.Kind == judge.Lost && side.Root.Sight != judge.Attached && !ends[use.Key][i].Known {
					ends[use.Key][i].At = step.At
				}
			}
		}
	}
	for key, values := range ends {
		var first lineage.Value
		differs := false
		for i, l := range p.lanes {
			held, ok := l.Held[key]
			if values[i].At.Replica == "" && ok {
				values[i] = held
			} else if values[i].At.Replica == "" && tied[i][key] {
				f, err := p.Judge.Forest()
				if err == nil {
					values[i], err = sides[i].Unused(f, key)
				}
				if err != nil {
					return err
				}
			}
			if !first.Known {
				first = values[i]
			}
			differs = differs || values[i].Known && values[i].Hash != first.Hash
		}
		// Where a value is lost, only the judge knows that there is damage to follow.
		if !differs && slices.ContainsFunc(values, func(v lineage.Value) bool { return !v.Known }) {
			for _, pair := range p.pairs {
				differs = differs || pair.Differs(key)
			}
		}
		if key = strings.Clone(key); differs {
			p.differing[key] = true
		} else {
			delete(p.differing, key)
		}
		for i, l := range p.lanes {
			if !differs || !values[i].Known {
				delete(l.Held, key)
			} else {
				l.hold(key, values[i])
			}
		}
	}
	return nil
}

// holdIdle has every lane remember the key of a repeat or a check that no event has followed for a round.
// None may for days, and each query would search all those for the other lanes' values.
func (p *Pass) holdIdle() error {
	waiting := make([]judge.Side, len(p.lanes))
	for i, l := range p.lanes {
		waiting[i] = judge.Side{Later: l.Steps, Lineage: l.Lineage}
	}
	for _, l := range p.lanes {
		for _, step := range l.Steps {
			if !step.Floats() || step.N+p.Pace > l.N || p.differing[step.Uses[0].Key] {
				continue
			}
			f, err := p.Judge.Forest()
			if err != nil {
				return err
			}
			key := strings.Clone(step.Uses[0].Key)
			p.differing[key] = true
			for i, other := range p.lanes {
				if value, err := waiting[i].Unused(f, key); err != nil {
					return err
				} else if value.Known && other.Lost == nil {
					other.hold(key, value)
				}
			}
		}
	}
	return nil
}

func (l *lane) hold(key string, value lineage.Value) {
	if l.Held == nil {
		l.Held = map[string]lineage.Value{}
	}
	l.Held[key] = value
}
