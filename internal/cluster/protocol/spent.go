package protocol

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
)

// Spent says which earlier runs of a log no reader will need again. Nodes forget them,
// or every restart of a recorder would lengthen the log's Head for ever. Past.Covers has the rule.
type Spent struct {
	_ struct{} `cbor:",toarray"`
	// The log has expired up to the checkpoint that is left of the run Oldest.
	Oldest uint64
	// The runs that were known between these two added nothing.
	After, Before uint64
}

func (s Spent) merge(other Spent) Spent {
	if cmp.Or(cmp.Compare(other.Before, s.Before), cmp.Compare(s.After, other.After)) > 0 {
		s.After, s.Before = other.After, other.Before
	}
	s.Oldest = max(s.Oldest, other.Oldest)
	return s
}

// Past is what all of a log's claims say is spent.
type Past struct {
	Oldest uint64
	// Floor is the position of Oldest's checkpoint. It is zero where that has yet to take the place of its records.
	Floor history.Pos

	empty []Spent
}

// Note takes in a claim.
func (p *Past) Note(c *Claim) {
	p.Oldest = max(p.Oldest, min(c.Spent.Oldest, c.Epoch))
	if before := min(c.Spent.Before, c.Epoch); before > 0 {
		p.empty = append(p.empty, Spent{After: c.Spent.After, Before: before})
	}
}

// Covers reports whether a run, whose records are known to reach last, may be forgotten. One
// that can still bring records never may, since nodes acknowledge whatever any run sends.
func (p *Past) Covers(c *Claim, last history.Pos) bool {
	last = max(last, c.End)
	switch {
	case last == 0 && !c.Late && slices.ContainsFunc(p.empty, func(s Spent) bool { return s.After < c.Epoch && c.Epoch < s.Before }):
		return true
	case c.Epoch >= p.Oldest || p.Floor == 0 || c.Rivalled:
		return false
	case c.Fencing && !c.Late: // whatever it has past the floor is superseded
		return true
	}
	// With no Tag this is all that is left of a run whose claim was forgotten.
	return last <= p.Floor && (c.Closed || c.Drained || (c.Tag == 0 && !c.Late))
}

// Past returns what one node knows to be spent.
func (l Log) Past() (past Past) {
	for i := range l.Runs {
		past.Note(&l.Runs[i].Claim)
	}
	if oldest := l.Run(past.Oldest); oldest != nil {
		if past.Floor = oldest.Expired; len(oldest.Extents) == 0 {
			past.Floor = oldest.Claim.End
		}
	}
	return past
}
