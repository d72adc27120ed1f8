package protocol

import (
	"slices"

	"example.com/splitpoint/internal/cluster"
)

// Records that come after their place has expired are refused, and their run is forgotten with the others before the oldest.
// The checkpoints after them were worked out without them all the same, so a later run's claim keeps that fact.

// OmissionLevel is the level from which omissions are saved.
const OmissionLevel cluster.Level = 4

// omission is the empty Jump that says so. It sorts before tagsMark.
var omission = Jump{From: renewalMark - 4}

// Omission returns the claim that a run was written with no knowledge of some records that lie before it.
func Omission(epoch uint64) Claim { return Claim{Epoch: epoch, Jumps: []Jump{omission}} }

// FollowsAnOmission reports whether the run has that claim.
func (c *Claim) FollowsAnOmission() bool { return slices.Contains(c.Jumps, omission) }
