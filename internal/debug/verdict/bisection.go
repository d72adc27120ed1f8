package verdict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

const (
	// scoutEvents is the length of pass that is worth a bisection beside it.
	scoutEvents = 1 << 20
	// probedReplicas is how many of the lineages in use are probed, each against the first.
	probedReplicas = 5
	// finalEvents is where bisection hands over to the pass.
	finalEvents = 1024
	// allEvents is more than any lineage has, so a probe there is at the ends.
	allEvents = ^uint64(0) >> 2
)

// probe is two lineages' state hashes at a cut that neither need have passed through.
type probe struct {
	cut   *history.Cut
	lives [2]*lineage.Life
	at    [2]replay.AtCut
}

func (p probe) sure() bool  { return p.at[0].Sure && p.at[1].Sure }
func (p probe) equal() bool { return p.sure() && p.at[0].Hash == p.at[1].Hash }

// near returns the life of a lineage that had about some number of events, and the position at which it did.
func (e *end) near(events uint64) (*lineage.Life, history.Pos) {
	life, through := e.life, e.pos
	for life.Source != nil && life.Size > events {
		life, through = life.Source, life.From.Pos
	}
	return life, min(life.Base+history.Pos(events-min(events, life.Size)), through)
}

// probe constructs two lineages' states at the events that both had when each had about some number.
func (in *inquiry) probe(pair [2]*end, events uint64) (probe, error) {
	// Left out, a skipped event would hide its split, and have the other side read everything after it.
	p, err := in.construct(pair, events, (*history.Cut).Filled)
	if p.sure() && err == nil {
		in.report.Probes = append(in.report.Probes, report.Probe{
			Replicas: [2]string{p.lives[0].Begins.Replica, p.lives[1].Begins.Replica}, Events: p.cut.Size(), Hashes: [2]history.StateHash{p.at[0].Hash, p.at[1].Hash},
		})
	}
	return p, err
}

// construct is a probe that isn't reported. Its cut is the one that choose makes of the events that both had.
func (in *input) construct(pair [2]*end, events uint64, choose func(*history.Cut) *history.Cut) (p probe, err error) {
	var cuts [2]*history.Cut
	var hints [2]history.Pos
	err = wait.Each([]int{0, 1}, func(side int) error {
		p.lives[side], hints[side] = pair[side].near(events)
		progress, err := p.lives[side].Log.ProgressAt(hints[side])
		if err == nil {
			cuts[side] = progress.Cut
		}
		return err
	})
	if err != nil {
		return p, err
	}
	p.cut = choose(cuts[0].Intersect(cuts[1]))
	if in.extent.until != nil {
		p.cut = p.cut.Intersect(in.extent.until)
	}
	err = wait.Each([]int{0, 1}, func(side int) (err error) {
		if !p.lives[side].Root().FollowsGap() && !p.lives[side].Root().Attached {
			if p.at[side], err = in.replayer.HashAt(p.lives[side].Life, p.cut, hints[side]); err == nil {
				err = p.at[side].Rebase(p.lives[side].Life)
			}
		}
		return err
	})
	return p, err
}

// probed lists the pairs whose hashes are compared.
func (x *extent) probed() (pairs [][2]*end) {
	inUse := slices.DeleteFunc(slices.Clone(x.ends), func(e *end) bool { return !e.inUse })
	for _, e := range inUse[min(1, len(inUse)):min(len(inUse), probedReplicas)] {
		pairs = append(pairs, [2]*end{inUse[0], e})
	}
	return pairs
}

