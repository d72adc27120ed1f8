package protocol

import (
	"encoding/binary"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// A fork may rest on records that only one node has, or had until they rotted. A reader that does without that node
// would take the log for whole, so whoever finds a fork has it saved as a claim before reporting it.

// ForkLevel is the level from which forks are saved.
const ForkLevel cluster.Level = 3

// SaveForks has a node look for a room's forks, and save those that it finds. It takes nobody's word for one.
var SaveForks = method[string, None](77, "save forks", readers, 0).About(Unlogged, func(room string) []string { return []string{room} })

// forkMark is the From of the empty Jump that holds a fork. It sorts before renewalMark.
const forkMark = renewalMark - 1

// Fork returns the claim that a Numbered run was found to have other records than another run, at some positions.
func Fork(epoch uint64, at Interval) Claim {
	mark := Jump{From: forkMark}
	binary.BigEndian.PutUint64(mark.Prev[:], uint64(at.From))
	binary.BigEndian.PutUint64(mark.Prev[8:], uint64(at.To))
	return Claim{Epoch: epoch, Jumps: []Jump{mark}}
}

// Forks lists those that are claimed of the run. They may overlap.
func (c *Claim) Forks() (forks []Interval) {
	for _, j := range c.Jumps {
		if j.From == forkMark && j.To == 0 {
			forks = append(forks, Interval{From: history.Pos(binary.BigEndian.Uint64(j.Prev[:])), To: history.Pos(binary.BigEndian.Uint64(j.Prev[8:]))})
		}
	}
	return forks
}
