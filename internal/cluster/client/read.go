package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// need is the positions of one run that a read has yet to get.
type need struct {
	replica string
	run     *succession.Run
	left    succession.Set
}

// fetched is a block whose checksum holds.
type fetched struct {
	*block.Block
	encoded []byte
}

// Read implements source.Source.
func (c *Client) Read(ctx context.Context, room string, ranges []source.Range) (spans []history.Span, err error) {
	err = c.withView(ctx, room, func(v *view) error {
		spans, err = c.read(ctx, v, ranges)
		return err
	})
	return spans, err
}

// withView tries the remembered view and then, if that lacks anything, a new one.
func (c *Client) withView(ctx context.Context, room string, try func(*view) error) error {
	if v, remembered := c.views.Get(room); remembered {
		if err := try(v); err == nil || ctx.Err() != nil {
			return err
		}
	}
	v, err := c.look(ctx, room, whole)
	for retried := false; err == nil; retried = true {
		failure := try(v)
		if failure == nil || ctx.Err() != nil || lacksOnly(failure, source.Expired) {
			return failure // what is past retention is no reason to wait for a silent node
		}
		if (retried || v.level == everyone) && !lacksOnly(failure, source.Unavailable) {
			return failure
		}
		// Only a view that is taken after a failure can tell that the records had not just expired.
		tried := v
		if v, err = c.look(ctx, room, everyone); err == nil && retried && v.expired() == tried.expired() {
			return failure
		}
	}
	return err
}

// expired sums the places at which the logs begin.
func (v *view) expired() (sum history.Pos) {
	for _, log := range v.logs {
		sum += log.Expired
	}
	return sum
}

// lacksOnly reports whether all that a read lacks has one reason.
func lacksOnly(err error, reason source.Reason) bool {
	lacking, ok := errors.AsType[*source.MissingError](err)
	return ok && !slices.ContainsFunc(lacking.Missing, func(m source.Missing) bool { return m.Reason != reason })
}

func (c *Client) read(ctx context.Context, v *view, ranges []source.Range) ([]history.Span, error) {
	needs, err := v.plan(ranges)
	if err != nil {
		return nil, err
	}
	spans, err := c.readAll(ctx, v.room, needs)
	var sound []history.Span
	for i := range spans {
		sound = v.appendSound(sound, &spans[i])
	}
	return sound, err
}

func (c *Client) readAll(ctx context.Context, room string, needs []need) ([]history.Span, error) {
	var decoders errgroup.Group
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	var decoded []*[]history.Span
	var err error
	for len(needs) > 0 && err == nil {
		var blocks []fetched
		blocks, needs, err = c.fetch(ctx, room, needs)
		for _, b := range blocks {
			into := new([]history.Span)
			decoded = append(decoded, into)
			decoders.Go(func() (err error) {
				*into, err = b.Spans()
				return err
			})
		}
	}
	if err := errors.Join(err, decoders.Wait()); err != nil {
		return nil, err
	}
	var spans []history.Span
	for _, some := range decoded {
		spans = append(spans, *some...)
	}
	return spans, nil
}

// eachSpan visits spans that cover some positions of a run, each once and in order.
func (c *Client) eachSpan(ctx context.Context, log protocol.LogID, run *succession.Run, positions succession.Set, visit func(*history.Span) error) error {
	const page = 1 << 14
	for len(positions) > 0 {
		next := positions.Intersect(succession.Between(0, positions[0].From+page-1))
		spans, err := c.readAll(ctx, log.Room, []need{{log.Replica, run, next}})
		if err != nil {
			return err
		}
		spans = slices.DeleteFunc(spans, func(s history.Span) bool { return s.Replica != log.Replica || s.Epoch != run.Epoch })
		slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
		positions = positions.Without(next)
		for i := range spans {
			for _, part := range appendTrimmed(nil, &spans[i], next) {
				if err := visit(&part); err != nil {
					return err
				}
			}
			next = next.Without(succession.Between(spans[i].First(), spans[i].Last()))
		}
	}
	return nil
}

