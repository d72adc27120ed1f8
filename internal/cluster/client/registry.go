package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// This file passes over the silence of registered recorders, in the rooms where they hold no run. The proof is in journal/registered-runs.md.

const (
	// registryPatience is a little more than a node gives the recorders.
	registryPatience = 2 * time.Second
	// A node that hasn't answered within registryHedge may be paused, so the next is asked too.
	registryHedge = 100 * time.Millisecond
	// registryRest is how long a registry that has failed is taken to be down, so that a sweeper's visits don't each wait for it.
	registryRest = time.Second
)

var (
	errUnregistered = errors.New("it has no registry")
	errMayHoldARun  = errors.New("the registry or the nodes know of records of this room that aren't all saved")
	errRegistryDown = errors.New("the registry can't be read")
)

// holdersAmong returns those of some unheard recorders that have a run of a room open on the nodes. The rest had saved
// all that they had for it at the call. If that can't be proved, it fails.
func (c *Client) holdersAmong(ctx context.Context, room string, found owing) ([]protocol.Session, error) {
	return c.holdersIn(ctx, room, found, func() (*view, error) { return c.lookForRuns(ctx, room) })
}

// holdersIn is holdersAmong, given a way to take a view with all that is saved.
func (c *Client) holdersIn(ctx context.Context, room string, found owing, look func() (*view, error)) ([]protocol.Session, error) {
	unheard := found.registered
	registries := slices.Compact(slices.Sorted(slices.Values(registriesOf(slices.Concat(unheard, c.covering(room, found.registries))))))
	if slices.Contains(registries, 0) {
		return nil, errUnregistered
	}
	var rows []protocol.Row
	for _, registry := range registries {
		more, err := c.readRegistryUnlessDown(ctx, protocol.RegistryQuery{Registry: registry, Room: room})
		if err != nil {
			return nil, err
		}
		rows = append(rows, more...)
	}
	v, err := look() // only now, since a row goes once the nodes have its run
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(v.writeOffs, func(w protocol.WriteOff) bool { return mayHaveLostAnOpening(w, unheard) }) {
		return nil, v.unconfirmed.Loss()
	}
	for _, row := range rows {
		isOfUnheard := slices.ContainsFunc(unheard, func(e protocol.Enrolled) bool { return e.About.File == row.Spool })
		if !v.hasRun(row) && (isOfUnheard || !c.hasOutlivedRetention(row)) {
			return nil, lacksRun(row)
		}
	}
	return v.holdersAmong(unheard)
}

// mayHaveLostAnOpening reports whether a restore may have lost one of some recorders' whose row has gone. The margin is for two nodes' clocks.
func mayHaveLostAnOpening(w protocol.WriteOff, unheard []protocol.Enrolled) bool {
	const margin = time.Second
	beganBefore := func(e protocol.Enrolled) bool { return e.About.Began <= w.Through+margin.Microseconds() }
	return w.Restored && slices.ContainsFunc(unheard, beganBefore)
}

func lacksRun(row protocol.Row) error {
	return fmt.Errorf("%v has registered replica %q, and no node has those records", row.Recorder, row.Log.Replica)
}

func registriesOf(entries []protocol.Enrolled) (registries []protocol.RegistryID) {
	for _, e := range entries {
		if !slices.Contains(registries, e.About.Registry) {
			registries = append(registries, e.About.Registry)
		}
	}
	return registries
}

// holdersAmong fails for an open run that nobody vouches for: it may be one of theirs, from an earlier session or out of a spool.
// A dead recorder stays among them until its spool is sent. So a run is none of theirs if its session is known to be another recorder's.
func (v *view) holdersAmong(unheard []protocol.Enrolled) (holders []protocol.Session, _ error) {
	mayBeTheirs := func(session protocol.Session) bool {
		return session == protocol.Session{} || slices.ContainsFunc(unheard, func(e protocol.Enrolled) bool { return !e.About.Kin || e.Session.IsKinOf(session) })
	}
	for _, log := range v.logs {
		for _, run := range log.Runs {
			switch {
			case run.Closed || run.Drained || slices.Contains(holders, run.Session):
			case slices.ContainsFunc(unheard, func(e protocol.Enrolled) bool { return e.Session == run.Session }):
				holders = append(holders, run.Session)
			case !run.Ended() && !v.live[run.Session] && mayBeTheirs(run.Session):
				return nil, errMayHoldARun
			}
		}
	}
	return holders, nil
}

