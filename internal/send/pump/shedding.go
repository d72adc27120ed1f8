package pump

import (
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/flow"
)

// shedRound is which logs one round passes over.
type shedRound struct {
	protocol.Shedding
	isEarly bool // it is only for promoted logs
}

func (p *pump) beginShedRound(isAside bool, now time.Time) shedRound {
	s := shedRound{Shedding: p.shedding(now)}
	switch {
	case s.IsZero():
		p.fullRoundDue = time.Time{}
	case isAside: // errands are few, and a run needs several before its first records
	case now.Before(p.fullRoundDue):
		s.isEarly = true
	default:
		p.fullRoundDue = now.Add(flow.ShedInterval)
	}
	return s
}

// shedding returns which logs are to wait in the spool, so that the nodes can keep the others current.
// None do while the host waits for all to be saved.
func (p *pump) shedding(now time.Time) protocol.Shedding {
	s := p.link.Flow.Shedding(now)
	if s.IsZero() || p.flushing() || !p.recorder.yields() {
		return protocol.Shedding{}
	}
	return s
}

// yields reports whether logs may wait. That ends well before the spool is full, which would hold up a live
// writer with all its rooms, or lose records. Any other host that waits for room has no rooms to keep current.
func (r *Recorder) yields() bool {
	return (!r.options.WaitWhenFull || r.options.Input == Live) && !r.spool.IsTight() && !r.isNearlyCrowded()
}

// isShed reports whether a run is to take no step for now. Its opening waits too: the run
// before it may not have closed, and an opening that can't go on from a close costs far more.
func (r *round) isShed(w *writer) bool {
	switch {
	case !r.shed.Covers(w.partition) && !r.shed.isEarly, r.shed.Promotes(w.partition):
		return false
	case w.recovered || w.inherited: // until all those are sent, its dead recorder keeps other rooms from an answer
		return false
	case w.cover != nil: // the host may be waiting for its opening
		return false
	}
	return w.state == claiming || w.state == writing
}
