package repair

import (
	"cmp"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// lack is what one holding has and another doesn't.
type lack struct {
	claims []protocol.LogClaim
	parts  []protocol.Part
	floors bool // records have expired there that aren't here
}

// isWhole reports whether a copy of a run has every record past one position and up to another. A gap is no record.
func isWhole(run *protocol.Run, after, to history.Pos) bool {
	var gaps []protocol.Interval
	for _, e := range run.Extents {
		gaps = append(gaps, succession.Between(e.From-history.Pos(e.Gap), e.From-1)...)
	}
	return len(succession.Between(max(after, run.Claim.Base.Pos)+1, to).Without(succession.Readable(run)).Without(succession.SetOf(gaps))) == 0
}

// wantsFloor reports whether a peer's expiry of a run is to be taken over. A node that holds all of the run up
// to there leaves that to its own clock, but for the log's oldest run, at whose floor readers begin whatever it holds.
func wantsFloor(theirs history.Pos, mine *protocol.Run, oldest uint64) bool {
	return theirs > mine.Expired && (mine.Claim.Epoch == oldest || !isWhole(mine, mine.Expired, theirs))
}

// lacking says what repair would copy from there to here.
func lacking(room string, here, there protocol.Holding) (l lack) {
	for _, log := range there.Logs {
		id := protocol.LogID{Room: room, Replica: log.Replica}
		myLog := holdings.FindLog(here, log.Replica)
		myPast, theirPast := myLog.Past(), log.Past()
		for i := range log.Runs {
			theirs := &log.Runs[i]
			epoch := theirs.Claim.Epoch
			known := myLog.Run(epoch)
			mine := cmp.Or(known, &protocol.Run{Claim: protocol.Claim{Epoch: epoch}})
			merged, last := mine.Claim.Merge(theirs.Claim), max(mine.Last(), theirs.Last())
			spent := myPast.Covers(&merged, last) || theirPast.Covers(&merged, last)
			// It may take the peer's claim to show that what is held here is spent.
			if needed := !spent || (known != nil && !myPast.Covers(&mine.Claim, mine.Last())); needed && !mine.Claim.Includes(theirs.Claim) {
				l.claims = append(l.claims, protocol.LogClaim{Log: id, Claim: theirs.Claim})
			}
			if spent {
				continue
			}
			expired := mine.Expired // and of a run before the oldest, nothing up to that one's floor is needed
			for _, past := range []*protocol.Past{&myPast, &theirPast} {
				if epoch < past.Oldest && !merged.Rivalled {
					expired = max(expired, past.Floor)
				}
			}
			l.floors = l.floors || (theirs.Expired > expired && wantsFloor(theirs.Expired, mine, max(myPast.Oldest, theirPast.Oldest)))
			l.parts = append(l.parts, protocol.PartsOf(id, epoch, succession.Readable(theirs).Without(succession.Readable(mine)).Without(succession.Between(0, expired)))...)
		}
	}
	return l
}
