package succession

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// MissesMember reports whether, at some time after heard, a run has listed a member that had no run.
// That hints at one which no node knows.
func MissesMember(logs []*Log, heard time.Time) bool {
	for _, l := range logs {
		for _, r := range slices.Backward(l.Runs) {
			if r.lastUse() < heard.UnixMicro() {
				break
			}
			if r.missesMember(logs) {
				return true
			}
		}
	}
	return false
}

// missesMember reports whether a run lists a replica that had no run beside it, or has none now though this one is open.
func (r *Run) missesMember(logs []*Log) bool {
	return slices.ContainsFunc(r.Members, func(name string) bool {
		switch member := Find(logs, name); {
		case member == nil:
			return true
		case r.written():
			return !member.Newest().written()
		default: // one that has only its opening record may have lasted any time
			return r.reach() > r.start()+1 && !slices.ContainsFunc(member.Runs, r.meets) && !r.leftWhileLoading(member, logs)
		}
	})
}

// leftWhileLoading reports whether a member opened just after a run had ended, and beside a peer that was there before both.
// So the room stayed loaded, and the run's list hints at no more than that peer's does.
func (r *Run) leftWhileLoading(member *Log, logs []*Log) bool {
	return slices.ContainsFunc(member.Runs, func(next *Run) bool {
		late := protocol.TimeOf(next.Epoch).Sub(time.UnixMicro(r.lastOpen()))
		sawBoth := func(peer *Run) bool { return peer.Epoch < r.Epoch && peer.meets(next) }
		return 0 < late && late <= protocol.MaxLag && slices.ContainsFunc(logs, func(l *Log) bool { return slices.ContainsFunc(l.Runs, sawBoth) })
	})
}

func (r *Run) written() bool { return !r.Ended() && !r.Drained }

func (r *Run) meets(other *Run) bool {
	return protocol.TimeOf(r.Epoch).UnixMicro() <= other.lastUse() && protocol.TimeOf(other.Epoch).UnixMicro() <= r.lastUse()
}

// lastUse is a little after lastOpen, in Unix microseconds by the nodes' clocks.
func (r *Run) lastUse() int64 {
	if r.written() {
		return math.MaxInt64
	}
	return r.lastOpen() + clockSlack.Microseconds()
}

// lastOpen is when a run was closed, if its recorder has said, or else lastRecord.
func (r *Run) lastOpen() int64 {
	return max(r.lastRecord(), protocol.TimeOf(r.Began).Add(r.OpenFor()).UnixMicro())
}

// lastRecord is when a run was given its last record, or else opened, in Unix microseconds.
func (r *Run) lastRecord() int64 {
	last := protocol.TimeOf(r.Epoch).Add(r.Lasted)
	if recorded := time.Unix(0, r.Last.Time); r.Lasted == 0 && recorded.After(last) {
		last = recorded
	}
	return last.UnixMicro()
}

// LastOpening returns a time by which all of a room's runs had begun.
func LastOpening(logs []*Log) time.Time {
	var epoch uint64
	for _, l := range logs {
		epoch = max(epoch, l.Newest().Epoch)
	}
	return protocol.TimeOf(epoch).Add(clockSlack)
}

// Times returns source.Log.Given and Left.
func (l *Log) Times(writeOffs []protocol.WriteOff) (given, left time.Time) {
	if len(l.Pieces) > 0 {
		last := l.Pieces[len(l.Pieces)-1].Run
		given = time.UnixMicro(last.lastRecord())
		if recorded := time.Unix(0, last.Last.Time); !last.Closed && recorded.After(given) { // only a close brings Lasted up to date
			given = recorded
		}
		if closed := last.closedAt(); !closed.IsZero() && closed.Before(given) {
			given = closed
		}
	}
	if newest := l.Newest(); !newest.written() {
		left = cmp.Or(newest.closedAt(), time.UnixMicro(max(newest.lastRecord(), newest.sealedAt(writeOffs))))
	}
	return given, left
}

// closedAt is when its host closed a run, whatever times that gave its records. The zero time is unknown.
func (r *Run) closedAt() time.Time {
	if r.OpenFor() == 0 {
		return time.Time{}
	}
	return protocol.TimeOf(cmp.Or(r.Began, r.Epoch)).Add(r.OpenFor())
}

// sealedAt is when a run that ends at a seal was sealed, in Unix microseconds. If the seal doesn't say, that is when its recorder was written off.
func (r *Run) sealedAt(writeOffs []protocol.WriteOff) int64 {
	if !r.EndsAtSeal() {
		return 0
	} else if at := r.SealedAt(); !at.IsZero() {
		return at.UnixMicro()
	}
	for _, w := range writeOffs {
		if w.Recorder.Session == r.Session {
			return w.Through
		}
	}
	return 0
}
