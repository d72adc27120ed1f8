package client

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// begin says where a run that has just claimed its log goes on from.
func (c *Client) begin(ctx context.Context, v *view, o *protocol.Opening) (protocol.Opened, error) {
	log, heard, partial := v.logs[0], v.level, o.Follows != 0
	widen := func(want level) error {
		wider, err := c.lookAfresh(ctx, v.room, want)
		if err != nil {
			return err
		}
		same := succession.Find(wider.logs, log.Replica)
		if same != nil && wider.level >= heard {
			log, heard, partial = same, wider.level, false
		} else if partial {
			return source.ErrUnavailable
		}
		return nil
	}
	if len(log.Holes()) > 0 && heard < everyone {
		if err := widen(everyone); err != nil {
			return protocol.Opened{}, err
		}
	}
	opened, tail, err := log.Begin(ctx, roomStore{c, v.room}, o, heard == everyone, c.Map().SaveCount())
	if partial && (err != nil || opened.Tail.Gapped && !log.IsToldAt(tail.To)) { // the last checkpoint may lie in an earlier run
		if err = widen(heard); err == nil {
			opened, tail, err = log.Begin(ctx, roomStore{c, v.room}, o, heard == everyone, c.Map().SaveCount())
		}
	}
	if opened.Partial = heard < whole; err != nil || tail.Run == nil {
		return opened, err
	}
	return opened, c.secureTail(ctx, v, tail)
}

// secureTail copies the records that only one domain has to a second one, since the run builds on them.
func (c *Client) secureTail(ctx context.Context, v *view, last succession.Piece) error {
	// Whatever lies before a record that two domains hold is saved already. So is all of a run that its recorder has closed.
	scarce, end := c.scarce(last, last.Positions()), last.Stored(last.Positions())[0].To
	if !scarce.Has(end) || last.Run.Closed && end <= last.Run.End {
		return nil
	}
	return c.secure(ctx, v, protocol.LogID{Room: v.room, Replica: v.logs[0].Replica}, last.Run, scarce[len(scarce)-1:])
}

// scarce returns those of a piece's records among some positions that only one domain holds, as its run numbered them.
func (c *Client) scarce(p succession.Piece, positions succession.Set) succession.Set {
	stored := p.Stored(positions)
	if len(stored) == 0 {
		return nil
	}
	return stored.Intersect(p.Run.Held).Without(savedOf(c.Map(), p.Run))
}

// secure copies a run's scarce records to a second domain.
func (c *Client) secure(ctx context.Context, v *view, id protocol.LogID, run *succession.Run, scarce succession.Set) error {
	for _, held := range run.Copies {
		request := protocol.FetchRequest{From: held.Node, Parts: protocol.PartsOf(id, run.Epoch, scarce.Intersect(held.Held))}
		if len(request.Parts) == 0 {
			continue
		}
		known, err := askAny(ctx, c, c.helpers(v, held.Node), func(ctx context.Context, node *wire.Peer) (protocol.Incarnations, error) {
			return protocol.Fetch.Call(ctx, node, request)
		})
		lost := func(a succession.Answer) bool { return a.Node == held.Node && known.Outdate(a.Node, a.Incarnations) }
		if err == nil && slices.ContainsFunc(v.answers, lost) {
			err = fmt.Errorf("%s has lost its own meanwhile", held.Node)
		}
		if err != nil {
			return fmt.Errorf("copy the log's records to a second node or zone: %w", err)
		}
	}
	return nil
}

// savedOf returns the positions of a run that enough domains hold.
func savedOf(m *cluster.Map, run *succession.Run) (saved succession.Set) {
	if m.SaveCount() == 1 {
		return run.Held
	}
	for i, one := range run.Copies {
		for _, other := range run.Copies[:i] {
			if domainOf(m, one.Node) != domainOf(m, other.Node) {
				saved = saved.Union(one.Held.Intersect(other.Held))
			}
		}
	}
	return saved
}

// helpers lists the room's candidates outside the holder's domain: first the active ones that answered. A home
// that was only late may have the records already, and a copy on a draining node prolongs its drain.
func (c *Client) helpers(v *view, holder string) []string {
	var answered, others []string
	for _, node := range candidatesApartFrom(c.Map(), v.room, holder) {
		if node.State == cluster.Active && slices.ContainsFunc(v.answers, func(a succession.Answer) bool { return a.Node == node.Name }) {
			answered = append(answered, node.Name)
		} else {
			others = append(others, node.Name)
		}
	}
	return append(answered, others...)
}

// candidatesApartFrom returns those of a room that lie outside a node's domain.
func candidatesApartFrom(m *cluster.Map, room, node string) []cluster.Node {
	candidates, domain := slices.Clone(protocol.Candidates(m, cluster.PartitionOf(room))), domainOf(m, node)
	return slices.DeleteFunc(candidates, func(n cluster.Node) bool { return m.Domain(n) == domain })
}

func domainOf(m *cluster.Map, name string) cluster.Domain {
	listed, _ := m.Node(name)
	return m.Domain(cluster.Node{Name: name, Zone: listed.Zone})
}
