package pump

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// inherit keeps a run whose spool was sent as an empty queue of our own. The replica may go on
// here, so we vouch for the run until our host stops, and after a kill the next recorder does.
func (p *pump) inherit(w *writer, end history.Pos) {
	if w.inherited {
		w.busy = false
		if w.log.look().ending == drained {
			p.unsettled.remove(w)
		} else {
			p.list(w)
		}
		return
	}
	defer p.finish(w)
	if earlier := p.recovery.inherited[w.log.id]; earlier != nil && earlier.epoch == w.epoch {
		return
	}
	p.closeInherited(w.log.id)
	queue, err := p.recorder.spool.NewQueue(label{id: w.log.id}.encode())
	if err != nil {
		p.report(w.errorAt(0, 0, err))
		return
	}
	queue.SetWord(wordPassed, uint64(end)-min(uint64(end), w.offset()))
	queue.SetWord(wordTag, w.tag)
	queue.SetWord(wordEpoch, w.epoch)
	queue.SetWord(wordOffset, uint64(w.after)+1)
	queue.SetWord(wordFlags, bit(!w.told.numbered)*flagCounted|uint64(drained)<<endingShift)
	heir := &restoreLog(p.recorder, w.log.id, queue, nil, nil).writer
	heir.admitted, heir.inherited = true, true // it has nothing to send, and so needs no place in line
	p.recovery.inherited[w.log.id] = heir
}

// closeInherited closes the log's inherited run, if it has one.
func (p *pump) closeInherited(id protocol.LogID) {
	if w := p.recovery.inherited[id]; w != nil {
		delete(p.recovery.inherited, id)
		_ = w.log.end(closed) // it has not ended before
		p.admit(w, time.Now())
	}
}

// closeAllInherited is for when the host has stopped.
func (p *pump) closeAllInherited() {
	for id := range p.recovery.inherited {
		p.closeInherited(id)
	}
}
