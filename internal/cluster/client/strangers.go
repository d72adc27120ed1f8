package client

import (
	"context"
	"fmt"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// A server that no node has heard is on no roll, and only its rows tell of it. So a roll call that everyone has answered
// still reads the registries. A sweeper's doesn't: it gives no agreement, and the nodes read all rows every two seconds.

// ruleOutStrangers ends such a call. It fails if a row of the room has a run that no node has. A registry that can't be read leaves the roll to decide.
func (c *Client) ruleOutStrangers(ctx context.Context, room string) error {
	if c.Map().Level < protocol.RegistryLevel || c.wire.View().Config().Role.OnlySweeps() {
		return ctx.Err()
	}
	request := c.musterRequest(room, source.Now) // which nobody has vouched since, so that it lists them all
	request.AtOnce = true
	everyone, _ := askAny(ctx, c, c.quickest(room, c.candidates(room)), musterCall(request)) // a failure leaves none to read
	var rows []protocol.Row
	for _, registry := range registriesOf(everyone.Registered) {
		more, _ := c.readRegistryUnlessDown(ctx, protocol.RegistryQuery{Registry: registry, Room: room, BrieflyIfDown: true})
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
