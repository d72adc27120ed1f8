package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// Health is the state of the whole cluster.
type Health struct {
	Map   uint64        `json:"map"`
	Level cluster.Level `json:"level"`
	// OldRecorders is the most that any node counts. Each recorder connects to every node.
	OldRecorders int `json:"old_recorders"`
	// Whole says that every node is up, and holds every copy that it should.
	Whole bool         `json:"whole"`
	Nodes []NodeHealth `json:"nodes"`
}

// NodeHealth is one node's part in Health.
type NodeHealth struct {
	Name  string        `json:"name"`
	Addr  string        `json:"addr"`
	Zone  string        `json:"zone,omitempty"`
	State cluster.State `json:"state"`
	// Drained is as in cluster.Node.
	Drained bool `json:"drained,omitempty"`
	// Problem says why the node keeps the cluster from being whole, if it does.
	Problem string `json:"problem,omitempty"`
	// Slow says how the node is far slower than the others, if it is. That leaves the cluster whole.
	Slow string `json:"slow,omitempty"`
	// Status is nil if the node didn't answer.
	Status *protocol.NodeStatus `json:"status"`
}

// Health asks every node. The cluster is whole only if each has compared itself with all the others within
// maxLag, and still reaches them: one that is cut off doesn't know what it lacks. Nodes call each other twice a second.
func (c *Client) Health(ctx context.Context, maxLag time.Duration) (Health, error) {
	down := map[string]error{}
	for began := time.Now(); ; {
		maxSilence := time.Since(began)
		health, err := c.health(ctx, maxLag, maxSilence, down)
		if err != nil || !health.awaitsCalls(maxSilence) || time.Since(began) > 5*patience {
			return health, err
		}
		_ = wait.For(ctx, patience/4) // the next call meets the same error
	}
}

const outOfTouch = "can't compare itself with "

// awaitsCalls reports whether some node's only problem may be that it has yet to call a peer that is up.
func (h Health) awaitsCalls(maxSilence time.Duration) bool {
	return slices.ContainsFunc(h.Nodes, func(n NodeHealth) bool {
		return strings.HasPrefix(n.Problem, outOfTouch) && slices.ContainsFunc(h.Nodes, func(peer NodeHealth) bool {
			return peer.Name != n.Name && peer.Status != nil && !reaches(n.Status, peer.Name, maxSilence)
		})
	})
}

func reaches(status *protocol.NodeStatus, peer string, maxSilence time.Duration) bool {
	silence, known := status.Contacts[peer]
	return known && silence <= maxSilence
}

// health tells any node that lags by more than maxLag to hurry. It adds the nodes that fail
// to down, and asks none that are there already, so that a paused one is waited for only once.
func (c *Client) health(ctx context.Context, maxLag, maxSilence time.Duration, down map[string]error) (Health, error) {
	m := c.Map()
	asked := cluster.Without(m.Nodes, slices.Collect(maps.Keys(down))...)
	statuses := map[string]*protocol.NodeStatus{}
	for i, answer := range AskEach(ctx, c, &cluster.Map{Nodes: asked}, 2*patience, protocol.Hurry, maxLag) {
		if errors.Is(answer.Err, wire.ErrDenied) {
			return Health{}, answer.Err
		} else if answer.Err != nil {
			down[asked[i].Name] = answer.Err
		} else {
			statuses[asked[i].Name] = &answer.Reply
		}
	}
	if ctx.Err() == nil && c.Map().Version != m.Version {
		clear(down) // a node may have another address
		return c.health(ctx, maxLag, maxSilence, down)
	}
	slow := slowNodes(statuses)
	health := Health{Map: m.Version, Level: m.Level, Whole: true}
	for _, node := range m.Nodes {
		h := NodeHealth{Name: node.Name, Addr: node.Addr, Zone: node.Zone, State: node.State, Drained: node.Drained, Status: statuses[node.Name]}
		h.Slow = slow[node.Name]
		if h.Status == nil {
			h.Problem = down[node.Name].Error()
		} else {
			health.OldRecorders = max(health.OldRecorders, h.Status.OldRecorders)
			h.Problem = problem(m, node, h.Status, maxLag, maxSilence)
		}
		health.Nodes, health.Whole = append(health.Nodes, h), health.Whole && h.Problem == ""
	}
	return health, ctx.Err()
}

func problem(m *cluster.Map, node cluster.Node, status *protocol.NodeStatus, maxLag, maxSilence time.Duration) string {
	unreached := slices.DeleteFunc(cluster.Names(m.Nodes), func(peer string) bool { return peer == node.Name || reaches(status, peer, maxSilence) })
	switch {
	case status.Failure != "":
		return status.Failure
	case status.Refilled:
		return "has refilled, and waits for the nodes that take no writes to get room or be drained"
	case status.Behind:
		return "refilling an old or empty disk, which needs all its peers"
	case status.Unbegun:
		return "is empty, and has met no node with a past. If the cluster is new, run `admin begin`"
	case status.Unwitnessed:
		return "catching up after its machine's restart, which needs all its peers"
	case !status.Ready:
		return "catching up"
	case !status.Settled:
		return "taking on the new map"
	case len(status.Damage) > 0:
		return "holds damaged records"
	case status.Missing > 0:
		return "lacks copies"
	case status.Strays < 0:
		return "surveying its store"
	case status.Lag >= maxLag || len(status.Lags) < len(m.Nodes)-1:
		return "has yet to compare itself with a peer"
	case node.Absent:
		return "has returned, and is about to get its rooms back"
	case node.State != cluster.Active && status.Strays != 0:
		return "handing off rooms"
	case len(unreached) > 0:
		return outOfTouch + strings.Join(unreached, ", ")
	}
	return ""
}

// AwaitWhole returns once the cluster has every copy of all that was saved
// before the call or, with the last Health that it saw, once ctx ends.
func (c *Client) AwaitWhole(ctx context.Context) (last Health, err error) {
	damaged := false
	for began := time.Now(); err == nil; err = wait.For(ctx, 100*time.Millisecond) {
		health, err := c.health(ctx, time.Since(began), time.Since(began), map[string]error{})
		if err != nil {
			return last, err
		}
		wasDamaged := damaged
		if damaged = slices.ContainsFunc(health.Nodes, holdsDamage); wasDamaged && !damaged {
			began = time.Now() // no earlier comparison has seen the records that can be read again
		} else if last = health; health.Whole {
			return last, nil
		}
	}
	return last, err
}

func holdsDamage(n NodeHealth) bool { return n.Status != nil && len(n.Status.Damage) > 0 }

// comparisonTimeout allows for one round of repair that gives way to capture.
const comparisonTimeout = time.Minute

// HealthNow is Health, but calls the cluster whole only on comparisons that began after the call:
// a node knows what it lacks only as of its last one.
func (c *Client) HealthNow(ctx context.Context, maxLag time.Duration) (Health, error) {
	began := time.Now()
	if health, err := c.Health(ctx, maxLag); err != nil || !health.Whole {
		return health, err
	}
	waiting, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	if health, err := c.AwaitWhole(waiting); err == nil {
		return health, nil
	}
	return c.Health(ctx, time.Since(began))
}
