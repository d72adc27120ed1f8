package pump

import (
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// doubts carries a doubt from one run of a log to the next. The record that may have
// been missed is the log's, so a later run that adds nothing must not close it either.
type doubts struct {
	mu   sync.Mutex
	last map[protocol.LogID]doubt
}

// doubt has a log's last run that is in doubt or, once that has finished, where it left the log.
type doubt struct {
	run   *Log
	end   history.Pos
	epoch uint64
}

// raise puts a run in doubt.
func (d *doubts) raise(l *Log) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l.doubted.Store(true)
	d.last[l.id] = doubt{run: l}
}

// touches reports whether a run is in doubt, or may come to be by an earlier one.
func (d *doubts) touches(l *Log) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, raised := d.last[l.id]
	return raised || l.doubted.Load()
}

// inherit is for a run whose turn has come. If a later run has taken the log further meanwhile, the doubt is over.
// An earlier one's late tail says nothing of it.
func (d *doubts) inherit(l *Log) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch last, raised := d.last[l.id]; {
	case !raised || last.run != nil:
	case l.writer.found > last.end && l.writer.base.Epoch > last.epoch:
		delete(d.last, l.id)
	default:
		l.doubted.Store(true)
		d.last[l.id] = doubt{run: l}
	}
}

// clear is for a run that has gone past all that its log had.
func (d *doubts) clear(l *Log) {
	if !l.doubted.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	l.doubted.Store(false)
	if d.last[l.id].run == l {
		delete(d.last, l.id)
	}
}

// bequeath is for a run that has finished. One whose last lines of live input were dropped leaves a doubt too.
func (d *doubts) bequeath(w *writer) {
	l := w.log
	dropped := (w.state == dropping || w.adrift) && !w.recovered && l.recorder.options.Input == Live
	if !dropped && !l.doubted.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if last := d.last[l.id]; last.run == nil || last.run == l {
		d.last[l.id] = doubt{end: max(w.found, w.end, last.end), epoch: max(w.epoch, last.epoch)}
	}
}
