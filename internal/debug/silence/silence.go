// Package silence says whether records that no node has could change an answer: a run that none knows, what a seal
// has cut off, or the maker of a snapshot with no source. A gap in a compared log simply refuses, in package facts.
//
// No log shows a run whose opening has yet to reach a node. So an answer comes with the places at which such a run
// could change it, and is in Doubt if one is suspected there:
//
//   - Whoever is on the roll, if the room's own records point to it: by an origin, a list of members, a snapshot or
//     a seal. That is Review.Traced.
//   - If a recorder hasn't vouched since, for whatever reason and however long: past the end of a replica in use that
//     has no writer or stands still, in a pause between two runs, where an event seems skipped, behind a snapshot
//     that no record has made, and anywhere if nothing says who the replicas are. Those are Review.Suspicions, and
//     Review.Weigh puts a Roll to them. For an agreement, so is the end of a running replica that has no record from
//     after the question (running.go).
//   - If a recorder that is written off may have held it. That is Review.Lost.
//
// Each of those refuses an agreement. A split is refused only by a place that may hold an earlier one, or clear its
// culprit, and the other places are only listed. The sweeper doesn't say which split is the earliest, so it holds
// back only the drifts and skips that such a run may clear (holes.go, lost.go).
//
// The package reads records, but never waits, calls the roll or changes a report. Its caller does those.
// Package roster says who has left, and package scope how old a hole is.
//
// # Snapshots
//
// A question about some replicas takes in all that their snapshots go back to. So orphans.go alone says in which logs'
// gaps, seals and unsent records a snapshot's maker may lie, and whether that refuses a page, a named pair or a room.
//
// # Whose silence counts
//
// Nothing here knows of single recorders. Silence comes in by two values, each for one room: the Roll, and
// source.Head.Heard, from which a source also works out each log's Unproved and Unvouched. A cluster's client leaves
// a recorder out of the Roll if its registry shows that it holds no run of the room. Heard still goes by all recorders,
// and only decides where the roll is called. What is Traced stays.
package silence

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// Question is what was asked.
type Question struct {
	Named        []string // the replicas, or those of a page; none if all the room's are meant
	Since, Until source.Bound
	AnySplit     bool      // a split needn't be the earliest
	Asked        time.Time // when the question began
}

// Compared is what an answer was given on.
type Compared struct {
	Extent *scope.Extent
	Roster *roster.Roster
	Ends   []roster.End
	// Cuts has the events of each of those that is behind, and maybe of others.
	Cuts    map[history.Place]*history.Cut
	Orphans Orphans
	// Arrived has, by replica, the late parents that were applied past the extent, while the question waited for them.
	Arrived map[string]*history.Cut
}

// Review holds one answer against the runs that may be missing.
type Review struct {
	q       Question
	x       *scope.Extent
	roster  *roster.Roster
	origins *roster.Origins
	ends    []roster.End
	cuts    map[history.Place]*history.Cut
	orphans Orphans
	arrived map[string]*history.Cut
	claim   ruling.Claim
}

// NewReview reads nothing yet. The claim is an agreement or a split.
func NewReview(q Question, c Compared, claim ruling.Claim) *Review {
	return &Review{q, c.Extent, c.Roster, c.Roster.Origins(c.Ends), c.Ends, c.Cuts, c.Orphans, c.Arrived, claim}
}

func (r *Review) agrees() bool { return r.claim.Agrees }

// Roll is the outcome of a roll call for one room.
type Roll struct {
	// Silent is nil if every recorder that may hold a run of the room has answered. Otherwise it says who hasn't.
	Silent error
}

// Silence is how much of that there is.
func (r Roll) Silence() source.Silence { return source.SilenceOf(r.Silent) }
