package pass

import (
	"runtime"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	// replaysEach is a goroutine's least share of a round's replays.
	replaysEach = 128
	// One event in sampleEvery is replayed even if its records are the same, to tell whether the reducer is the replicas'.
	sampleEvery = 1024
)

// screen marks the keys of the match that may hold a split. A key is clean if it
// begins equal, each use finds it as the last one left it, two lanes that have
// applied the same events to it hold the same value, and the reducer gives each
// record that isn't the same on all lanes.
func (p *Pass) screen(t *table) error {
	entries, clearsNone := 0, p.opt.Cleared == nil && !p.Hasty()
	for i, l := range p.lanes {
		for j, id := range t.rows[i].events {
			if !t.rows[i].closed[j] {
				continue
			}
			if entries += len(l.Steps[j].Uses) + 1; id >= 0 && (clearsNone || t.events[id].differs && !p.lead.judge.Clears(l.Steps[j].At)) {
				t.events[id].uncleared = true
			}
		}
	}
	t.seen = cleared(t.seen, entries)
	unsettled := p.unsettled()
	var suspects, samples []*judge.Step
	contested := map[history.Dot]bool{} // events with two outcomes from the same inputs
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
				e.sampled = !e.differs && p.opt.Growing && p.Examined%sampleEvery == 1
				e.differs = e.differs || p.opt.ReplayTwins || e.sampled
			}
			if e.differs {
				known, differs := t.seen.put(mix(inputs, 6), outputs)
				if differs {
					contested[step.Dot] = true
				}
				if marked = marked || differs; !known && e.uncleared && !step.Sound {
					if suspects = append(suspects, step); e.sampled {
						samples = append(samples, step)
					}
				}
			}
			if marked || len(keys) > 1 {
				root := t.join(keys)
				root.marked = root.marked || marked
			}
		}
	}
	if err := p.verify(suspects, samples); err != nil {
		return err
	}
	p.scoreReducer(suspects, contested)
	for _, step := range suspects {
		if step.Wrong {
			t.keys[t.root(t.keyID(&step.Uses[0]))].marked = true
		}
	}
	return nil
}

// scoreReducer counts the replayed steps that say whether the reducer is the replicas'. A failure says nothing
// where the replicas contradict each other, or the reducer gives another's record of the event: a faulty replica fails so too.
func (p *Pass) scoreReducer(replayed []*judge.Step, contested map[history.Dot]bool) {
	failures := map[history.Dot]int64{}
	for _, step := range replayed {
		if !step.Wrong {
			p.Tried++
		} else if !contested[step.Dot] {
			failures[step.Dot]++
		}
	}
	for _, step := range replayed {
		changed := slices.ContainsFunc(step.Uses, func(u judge.Use) bool { return u.Before != u.After })
		if step.Sound && changed { // one that does nothing is right wherever a write loses
			delete(failures, step.Dot)
		}
	}
	for _, steps := range failures {
		p.Tried, p.Failed = p.Tried+steps, p.Failed+steps
	}
}

func (p *Pass) unsettled() (unsettled bool) {
	for _, pair := range p.pairs {
		unsettled = unsettled || pair.Unsettled()
	}
	return unsettled
}

// replayWidth returns how many tasks that replay may run at a time, up to some number.
func (p *Pass) replayWidth(most int) int {
	if p.hasWholeStates() {
		return inTurn
	}
	return most
}

// hasWholeStates reports whether replays must keep their order, since each state is worked out from the one before.
func (p *Pass) hasWholeStates() bool {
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

// verify replays some steps' records, and notes in each whether it is sound or wrong. Samples are those that are the same on all lanes.
func (p *Pass) verify(suspects, samples []*judge.Step) error {
	if len(suspects) == 0 {
		return nil
	}
	if slices.ContainsFunc(suspects, func(step *judge.Step) bool { return step.Entry == nil }) {
		if _, err := p.opt.Forest(); err != nil { // before the goroutines ask for it
			return err
		}
		if len(suspects) > keptRecords && !p.hasWholeStates() { // or each lane's would decode the same blocks again
			suspects = slices.SortedStableFunc(slices.Values(suspects), comparePositions)
		}
	}
	verdicts := make([]replay.Finding, len(suspects))
	share := max(len(suspects)/runtime.GOMAXPROCS(0)+1, replaysEach)
	shares := (len(suspects) + share - 1) / share
	err := p.each(shares, p.replayWidth(shares), (*Pass).replayWorker, func(w *worker, task int) error {
		from, to := task*share, min((task+1)*share, len(suspects))
		replayer := w.replayer
		if len(samples) == len(suspects) {
			replayer = replayer.ForSamples()
			defer func() { w.replayer.Count(replayer.Calls()) }()
		}
		entries := make([]*timeline.Entry, 0, min(to-from, replay.Seats))
		for ; from < to; from += len(entries) {
			entries = entries[:0]
			for _, step := range suspects[from:min(from+replay.Seats, to)] {
				e, err := p.entry(step)
				if err != nil {
					return err
				}
				entries = append(entries, e)
			}
			if err := replayer.VerifyAll(entries, verdicts[from:]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, step := range suspects {
		// A wrong reducer can't work out a whole state, and then has no opinion of what follows.
		if verdicts[i].Verdict != replay.Right {
			if err := p.noteUnsound(step); err != nil {
				return err
			}
		}
		step.Sound, step.Wrong = verdicts[i].Verdict == replay.Right, verdicts[i].Verdict == replay.Wrong
		if !step.Sound && (!step.Wrong || verdicts[i].Lacked) && !slices.Contains(samples, step) {
			p.lead.noteUnreplayed(step.At)
		}
	}
	p.takeUnreplayed(p.lead)
	return nil
}
