package liveness

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// standingSeal is a run that only a seal has ended.
type standingSeal struct {
	lift    protocol.LogClaim // undoes the seal
	session protocol.Session  // whose vouch would cover the log's end, or zero
	noticed time.Time         // the seal is older than this
}

// noteSeals takes in a review of a room.
func (s *Silence) noteSeals(room string, logs []*succession.Log) {
	known := s.sealed[room]
	delete(s.sealed, room)
	for _, log := range logs {
		for _, run := range log.Runs {
			if !run.EndsAtSeal() {
				continue
			}
			seal := standingSeal{lift: protocol.LogClaim{Log: protocol.LogID{Room: room, Replica: log.Replica}, Claim: run.LiftSeal()}, noticed: time.Now()}
			if run == log.Newest() && !run.Abandoned {
				seal.session = run.Session
			}
			isSame := func(k standingSeal) bool {
				return k.lift.Log == seal.lift.Log && k.lift.Claim.Epoch == run.Epoch && k.lift.Claim.Includes(seal.lift.Claim)
			}
			if i := slices.IndexFunc(known, isSame); i >= 0 {
				seal.noticed = known[i].noticed
			}
			s.sealed[room] = append(s.sealed[room], seal)
		}
	}
}

// mayHaveLostASeal spares an old room a review for each record, since only a sealed run's own records can undo that.
func (s *Silence) mayHaveLostASeal(room string, since protocol.Cursor) bool {
	return s.Rooms.MayHaveChanged(room, since, func(replica string, epoch uint64) bool {
		return slices.ContainsFunc(s.sealed[room], func(k standingSeal) bool { return k.lift.Claim.Epoch == epoch && k.lift.Log.Replica == replica })
	})
}

// liftSeals undoes the seals whose recorders have vouched since: they aren't gone after all.
func (s *Silence) liftSeals(ctx context.Context) error {
	var lifts []protocol.LogClaim
	heard := map[protocol.Session]time.Time{{}: {}}
	for _, seals := range s.sealed {
		for _, seal := range seals {
			if _, asked := heard[seal.session]; !asked {
				heard[seal.session] = s.Roll.hear(seal.session, time.Time{})
			}
			if heard[seal.session].After(seal.noticed) && len(lifts) < protocol.MaxBatch {
				lifts = append(lifts, seal.lift)
			}
		}
	}
	if len(lifts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.MaxLag/2)
	defer cancel()
	return s.Nodes.PutClaims(ctx, lifts)
}