// EachRecord visits a run's records at some positions, superseded or not, in order.
func (c *Client) EachRecord(ctx context.Context, log protocol.LogID, run *succession.Run, positions succession.Set, visit func(*history.Record) error) error {
	return c.eachSpan(ctx, log, run, positions, func(s *history.Span) (err error) {
		for i := 0; i < len(s.Records) && err == nil; i++ {
			err = visit(&s.Records[i])
		}
		return err
	})
}

// Blocks implements block.Source.
func (c *Client) Blocks(ctx context.Context, room string, r source.Range) (encoded [][]byte, err error) {
	err = c.withView(ctx, room, func(v *view) error {
		needs, err := v.plan([]source.Range{r})
		if err != nil || len(needs) == 0 {
			return err
		}
		var blocks, more []fetched
		first := needs[0]
		for needs = needs[:1]; !first.covered(blocks).Has(first.left[0].From); blocks = append(blocks, more...) {
			if more, needs, err = c.fetch(ctx, room, needs); err != nil {
				return err
			}
		}
		encoded, err = v.soundBlocks(blocks, first)
		return err
	})
	return encoded, err
}

// fetch gets some of what is needed from one node, and returns what is left.
func (c *Client) fetch(ctx context.Context, room string, needs []need) ([]fetched, []need, error) {
	var parts []protocol.Part
	for _, n := range needs {
		parts = append(parts, n.left.Parts(protocol.LogID{Room: room, Replica: n.replica}, n.run.Epoch)...)
	}
	first := needs[0]
	holders, others := c.holders(room, first)
	blocks, err := askHolders(ctx, c, holders, others, func(ctx context.Context, node *wire.Peer) ([]fetched, error) {
		reply, err := protocol.Read.Call(ctx, node, parts)
		if err != nil {
			return nil, err
		}
		var blocks []fetched
		for _, encoded := range reply.Blocks {
			if b, err := block.Open(encoded); err == nil && b.Room == room {
				blocks = append(blocks, fetched{b, encoded})
			}
		}
		if !slices.ContainsFunc(needs, func(n need) bool { return len(n.left.Intersect(n.covered(blocks))) > 0 }) {
			return nil, errNoCopy
		}
		return blocks, nil
	})
	if ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	if errors.Is(err, wire.ErrDenied) {
		return nil, nil, err
	}
	if err != nil {
		// Nodes note damage as they meet it, so the next view tells if that was the cause.
		lacking := source.Range{Replica: first.replica, From: first.left[0].From, To: first.left[0].To}
		return nil, nil, &source.MissingError{Missing: []source.Missing{{Range: lacking, Reason: source.Unavailable}}}
	}
	var rest []need
	for _, n := range needs {
		if n.left = n.left.Without(n.covered(blocks)); len(n.left) > 0 {
			rest = append(rest, n)
		}
	}
	return blocks, rest, nil
}

// covered returns the positions of the need's run that the blocks hold.
func (n need) covered(blocks []fetched) succession.Set {
	var held []protocol.Interval
	for _, b := range blocks {
		for i := range b.Extents {
			if e := &b.Extents[i]; e.Replica == n.replica && e.Epoch == n.run.Epoch {
				held = append(held, protocol.Interval{From: e.First, To: e.Last})
			}
		}
	}
	return succession.SetOf(held)
}

// holders orders the nodes to ask for a need: those known to hold its start,
// in a random order that spreads a scan, and then any others that may.
func (c *Client) holders(room string, n need) (nodes, others []string) {
	for _, i := range rand.Perm(len(n.run.Copies)) {
		if held := n.run.Copies[i]; held.Held.Has(n.left[0].From) {
			nodes = append(nodes, held.Node)
		}
	}
	return c.pace.quickFirst(nodes), slices.DeleteFunc(c.candidates(room), func(node string) bool { return slices.Contains(nodes, node) })
}
