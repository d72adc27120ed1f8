package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// A change that was interrupted is completed by the next one. But one that deletes, or gives up a node as lost or replaced, is
// completed only by its own command: any other drops it, and needs every node for that. One that moves rooms is dropped too, unless
// several zones have a node down: then it is completed, or the command is refused if that would leave no quorum. Before a takeover
// the nodes decide it themselves, in the same way.
//
// While a node is down, one that has yet to catch up counts only for a `replace` or `remove --lost` of all that are down. While a
// zone is down, a change waits if it adds a node in another zone, takes a zone's last node, or leaves two copies.

// ErrUndecided reports an interrupted change that deletes, and that can't be dropped for now.
var ErrUndecided = errors.New("an interrupted change that deletes is undecided")

var errStrands = errors.New("an interrupted move is undecided, and too few nodes answer to work under it")

// succeed returns what to propose where the nodes have accepted an earlier proposal, which may have been chosen.
//
// That is the same again, unless it deletes or moves rooms, and isn't what this admin asks for.
// Such a one is dropped once its admin has had time to finish, and if it deletes, only if no node that stays has it in force.
// The map that drops it outranks it, should it have been signed.
func (p *proposer) succeed(ctx context.Context, base, earlier *cluster.Map, promised tally) (next *cluster.Map, ours bool, err error) {
	if p.authority == nil {
		return fallBack(base, earlier, promised), false, nil
	}
	silent := cluster.Without(base.Nodes, promised.granted...)
	isIdleMove := earlier.MovesRoomsOf(base) && !base.MaySave(silent) // under which nothing was saved
	answering := slices.DeleteFunc(slices.Clone(earlier.Nodes), func(n cluster.Node) bool { return !slices.Contains(promised.granted, n.Name) })
	strands := earlier.MovesRoomsOf(base) && !isIdleMove && !earlier.Deletes(base) && !earlier.IsQuorum(answering)
	if err := earlier.Validate(); err != nil || !earlier.Deletes(base) && !isIdleMove && !strands {
		return earlier, false, err
	}
	if next, err = p.draft(base); err != nil {
		return nil, false, err
	} else if next == nil {
		next = base.Next()
		next.Follow(base)
	}
	if len(next.ChangesSince(earlier)) == 0 {
		return earlier, true, nil
	}
	if strands {
		return nil, false, fmt.Errorf("%w (%s). Start the nodes that are down, or start those that it names and run its command again", errStrands, strings.Join(earlier.ChangesSince(base), "; "))
	}
	if unheard := staying(silent, next); len(unheard) > 0 && earlier.Deletes(base) {
		return nil, false, fmt.Errorf("%w (%s), and may be in force on %s. To complete it, run its command again. To drop it, every node must answer, or be replaced or removed as lost",
			ErrUndecided, strings.Join(earlier.ChangesSince(base), "; "), strings.Join(cluster.Names(unheard), ", "))
	}
	if p.awaited != earlier.Version {
		p.awaited = earlier.Version
		if err := wait.For(ctx, pollTimeout); err != nil {
			return nil, false, err
		}
		return nil, false, errOutbid
	}
	next.Version = max(next.Version, versionAfter(earlier))
	return next, true, nil
}

// staying returns those of some nodes that a map still has, under the same credentials.
func staying(nodes []cluster.Node, m *cluster.Map) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool {
		now, _ := m.Node(n.Name)
		return now.Credential != n.Credential
	})
}

// Undecided says in words what some nodes have accepted as the next map, if anything. It disturbs no ballot.
func Undecided(ctx context.Context, client *wire.Client, nodes []cluster.Node) (changes []string) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var latest vote
	m := client.View().UnderNewest(func(m *cluster.Map) {
		latest = vote{}
		answers := askAll(ctx, client, nodes, getVote, nil)
		for range nodes {
			if v, err := decode[vote]((<-answers).body); err == nil && v.Version == m.Version+1 && v.Accepted > latest.Accepted {
				latest = v
			}
		}
	})
	proposed := new(cluster.Map)
	if json.Unmarshal(latest.Proposal, proposed) != nil {
		return nil
	}
	return proposed.ChangesSince(m)
}