// bisect looks for a split that lasts, and reports whether it found one. If name is set, it puts it in the report.
//
// The hashes are equal at low, and differ at high. A difference that comes and goes
// isn't monotone, so this finds a split that lasts for a time, and not always the earliest.
func (in *inquiry) bisect(name bool) (bool, error) {
	for _, pair := range in.extent.probed() {
		unequal, err := in.probe(pair, allEvents)
		if err != nil {
			return false, err
		}
		if !unequal.sure() || unequal.equal() {
			continue
		}
		var equal probe
		for low, high := max(pair[0].life.Root().Size, pair[1].life.Root().Size), unequal.cut.Size(); low+finalEvents < high; {
			middle := low + (high-low)/2
			p, err := in.probe(pair, middle)
			if err != nil {
				return false, err
			}
			if p.equal() {
				equal, low = p, middle
				continue
			}
			high = middle
			if p.sure() {
				unequal = p
			}
		}
		if !name {
			return false, nil
		}
		if found, err := in.nameBetween(equal, unequal); found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// nameBetween passes over the records between two probes, as if all before them had expired.
func (in *inquiry) nameBetween(equal, unequal probe) (bool, error) {
	head, q := in.extent.Room.Head(), in.Query
	q.States, q.Since, q.Until, q.Quick, q.Lead, q.Probes = nil, Bound{}, Bound{}, false, nil, false
	for side, life := range unequal.lives {
		at := life.Place(max(unequal.at[side].Pos, life.Base))
		q.States = append(q.States, at)
		if equal.cut == nil {
			continue
		}
		life = equal.lives[side]
		from, err := life.Seek(equal.at[side].Pos, func(c *history.Cut) bool { return !equal.cut.Contains(c) || c.Contains(equal.cut) })
		if err != nil {
			return false, err
		}
		if i := slices.IndexFunc(head.Logs, func(l source.Log) bool { return l.Replica == life.Begins.Replica }); from.Pos > life.Base {
			head.Logs[i].Expired = from.Pos
			head.Logs[i].Missing = slices.DeleteFunc(slices.Clone(head.Logs[i].Missing), func(m source.Missing) bool { return m.From <= from.Pos })
		}
	}
	window := newInquiry(in.ctx, in.src, q)
	window.replayer = in.replayer
	err := window.measure(head)
	if err == nil {
		err = window.judge()
	}
	c := window.report.Lasting
	if c == nil {
		c = window.report.Culprit
	}
	nothingLasts := err == nil && (c == nil || c.Healed == report.Healed)
	if nothingLasts || errors.As(err, new(*refusal)) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if sure, err := in.standsOutsideWindow(window.reported); !sure || err != nil {
		return false, err
	}
	// Whether one that lies across --since is in the range depends on all the replicas.
	if before, err := in.showsBeforeSince(c); before || err != nil {
		return false, err
	}
	// It may heal past its window, while another split keeps the hashes apart.
	c.Healed, c.Unfollowed = report.HealingUnknown, true
	in.report.Outcome, in.report.Culprit, in.report.Quick = report.Split, c, true
	return true, nil
}

// showsBeforeSince reports whether any of a culprit's records precedes --since. A skip's include its first descendant.
func (in *inquiry) showsBeforeSince(c *report.Culprit) (bool, error) {
	if in.Since.IsZero() {
		return false, nil
	}
	var places []history.Place
	for replica, pos := range c.Positions {
		places = append(places, history.Place{Replica: replica, Pos: pos})
	}
	for i, lives := 0, in.extent.Of(c.Replica); i < len(lives) && c.Kind == report.Skipped; i++ {
		if pos, heard, err := lives[i].Locate(*c.ID, c.Positions[c.Evidence.Pair[0]], true); err != nil {
			return false, err
		} else if heard {
			places = append(places, lives[i].Place(pos))
			break
		}
	}
	for _, at := range places {
		if before, err := in.extent.bounds.Precedes(at); before || err != nil {
			return before, err
		}
		// An event lies before a position even on a replica that came to it late.
		e, err := in.extent.Entry(at)
		if err != nil {
			return false, err
		}
		eventPrecedes := in.extent.since != nil && e.Kind == history.Event && in.extent.since.Has(e.Dot)
		if c.Kind == report.Drift && eventPrecedes {
			return true, nil
		}
	}
	return false, nil
}

// scout bisects beside a long pass, for someone who is waiting. The function that it returns waits for it, or abandons it.
func (in *inquiry) scout() (finish func(abandon bool)) {
	var events uint64
	for _, e := range in.extent.ends {
		events = max(events, e.life.Size+uint64(e.pos-e.life.Base))
	}
	if head := in.book.Head; head != nil {
		events -= min(events, head.Reach)
	}
	awaited := in.Lead != nil && events >= scoutEvents
	if !awaited && !in.Probes {
		return func(bool) {}
	}
	ctx, stop := context.WithCancel(in.ctx)
	scout, head := newInquiry(ctx, in.src, in.Query), in.extent.Room.Head()
	scout.replayer = in.replayer
	done := make(chan struct{})
	go func() {
		defer close(done)
		if scout.measure(head) == nil {
			if found, err := scout.bisect(awaited); found && err == nil {
				in.Lead(scout.report.Culprit)
			}
		}
	}()
	return func(abandon bool) {
		if abandon {
			stop()
		}
		<-done
		stop()
		in.report.Probes = scout.report.Probes
	}
}

// confirmAgreement checks the sweeper's word against the replicas' own state
// hashes, which would show any lasting split that it had missed.
func (in *inquiry) confirmAgreement(f *findings) error {
	if in.report.Background.Examined == 0 || len(f.incidents) > 0 {
		return nil
	}
	for _, pair := range in.extent.probed() {
		p, err := in.probe(pair, allEvents)
		if err != nil {
			return err
		}
		if p.sure() && !p.equal() && p.at[0].Rebased == p.at[1].Rebased {
			return fmt.Errorf("%w: they show no split, but the state hashes differ", marks.ErrUnusable)
		}
	}
	return nil
}

// standsOutsideWindow reports whether a split that bisection has found needs no full pass. It was judged as a page, on a window
// that hides how its logs began and ended. So its own records must rule out a late start, and a skip must be far from any seal.
func (in *inquiry) standsOutsideWindow(found *finding) (bool, error) {
	f := in.newAnalysis(&findings{facts: &facts{input: &in.input}})
	if doubt, err := f.gate.beganFromNoStoredState(found); doubt != nil || err != nil {
		return false, err
	}
	lacks, err := f.lacks(found.Split)
	if len(lacks) == 0 {
		return err == nil, err
	}
	for _, l := range lacks {
		life := f.extent.At(l.shown)
		mayHaveLostIt := life.Log.Tail == source.Sealed || life.Log.Tail == source.Excerpt
		if left, err := f.youth(l); err != nil || mayHaveLostIt && left > 0 {
			return false, err
		}
		if young, err := f.gate.sealedYoung(life, l); young || err != nil {
			return false, err
		}
	}
	if s := f.gate.searchStart(found.Shown()); s != nil && found.Kind == judge.Skip {
		return provesAny(found, s.restoreLackedIt, s.cameLater, s.hashShowsEmptyStart, s.equalBeforeIt)
	}
	return true, nil
}
