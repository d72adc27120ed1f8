package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// A server that no node has heard is on no roll, and only its rows tell of it. So a roll call that everyone has answered
// still reads the registries, and one that can't be read counts as a silent recorder.

// worthAWait is how lately the nodes must have read a registry for a roll call to give it its full time. A failure may have been another prefix's.
const worthAWait = 4 * time.Second

// covering returns those of some registries' entries that a roll call for a room must read. A sweeper gives
// no agreement, so it leaves out those whose rows the nodes have read lately, as they do every two seconds.
func (c *Client) covering(room string, registries []protocol.Enrolled) []protocol.Enrolled {
	return slices.DeleteFunc(slices.Clone(registries), func(e protocol.Enrolled) bool {
		return !e.About.Scope.Covers(room) || c.onlySweeps() && e.For <= protocol.MaxLag
	})
}

func (c *Client) onlySweeps() bool { return c.wire.View().Config().Role.OnlySweeps() }

// ruleOutStrangers ends such a call, given the entries of the registries that the nodes haven't read since.
// It fails if a row of the room has a run that no node has.
func (c *Client) ruleOutStrangers(ctx context.Context, room string, unread []protocol.Enrolled) error {
	rows := c.rowsWithNoEntry(ctx, room)
	unread = c.covering(room, unread)
	for _, registry := range registriesOf(unread) {
		wasReadLately := slices.ContainsFunc(unread, func(e protocol.Enrolled) bool { return e.About.Registry == registry && e.For < worthAWait })
		more, err := c.readRegistryUnlessDown(ctx, protocol.RegistryQuery{Registry: registry, Room: room, BrieflyIfDown: !wasReadLately})
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return unreadable(unread)
		}
		rows = append(rows, more...)
	}
	if len(rows) == 0 {
		return ctx.Err()
	}
	v, err := c.lookForRuns(ctx, room) // the node that read them has stood in for their recorders
	if err != nil {
		return err
	}
	for _, row := range rows {
		if !v.hasRun(row) && !c.hasOutlivedRetention(row) {
			return fmt.Errorf("%w, and %w", source.NameRecorders(source.ErrUnheard, []string{row.Recorder.Label()}), lacksRun(row))
		}
	}
	return nil
}

// unreadable is the silence of some registries.
func unreadable(registries []protocol.Enrolled) error {
	const detail = "no server can read the registry, which may tell of one that no node has heard; if it is out of use, `splitpoint seal --silent-for` ends the wait"
	return &source.RecordersError{Err: fmt.Errorf("%w (%s)", source.ErrUnheard, detail), Recorders: labels(registries)}
}

// rowsWithNoEntry is for the one level at which only its recorders tell of a registry. It returns what can be read.
func (c *Client) rowsWithNoEntry(ctx context.Context, room string) (rows []protocol.Row) {
	if c.Map().Level != protocol.RegistryLevel || c.onlySweeps() {
		return nil
	}
	request := c.musterRequest(room, source.Now) // which nobody has vouched since, so that it lists them all
	request.AtOnce = true
	everyone, _ := askAny(ctx, c, c.quickest(room, c.candidates(room)), musterCall(request))
	for _, registry := range registriesOf(everyone.Registered) {
		more, _ := c.readRegistryUnlessDown(ctx, protocol.RegistryQuery{Registry: registry, Room: room, BrieflyIfDown: true})
		rows = append(rows, more...)
	}
	return rows
}
