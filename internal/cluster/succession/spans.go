package succession

import (
	"cmp"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// Spans is source.Log.Spans, given the sessions that vouch for the log, and when its last record arrived.
func (l *Log) Spans(writeOffs []protocol.WriteOff, live map[protocol.Session]bool, arrived time.Time) (spans []source.Span) {
	for _, p := range l.Pieces {
		r, through := p.Run, arrived
		if r.Undated || p.From <= l.Expired || p.From != r.start()+1+p.Move.By {
			continue
		}
		if !r.written() || !live[r.Session] || p.To != l.End {
			through = r.wholeThrough(writeOffs)
		}
		if !through.IsZero() {
			spans = append(spans, source.Span{First: p.From, Last: p.To, Period: source.Period{From: protocol.TimeOf(cmp.Or(r.Began, r.Epoch)), Through: through}, Idle: r.idleBeforeClose()})
		}
	}
	return spans
}

// wholeThrough returns about when a run that has stopped was given its last record, or else the last moment through
// which it is known to be whole. No record's own time has a part in that. The zero time is unknown.
func (r *Run) wholeThrough(writeOffs []protocol.WriteOff) time.Time {
	if r.Lasted > 0 && (r.Closed || r.Drained) {
		return protocol.TimeOf(cmp.Or(r.Began, r.Epoch)).Add(r.Lasted)
	}
	for _, w := range writeOffs {
		if r.EndsAtSeal() && !r.Drained && w.Recorder.Session == r.Session && w.From > 0 {
			return time.UnixMicro(w.From)
		}
	}
	return r.closedAt()
}

// idleBeforeClose is source.Span.Idle. It is zero unless the run's own host closed it, and said when it gave the last event.
func (r *Run) idleBeforeClose() time.Duration {
	if !r.Closed || r.Drained || r.Sealed || r.Lasted == 0 {
		return 0
	}
	return max(r.OpenFor()-r.Lasted, 0)
}
