package recorder

import (
	"errors"
	"time"

	"example.com/splitpoint/internal/spool"
	"example.com/splitpoint/internal/uplink"
)

// turnPatience is how long a recorder waits for another on the same spool
// folder to send what the dead have left. Going first could declare a gap over
// records that are about to arrive.
const turnPatience = 30 * time.Second

// recovery is the sending of what dead recorders left in the spool folder.
// Their logs go the same way as any other: opened, compared, shipped.
type recovery struct {
	turn    *spool.Turn
	orphans []spool.Orphan
	left    int // logs
}

// recover runs before anything else, so that recovered runs are first in line.
func (p *pump) recover() {
	options, r := &p.recorder.options, &p.recovery
	for deadline := time.Now().Add(turnPatience); time.Now().Before(deadline); {
		var ours bool
		if r.turn, ours = spool.TryTurn(options.Spool); ours || !uplink.Sleep(p.ctx, 2*time.Millisecond) {
			break
		}
	}
	var err error
	if r.orphans, err = spool.Adopt(options.Spool, options.Destination.ID()); err != nil {
		p.report(&Error{Recovered: true, Err: err})
	}
	var meek []*writer
	for _, orphan := range r.orphans {
		for _, queue := range orphan.Queues {
			w := p.revive(queue)
			if w == nil {
				continue
			}
			// Asking meekly is slow, and needless if our host is about to open the log.
			if w.meek && p.first[w.log.id] == nil {
				w.busy, meek = true, append(meek, w)
			}
			r.left++
			p.admit(w)
		}
	}
	p.resumeLater(meek)
	p.endRecovery()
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
	l.intake = intake{last: l.lost, counted: q.Word(wordCounted) == 1, members: members, ending: left}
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
	if offset := q.Word(wordOffset); offset > 0 {
		w.offset, w.placed = offset-1, true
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

func (r *recovery) close() (err error) {
	for _, orphan := range r.orphans {
		err = errors.Join(err, orphan.Close())
	}
	r.orphans = nil
	r.turn.End()
	return err
}
