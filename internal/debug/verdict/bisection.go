package verdict

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/gate"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

const (
	// scoutEvents is the length of pass that is worth a bisection beside it.
	scoutEvents = 1 << 20
	// probedReplicas is how many of the lineages in use are probed, each against the first.
	probedReplicas = 5
	// finalEvents is where bisection hands over to the pass.
	finalEvents = 1024
)

// probe is facts.Input.ProbeAt, and has the report list it.
func (in *inquiry) probe(pair [2]*facts.End, events uint64) (facts.Probe, error) {
	p, err := in.input().ProbeAt(pair, events)
	if p.Sure() && err == nil {
		in.report.Probes = append(in.report.Probes, p.Reported())
	}
	return p, err
}

// probed lists the pairs whose hashes are compared.
func probed(x *facts.Extent) (pairs [][2]*facts.End) {
	inUse := slices.DeleteFunc(slices.Clone(x.Ends), func(e *facts.End) bool { return !e.InUse })
	for _, e := range inUse[min(1, len(inUse)):min(len(inUse), probedReplicas)] {
		pairs = append(pairs, [2]*facts.End{inUse[0], e})
	}
	return pairs
}

// bisect probes for a split that lasts. If name is set, it returns the one that it finds, or nil.
//
// The hashes are equal at low, and differ at high. A difference that comes and goes
// isn't monotone, so this finds a split that lasts for a time, and not always the earliest.
func (in *inquiry) bisect(name bool) (*report.Culprit, error) {
	for _, pair := range probed(in.extent) {
		unequal, err := in.probe(pair, facts.AllEvents)
		if err != nil {
			return nil, err
		}
		if !unequal.Sure() || unequal.Equal() {
			continue
		}
		var equal facts.Probe
		for low, high := max(pair[0].Life.Root().Size, pair[1].Life.Root().Size), unequal.Cut.Size(); low+finalEvents < high; {
			middle := low + (high-low)/2
			p, err := in.probe(pair, middle)
			if err != nil {
				return nil, err
			}
			if p.Equal() {
				equal, low = p, middle
				continue
			}
			high = middle
			if p.Sure() {
				unequal = p
			}
		}
		if !name {
			return nil, nil
		}
		if found, err := in.nameBetween(equal, unequal); found != nil || err != nil {
			return found, err
		}
	}
	return nil, nil
}

// nameBetween passes over the records between two probes, as if all before them had expired.
func (in *inquiry) nameBetween(equal, unequal facts.Probe) (*report.Culprit, error) {
	head, q := in.extent.Room.Head(), in.Query
	q.States, q.Since, q.Until, q.Quick, q.Lead, q.Probes = nil, Bound{}, Bound{}, false, nil, false
	for side, life := range unequal.Lives {
		at := life.Place(max(unequal.At[side].Pos, life.Base))
		q.States = append(q.States, at)
		if equal.Cut == nil {
			continue
		}
		life = equal.Lives[side]
		from, err := life.Seek(equal.At[side].Pos, func(c *history.Cut) bool { return !equal.Cut.Contains(c) || c.Contains(equal.Cut) })
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(head.Logs, func(l source.Log) bool { return l.Replica == life.Begins.Replica }); from.Pos > life.Base {
			head.Logs[i].Expired = from.Pos
			head.Logs[i].Missing = slices.DeleteFunc(slices.Clone(head.Logs[i].Missing), func(m source.Missing) bool { return m.From <= from.Pos })
		}
	}
	window := newInquiry(in.ctx, in.src, q)
	window.replayer = in.replayer
	claim, err := window.judgeUnder(head)
	c := cmp.Or(claim.Lasting, claim.Culprit)
	nothingLasts := err == nil && (c == nil || c.Healed == report.Healed)
	if nothingLasts || errors.As(err, new(*ruling.Doubt)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if sure, err := gate.StandsOutsideWindow(in.input(), window.reported); !sure || err != nil {
		return nil, err
	}
	// Whether one that lies across --since is in the range depends on all the replicas.
	if before, err := finding.MayPrecede(in.extent, window.reported); before || err != nil {
		return nil, err
	}
	// It may heal past its window, while another split keeps the hashes apart.
	c.Healed, c.Unfollowed = report.HealingUnknown, true
	return c, nil
}

// scout bisects beside a long pass, for someone who is waiting. The function that it returns waits for it, or abandons it.
func (in *inquiry) scout() (finish func(abandon bool)) {
	var events uint64
	for _, e := range in.extent.Ends {
		events = max(events, e.Life.Size+uint64(e.Pos-e.Life.Base))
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
			if found, err := scout.bisect(awaited); found != nil && err == nil {
				in.Lead(found)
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
func (in *inquiry) confirmAgreement(f *finding.Set) error {
	if in.report.Background.Examined == 0 || len(f.Incidents) > 0 {
		return nil
	}
	for _, pair := range probed(in.extent) {
		p, err := in.probe(pair, facts.AllEvents)
		if err != nil {
			return err
		}
		if p.Sure() && !p.Equal() && p.At[0].Rebased == p.At[1].Rebased {
			return fmt.Errorf("%w: they show no split, but the state hashes differ", marks.ErrUnusable)
		}
	}
	return nil
}
