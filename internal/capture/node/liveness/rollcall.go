package liveness

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// stuckAfter is how long a recorder may be behind in a partition before a roll call stops waiting for it, and lists it as silent.
const stuckAfter = 5 * time.Minute

// rollCall asks every recorder to vouch for a partition.
type rollCall struct {
	partition cluster.Partition
	began     moment
	muteAfter time.Duration // a recorder that holds a token so long, and makes no call, is frozen or cut off
	isUrgent  bool          // a person waits, who would be refused
}

// newRollCall needs r.mu. A sound recorder calls within four of its rounds, if only to say what it has
// yet to save, and its rounds grow with the fleet. But on a saturated node its calls wait behind its packs.
func (r *Roll) newRollCall(ctx context.Context, partition cluster.Partition, saturated bool) rollCall {
	call := rollCall{partition: partition, began: r.now(), muteAfter: protocol.MaxLag, isUrgent: isUrgent(ctx)}
	if !saturated {
		call.muteAfter = min(2*time.Second+2*r.pace(), protocol.MaxLag)
	}
	return call
}

func (c rollCall) answeredBy(s *session) bool { return s.proofFor(&c.partition).vouched > c.began }

// putOffBy reports whether a session has said, since the call, that it waits for its input.
func (c rollCall) putOffBy(s *session) bool { return s.vouched > c.began && s.waits }

// bearsWith reports whether a session that makes no call may only have stalled, within the time that capture may lag.
// A sweeper comes back to the room, so it need not wait for that.
func (c rollCall) bearsWith(s *session, now moment) bool { return c.isUrgent && s.liveAt(now) }

// givesUpOn reports whether a session that hasn't answered has had its time.
func (c rollCall) givesUpOn(s *session, now moment) bool {
	waited := now - c.began
	switch {
	case s.isRegistry(): // the reader has it read
		return true
	case !s.connected() || c.putOffBy(s):
		return now-s.last > protocol.MaxLag || s.killed(now) || waited >= pokeAbsent
	case s.hasHeldToken(c.muteAfter, now) && !c.bearsWith(s, now): // it gets a moment, in case it has just been resumed
		return waited >= echoWithin
	case now-max(s.proofFor(&c.partition).vouched, s.first) > stuckAfter: // it calls, but has long saved nothing here
		return waited >= pokeAbsent
	default:
		return waited >= protocol.MaxLag
	}
}

// isLongGone reports whether a session's silence decides every roll call: no node has heard it for long, and no registry speaks for it.
func (s *session) isLongGone(now moment) bool {
	isSilent := !s.connected() && now-s.last > protocol.MaxLag && time.Since(s.heard) > protocol.MaxLag
	return s.awaited() && s.seat.Registry == 0 && isSilent
}

// Call answers protocol.Roll. A saturated node gives the recorders longer.
func (r *Roll) Call(ctx context.Context, partition cluster.Partition, saturated bool) (reply protocol.RollReply, err error) {
	r.lockForReader(ctx)
	defer r.mu.Unlock()
	r.excuseSucceeded(r.heirs()...)
	call, roll := r.newRollCall(ctx, partition, saturated), map[protocol.Session]*session{}
	isLost := false // then one that is overdue isn't worth a wait
	for id, s := range r.sessions {
		if s.enrolled {
			roll[id], isLost = s, isLost || s.isLongGone(call.began)
		}
	}
	defer r.hurry(ctx, slices.Collect(maps.Values(roll)), partition)()
	for id, s := range roll {
		for s.awaited() && !call.answeredBy(s) && !call.givesUpOn(s, r.now()) && ctx.Err() == nil {
			if isLost && r.overdue(s, partition, r.now()) {
				break
			}
			r.await(ctx, s, pokeAbsent/6)
		}
		switch {
		case !s.enrolled: // it was struck off meanwhile
			continue
		case call.answeredBy(s) || s.turn == protocol.Left:
			reply.Present = append(reply.Present, id)
			continue
		case s.turn.Excused(): // another node may have heard it since, so its entry goes along
			reply.Present = append(reply.Present, id)
		case call.putOffBy(s):
			reply.Absent, reply.Waiting = append(reply.Absent, id), append(reply.Waiting, id)
		default:
			reply.Absent = append(reply.Absent, id)
		}
		reply.Unheard = append(reply.Unheard, s.entry(id, r.now()))
	}
	return reply, ctx.Err()
}
