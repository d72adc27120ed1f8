package recorder

import (
	"errors"
	"math/rand/v2"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
)

// turnPatience is how long a recorder waits for another on the same spool
// folder to send what the dead have left. After that it borrows what it needs.
const turnPatience = time.Second / 2

// recovery is the sending of what dead recorders left in the spool folder.
// Their logs go the same way as any other: opened, compared, shipped.
type recovery struct {
	turn    *spool.Turn
	orphans []spool.Orphan
	left    int // logs

	// Another recorder has adopted these, and is slow or frozen. Before we write to
	// one of their logs we send its records ourselves, or they would become a gap.
	borrowed []spool.Orphan
	lent     map[protocol.LogID][]spool.Leftover
}

// recover runs before anything else, so that recovered runs are first in line.
func (p *pump) recover() {
	options, r := &p.recorder.options, &p.recovery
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
	var meek []*writer
	for _, orphan := range orphans {
		if orphan.Borrowed {
			r.borrow(orphan)
			continue
		}
		r.orphans = append(r.orphans, orphan)
		for _, queue := range orphan.Queues {
			w := p.revive(queue)
			if w == nil {
				continue
			}
			// Asking meekly is slow, and needless if our host is about to open the log.
			if w.meek && p.first[w.log.id] == nil && r.lent[w.log.id] == nil {
				w.busy, meek = true, append(meek, w)
			}
			r.left++
			p.admit(w, time.Now())
		}
	}
	p.resumeLater(meek)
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
		if queue.Removed() {
			continue
		}
		if w := p.revive(queue); w != nil {
			w.restart()
			p.recovery.left++
			p.admit(w, time.Now())
		}
	}
}

// restart has a recovered run ask as if it had never been granted an epoch. The
// next after its own may be in use by the recorder from which it is borrowed.
func (w *writer) restart() {
	w.phase, w.epoch, w.meek = unopened, protocol.NextEpoch(max(w.epoch, w.log.recall(wordEpoch))), true
	w.unread, w.repeats, w.resuming, w.granted = 0, false, false, w.log.recall(wordEpoch)
}

// sentByAnother reports whether another recorder has finished this recovered run.
func (w *writer) sentByAnother() bool { return w.recovered && w.log.queue.Removed() }

// takenUp reports whether another recorder has begun this recovered run since we did.
func (w *writer) takenUp() bool {
	return w.sentByAnother() || (w.recovered && w.log.recall(wordEpoch) != w.granted)
}

// giveWay leaves a run to the recorder that has taken it up, but only for a
// while, since that one may die. A run that our host waits for is the sooner back.
func (p *pump) giveWay(w *writer) {
	pause := turnPatience
	if w.restart(); w.awaited() || w.sentByAnother() {
		pause = uplink.RetryDelay
	}
	p.resumeAfter(pause+rand.N(pause), []*writer{w})
}

// revive returns a dead recorder's run, or nil if that left nothing undone.
func (p *pump) revive(q spool.Leftover) *writer {
	if q.Start() == q.End() && q.Word(wordLost) == 0 && q.Word(wordClosed) == 0 {
		q.Remove()
		return nil
	}
	id, members := readLabel(q.Label)
	l := newLog(p.recorder, id, q.Queue)
	l.lost = q.Word(wordLost)
	l.intake = intake{last: l.lost, counted: q.Word(wordCounted) == 1, members: members, roster: uint32(bit(len(members) > 0)), ending: left}
	if q.Newest != nil {
		l.last = max(l.last, readEntry(q.Newest).number)
	}
	if last := q.Word(wordClosed); last > 0 {
		l.ending, l.last = closed, max(l.last, last-1)
	}
	w := &l.writer
	w.recovered, w.granted = true, q.Word(wordEpoch)
	if w.meek = w.granted == 0; !w.meek {
		w.epoch = w.granted + 1 // below any epoch that a successor has taken
	}
	return w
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
