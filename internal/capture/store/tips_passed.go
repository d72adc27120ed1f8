package store

import "example.com/splitpoint/internal/format/pack"

// Half of what a restart replays is in blocks already. To pass over such runs
// without a visit to their rooms, a piece with no draft stands among the tips
// for a stretch that is soundly held. It never changes.

// notePassed makes one, after a replayed run has brought a locked room nothing new.
func (t *tips) notePassed(r *room, arrived *pack.Run, log uint64) {
	run := r.run(arrived.Replica, arrived.Epoch)
	if e := run.filed.extentAt(arrived.Last()); e != nil && len(run.filed.Damaged) == 0 && t.find(log) == nil {
		t.put(log, &piece{room: r, replica: run.replica, epoch: run.epoch, from: e.From, to: e.To, passed: true})
	}
}

// passes reports whether p is such a piece, and covers a run.
func (p *piece) passes(run *pack.Run) bool {
	return p != nil && p.passed && p.from <= run.First && run.Last() <= p.to &&
		p.epoch == run.Epoch && p.replica == run.Replica && p.room.name == run.Room
}

// forgetPassed ends a replay.
func (t *tips) forgetPassed() {
	for i := range t.buckets {
		for n := range t.buckets[i] {
			if p := t.buckets[i][n].piece.Load(); p != nil && p.passed {
				t.buckets[i][n].piece.CompareAndSwap(p, nil)
			}
		}
	}
}
