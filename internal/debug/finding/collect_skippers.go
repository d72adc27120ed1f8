package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
)

// whoSkipped returns a skip as it is, unless the replica that first went on without the event had it only late.
// It had then only lent a snapshot meanwhile, and the skip is that of a loader which never got it.
func (c *collector) whoSkipped(skip *judge.Split, incident *judge.Incident) (*judge.Split, error) {
	lender := c.Extent.At(skip.Shown())
	if lender == nil || len(lender.Copies) == 0 {
		return skip, nil
	}
	hole := scope.Hole{Event: c.Origins.Dot(skip.ID), Shown: skip.Shown(), Held: skip.At[1-skip.Side]}
	var skippers []skipper
	for _, e := range c.Extent.Ends {
		if !c.Holds(e, incident, skip.Side) {
			continue
		}
		first, err := c.skippers.Get(holeIn{hole, e.Life}, func() (skipper, error) { return c.firstToSkip(e.Life, hole) })
		if err != nil {
			return nil, err
		} else if first.Life != nil {
			skippers = append(skippers, first)
		}
	}
	if len(skippers) == 0 {
		return skip, nil
	}
	moved, first := *skip, skipper{Life: lender}
	if !slices.ContainsFunc(skippers, first.sameReplica) {
		first = slices.MinFunc(skippers, func(x, y skipper) int { return judge.ComparePlaces(x.Begins, y.Begins) })
		load, err := c.firstLoad(first.Life, hole)
		if err != nil {
			return nil, err
		}
		moved.At[skip.Side] = load.Begins
	}
	if !slices.ContainsFunc(skippers, func(s skipper) bool { return s.sure && s.sameReplica(first) }) {
		c.untimed[&moved] = true
	}
	return &moved, nil
}

// firstLoad returns the first of a log's lives in a row, up to some one, that load a hole and keep it. To load it again is no new skip.
func (c *collector) firstLoad(life *lineage.Life, hole scope.Hole) (*lineage.Life, error) {
	for {
		previous := c.Extent.At(life.Place(life.Base - 1))
		if previous == nil || !previous.Needed || previous.Base >= life.Base || !previous.Through(previous.Base, hole.Shown) {
			return life, nil
		} else if delay, err := c.delayIn(previous, hole); delay == scope.Late || err != nil {
			return life, err
		}
		life = previous
	}
}

// MayOnlyHaveLent reports whether the replica of a skip may have got the event, and nothing proves that it was more than late.
// The skip would then be that of a replica which loaded the hole.
func (f *findings) MayOnlyHaveLent(found *Finding) bool {
	return found.Kind == judge.Skip && len(found.Sightings) > 0 && !slices.ContainsFunc(found.Sightings, func(s Sighting) bool { return !f.untimed[s.Split] })
}

// holeIn is a hole that some life has.
type holeIn struct {
	scope.Hole
	life *lineage.Life
}

// skipper is a life whose replica may have skipped an event.
type skipper struct {
	*lineage.Life
	sure bool
}

func (s skipper) sameReplica(other skipper) bool { return s.Life != nil && s.Log == other.Log }

// firstToSkip returns the first life of a lineage, from its hole on, for whose replica the event may have been more than late.
// There is none if the lineage's last replica applies it.
func (c *collector) firstToSkip(last *lineage.Life, hole scope.Hole) (first skipper, _ error) {
	lender, event := c.Extent.At(hole.Shown), history.NewCut(c.Origins)
	event.Add(hole.Event)
	if applied, err := c.pastGaps().Applies(last, event); err != nil || applied.Size() > 0 {
		return skipper{}, err
	}
	first = skipper{last, true}
	for life := last; life != lender; {
		if life = life.Source; life == nil {
			return skipper{lender, true}, nil
		}
		delay, err := c.delayIn(life, hole)
		if err != nil {
			return skipper{}, err
		} else if delay != scope.Late {
			first = skipper{life, delay == scope.Skipped || first.sure && first.Log == life.Log}
		}
	}
	return first, nil
}

func (c *collector) delayIn(life *lineage.Life, hole scope.Hole) (scope.Delay, error) {
	return c.delays.Get(holeIn{hole, life}, func() (scope.Delay, error) { return c.pastGaps().Delay(life, hole) })
}

// pastGaps follows replicas through records outside the range, whose gaps can't refuse it.
func (c *collector) pastGaps() *scope.Sequel {
	if c.sequel == nil {
		c.sequel = c.Sequel()
		c.sequel.PastGaps = true
	}
	return c.sequel
}
