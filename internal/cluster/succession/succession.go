// Package succession works out what a log is from what several nodes hold of it.
// It does no I/O.
//
// Each run names the record after which it begins, so the newest run that has
// begun picks one path back to the log's start:
//
//	run 1   1 ........ 100 101 102        101-102 are superseded
//	run 2                  101 ... 250    Base is 100 in run 1
//	run 3                              (claimed only: it says how the log ends)
package succession

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// Answer is what one node holds of a room.
type Answer struct {
	Node string
	protocol.Holding
}

// Log is one log, as all the nodes together hold it.
type Log struct {
	Replica string
	Runs    []*Run // in order of epoch; never empty
	Pieces  []Piece
	Tip     protocol.Base // the last record
	Expired history.Pos
	End     history.Pos
	// Rivals are records that an earlier writer may have had acknowledged after
	// a later run took over. Unless they equal the log's own, it is forked there.
	Rivals []Piece
	// Exposed is the first position at which there can be such records, or zero.
	Exposed history.Pos

	broken Set
	oldest uint64 // see protocol.Spent
}

// Piece is the stretch of a log that one run supplies.
type Piece struct {
	Run      *Run
	From, To history.Pos
}

// Positions returns the piece's positions.
func (p Piece) Positions() Set { return Between(p.From, p.To) }

// Resolve merges the nodes' answers into logs, in order of replica.
func Resolve(answers []Answer) []*Log {
	var logs []*Log
	for _, answer := range answers {
		for _, held := range answer.Logs {
			if len(held.Runs) == 0 {
				continue
			}
			i, found := search(logs, held.Replica)
			if !found {
				logs = slices.Insert(logs, i, &Log{Replica: held.Replica})
			}
			for r := range held.Runs {
				logs[i].run(held.Runs[r].Claim.Epoch).add(answer.Node, &held.Runs[r])
			}
		}
	}
	for _, log := range logs {
		log.trace()
	}
	return logs
}

// Find returns the replica's log among those from Resolve, or nil.
func Find(logs []*Log, replica string) *Log {
	if i, found := search(logs, replica); found {
		return logs[i]
	}
	return nil
}

func search(logs []*Log, replica string) (int, bool) {
	return slices.BinarySearchFunc(logs, replica, func(l *Log, name string) int { return strings.Compare(l.Replica, name) })
}

// run returns the run of an epoch, adding it if need be.
func (l *Log) run(epoch uint64) *Run {
	i, found := slices.BinarySearchFunc(l.Runs, epoch, func(r *Run, e uint64) int { return cmp.Compare(r.Epoch, e) })
	if !found {
		l.Runs = slices.Insert(l.Runs, i, &Run{Claim: protocol.Claim{Epoch: epoch}})
	}
	return l.Runs[i]
}

// Newest returns the run that holds the log now.
func (l *Log) Newest() *Run { return l.Runs[len(l.Runs)-1] }

// trace follows the bases back from the newest run that has begun.
func (l *Log) trace() {
	var run *Run
	for _, r := range l.Runs {
		if r.begun() {
			run = r
		}
		l.oldest = max(l.oldest, r.Spent.Oldest)
	}
	if run == nil {
		return
	}
	l.Tip = run.Base
	if run.Last.To > run.Base.Pos {
		l.Tip = protocol.Base{Pos: run.Last.To, Chain: run.Last.Chain, Epoch: run.Epoch}
	}
	l.End = l.Tip.Pos
	for _, r := range l.Runs {
		if r.Epoch >= l.Tip.Epoch {
			l.End = max(l.End, r.End)
		}
	}
	for to := l.Tip.Pos; ; {
		base := run.Base
		if base.Pos > 0 {
			run.links = append(run.links, link{base.Pos, base.Chain})
		}
		if to > base.Pos {
			l.Pieces = append(l.Pieces, Piece{Run: run, From: base.Pos + 1, To: to})
			l.Expired = max(l.Expired, min(to, run.expired()))
		}
		if from := run.firstBreak(); from > 0 {
			l.broken = l.broken.Union(Between(from, max(from, to)))
		}
		l.findRivals(run)
		if base.Pos == 0 {
			break
		}
		if base.Epoch < l.oldest {
			l.Expired = max(l.Expired, to)
			break
		}
		to, run = min(to, base.Pos), l.run(base.Epoch)
		run.links = append(run.links, link{base.Pos, base.Chain})
	}
	slices.Reverse(l.Pieces)
}

