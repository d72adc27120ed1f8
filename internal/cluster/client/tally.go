package client

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// level says how much a set of answers can be trusted to cover.
type level int

const (
	// tooFew proves nothing.
	tooFew level = iota
	// stored: enough nodes answered for a write to be saved.
	stored
	// majority: most of the room's homes. They know of every run, but perhaps not
	// of the newest records, which may have spilled to other nodes.
	majority
	// whole: every saved fact is on one of the nodes.
	whole
	// everyone: what none of them holds is lost.
	everyone
)

// tally collects the answers about one room.
type tally struct {
	partition cluster.Partition
	writes    bool // as in poll
	asked     int  // the first so many nodes in the room's order
	answers   []succession.Answer
	level     level
	settled   bool  // a home has answered that holds what earlier maps saved
	failure   error // the last one
}

// add takes in an answer in place of its node's last, and keeps none that has died with its node's disk.
func (t *tally) add(answer succession.Answer) {
	if slices.ContainsFunc(t.answers, func(a succession.Answer) bool { return a.Incarnations.Outdate(answer.Node, answer.Incarnations) }) {
		return
	}
	t.answers = append(slices.DeleteFunc(t.answers, func(a succession.Answer) bool {
		return a.Node == answer.Node || answer.Incarnations.Outdate(a.Node, a.Incarnations)
	}), answer)
}

// grade updates the level, and reports whether the candidates can't settle the
// matter alone, since facts saved under an earlier map may lie on any node.
//
// It is the one rule of how many answers are enough for a poll.
func (t *tally) grade(m *cluster.Map) (askOthers bool) {
	homes := t.readyHomes(m)
	t.settled = homes.settled

	unheard := t.unheard(t.holders(m))
	var mayMissFacts bool
	if homes.settled {
		mayMissFacts = m.MaySave(unheard)
	} else {
		mayMissFacts = m.MayHoldAlone(unheard, homes.mended)
	}
	mostHomes := homes.count >= m.Majority()
	// One zone may have most of the homes, and whoever hears most must meet every claim.
	bypassesMostHomes := t.writes && m.HomeCount()-homes.count >= m.Majority()
	saved := t.saves(m)

	switch {
	case t.writes && !saved:
		t.level = tooFew
	case len(unheard) == 0:
		t.level = everyone
	case !mayMissFacts && !bypassesMostHomes:
		t.level = whole
	case homes.settled && mostHomes:
		t.level = majority
	case saved:
		t.level = stored
	default:
		t.level = tooFew
	}
	return !homes.settled && mostHomes && t.level < whole
}

// holders returns the nodes that may have a saved fact: any, until a home has fetched what earlier maps saved.
func (t *tally) holders(m *cluster.Map) []cluster.Node {
	if t.settled {
		return protocol.Candidates(m, t.partition)
	}
	return m.Nodes
}

// unheard returns those of some nodes that may hold a saved fact which no answer shows.
func (t *tally) unheard(nodes []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool {
		return slices.ContainsFunc(t.answers, func(a succession.Answer) bool { return a.Node == n.Name && a.Standing.Ready })
	})
}

// readyHomes sums up the homes that have answered as ready.
type readyHomes struct {
	count   int
	settled bool   // one of them holds what earlier maps saved
	mended  uint64 // the last loss of a node that one of them has made up for
}

func (t *tally) readyHomes(m *cluster.Map) (homes readyHomes) {
	for _, a := range t.answers {
		if !a.Standing.Ready || !m.IsHome(t.partition, a.Node) {
			continue
		}
		homes.count++
		if a.Standing.Map != m.Version {
			continue
		}
		homes.settled = homes.settled || a.Standing.Settled
		if a.Standing.Mended {
			homes.mended = m.Lost
		}
	}
	return homes
}

// saves reports whether a write is saved by the nodes that have answered. Only candidates count, ready or not.
func (t *tally) saves(m *cluster.Map) bool {
	var kept cluster.Holders
	for _, n := range protocol.Candidates(m, t.partition) {
		if t.hasAnswerOf(n) {
			kept.Add(m.Domain(n))
		}
	}
	return kept.Save(m)
}

func (t *tally) hasAnswerOf(n cluster.Node) bool {
	return slices.ContainsFunc(t.answers, func(a succession.Answer) bool { return a.Node == n.Name })
}

// mayKeepMore reports whether records have expired, and a home has yet to answer. Each expires by its own clock.
func (t *tally) mayKeepMore(m *cluster.Map) bool {
	expired := func(r protocol.Run) bool { return r.Expired > 0 }
	return t.lacksAHome(m) && slices.ContainsFunc(t.answers, func(a succession.Answer) bool {
		return slices.ContainsFunc(a.Logs, func(l protocol.Log) bool { return slices.ContainsFunc(l.Runs, expired) })
	})
}

func (t *tally) lacksAHome(m *cluster.Map) bool { return len(t.lackingHomes(m)) > 0 }

func (t *tally) lackingHomes(m *cluster.Map) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(m.Order(t.partition)[:m.HomeCount()]), t.hasAnswerOf)
}

// mayImprove reports whether a node is catching up, or the room is moving. A map names a new node before that can start.
func (t *tally) mayImprove() bool {
	return slices.ContainsFunc(t.answers, func(a succession.Answer) bool { return !a.Standing.Ready || !a.Standing.Settled })
}

// err says why the answers are too few.
func (t *tally) err() error {
	if t.failure == nil {
		return fmt.Errorf("%w: some are still catching up", source.ErrUnavailable)
	}
	return unavailable(t.failure)
}

// unavailable takes a node's failure for an outage, unless the call itself was at fault.
func unavailable(failure error) error {
	if errors.Is(failure, wire.ErrDenied) || errors.Is(failure, wire.ErrTooLarge) {
		return failure
	}
	return fmt.Errorf("%w: %w", source.ErrUnavailable, failure)
}
