package node

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// lack is what one holding has and another doesn't.
type lack struct {
	claims []protocol.LogClaim
	parts  []protocol.Part
	floors bool // records have expired there that aren't here
}

// adopts reports whether a peer's expiry of a run is to be taken over. A node that
// holds all of the run up to there leaves that to its own clock.
func adopts(theirs, mine, base history.Pos, held succession.Set) bool {
	return theirs > mine && !held.Covers(max(mine, base)+1, theirs)
}

// lacking says what repair would copy from there to here.
func lacking(room string, here, there protocol.Holding) (l lack) {
	for _, log := range there.Logs {
		id := protocol.LogID{Room: room, Replica: log.Replica}
		myLog := findLog(here, log.Replica)
		for i := range log.Runs {
			theirs := &log.Runs[i]
			epoch := theirs.Claim.Epoch
			if log.IsSpent(epoch) || myLog.IsSpent(epoch) {
				continue
			}
			mine := findRun(here, log.Replica, epoch)
			if !mine.Claim.Includes(theirs.Claim) {
				l.claims = append(l.claims, protocol.LogClaim{Log: id, Claim: theirs.Claim})
			}
			held := succession.Readable(mine)
			l.floors = l.floors || adopts(theirs.Expired, mine.Expired, mine.Claim.Base.Pos, held)
			l.parts = append(l.parts, succession.Readable(theirs).Without(held).Without(succession.Between(0, mine.Expired)).Parts(id, epoch)...)
		}
	}
	return l
}
