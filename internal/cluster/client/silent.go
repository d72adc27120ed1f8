package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// SilentLogs lists, in order, the open logs whose recorders no node has heard for protocol.MaxLag.
// If so many nodes fail to answer that it may miss some, it also returns source.ErrUnavailable.
func (c *Client) SilentLogs(ctx context.Context) (logs []protocol.SilentLog, err error) {
	m := c.Map()
	list := func(ctx context.Context, node *wire.Peer) (all []protocol.SilentLog, err error) {
		for after := (protocol.SilentLog{}); ; after = all[len(all)-1] {
			paging, cancel := context.WithTimeout(ctx, 2*patience)
			page, err := protocol.SilentLogs.Call(paging, node, after)
			if cancel(); err != nil || len(page) == 0 {
				return all, err
			}
			all = append(all, page...)
		}
	}
	unheard := m.Nodes
	var failure error
	for r := range askMost(ctx, c, m, m.Nodes, callTimeout, list) {
		logs = append(logs, r.value...)
		if r.err != nil {
			failure = r.err
		} else {
			unheard = cluster.Without(unheard, r.node)
		}
	}
	if ctx.Err() == nil && c.Map().Version != m.Version {
		return c.SilentLogs(ctx)
	} else if m.MayBeAllHomes(unheard) {
		err = unavailable(failure)
	}
	logs = c.withoutHeard(ctx, m, logs)
	// A node that has restarted may know of only a part of a silence.
	slices.SortFunc(logs, func(a, b protocol.SilentLog) int { return cmp.Or(a.Compare(b), cmp.Compare(b.For, a.For)) })
	return c.withoutClosed(ctx, m, unheard, logs), cmp.Or(ctx.Err(), err)
}

// withoutClosed keeps the first of the nodes' entries for each log, which are in order. If a home that has answered
// doesn't list one, then the others may lack its close, and the room's head decides.
func (c *Client) withoutClosed(ctx context.Context, m *cluster.Map, unheard []cluster.Node, entries []protocol.SilentLog) []protocol.SilentLog {
	answered := cluster.Without(m.Nodes, cluster.Names(unheard)...)
	logs := make([]protocol.SilentLog, len(entries))
	var looks errgroup.Group
	looks.SetLimit(SealWorkers)
	for i, next := 0, 0; i < len(entries); i = next {
		log, homes := entries[i], 0
		for next < len(entries) && entries[next].Compare(log) == 0 {
			next++
		}
		for _, node := range answered {
			if m.IsHome(cluster.PartitionOf(log.Log.Room), node.Name) {
				homes++
			}
		}
		if logs[i] = log; next-i < homes {
			looks.Go(func() error {
				if open, err := c.OpenLogs(ctx, log.Log.Room, log.Session); err == nil && !slices.Contains(open, log.Log.Replica) {
					logs[i] = protocol.SilentLog{}
				}
				return nil
			})
		}
	}
	_ = looks.Wait() // none fails
	return slices.DeleteFunc(logs, func(log protocol.SilentLog) bool { return log.For == 0 })
}

// withoutHeard drops the logs whose recorders some node hears, and counts the others' silence from
// the last vouch that any node remembers. The one that lists them may have been out of touch with its peers too.
func (c *Client) withoutHeard(ctx context.Context, m *cluster.Map, logs []protocol.SilentLog) []protocol.SilentLog {
	silence := map[protocol.Session]time.Duration{}
	for _, log := range logs {
		silence[log.Session] = max(silence[log.Session], log.For)
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(silence)), protocol.MaxBatch) {
		ask := func(ctx context.Context, node *wire.Peer) ([]time.Duration, error) {
			return protocol.Heard.Call(ctx, node, batch)
		}
		for r := range askMost(ctx, c, m, m.Nodes, patience, ask) {
			for i, age := range r.value[:min(len(r.value), len(batch))] {
				if age > 0 {
					silence[batch[i]] = min(silence[batch[i]], age)
				}
			}
		}
	}
	for i := range logs {
		logs[i].For = min(logs[i].For, silence[logs[i].Session])
	}
	return slices.DeleteFunc(logs, func(log protocol.SilentLog) bool { return log.For <= protocol.MaxLag })
}
