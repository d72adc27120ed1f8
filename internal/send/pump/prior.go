package pump

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// A power cut may keep a run's queue and lose that of the run before it, which then passes for one that was
// sent. Automatic positions would be joined on with no gap, so a label names the prior run until that has finished.

// link ties a log's runs together until the earlier has finished. Recorder.mu guards it.
type link struct {
	tag        uint64 // the run's first
	successors []*Log // those that name it
	finished   bool
}

// wouldBeMissed reports whether a run has records with automatic positions. Numbers show a gap by
// themselves, and the nodes forget a run that added nothing, so its stand-in would make a false one.
func (l *Log) wouldBeMissed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counted && l.last > 0
}

// releaseSuccessors is for a run that has finished, and whose queue is about to go.
func (r *Recorder) releaseSuccessors(l *Log) {
	r.mu.Lock()
	waiting := slices.DeleteFunc(l.link.successors, func(next *Log) bool { return next.link.finished })
	l.link.finished, l.link.successors = true, nil
	if !l.writer.recovered {
		r.runs--
	}
	if r.ending[l.id] == l {
		delete(r.ending, l.id)
	}
	r.mu.Unlock()
	for _, next := range waiting {
		next.mu.Lock()
		next.prior = 0
		_ = next.queue.SetLabel(next.label()) // a shorter one takes no room
		next.mu.Unlock()
	}
}

// standIn puts an empty, unclosed run in line before a recovered one, if that names a prior run
// which the spool has lost. It has the lost one's tag, so nothing changes if the nodes know that.
// Its label names itself, by which the next recorder knows to drop it, and to make its own in the right place.
func (p *pump) standIn(w *writer, prior uint64) {
	if prior == 0 || w.based() {
		return
	}
	for earlier := p.first[w.line()]; earlier != nil; earlier = earlier.next {
		if earlier.tag == prior {
			return
		}
	}
	queue, err := p.recorder.spool.NewQueue(label{id: w.log.id, prior: prior}.encode())
	if err != nil {
		p.report(w.errorAt(0, 0, err))
		return
	}
	queue.SetWord(wordTag, prior)
	queue.SetWord(wordEpoch, protocol.EpochPlus(w.epoch, -time.Microsecond))
	queue.SetWord(wordFlags, bit(w.hostTime)*flagHostTime|uint64(stopped)<<endingShift)
	lost := &restoreLog(p.recorder, w.log.id, queue, nil, nil).writer
	lost.lane, lost.standsIn = w.lane, true
	p.recovery.left++
	p.admit(lost, time.Now())
}
