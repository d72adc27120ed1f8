package client

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// leastKnownRuns is how many a log must have for its closed ones to be left out of a head.
	leastKnownRuns = 16
	// mostNewRuns is how many it may gain before its known runs are found anew.
	mostNewRuns = 32
)

// knownRuns are the closed runs of a room's long logs, as nodes have held them. A node that still holds them
// so leaves them out, and they are put back at once. So its answer is the one that it would have given in full.
type knownRuns struct {
	request []protocol.KnownRuns
	held    map[protocol.Abridged][]protocol.Run
}

// knownRuns returns those of the room's last view, which may be none.
func (c *Client) knownRuns(room string) *knownRuns {
	v, _ := c.views.Peek(room)
	if v == nil || c.Map().Level < protocol.EarlyRetirementLevel {
		return new(knownRuns)
	} else if known := v.knownRuns.Load(); known != nil {
		return known
	}
	v.knownRuns.CompareAndSwap(nil, findKnownRuns(v))
	return v.knownRuns.Load()
}

func findKnownRuns(v *view) *knownRuns {
	known := new(knownRuns)
	var digests runDigests
	for _, log := range v.logs {
		if len(log.Runs) < leastKnownRuns {
			continue
		} else if known.held == nil {
			known.held = map[protocol.Abridged][]protocol.Run{}
		}
		ofLog := protocol.KnownRuns{Replica: log.Replica, Through: log.Newest().Epoch - 1}
		held := map[uint64][]protocol.Run{}
		for _, answer := range v.answers {
			var runs []protocol.Run
			var digest uint64
			for _, run := range runsOf(answer.Logs, log.Replica) {
				if run.Claim.Closed && run.Claim.Epoch <= ofLog.Through && len(run.Damaged) == 0 {
					ofRun, _ := digests.of(log.Replica, &run)
					runs, digest = append(runs, run), digest+ofRun
				}
			}
			held[digest] = runs
		}
		for digest, runs := range held {
			known.held[protocol.Abridged{Replica: log.Replica, Digest: digest}] = runs
		}
		ofLog.Digests = slices.Sorted(maps.Keys(held))
		known.request = append(known.request, ofLog)
	}
	return known
}

func findLog(logs []protocol.Log, replica string) (int, bool) {
	return slices.BinarySearchFunc(logs, replica, func(l protocol.Log, name string) int { return strings.Compare(l.Replica, name) })
}

func runsOf(logs []protocol.Log, replica string) []protocol.Run {
	if i, found := findLog(logs, replica); found {
		return logs[i].Runs
	}
	return nil
}

// putBack completes a node's reply. It reports whether that was short enough for the same runs to serve the next poll too.
func (k *knownRuns) putBack(reply *protocol.HeadReply) (stillServe bool, _ error) {
	stillServe = len(reply.Abridged) == len(k.request) && len(k.request) > 0
	for _, abridged := range reply.Abridged {
		known, isKnown := k.held[abridged]
		if !isKnown || len(reply.Rooms) != 1 {
			return false, protocol.ErrMalformed
		}
		i, found := findLog(reply.Rooms[0].Logs, abridged.Replica)
		if !found {
			return false, protocol.ErrMalformed
		}
		log := &reply.Rooms[0].Logs[i]
		stillServe, log.Runs = stillServe && len(log.Runs) <= mostNewRuns, mergeRuns(known, log.Runs)
	}
	return stillServe, nil
}

// mergeRuns returns a new list in order of epoch, given two.
func mergeRuns(many, few []protocol.Run) []protocol.Run {
	all := make([]protocol.Run, 0, len(many)+len(few))
	for _, run := range few {
		before, _ := slices.BinarySearchFunc(many, run.Claim.Epoch, func(r protocol.Run, epoch uint64) int { return cmp.Compare(r.Claim.Epoch, epoch) })
		all, many = append(append(all, many[:before]...), run), many[before:]
	}
	return append(all, many...)
}
