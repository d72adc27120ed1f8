package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const settlePoll = 250 * time.Millisecond

var errMoved = errors.New("the map has changed")

// Move is Change for an edit that moves rooms. It first waits for earlier moves
// to finish, so that a room's old and new nodes always overlap. An edit may take
// several steps: it is applied until it changes nothing.
func Move(ctx context.Context, client *wire.Client, edit Edit, waiting func(reasons []string)) (*cluster.Map, error) {
	for {
		// A trial, which tells of a wrong or needless edit before the wait.
		needed := false
		m, err := Change(ctx, client, func(m *cluster.Map) error {
			trial := m.Next()
			if err := edit(trial); err != nil {
				return err
			}
			needed = !same(trial, m.Next())
			return trial.Validate()
		})
		if err != nil || !needed {
			return m, err
		}
		settled, err := Settle(ctx, client, waiting)
		if err != nil {
			return nil, err
		}
		m, err = Change(ctx, client, func(next *cluster.Map) error {
			if next.Version != settled.Version+1 {
				return errMoved
			}
			return edit(next)
		})
		if errors.Is(err, errMoved) {
			continue
		} else if err != nil {
			return nil, err
		}
		// Another round would need a majority of the new map, and a new node can't start until this returns.
		if trial := m.Next(); edit(trial) == nil && same(trial, m.Next()) {
			return m, nil
		}
	}
}

// Settle returns the newest map once every room lies where that map puts it, and
// draining nodes hold none. It calls waiting whenever the reasons for the wait change.
func Settle(ctx context.Context, client *wire.Client, waiting func(reasons []string)) (*cluster.Map, error) {
	return await(ctx, client, waiting, func(node cluster.Node, status *protocol.NodeStatus) string {
		switch {
		case !status.Ready || !status.Settled:
			return "fetching its rooms"
		case status.Strays != 0 && node.State != cluster.Active: // elsewhere strays come and go, as recorders spill past slow homes
			return "handing rooms off"
		}
		return ""
	})
}

// AwaitPurge returns once the erased rooms are off every node's disk. It calls waiting as Settle does.
func AwaitPurge(ctx context.Context, client *wire.Client, waiting func(reasons []string)) error {
	_, err := await(ctx, client, waiting, func(_ cluster.Node, status *protocol.NodeStatus) string {
		if status.Erasing {
			return "erasing"
		}
		return ""
	})
	return err
}

// chore says what a node is still doing, if anything.
type chore func(cluster.Node, *protocol.NodeStatus) string

// await returns the newest map once every node has it, and is done with a chore.
func await(ctx context.Context, client *wire.Client, waiting func(reasons []string), doing chore) (*cluster.Map, error) {
	var told []string
	for {
		m := client.View().Map()
		reasons := unsettled(ctx, client, m, doing)
		if len(reasons) == 0 {
			return m, nil
		}
		if ctx.Err() == nil && !slices.Equal(reasons, told) {
			waiting(reasons)
			told = reasons
		}
		if err := wait.For(ctx, settlePoll); err != nil {
			return nil, err
		}
	}
}

// Answers reports whether the named node is up.
func Answers(ctx context.Context, client *wire.Client, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_, err := client.Peer(name).Call(ctx, ping, nil)
	return err == nil
}

func unsettled(ctx context.Context, client *wire.Client, m *cluster.Map, doing chore) (reasons []string) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers := askAll(ctx, client, m.Nodes, protocol.Status.Method, protocol.Encode(protocol.None{}))
	for range m.Nodes {
		a := <-answers
		var status protocol.NodeStatus
		if a.err == nil {
			a.err = protocol.Decode(a.body, &status)
		}
		node, _ := m.Node(a.node)
		switch still := doing(node, &status); {
		case a.err != nil:
			reasons = append(reasons, a.err.Error())
		case status.Map != m.Version:
			reasons = append(reasons, fmt.Sprintf("node %s has map %d, not %d", a.node, status.Map, m.Version))
		case still != "":
			reasons = append(reasons, fmt.Sprintf("node %s is still %s", a.node, still))
		}
	}
	slices.Sort(reasons)
	return reasons
}
