package recorder

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
)

// turnPatience is how long a recorder waits for another on the same spool
// folder to send what the dead have left. After that it borrows what it needs.
const turnPatience = time.Second / 2

// lastRoster numbers the list of members that a dead recorder left, which no earlier one of its run outranks.
const lastRoster = math.MaxUint32

// recovery is the sending of what dead recorders left in the spool folder.
// Each run goes on under its own epoch, so two recorders that send it send the same.
type recovery struct {
	turn    *spool.Turn
	orphans []spool.Orphan
	left    int // logs
	// inherited has the claims that close the drained runs, once our host can no longer go on with their logs. It needs pump.mu.
	inherited []protocol.LogClaim

	// Another recorder has adopted these, and is slow or frozen. Before we write to
	// one of their logs we send its records ourselves, so that they come first.
	borrowed []spool.Orphan
	lent     map[protocol.LogID][]spool.Leftover
}

// recover runs before anything else, so that recovered runs are first in line.
func (p *pump) recover() {
	options, r := &p.recorder.options, &p.recovery
	<-p.recorder.spool.Named()
	for deadline := time.Now().Add(turnPatience); time.Now().Before(deadline); {
		var ours bool
		if r.turn, ours = spool.TryTurn(options.Spool); ours || wait.For(p.ctx, 2*time.Millisecond) != nil {
			break
		}
	}
	orphans, err := spool.Adopt(options.Spool, options.Destination.ID())
	if err != nil {
		p.report(&Error{Recovered: true, Err: err})
	}
	for _, orphan := range orphans {
		if orphan.Borrowed {
			r.borrow(orphan)
			continue
		}
		r.orphans = append(r.orphans, orphan)
		for _, queue := range orphan.Queues {
			p.revive(queue)
		}
	}
	p.endRecovery()
}

func (r *recovery) borrow(orphan spool.Orphan) {
	if r.borrowed = append(r.borrowed, orphan); r.lent == nil {
		r.lent = map[protocol.LogID][]spool.Leftover{}
	}
	for _, queue := range orphan.Queues {
		id, _ := readLabel(queue.Label)
		r.lent[id] = append(r.lent[id], queue)
	}
}

// admitLent puts a log's borrowed runs in line, ahead of the run that is about to join it.
func (p *pump) admitLent(id protocol.LogID) {
	queues := p.recovery.lent[id]
	delete(p.recovery.lent, id)
	for _, queue := range queues {
		if !queue.Removed() {
			p.revive(queue)
		}
	}
}

// sentByAnother reports whether another recorder has finished this recovered run.
func (w *writer) sentByAnother() bool { return w.recovered && w.log.queue.Removed() }

// revive puts a dead recorder's run in line.
func (p *pump) revive(q spool.Leftover) {
	if q.Word(wordEpoch) == 0 { // the first release never opened it
		q.SetWord(wordTag, newTag())
		q.SetWord(wordEpoch, history.RoundedEpoch(protocol.EpochAt(p.firstTime(q))))
		q.SetWord(wordFlags, q.Word(wordFlags)|flagHostTime)
	}
	id, members := readLabel(q.Label)
	l, flags := newLog(p.recorder, id, q.Queue), q.Word(wordFlags)
	l.passed = q.Word(wordPassed)
	l.intake = intake{
		last: l.passed, counted: flags&flagCounted != 0, concludes: flags&flagConcludes != 0,
		members: members, roster: uint32(bit(len(members) > 0)) * lastRoster, ending: left, given: time.Duration(flags>>givenShift) * givenGrain,
	}
	if q.Newest != nil {
		l.last = max(l.last, readEntry(q.Newest).number)
	}
	if last := q.Word(wordClosed); last > 0 {
		l.ending, l.last = closed, max(l.last, last-1)
	} else if q.Whole && flags&flagComplete != 0 {
		l.ending = drained
	}
	if !l.counted {
		l.first = history.Pos(l.last)
		entries, _ := q.From(0).Read(nil, 1)
		for raw := range spool.Entries(entries) {
			l.first = min(l.first, history.Pos(readEntry(raw).number))
		}
	}
	w := &l.writer
	w.recovered = true
	if q.Start() == q.End() && w.based() { // it has nothing to send but its end
		w.phase, w.after, w.told = writing, history.Pos(q.Word(wordOffset)-1), told{based: true, numbered: l.first > 0}
	} else if q.Start() == q.End() && l.last == 0 && l.ending == left {
		q.Remove()
		return
	}
	p.recovery.left++
	p.admit(w, time.Now())
}

// firstTime returns the time of a queue's first record, which stands for that of its
// opening. One that tells of no past moment gets the earliest, and so takes no other run's place.
func (p *pump) firstTime(q spool.Leftover) time.Time {
	earliest := time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	entries, _ := q.From(0).Read(nil, 1)
	for raw := range spool.Entries(entries) {
		e := readEntry(raw)
		r := history.Record{Time: e.stamp * int64(time.Millisecond)}
		if r.ReadContent(e.content) == nil && r.Time > earliest.UnixNano() && r.Time <= p.link.Clock.Now().UnixNano() {
			return time.Unix(0, r.Time)
		}
		break
	}
	return earliest.Add(time.Duration(p.link.Clock.Now().UnixNano() >> 4))
}

// closeInherited closes the drained runs. The host must have stopped, and all be flushed.
func (p *pump) closeInherited(ctx context.Context) {
	p.mu.Lock()
	claims := p.recovery.inherited
	p.mu.Unlock()
	for batch := range slices.Chunk(claims, protocol.MaxBatch) {
		for slices.ContainsFunc(p.link.Declare(ctx, protocol.DeclareRequest{Logs: batch}), func(o protocol.Outcome) bool { return !o.Done() }) {
			if wait.For(ctx, uplink.RetryDelay) != nil {
				return // they stay silent, as this recorder's own logs would
			}
		}
	}
}

// endRecovery deletes the dead recorders' spools, once all their logs are finished.
func (p *pump) endRecovery() {
	if p.recovery.left > 0 {
		return
	}
	if err := p.recovery.close(); err != nil {
		p.report(&Error{Recovered: true, Err: err})
	}
}

func (r *recovery) close() error {
	err := closeAll(r.orphans)
	r.orphans = nil
	r.turn.End()
	return err
}

func closeAll(orphans []spool.Orphan) (err error) {
	for _, orphan := range orphans {
		err = errors.Join(err, orphan.Close())
	}
	return err
}
