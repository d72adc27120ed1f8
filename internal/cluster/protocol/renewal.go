package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// Renewal says that a run's records after a position were acknowledged again, so that their retention counts from then.
type Renewal struct {
	After history.Pos
	At    time.Time // in whole seconds
}

const (
	// renewalMark is the From of the empty Jump that holds a Renewal. It sorts before sealMark.
	renewalMark = history.MaxPos
	// mostRenewals is above the number of periods in a retention, of which each has one at most.
	mostRenewals = 144
)

// CopyLife is for how long a node's acknowledgement counts towards a save. After that the records are sent to it again.
// Nodes keep records for twice as long past retention, and renew those that they have held for longer than this.
func CopyLife(retention time.Duration) time.Duration {
	return max(history.Period(retention)/64, time.Second)
}

// RenewalTime is the At of a renewal that is made now.
func RenewalTime(now time.Time, retention time.Duration) time.Time {
	period := history.Period(retention)
	return now.Truncate(period).Add(period)
}

// Claim returns the claim that makes the renewal.
func (r Renewal) Claim(epoch uint64) Claim {
	mark := Jump{From: renewalMark, To: r.After}
	binary.BigEndian.PutUint64(mark.Prev[:], uint64(r.At.Unix()))
	return Claim{Epoch: epoch, Jumps: []Jump{mark}}
}

func (j Jump) isRenewal() bool { return j.From == renewalMark && j.To < renewalMark }

// Renewals lists a run's in order of position.
func (c *Claim) Renewals() (renewals []Renewal) {
	for _, j := range c.Jumps {
		if j.isRenewal() {
			renewals = append(renewals, Renewal{j.To, time.Unix(int64(binary.BigEndian.Uint64(j.Prev[:])), 0)})
		}
	}
	return renewals
}

// uniteJumps keeps, of the renewals, the lowest of each of the latest times. Of the relistings it keeps the latest of each name,
// and of the tags the newest list.
func uniteJumps(a, b []Jump) []Jump {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Jump) int {
		if order := bytes.Compare(b.Prev[:], a.Prev[:]); order != 0 {
			return order
		}
		return a.compare(b)
	})
	var times []history.ChainHash
	names := make([]NameDigest, 0, 8)
	kept := all[:0]
	for _, j := range all {
		if j.isRenewal() {
			if n := len(times); n == mostRenewals || n > 0 && times[n-1] == j.Prev {
				continue
			}
			times = append(times, j.Prev)
		} else if j.isRelisting() {
			name := j.relisting().Dropped
			if len(names) == MostRelistings || slices.Contains(names, name) {
				continue
			}
			names = append(names, name)
		}
		kept = append(kept, j)
	}
	slices.SortFunc(kept, Jump.compare)
	return keepNewestTags(slices.Compact(kept))
}
