package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// rollCall is what a room's nodes have said of one call.
type rollCall struct {
	roll
	waiting map[protocol.Session]bool // for their input
}

// addReply takes in one node's word. A recorder that has answered it is waited for no more than one that has left.
func (c *rollCall) addReply(reply protocol.RollReply) {
	unheard := roll{}
	unheard.add(reply.Unheard...)
	c.add(reply.Unheard...)
	for _, session := range reply.Present {
		if _, excused := unheard[session]; !excused {
			c.roll[session] = protocol.Enrolled{Session: session, Turn: protocol.Left}
		}
	}
	for _, session := range reply.Waiting {
		c.waiting[session] = true
	}
}

// CallRoll implements source.RollCaller. A recorder has answered if any of the room's nodes has heard it.
func (c *Client) CallRoll(ctx context.Context, room string) error {
	waited := source.Waited(ctx)
	defer source.Await(ctx, source.AwaitedRoll)()
	if waited == 0 {
		return c.callRoll(ctx, room)
	}
	rest, stop := context.WithTimeout(ctx, protocol.MaxLag+rollOvertime-waited)
	defer stop()
	if err := c.callRoll(rest, room); rest.Err() == nil {
		return err
	}
	// The question has had its wait. A muster waits for nobody who is overdue, and errs only toward a refusal.
	brief, cancel := context.WithTimeout(ctx, lastChance)
	defer cancel()
	err := c.Muster(brief, room, source.Now)
	if source.SilenceOf(err) == source.Unknown { // as with nodes that lack that call
		err = c.callRoll(brief, room)
	}
	if err != nil && brief.Err() != nil {
		return cmp.Or(ctx.Err(), source.ErrUnheard)
	}
	return err
}

// rollOvertime lets a call at the very end of a question's wait give a frozen recorder its half second.
const rollOvertime = 600 * time.Millisecond

func (c *Client) callRoll(ctx context.Context, room string) error {
	ask := func(ctx context.Context, node *wire.Peer) (protocol.RollReply, error) {
		return protocol.Roll.Call(ctx, node, cluster.PartitionOf(room))
	}
	call := rollCall{roll: roll{}, waiting: map[protocol.Session]bool{}}
	m := c.Map()
	candidates := protocol.Candidates(m, cluster.PartitionOf(room))
	unheard, pending := candidates, candidates // a node that has failed is only the first
	var failure error
	var news []protocol.Enrolled // of the last nodes, which have yet to answer
	asking, stop := context.WithCancel(ctx)
	defer stop()
	for r := range askAll(asking, c, cluster.Names(candidates), protocol.MaxLag+patience, ask) {
		pending = cluster.Without(pending, r.node)
		if r.err != nil {
			failure = r.err
			continue
		}
		call.addReply(r.value)
		unheard, news = cluster.Without(unheard, r.node), nil
		if m.MaySave(unheard) || len(pending) == 0 {
			continue
		}
		// The last node or zone may be paused. Or it may be waiting for a recorder that it alone knows, so it is asked for its lists.
		lingered := time.Now().Add(lingerFor)
		news = c.newsOf(ctx, pending, call.roll)
		if len(news) == 0 && len(call.awaited()) == 0 {
			break
		} else if len(news) == 0 {
			time.AfterFunc(time.Until(lingered), stop)
		}
	}
	call.add(news...)
	switch {
	case len(call.awaited()) > 0:
		var silent error = &source.RecordersError{Err: call.silence(), Recorders: labels(call.awaited())}
		if !m.MaySave(unheard) && ctx.Err() == nil {
			silent = c.passOver(ctx, room, owing{registered: call.awaited(), registries: call.registries()}, silent)
		}
		return cmp.Or(ctx.Err(), silent)
	case m.MaySave(unheard): // a recorder may be known to those alone
		return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", source.ErrUnavailable, failure))
	}
	return c.ruleOutStrangers(ctx, room, call.registries())
}

// newsOf returns the entries of some nodes' rolls that call for more waiting than those known. A node that is slow to list them counts as down.
func (c *Client) newsOf(ctx context.Context, nodes []cluster.Node, known roll) []protocol.Enrolled {
	var listed []protocol.Enrolled
	for r := range askAll(ctx, c, cluster.Names(nodes), lingerFor, listRoll) {
		listed = append(listed, r.value...)
	}
	return slices.DeleteFunc(listed, func(e protocol.Enrolled) bool {
		old, is := known[e.Session]
		return e.Turn.Excused() || (is && e.Turn <= old.Turn && !e.Undoes(old))
	})
}

// silence is the error for a call that some recorder hasn't answered. It names
// the command that stops the wait for those, and for no recorder that has called since.
func (c *rollCall) silence() error {
	absent := c.awaited()
	silent := slices.DeleteFunc(slices.Clone(absent), func(e protocol.Enrolled) bool { return c.waiting[e.Session] })
	if len(silent) == 0 {
		return fmt.Errorf("%w (%v, until it has read what waits in its input, or is half written)", source.ErrUnheard, absent[0].Recorder())
	}
	silence := max(silent[len(silent)-1].For.Truncate(time.Second), protocol.MaxLag)
	return fmt.Errorf("%w (%s; if gone for good, `splitpoint seal --silent-for %v` ends the wait)", source.ErrUnheard, nameSilent(silent), silence)
}

func labels(entries []protocol.Enrolled) (all []string) {
	for _, e := range entries {
		all = append(all, e.Recorder().Label())
	}
	return source.SomeRecorders(all)
}

func nameSilent(silent []protocol.Enrolled) string {
	who := silent[0].Recorder().String()
	if len(silent) > 1 {
		who += fmt.Sprintf(" and %d more", len(silent)-1)
	}
	return who
}

// VouchedThrough implements source.Voucher. It goes by the oldest vouch on the roll, so the log's own recorders must be on that.
func (c *Client) VouchedThrough(ctx context.Context, room string, log source.Log) time.Time {
	v, err := c.look(ctx, room, whole)
	if err != nil || v.level < whole {
		return time.Time{}
	}
	absent, err := c.Absent(ctx, 0) // after the look, whose time leaves out those that were excused by then
	l := succession.Find(v.logs, log.Replica)
	if err != nil || l == nil || l.End != log.End || len(l.Open) == 0 {
		return time.Time{}
	}
	for _, run := range l.Open {
		awaited := slices.ContainsFunc(absent, func(e protocol.Enrolled) bool { return e.Session == run.Session && !e.Turn.Excused() })
		if !awaited || run.Abandoned || slices.Contains(v.buffered, run.Session) {
			return time.Time{}
		}
	}
	return v.heard
}
