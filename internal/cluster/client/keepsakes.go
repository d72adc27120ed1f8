package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// Keep returns once a keepsake is saved. Repair takes it to the other nodes.
func (c *Client) Keep(ctx context.Context, keepsake protocol.Keepsake) error {
	ask := func(ctx context.Context, node *wire.Peer) (protocol.None, error) {
		return protocol.Keep.Call(ctx, node, keepsake)
	}
	m := c.Map()
	var holders cluster.Holders
	var failures []error
	for r := range askAll(ctx, c, c.candidates(keepsake.Room), callTimeout, ask) {
		if r.err != nil {
			failures = append(failures, r.err)
			continue
		}
		holders.Add(domainOf(m, r.node))
		if holders.Save(m) {
			return nil
		}
	}
	return errors.Join(source.ErrUnavailable, errors.Join(failures...))
}

// ListKeepsakes joins the pages of one node's list.
func ListKeepsakes(ctx context.Context, node *wire.Peer, request protocol.KeepsakesRequest) (protocol.KeepsakesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	all, err := protocol.ListKeepsakes.Call(ctx, node, request)
	for err == nil && all.More && len(all.Keepsakes) > 0 {
		var next protocol.KeepsakesReply
		request.After = all.Keepsakes[len(all.Keepsakes)-1].KeepsakeID
		next, err = protocol.ListKeepsakes.Call(ctx, node, request)
		all.Keepsakes, all.More = append(all.Keepsakes, next.Keepsakes...), next.More
	}
	return all, err
}

// Keepsakes lists a room's, in order, without the cases' values. Unless the list is whole, too few nodes answered to rule out more.
func (c *Client) Keepsakes(ctx context.Context, room string) (_ []protocol.Keepsake, whole bool) {
	m := c.Map()
	ask := func(ctx context.Context, node *wire.Peer) (protocol.KeepsakesReply, error) {
		return ListKeepsakes(ctx, node, protocol.KeepsakesRequest{Bucket: protocol.BucketOf(room), Room: room})
	}
	var copies []protocol.Keepsake
	unheard := protocol.Candidates(m, cluster.PartitionOf(room))
	for r := range askAll(ctx, c, cluster.Names(unheard), quorumTimeout, ask) {
		copies = append(copies, r.value.Keepsakes...)
		if r.err == nil && r.value.Ready {
			unheard = cluster.Without(unheard, r.node)
		}
		if !m.MaySave(unheard) {
			break
		}
	}
	if ctx.Err() == nil && c.Map().Version != m.Version {
		return c.Keepsakes(ctx, room)
	}
	return c.newestOf(copies), !m.MaySave(unheard)
}

// newestOf returns each keepsake once, in order, and none of an erased room.
func (c *Client) newestOf(copies []protocol.Keepsake) []protocol.Keepsake {
	newest := map[protocol.KeepsakeID]protocol.Keepsake{}
	for _, k := range copies {
		if k.Supersedes(newest[k.KeepsakeID].KeepsakeLabel) && !c.Erased(k.Room) {
			newest[k.KeepsakeID] = k
		}
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b protocol.Keepsake) int { return a.Compare(b.KeepsakeID) })
}

// Keepsake returns the value of one that was listed.
func (c *Client) Keepsake(ctx context.Context, id protocol.KeepsakeID) ([]byte, error) {
	value, err := askAny(ctx, c, c.pace.quickFirst(c.candidates(id.Room)), func(ctx context.Context, node *wire.Peer) ([]byte, error) {
		kept, err := protocol.GetKeepsake.Call(ctx, node, id)
		if err == nil && !kept.IsWhole() {
			err = errNoCopy
		}
		return kept.Value, err
	})
	switch {
	case c.Erased(id.Room):
		return nil, source.ErrErased
	case err != nil:
		return nil, fmt.Errorf("%w: %w", source.ErrUnavailable, err)
	}
	return value, nil
}

// KeepsakeReader lists the keepsakes of all rooms. It fetches only the buckets that have changed since its last call.
type KeepsakeReader struct {
	Client  *Client
	fetched map[edition][]protocol.Keepsake
}

// edition is a bucket as some nodes have it.
type edition struct {
	bucket uint8
	digest uint64
}

// All is Client.Keepsakes for all rooms. Only one call may be under way.
func (r *KeepsakeReader) All(ctx context.Context) (_ []protocol.Keepsake, whole bool) {
	const bucketsAtOnce = 16
	c := r.Client
	holders, whole := c.findEditions(ctx)
	var mu sync.Mutex
	var fetching errgroup.Group
	fetching.SetLimit(bucketsAtOnce)
	current := map[edition][]protocol.Keepsake{}
	for e, nodes := range holders {
		fetching.Go(func() error {
			listed, err := r.fetch(ctx, e, nodes)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				current[e] = listed
			}
			return err
		})
	}
	err := fetching.Wait()
	r.fetched = current
	return c.newestOf(slices.Concat(slices.Collect(maps.Values(current))...)), whole && err == nil
}

func (r *KeepsakeReader) fetch(ctx context.Context, e edition, holders []string) ([]protocol.Keepsake, error) {
	if listed, has := r.fetched[e]; has {
		return listed, nil
	}
	reply, err := askAny(ctx, r.Client, r.Client.pace.quickFirst(holders), func(ctx context.Context, node *wire.Peer) (protocol.KeepsakesReply, error) {
		return ListKeepsakes(ctx, node, protocol.KeepsakesRequest{Bucket: e.bucket})
	})
	return reply.Keepsakes, err
}

// findEditions returns the nodes that have each, and whether those that it didn't hear can't have saved anything alone.
func (c *Client) findEditions(ctx context.Context) (holders map[edition][]string, whole bool) {
	ask := func(ctx context.Context, node *wire.Peer) (protocol.DigestsReply, error) {
		return protocol.DigestKeepsakes.Call(ctx, node, 0)
	}
	m := c.Map()
	holders, unheard := map[edition][]string{}, m.Nodes
	for r := range askAll(ctx, c, cluster.Names(m.Nodes), 3*patience, ask) {
		for bucket, digest := range r.value.Digests {
			if digest != 0 {
				e := edition{uint8(bucket), digest}
				holders[e] = append(holders[e], r.node)
			}
		}
		if r.err == nil && r.value.Ready {
			unheard = cluster.Without(unheard, r.node)
		}
		if !m.MaySave(unheard) {
			break
		}
	}
	if ctx.Err() == nil && c.Map().Version != m.Version {
		return c.findEditions(ctx)
	}
	return holders, !m.MaySave(unheard)
}
