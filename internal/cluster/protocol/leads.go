package protocol

import (
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/pack"
)

// Where recorders send bundles, one home, the lead, opens each section. The others lodge it: they log it, and
// show it to nobody until they have the lead's blocks, or open it after all. These rules keep answers true:
//
//  1. A lodged copy counts towards a save only beside the acknowledgement of the lead that it names.
//  2. A poll names the leads that it will hear, and nodes open the rest. It counts only if they all answer as
//     ready. One that is to tell what is lost names none.
//  3. A follower frees a section once its lead has covered it under the same name, if it has taken every block
//     of its rooms since, under one placement. The lead has checked its tags.
//  4. The log isn't trimmed past a lodged section.
//  5. A follower opens a section whose lead fails it, restarts or covers later ones, or that outlasts any draft.
//  6. Recorders pass over a lead that is late, unless the others are loaded.
//  7. After a start or a move of rooms, a node opens all before it serves any listing. So does a flush.
//  8. A round's lag counts what it left out. A node that isn't ready has its peers open what it has led.
//  9. A run that a later one follows is opened on arrival, as are that one's first records.
//  10. A lodged section that reads back damaged counts as a lost commit.
//  11. Followers keep their rooms in memory between blocks, and leads ship idle drafts.

// The methods for that. They take level 1.
var (
	// Ship gets what a lead has for a follower since a cursor.
	Ship = method[Cursor, ShipReply](80, "ship", cluster.RoleNode, 256)
	// PutClaimsHearing is PutClaims for a poll that names leads.
	PutClaimsHearing = method[ClaimsRequest, []Holding](81, "put claims, hearing leads", PutClaims.Roles, maxBatchBytes)
)

// Hears has, for each room of a request, the nodes whose ready answers the caller
// will have in the same poll. What they lead may stay lodged. It may be short.
type Hears [][]string

// Of returns those of one room.
func (h Hears) Of(i int) []string {
	if i < len(h) {
		return h[i]
	}
	return nil
}

// ClaimsRequest is the request of PutClaimsHearing.
type ClaimsRequest struct {
	Claims []LogClaim
	Hears  Hears
}

// ShipReply is a stretch of what a lead has made for its followers, whose items are numbered.
type ShipReply struct {
	Placed uint64 // the PlacedSince of the map by which it has left out the rooms that the caller is no home to
	From   uint64 // the first item's number. If that isn't the cursor's Serial, the caller has missed some.
	Next   Cursor
	More   bool
	Blocks [][]byte
	Covers []Cover
}

// Cover says that all of a section's records are in the blocks from an item on, up to this reply's last.
type Cover struct {
	_       struct{} `cbor:",toarray"`
	Section pack.SectionName
	From    uint64
}
