package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// errUnready reports a quorum that rests on nodes which may have lost their votes and their maps.
var errUnready = fmt.Errorf("%w, and have caught up", ErrNoMajority)

// tally is the outcome of a ballot that a quorum has granted.
type tally struct {
	granted, ready []string
	latest         vote // the one with the latest proposal
}

// carries fails unless the tally is enough to go from one map to the next, which is nil for no change. A node
// that isn't ready counts only for dropping all that don't answer, since it may never catch up otherwise.
func (t tally) carries(base, next *cluster.Map) error {
	unheard := cluster.Without(base.Nodes, t.granted...)
	if base.KnowNewest(t.granted, t.ready) || (next != nil && len(staying(unheard, next)) == 0) {
		return nil
	}
	unready := cluster.Without(cluster.Among(base.Nodes, t.granted...), t.ready...)
	return fmt.Errorf("%w. Still catching up: %s. Down: %s. Start what is down, or else replace it all in one command, or remove it all as lost",
		errUnready, strings.Join(cluster.Names(unready), ", "), strings.Join(cluster.Names(unheard), ", "))
}

// stopsExpiry fails if the next map keeps something longer, and the unheard nodes may go on expiring it. They
// may have missed a drain, and be a quorum of the map before that, in which fewer of them only broke ties.
func (t tally) stopsExpiry(base, next *cluster.Map) error {
	unheard := cluster.Without(base.Nodes, t.granted...)
	keepsLonger := next.Retention > base.Retention || next.KeepCases > base.KeepCases
	if keepsLonger && 2*len(unheard) > len(base.Nodes) && base.MaySave(unheard) {
		return fmt.Errorf("%w, drained ones too, to keep anything longer: start or remove some of %s", ErrNoMajority, strings.Join(cluster.Names(unheard), ", "))
	}
	return nil
}

// poll fails unless a quorum grants b. Once that is one of ready nodes, it waits for the others only so long.
func (p *proposer) poll(ctx context.Context, base *cluster.Map, b ballot, linger time.Duration) (t tally, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	keepers := entrusted(base.Nodes, b.Proposal)
	answers := askEach(ctx, p.client, base.Nodes, castVote, func(node cluster.Node) []byte {
		sent := b
		if !slices.Contains(keepers, node) {
			sent.Fallback = nil
		}
		return encode(sent)
	})
	var failures []error
	for range base.Nodes {
		a := <-answers
		var v vote
		if a.err == nil {
			v, a.err = decode[vote](a.body)
		}
		isChosen := b.Proposal != nil && base.KnowNewest(t.granted, t.ready)
		switch {
		case isChosen:
		case p.client.View().Map() != base:
			return t, errOutbid
		case a.err != nil:
			failures = append(failures, a.err)
		case v.Promised != b.Number:
			p.highest = max(p.highest, v.Promised)
			return t, errOutbid
		default:
			if v.Accepted > t.latest.Accepted || v.Accepted == t.latest.Accepted && v.Fallback != nil {
				t.latest = v
			}
			if t.granted = append(t.granted, a.node); !v.Unready {
				t.ready = append(t.ready, a.node)
			}
			if base.KnowNewest(t.granted, t.ready) {
				defer time.AfterFunc(linger, cancel).Stop()
			}
		}
	}
	if base.IsQuorum(cluster.Among(base.Nodes, t.granted...)) {
		return t, nil
	}
	needed := ErrNoMajority
	if base.CountsZones() {
		needed = fmt.Errorf("%w from two zones or more, or else all zones but one", needed)
	}
	return t, fmt.Errorf("%w, and %d of %d did:\n%w", needed, len(t.granted), len(base.Nodes), errors.Join(failures...))
}