// passOver returns the outcome of a roll call that some recorders haven't answered: nil if none of them holds a run of the room.
func (c *Client) passOver(ctx context.Context, room string, unheard owing, silent error) error {
	switch holders, err := c.holdersAmong(ctx, room, unheard); {
	case err == nil && len(holders) == 0:
		return nil
	case err == nil, ctx.Err() != nil, errors.Is(err, errUnregistered), errors.Is(err, errMayHoldARun):
		return silent
	default: // as text, since the outcome is the silence
		return fmt.Errorf("%w, and %s", silent, err.Error())
	}
}

// lookForRuns returns a view with all that is saved of a room, which needn't exist.
func (c *Client) lookForRuns(ctx context.Context, room string) (*view, error) {
	v, _, doubtful, err := c.lookOnce(ctx, room, whole, nil)
	if doubtful && err == nil {
		v, _, _, err = c.lookOnce(ctx, room, whole, nil)
	}
	if err == nil && v.level < whole {
		return nil, source.ErrUnavailable
	}
	return v, err
}

func (v *view) hasRun(row protocol.Row) bool {
	log := succession.Find(v.logs, row.Log.Replica)
	return log != nil && slices.ContainsFunc(log.Runs, func(run *succession.Run) bool { return run.Tag == row.Tag })
}

// StandIn opens a row's run in its recorder's stead, unless the nodes have it or may have forgotten it, and reports whether it
// did. The tag is the recorder's, so this is like a first try of its own, and a later one goes on with the same run.
func (c *Client) StandIn(ctx context.Context, row protocol.Row) (bool, error) {
	if c.Erased(row.Log.Room) || c.hasOutlivedRetention(row) {
		return false, nil
	}
	if v, err := c.lookForRuns(ctx, row.Log.Room); err != nil || v.hasRun(row) {
		return false, err
	}
	epoch := min(row.Epoch, protocol.EpochAt(time.Now())) // its recorder may never have been told the time
	run := protocol.Claim{Epoch: epoch, Began: epoch, Tag: row.Tag, Session: row.Recorder.Session, Late: true}
	err := c.PutClaims(ctx, []protocol.LogClaim{{Log: row.Log, Claim: run}})
	return err == nil, err
}

// hasOutlivedRetention reports whether a row is so old that the nodes may have had its run, and have forgotten it.
func (c *Client) hasOutlivedRetention(row protocol.Row) bool {
	return protocol.TimeOf(row.Epoch).Before(c.Map().RetainedSince(time.Now()))
}

func (c *Client) readRegistryUnlessDown(ctx context.Context, query protocol.RegistryQuery) ([]protocol.Row, error) {
	failed, hasFailed := c.failedRegistries.Load(query.Registry)
	if source.WasInVain(ctx, query.Registry) || hasFailed && time.Since(failed.(time.Time)) < registryRest {
		return nil, errRegistryDown
	}
	rows, err := c.readRegistry(ctx, query)
	if err != nil && ctx.Err() == nil && !query.BrieflyIfDown { // a brief try mustn't cost the read that an answer needs
		source.NoteInVain(ctx, query.Registry)
		c.failedRegistries.Store(query.Registry, time.Now())
	}
	return rows, err
}

// readRegistry asks the nodes in turn, so that a question costs the database one read as a rule.
func (c *Client) readRegistry(ctx context.Context, query protocol.RegistryQuery) ([]protocol.Row, error) {
	ctx, cancel := context.WithTimeout(ctx, registryPatience)
	defer cancel()
	ask := func(ctx context.Context, node *wire.Peer) ([]protocol.Row, error) {
		return protocol.ReadRegistry.Call(ctx, node, query)
	}
	unasked := c.quickest(query.Room, c.candidates(query.Room))
	results := make(chan result[[]protocol.Row], len(unasked))
	var failure error
	for left := len(unasked); left > 0; {
		var slow <-chan time.Time
		if len(unasked) > 0 {
			start(ctx, c, unasked[0], ask, results)
			unasked, slow = unasked[1:], time.After(registryHedge)
		}
		select {
		case r := <-results:
			if left, failure = left-1, r.err; r.err == nil {
				return r.value, nil
			}
		case <-slow:
		}
	}
	return nil, fmt.Errorf("%w (%w)", errRegistryDown, failure)
}
