package membership

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// ErrNotUpgradable reports a node that is down, or runs an older release.
var ErrNotUpgradable = errors.New("every node must be up, and run this release")

// Upgrade raises the cluster to this program's level, if every node knows it. It may be repeated.
//
// A node that goes back to an older program after it was asked can't vote, and
// counts as down from then on. Such a node, or one that has just died, is named in lagging.
func (a Admin) Upgrade(ctx context.Context) (lagging []string, err error) {
	client := a.Nodes
	unable := func(_ cluster.Node, status *protocol.NodeStatus) string {
		if status.Level < cluster.TopLevel {
			return "running an older release"
		}
		return ""
	}
	m, err := a.Change(ctx, func(next *cluster.Map) error {
		if next.Level == cluster.TopLevel {
			return nil
		}
		if reasons := unsettled(ctx, client, client.View().Map(), sparesNone, unable); len(reasons) > 0 {
			return fmt.Errorf("%w: %s", ErrNotUpgradable, strings.Join(reasons, "; "))
		}
		if next.Level == 0 { // from level 1 on, zero is the admin's choice
			next.HealAfter = cluster.DefaultHealAfter
		}
		next.Level = cluster.TopLevel
		return nil
	})
	if err != nil {
		return nil, err
	}
	return unsettled(ctx, client, m, sparesNone, unable), nil
}

// AwaitSpread returns once the homes have all that one zone could save alone under earlier
// maps, and the map says so. It calls waiting whenever the reasons for the wait change.
func (a Admin) AwaitSpread(ctx context.Context, waiting func(reasons []string)) error {
	moot := func(m *cluster.Map) bool { return !m.Unspread }
	fetching := func(_ cluster.Node, status *protocol.NodeStatus) string {
		if !status.Ready || !status.Settled {
			return "fetching its rooms"
		}
		return ""
	}
	for {
		settled, err := await(ctx, a.Nodes, waiting, sparesNone, moot, fetching)
		if err != nil || moot(settled) {
			return err
		}
		_, err = a.Change(ctx, func(next *cluster.Map) error {
			if next.Version == settled.Version+1 {
				next.Unspread = false
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}
