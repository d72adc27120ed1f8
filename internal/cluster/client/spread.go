package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Spread returns once some records of a node are also fsynced on a candidate in another domain.
func (c *Client) Spread(ctx context.Context, holder string, parts []protocol.Part) error {
	m, byHelpers := c.Map(), map[string][]protocol.Part{}
	for _, part := range parts {
		helpers := strings.Join(cluster.Names(candidatesApartFrom(m, part.Log.Room, holder)), " ")
		byHelpers[helpers] = append(byHelpers[helpers], part)
	}
	calls, ctx := errgroup.WithContext(ctx)
	for helpers, parts := range byHelpers {
		calls.Go(func() error {
			_, err := askAny(ctx, c, c.pace.quickFirst(strings.Fields(helpers)), func(ctx context.Context, node *wire.Peer) (protocol.Incarnations, error) {
				return protocol.Fetch.Call(ctx, node, protocol.FetchRequest{From: holder, Parts: parts})
			})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("no second zone takes the records: %w", err)
	}
	return nil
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
