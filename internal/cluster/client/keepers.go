package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// distrustFor is how long a node that has failed to serve what it alone keeps isn't counted on for such records.
const distrustFor = time.Minute

// keepers deals with a node that is the last to keep records which the others have expired, and can't serve them. One whose
// disk has died or hangs soon is, since it answers from memory and expires nothing. Logs then begin where they would if it were down.
type keepers struct {
	mu         sync.Mutex
	distrusted map[string]time.Time
	tried      map[string]time.Time
}

// sole returns the nodes that alone keep the start of a log in which a read has failed.
func sole(v *view, failure error) (nodes []string) {
	lacking, ok := errors.AsType[*source.MissingError](failure)
	if !ok {
		return nil
	}
	for _, m := range lacking.Missing {
		log := succession.Find(v.logs, m.Replica)
		if log == nil || m.Reason != source.Unavailable {
			continue
		}
		for _, p := range log.Pieces {
			if node, _, alone := keeperOf(p, m.From); alone {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// keeperOf returns the node that alone keeps a piece's first retained position, if another has expired that one and through another.
func keeperOf(p succession.Piece, through history.Pos) (node string, pos history.Pos, alone bool) {
	first := max(p.From-p.Move.By, p.Run.Expired()+1)
	gone := func(c succession.Copy) bool { return c.Expired >= first && c.Expired+p.Move.By >= through }
	if !slices.ContainsFunc(p.Run.Copies, gone) {
		return "", 0, false
	}
	holders := slices.DeleteFunc(slices.Clone(p.Run.Copies), func(c succession.Copy) bool { return !c.Held.Has(first) })
	if len(holders) != 1 {
		return "", 0, false
	}
	return holders[0].Node, first + p.Move.By, true
}

// lookFromStart is look for a head. It tries out a node that alone keeps the start of a log, since
// otherwise that start would move under the first read, which only some readers can begin again from.
func (c *Client) lookFromStart(ctx context.Context, room string) (*view, error) {
	v, err := c.look(ctx, room, whole)
	if err != nil {
		return nil, err
	}
	for _, log := range v.logs {
		for _, p := range log.Pieces {
			node, pos, alone := keeperOf(p, 0)
			if !alone || !c.keepers.due(node) {
				continue
			}
			ctx := source.Under(ctx, source.Head{Numbering: &numbering{view: v}})
			if _, err = c.Checkpoint(ctx, room, log.Replica, log.Expired); err == nil {
				_, err = c.Blocks(ctx, room, source.Range{Replica: log.Replica, From: pos, To: pos})
			}
			if err != nil {
				return c.look(ctx, room, whole)
			}
		}
	}
	return v, nil
}

// due reports whether a node is to be tried out, and then it isn't again for a while.
func (k *keepers) due(node string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if at, known := k.tried[node]; known && time.Since(at) <= distrustFor {
		return false
	} else if k.tried == nil {
		k.tried = map[string]time.Time{}
	}
	k.tried[node] = time.Now()
	return true
}

// distrust reports whether any of the nodes was trusted until now. All nodes must have answered, so that a view without these is whole.
func (k *keepers) distrust(nodes []string) (news bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, node := range nodes {
		if k.distrusted == nil {
			k.distrusted = map[string]time.Time{}
		}
		news, k.distrusted[node] = news || time.Since(k.distrusted[node]) > distrustFor, time.Now()
	}
	return news
}

func (k *keepers) trusts(node string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	at, known := k.distrusted[node]
	return !known || time.Since(at) > distrustFor
}

// resolve is succession.Resolve, but takes what any node has expired out of the answers of the distrusted. It changes those.
func (k *keepers) resolve(answers []succession.Answer) []*succession.Log {
	logs := succession.Resolve(answers)
	changed := false
	for _, answer := range answers {
		if k.trusts(answer.Node) {
			continue
		}
		for _, log := range answer.Logs {
			for i := range log.Runs {
				run := &log.Runs[i]
				if latest := latestFloor(succession.Find(logs, log.Replica).Run(run.Claim.Epoch)); latest > run.Expired {
					run.Expired, run.Damaged, changed = latest, succession.Readable(run).Intersect(succession.Between(1, latest)).Union(run.Damaged), true
				}
			}
		}
	}
	if changed {
		return succession.Resolve(answers)
	}
	return logs
}

func latestFloor(run *succession.Run) (latest history.Pos) {
	for i := 0; run != nil && i < len(run.Copies); i++ {
		latest = max(latest, run.Copies[i].Expired)
	}
	return latest
}
