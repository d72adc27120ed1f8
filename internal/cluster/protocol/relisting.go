package protocol

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// Relisting says where and when a run replaced its list of members, and one name that the new list dropped.
// A claim keeps the latest of each name, and the latest that dropped none.
type Relisting struct {
	// Number is that of the last record before it, or zero: a position if the run is Numbered, and else its count in the run.
	Number  uint64
	Age     time.Duration // of the run, since Began
	Dropped NameDigest    // zero for none
}

// NameDigest stands for a replica's name. It is never zero.
type NameDigest uint64

// DigestName returns a name's digest.
func DigestName(replica string) NameDigest { return NameDigest(xxh3.HashString(replica) | 1) }

const (
	// relistingMark is the From of the empty Jump that holds a Relisting, with its age and its digest as Prev.
	relistingMark = renewalMark - 2
	// MostRelistings bounds those of a run. Past it the oldest are forgotten.
	MostRelistings = 128
	// relistingLevel is the level from which nodes keep them. Older ones would keep all, and never match their peers.
	relistingLevel cluster.Level = 3
)

// Relist returns a run's relistings once a list has replaced another, at some point.
func Relist(earlier []Relisting, old, list Members, at Relisting) []Relisting {
	all := append(slices.Clip(earlier), at)
	for _, name := range old.Without(list) {
		all = append(all, Relisting{at.Number, at.Age, DigestName(name)})
	}
	var c Claim
	c.AddRelistings(all)
	return c.Relistings()
}

// AddRelistings is for a claim with Members, which must be no older than any of them.
func (c *Claim) AddRelistings(relistings []Relisting) {
	if len(relistings) == 0 {
		return
	}
	marks := make([]Jump, len(relistings))
	for i, r := range relistings {
		marks[i] = Jump{From: relistingMark, To: min(history.Pos(r.Number), relistingMark-1)}
		binary.BigEndian.PutUint64(marks[i].Prev[:], uint64(r.Age))
		binary.BigEndian.PutUint64(marks[i].Prev[8:], uint64(r.Dropped))
	}
	c.Jumps = uniteJumps(c.Jumps, marks)
}

// Relistings lists a run's, in order of Number. One that was recorded below level 3 has none.
func (c *Claim) Relistings() (relistings []Relisting) {
	for _, j := range c.Jumps {
		if j.isRelisting() {
			relistings = append(relistings, j.relisting())
		}
	}
	return relistings
}

func (j Jump) isRelisting() bool { return j.From == relistingMark && j.To < relistingMark }

func (j Jump) relisting() Relisting {
	return Relisting{uint64(j.To), time.Duration(binary.BigEndian.Uint64(j.Prev[:])), NameDigest(binary.BigEndian.Uint64(j.Prev[8:]))}
}