// findRivals looks past a run's base, if that was chosen while an earlier writer
// could still save: by the run itself, or by one before it that it took the base from.
func (l *Log) findRivals(later *Run) {
	unfenced := false
	for _, r := range slices.Backward(l.Runs) {
		if r.Epoch < later.Base.Epoch || r.Epoch > later.Epoch {
			continue
		}
		if unfenced && r.Last.To > later.Base.Pos {
			l.Rivals = append(l.Rivals, Piece{Run: r, From: later.Base.Pos + 1, To: r.Last.To})
		}
		unfenced = unfenced || (r.Unfenced && r.Base == later.Base && r.begun())
	}
	if unfenced {
		l.Exposed = later.Base.Pos + 1
	}
}

// Holes returns the retained positions that were captured, but that none of the
// nodes can serve.
func (l *Log) Holes() Set {
	var holes Set
	for _, p := range l.Pieces {
		holes = append(holes, p.Run.holes(max(p.From, l.Expired+1), p.To)...)
	}
	return holes
}

// Superseded returns the records of a run that are no part of the log.
func (l *Log) Superseded(run *Run) Set {
	rest := run.Held
	for _, p := range l.Pieces {
		if p.Run == run {
			rest = rest.Without(p.Positions())
		}
	}
	return rest
}

// Fork notes that a rival's records are not the log's own.
func (l *Log) Fork(rival Piece) {
	l.broken, l.End = l.broken.Union(rival.Positions()), max(l.End, rival.To)
}

// Sound returns the positions of a piece that may be handed to a reader.
func (l *Log) Sound(p Piece) Set { return p.Positions().Without(l.broken) }

// Missing lists what can't be read. A hole is lost only if everyone has answered.
func (l *Log) Missing(everyone bool) []source.Missing {
	holes, gaps, damaged := l.Holes(), Between(l.Tip.Pos+1, l.End), Set(nil)
	for _, p := range l.Pieces {
		gaps = gaps.Union(p.Run.gaps.Intersect(p.Positions()))
		damaged = damaged.Union(p.Run.damaged.Intersect(p.Positions()))
	}
	var missing []source.Missing
	listed := Between(0, l.Expired)
	list := func(set Set, reason source.Reason) {
		for _, r := range set.Without(listed) {
			missing = append(missing, source.Missing{Range: source.Range{Replica: l.Replica, From: r.From, To: r.To}, Reason: reason})
		}
		listed = listed.Union(set)
	}
	list(l.broken, source.Chain)
	if !everyone {
		list(holes, source.Unavailable)
	}
	list(holes.Intersect(damaged), source.Chain)
	list(holes.Union(gaps), source.Gap)
	slices.SortFunc(missing, func(a, b source.Missing) int { return cmp.Compare(a.From, b.From) })
	return missing
}

// Describe returns the log as a reader sees it. An open log is Silent: whether
// its recorder is alive is not among the facts that nodes store.
func (l *Log) Describe(everyone bool) source.Log {
	log := source.Log{Replica: l.Replica, Epoch: l.Newest().Epoch, Expired: l.Expired, End: l.End, Chain: l.Tip.Chain, Missing: l.Missing(everyone)}
	for _, p := range l.Pieces {
		log.Time = time.Unix(0, p.Run.Last.Time)
		for _, pos := range p.Run.restores {
			if pos >= p.From && pos <= p.To && pos > l.Expired {
				log.Restores = append(log.Restores, pos)
			}
		}
	}
	slices.Sort(log.Restores)
	log.Restores = slices.Compact(log.Restores)
	switch newest := l.Newest(); {
	case newest.Sealed:
		log.Tail = source.Sealed
	case newest.Closed:
		log.Tail = source.Closed
	}
	return log
}

// Members returns the replicas that the logs' recorders last declared.
func Members(logs []*Log) []string {
	var members []string
	for _, log := range logs {
		for _, run := range slices.Backward(log.Runs) {
			if len(run.Members) > 0 {
				members = append(members, run.Members...)
				break
			}
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}
