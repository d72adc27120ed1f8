package client

import (
	"slices"
	"strings"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// retirees are a room's retired logs, as one poll has found them. Later views
// share them, for as long as every node that answers holds them as one did then.
type retirees struct {
	protocol.Retired
	logs    []*succession.Log
	version uint64 // of the map under which their copies were found
}

// findRetirees takes a view's logs and the answers that made them. It returns nil where most logs aren't retired.
func findRetirees(logs []*succession.Log, answers []succession.Answer, version uint64) *retirees {
	if !slices.ContainsFunc(logs, (*succession.Log).IsRetired) {
		return nil
	}
	r := &retirees{version: version}
	for _, log := range logs {
		if log.IsRetired() {
			r.logs = append(r.logs, log)
		} else {
			r.Except = append(r.Except, log.Replica)
		}
	}
	if len(r.logs) < len(r.Except) {
		return nil
	}
	for _, answer := range answers {
		own, spares := r.digest(answer.Logs)
		r.Digests = append(r.Digests, own, spares)
	}
	slices.Sort(r.Digests)
	r.Digests = slices.Compact(r.Digests)
	return r
}

// digest also returns that of a spare with the same claims, since none may have answered.
func (r *retirees) digest(held []protocol.Log) (own, spares uint64) {
	for _, log := range held {
		if _, isInUse := slices.BinarySearch(r.Except, log.Replica); isInUse {
			continue
		}
		for i := range log.Runs {
			run := &log.Runs[i]
			claim := protocol.EncodeClaim(run.Claim)
			own += protocol.DigestRun(log.Replica, run.Claim.Epoch, claim, run.Expired)
			spares += protocol.DigestRun(log.Replica, run.Claim.Epoch, claim, 0)
		}
	}
	return own, spares
}

// knownRetirees returns those of the room's last view, or nil.
func (c *Client) knownRetirees(room string) *retirees {
	v, _ := c.views.Peek(room)
	if v == nil || v.retirees == nil || !c.Map().PlacesAs(v.retirees.version) {
		return nil
	}
	c.views.Get(room) // so that it outlasts the views that are cheap to take again
	return v.retirees
}

// among returns the retired logs and the others, in order.
func (r *retirees) among(others []*succession.Log) []*succession.Log {
	logs := slices.Concat(r.logs, others)
	slices.SortFunc(logs, func(a, b *succession.Log) int { return strings.Compare(a.Replica, b.Replica) })
	return logs
}

// othersIn returns the indexes of the sequels that aren't of retired logs.
// It reports false unless the rest are those logs, each of which their reader knows to its end.
func (r *retirees) othersIn(sequels []source.Sequel) (others []int, ok bool) {
	left := r.logs
	for i := range sequels {
		switch s := &sequels[i]; {
		case len(left) == 0 || left[0].Replica != s.Replica:
			others = append(others, i)
		case left[0].EndsAt(s.Epoch, s.From-1):
			left = left[1:]
		default:
			return nil, false
		}
	}
	return others, len(left) == 0
}
