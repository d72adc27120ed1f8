package store

import (
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack"
)

// A record is kept for a retention from its acknowledgement, also if the store has held it for long by then: alone,
// while the other nodes were full, or as a peer's copy of that. So those are renewed, and any that have expired are named.

// repeat is a pack's run, of which the store has had some positions before.
type repeat struct {
	index int // as in Refusal
	id    RunID
	Stretch
}

func repeatOf(index int, r *pack.Run) repeat {
	return repeat{index, RunID{strings.Clone(r.Room), strings.Clone(r.Replica), r.Epoch}, Stretch{From: r.First, To: r.Last()}}
}

// hasHad reports whether a locked room holds any of a run's positions, or has let one expire.
func (r *room) hasHad(arrived *pack.Run) bool {
	i, found := r.find(arrived.Replica, arrived.Epoch)
	if !found {
		return false
	}
	held := &r.runs[i].held
	next := held.reaching(arrived.First)
	return arrived.First <= held.Expired || next < len(held.Extents) && held.Extents[next].From <= arrived.Last()
}

// keepRepeats returns once they will last for a retention, but for those that it warns of.
func (s *Store) keepRepeats(repeats []repeat) (lapses []Refusal, err error) {
	var h hand
	defer h.close()
	var renewals []Claim
	for _, r := range repeats {
		if isOld, err := s.isOld(&h, r); err != nil {
			return nil, err
		} else if isOld && s.options.RenewalClaim != nil {
			renewals = append(renewals, Claim{r.id, s.options.RenewalClaim(r.id.Epoch, r.From-1)})
		}
	}
	if err := s.commitClaims(s.encodeClaims(renewals)); err != nil { // in the space that the pack has booked
		return nil, err
	}
	for _, r := range repeats {
		s.AwaitCut(r.id.Room)
		log, err := s.logOf(r.id.Room, r.id.Replica, r.id.Epoch)
		if err != nil {
			return nil, err
		}
		if gone := log.run(r.id).Expired; gone >= r.From {
			lapses = append(lapses, Refusal{Index: r.index, Err: ErrLapsed, Positions: Stretch{From: r.From, To: min(gone, r.To)}})
		}
	}
	return lapses, nil
}

// isOld reports whether some of the records would go too soon by their files.
func (s *Store) isOld(h *hand, r repeat) (isOld bool, _ error) {
	young := s.Now().Add(-protocol.CopyLife(time.Duration(s.retention.Load())))
	err := s.entries(r.id, r.From, nil, func(e entry) bool {
		isOld = e.From <= r.To && time.Unix(s.periodOfBlock(h, e.at), 0).Before(young)
		return !isOld && e.To < r.To
	})
	return isOld, err
}
