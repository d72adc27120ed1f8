package verdict

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// A reader that says "reproduced", "whole" or "no key differs", or gives a replica's present state, speaks for a range as an
// agreement does. So it takes the same flush, measure and roll call, and leaves out only the pass. No reader has its own.

// Span is what a reader speaks for.
type Span struct {
	Room         string
	Replicas     []string // all the room's, if empty
	Since, Until Bound
	// AtItsEnd is for one replica, in place of bounds. The reader follows its lineage, and speaks only for nothing having come after that.
	AtItsEnd bool
	// HearsPeers says that it holds that replica's records against the others', so those that are live are flushed with it.
	HearsPeers bool
	CacheBytes int // for the records that the reader keeps
}

// Coverage is a span as it falls on a room's logs, once they have been flushed.
type Coverage struct {
	*facts.Extent
	in       *inquiry
	atItsEnd bool
}

// Cover measures a span, within a scope.Read.
func Cover(ctx context.Context, src source.Source, v *scope.View, span Span) (*Coverage, error) {
	in := newInquiry(ctx, src, Query{Room: span.Room, Replicas: span.Replicas, Since: span.Since, Until: span.Until})
	in.view, in.cacheBytes = v, span.CacheBytes
	c := &Coverage{in: in, atItsEnd: span.AtItsEnd}
	if span.Until.IsZero() {
		err := c.measure(v.FreshHead(ctx, in.Replicas))
		if err == nil && span.HearsPeers {
			err = c.flushPeers(ctx)
		}
		if err != nil || len(in.Replicas) == 0 || span.AtItsEnd {
			return c, err
		}
	} else if err := c.measure(v.Head(ctx)); err != nil {
		return c, err
	}
	awaited := slices.Concat(c.Silent(), c.Live)
	if slices.ContainsFunc(c.Missing, c.IsComing) {
		awaited = append(awaited, c.Replicas...)
	}
	if !slices.ContainsFunc(awaited, func(replica string) bool { return !span.Until.IsZero() || !slices.Contains(in.Replicas, replica) }) {
		return c, nil
	}
	return c, c.measure(v.FreshHead(ctx, slices.Concat(awaited, c.Replicas)))
}

func (c *Coverage) flushPeers(ctx context.Context) error {
	replicas := slices.Clone(c.in.Replicas)
	for _, l := range c.Room.Logs {
		if l.Tail == source.Live && !slices.Contains(c.in.Replicas, l.Replica) {
			replicas = append(replicas, l.Replica)
		}
	}
	if len(replicas) == len(c.in.Replicas) {
		return nil
	}
	return c.measure(c.in.view.FreshHead(ctx, replicas))
}

func (c *Coverage) measure(head source.Head, err error) error {
	if err != nil {
		return err
	}
	in := c.in
	if !c.atItsEnd {
		in.Since, in.Until = scope.Defaults(head.Window, in.Since, in.Until)
	}
	for _, l := range head.Logs {
		if c.atItsEnd && l.Replica == in.Replicas[0] && l.End > l.Expired {
			in.Since = Bound{Replica: l.Replica, Pos: l.End}
		}
	}
	err = in.measure(head)
	c.Extent = in.extent
	return err
}

// Doubt returns why the saved records may not be all of the span, or nil. It may call the roll.
// The read must return an error, since that may have it begin again.
func (c *Coverage) Doubt() (*ruling.Doubt, error) {
	missing := scope.Sort(slices.Concat(c.Missing, c.Edges))
	if c.atItsEnd {
		missing = slices.DeleteFunc(missing, func(m source.Missing) bool { return m.To != 0 || m.Replica != c.Replicas[0] })
	}
	for _, l := range c.Logs { // with no date, a seal may follow any time
		if l.Sealed() && l.Left.IsZero() && !c.in.Since.Time.IsZero() {
			missing = scope.Sort(append(missing, scope.Tail(l.Log, 0)))
		}
	}
	if len(missing) > 0 {
		return c.in.excuseYoungGaps(ruling.ForMissing(missing)), nil
	}
	agreement, err := c.in.unexaminedAgreement()
	if err == nil {
		err = c.in.ruleOutUnheard(agreement)
	}
	if doubt, is := errors.AsType[*ruling.Doubt](err); is {
		return doubt, nil
	}
	return nil, err
}

// Require is Doubt, for a reader that has no more use for one than for a failure.
func (c *Coverage) Require() error {
	doubt, err := c.Doubt()
	if doubt != nil {
		return doubt
	}
	return err
}

// MayHaveLateParents lists the ends of the logs that closed in a young hole, though a peer's list says that they ran on. A verdict names no skip there.
func (c *Coverage) MayHaveLateParents() (ends []source.Missing) {
	_, hasRecorders := c.in.src.(source.RollCaller)
	for _, l := range c.Logs {
		if hasRecorders && l.Part != nil && l.Part.Open && c.Roster.ListerOf(l.Replica) != nil {
			if holes, err := scope.ClosedInYoungHoles(l.Log); holes != nil || err != nil {
				ends = append(ends, scope.UnflushedFrom(l.Replica, l.End+1))
			}
		}
	}
	return ends
}

// RequireLoad is Require for a restore with which the reader's lineage begins. A run that no node knows may have made its snapshot.
func (c *Coverage) RequireLoad(at history.Place) error {
	only := Bound{Replica: at.Replica, Pos: at.Pos}
	in := newInquiry(c.in.ctx, c.in.src, Query{Room: c.in.Room, Replicas: []string{at.Replica}, Since: only, Until: only})
	in.view, in.cacheBytes = c.in.view, c.in.cacheBytes
	if err := in.measure(c.Room.Head()); err != nil {
		return err
	}
	return in.ruleOutUnheard(ruling.Claim{Agrees: true})
}

// unexaminedAgreement is the claim that a pass would make if it found no split. It has the replicas in use that lack events, which hints that they have gone on elsewhere.
func (in *inquiry) unexaminedAgreement() (claim ruling.Claim, err error) {
	claim.Agrees = true
	if inUse := slices.DeleteFunc(slices.Clone(in.extent.Ends), func(e *facts.End) bool { return !e.InUse }); len(inUse) > 1 {
		claim.Behind, err = (&facts.Facts{Input: in.input(), InUse: inUse}).Behind()
	}
	return claim, err
}
