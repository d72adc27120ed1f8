package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// SealWorkers is how many logs are sealed at a time.
const SealWorkers = 512

// Gone is what has been silent for longer than some time.
type Gone struct {
	Logs      []protocol.SilentLog // in order; one with several silent recorders is there once for each
	Recorders []protocol.Enrolled
	// Unread are silent too, but not to be sealed yet, nor are their logs: their registry can't be read, and that is the only record of some
	// of their runs. If it is among the Recorders it is given up, and the next seal takes them.
	Unread []protocol.Enrolled
	// Outage is set if so many recorders or nodes are out of reach that the network is the likelier cause.
	Outage error
}

// Empty reports whether there is nothing to seal.
func (g *Gone) Empty() bool { return len(g.Logs) == 0 && len(g.Recorders)+len(g.Unread) == 0 }

// LogIDs lists the logs in order, each once.
func (g *Gone) LogIDs() (ids []protocol.LogID) {
	for _, log := range g.Logs {
		ids = append(ids, log.Log)
	}
	return slices.Compact(ids)
}

// FindGone lists the recorders that no node has heard for longer than some time, and the logs that only such ones hold open.
func (c *Client) FindGone(ctx context.Context, longerThan time.Duration) (*Gone, error) {
	logs, err := c.SilentLogs(ctx)
	if err != nil {
		return nil, err
	}
	all := roll{}
	unreached, err := c.askRolls(ctx, listRoll, all)
	if err != nil {
		return nil, err
	}
	spared := map[protocol.LogID]bool{}
	for _, log := range logs {
		spared[log.Log] = spared[log.Log] || log.For <= longerThan || all.hasUnreadRows(all[log.Session])
	}
	gone := &Gone{Logs: slices.DeleteFunc(logs, func(log protocol.SilentLog) bool { return spared[log.Log] }), Outage: all.outage(c.Map(), unreached)}
	for _, e := range all.absent(longerThan) {
		if all.hasUnreadRows(e) {
			gone.Unread = append(gone.Unread, e)
		} else {
			gone.Recorders = append(gone.Recorders, e)
		}
	}
	return gone, nil
}

// hasUnreadRows reports whether a recorder's registry is silent, and may yet be read: it hasn't been given up, nor given way to another generation.
func (r roll) hasUnreadRows(e protocol.Enrolled) bool {
	registry, known := r[e.About.RegistrySession()]
	if !known || e.IsRegistry() || registry.Turn.Excused() || registry.For <= protocol.MaxLag {
		return false
	}
	return registry.About.Table == 0 || !slices.ContainsFunc(r.registries(), func(other protocol.Enrolled) bool {
		return other.About.Table == registry.About.Table && other.About.Scope == registry.About.Scope && other.For <= protocol.MaxLag
	})
}

// Spared says why some recorders were left unsealed, or is nil.
func (g *Gone) Spared() error {
	if len(g.Unread) == 0 {
		return nil
	}
	return fmt.Errorf("not sealed: %s, whose rooms only the registry may know. No server can read that now. Start one that can, and seal again. "+
		"If the registry is lost for good, or was made anew, sealing again gives those rooms up", nameSilent(g.Unread))
}

// outage says why a silence looks like the network's. Killed recorders count for
// less than those that are cut off, since a server that keeps crashing leaves many.
func (r roll) outage(m *cluster.Map, unreached []cluster.Node) error {
	silent := slices.DeleteFunc(r.absent(0), protocol.Enrolled.IsRegistry)
	heard := len(r.awaited()) - len(silent)
	cutOff := len(slices.DeleteFunc(slices.Clone(silent), func(e protocol.Enrolled) bool { return e.HungUp }))
	switch {
	case !m.IsQuorum(cluster.Without(m.Nodes, cluster.Names(unreached)...)):
		return fmt.Errorf("%d of %d nodes are out of reach", len(unreached), len(m.Nodes))
	case cutOff > 1 && 5*cutOff > cutOff+heard:
		return fmt.Errorf("%d of %d recorders are cut off, which is over a fifth", cutOff, cutOff+heard)
	case len(silent) > 1 && len(silent) > heard:
		return fmt.Errorf("%d of %d recorders are silent, which is over half", len(silent), len(silent)+heard)
	}
	return nil
}

// SealGone seals the logs, and then excuses the recorders. It tells of each log as Seal would, from several
// goroutines, and stops if that returns an error. Each recorder is asked once, and one that has come back gives ErrAlive.
func (c *Client) SealGone(ctx context.Context, gone *Gone, tell func(log protocol.LogID, end history.Pos, outcome error) error) error {
	holders := map[protocol.LogID][]protocol.Session{}
	for _, log := range gone.Logs {
		holders[log.Log] = append(holders[log.Log], log.Session)
	}
	var alive wait.Memo[protocol.Session, bool]
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(SealWorkers)
	for _, id := range gone.LogIDs() {
		workers.Go(func() error {
			end, err := c.seal(working, id, holders[id], &alive)
			return tell(id, end, err)
		})
	}
	if err := workers.Wait(); err != nil || len(gone.Recorders) == 0 {
		return err
	}
	return c.Excuse(ctx, gone.Recorders)
}
