package liveness

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// A write-off is kept for this much longer than the retention, since records don't expire on the dot.
	keptPastRetention = 24 * time.Hour
	// Each head has the write-offs, so only this many of the killed, and of the others, are given one by one.
	mostWriteOffs = 16
)

// lapseOf returns the lapse of a session that is written off at this moment. Like the next two, it needs r.mu.
func (r *Roll) lapseOf(s *session) protocol.Lapse {
	now := r.now()
	return protocol.Lapse{From: r.unixMicro(s.oldest), Through: r.unixMicro(now), Unread: r.hasUnreadRows(s)}
}

func (r *Roll) setLapse(s *session, lapse protocol.Lapse) {
	if s.lapse != lapse {
		s.lapse = lapse
		r.noteChange()
	}
}

// writeOff excuses a session that is awaited, and whose spool is lost.
func (r *Roll) writeOff(s *session) {
	r.advance(s, s.turn.Excuse(), r.now())
	r.setLapse(s, r.lapseOf(s))
}

func (s *session) writtenOff() bool { return s.lapse != protocol.Lapse{} }

// mayBearOnRecords reports whether a session is written off, and records from before that may be retained.
func (s *session) mayBearOnRecords(now time.Time, retention time.Duration) bool {
	return s.writtenOff() && MayBearOnRecords(s.lapse, now, retention)
}

// MayBearOnRecords reports whether records from before the end of a lapse may be retained.
func MayBearOnRecords(lapse protocol.Lapse, now time.Time, retention time.Duration) bool {
	return now.Sub(time.UnixMicro(lapse.Through))-keptPastRetention <= retention
}

// WriteOffs returns lapses that cover those of all the recorders that are written off. The caller must not change them.
func (r *Roll) WriteOffs(ctx context.Context) []protocol.WriteOff {
	r.lockForReader(ctx)
	defer r.mu.Unlock()
	if r.writeOffsAt == r.changes {
		return r.writeOffs
	}
	byKilled := map[bool][]protocol.WriteOff{}
	for id, s := range r.sessions {
		if s.writtenOff() {
			w := protocol.WriteOff{Lapse: s.lapse, Killed: s.hungUp, Accounted: s.accounted, Scope: s.seat.Scope, Recorder: protocol.Recorder{Session: id, Name: s.seat.Name}}
			byKilled[s.hungUp] = append(byKilled[s.hungUp], w)
		}
	}
	r.writeOffs, r.writeOffsAt = slices.Concat(foldOldest(byKilled[false]), foldOldest(byKilled[true])), r.changes
	return r.writeOffs
}

// foldOldest keeps the newest write-offs, and covers all the others with one.
func foldOldest(all []protocol.WriteOff) []protocol.WriteOff {
	if len(all) <= mostWriteOffs {
		return all
	}
	slices.SortFunc(all, func(a, b protocol.WriteOff) int {
		return cmp.Or(cmp.Compare(b.Through, a.Through), slices.Compare(a.Recorder.Session[:], b.Recorder.Session[:]))
	})
	folded := &all[mostWriteOffs]
	folded.Recorder, folded.Scope = protocol.Recorder{}, protocol.Scope{}
	for _, w := range all[mostWriteOffs:] {
		folded.From, folded.Accounted = min(folded.From, w.From), folded.Accounted && w.Accounted
	}
	return all[:mostWriteOffs+1]
}
