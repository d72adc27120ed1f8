package client

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// findTail says where a log that has just been claimed goes on from.
func (c *Client) findTail(ctx context.Context, r claimed, opened *protocol.Opened) (err error) {
	v := *r.view
	if log := v.logs[0]; len(log.Holes()) > 0 && v.level < everyone {
		wider, err := c.look(ctx, v.room, everyone)
		if err != nil {
			return err
		}
		if same := succession.Find(wider.logs, log.Replica); same != nil && same.Tip == log.Tip {
			v.logs, v.level = []*succession.Log{same}, wider.level
		}
	}
	if v.level == everyone && r.view.level >= whole {
		sound, err := c.withoutLostTail(ctx, v.room, v.logs[0])
		if err != nil {
			return err
		}
		v.logs, opened.Base, opened.End = []*succession.Log{sound}, sound.Tip, sound.End
	}
	if opened.Base.Pos == 0 {
		return nil
	}
	if opened.Tail, err = c.tail(ctx, &v); err != nil {
		return err
	}
	return c.secureTail(ctx, claimed{view: &v, answers: r.answers})
}

// withoutLostTail ends a log before records that were lost while only one node had
// them. A run that built on those would refuse them when the replica sends them again.
func (c *Client) withoutLostTail(ctx context.Context, room string, log *succession.Log) (*succession.Log, error) {
	last, lost := log.LostTail(c.Map().SaveCount())
	if !lost {
		return log, nil
	}
	id, run := protocol.LogID{Room: room, Replica: log.Replica}, log.Pieces[len(log.Pieces)-1].Run
	tip := run.Base
	if last > tip.Pos {
		err := c.eachSpan(ctx, id, run, succession.Between(last, last), func(s *history.Span) error {
			tip = protocol.Base{Pos: last, Chain: s.Chain, Epoch: run.Epoch}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	// Until the new run has records, readers must still be told that these are missing.
	noted, err := c.putClaims(ctx, []protocol.LogClaim{{Log: id, Claim: protocol.Claim{Epoch: run.Epoch, End: log.End}}}, stored, stored)
	if err == nil && noted[0].view.level < stored {
		err = source.ErrUnavailable
	}
	return log.EndingAt(tip), err
}

// secureTail copies the records that only one node has to a second one. They
// may have been acknowledged, so the new run has to build on them.
func (c *Client) secureTail(ctx context.Context, r claimed) error {
	log := r.view.logs[0]
	last := log.Pieces[len(log.Pieces)-1]
	// Whatever lies before a record that two nodes hold is saved already.
	scarce := last.Run.Scarce(last.Positions().Intersect(last.Run.Held), c.Map().SaveCount())
	if !scarce.Has(last.To) {
		return nil
	}
	for _, held := range last.Run.Copies {
		id := protocol.LogID{Room: r.view.room, Replica: log.Replica}
		request := protocol.FetchRequest{From: held.Node, Parts: scarce[len(scarce)-1:].Intersect(held.Held).Parts(id, last.Run.Epoch)}
		if len(request.Parts) == 0 {
			continue
		}
		if _, err := askAny(ctx, c, c.helpers(r, held.Node), func(ctx context.Context, node *wire.Peer) (protocol.None, error) {
			return protocol.Fetch.Call(ctx, node, request)
		}); err != nil {
			return fmt.Errorf("copy the log's tail to a second node: %w", err)
		}
	}
	return nil
}

// helpers lists the room's candidates but the holder: first those that answered.
func (c *Client) helpers(r claimed, holder string) []string {
	var answered, others []string
	for _, node := range c.candidates(r.view.room) {
		switch {
		case node == holder:
		case slices.ContainsFunc(r.answers, func(a succession.Answer) bool { return a.Node == node }):
			answered = append(answered, node)
		default:
			others = append(others, node)
		}
	}
	return append(answered, others...)
}

// tail returns where the view's one log stands after its last record. Records
// that are lost make it Blind, and don't keep the log from going on.
func (c *Client) tail(ctx context.Context, v *view) (history.Checkpoint, error) {
	log := v.logs[0]
	last, err := c.checkpoint(ctx, v, log.Replica, log.Tip.Pos)
	if err != nil {
		return last, err
	}
	progress, err := history.Resume(new(history.Origins), last)
	if err != nil {
		return last, err
	}
	unread := succession.Between(last.Pos+1, log.Tip.Pos)
	for _, m := range log.Missing(v.level == everyone) {
		if m.Reason != source.Unavailable {
			unread = unread.Without(succession.Between(m.From, m.To))
		}
	}
	err = c.eachRecord(ctx, v, log.Replica, unread, func(r *history.Record) error {
		_, err := progress.Advance(r)
		return err
	})
	if progress.Pos < log.Tip.Pos {
		progress.Pos = log.Tip.Pos
		progress.PassGap()
	}
	return progress.Checkpoint(log.Tip.Chain), err
}

// eachRecord visits a log's own records at some positions, in order.
func (c *Client) eachRecord(ctx context.Context, v *view, replica string, positions succession.Set, visit func(*history.Record) error) error {
	var ranges []source.Range
	for _, r := range positions {
		ranges = append(ranges, source.Range{Replica: replica, From: r.From, To: r.To})
	}
	needs, err := v.plan(ranges)
	for i := 0; i < len(needs) && err == nil; i++ {
		err = c.EachRecord(ctx, protocol.LogID{Room: v.room, Replica: replica}, needs[i].run, needs[i].left, visit)
	}
	return err
}
