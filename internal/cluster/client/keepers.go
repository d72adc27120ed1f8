package client

import (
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
			first := max(p.From-p.Move.By, p.Run.Expired()+1)
			holders := slices.DeleteFunc(slices.Clone(p.Run.Copies), func(c succession.Copy) bool { return !c.Held.Has(first) })
			gone := func(c succession.Copy) bool { return c.Expired >= first && c.Expired+p.Move.By >= m.From }
			if len(holders) == 1 && slices.ContainsFunc(p.Run.Copies, gone) {
				nodes = append(nodes, holders[0].Node)
			}
		}
	}
	return nodes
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
