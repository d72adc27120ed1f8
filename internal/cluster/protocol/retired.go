package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// A log is retired once all its runs have closed, and the nodes agree on what they hold of it. Where replicas are named
// after their pods, each deploy adds some. A reader that has heard of them asks only whether they are as they were.

// EarlyRetirementLevel is the level from which nodes take a log for retired while it still has records.
const EarlyRetirementLevel cluster.Level = 4

// Retired stands for all of a room's logs but some.
type Retired struct {
	_      struct{} `cbor:",toarray"`
	Except []string // in order
	// Digests are the sums of DigestRun and DigestExtent over the others' runs, as any node has held those. A spare has only their claims.
	Digests []uint64
}

// DigestRun covers all of a run but its records. The claim is as EncodeClaim gives it.
func DigestRun(replica string, epoch uint64, claim []byte, expired history.Pos) uint64 {
	return xxh3.HashSeed(claim, xxh3.HashStringSeed(replica, epoch)+uint64(expired))
}

// DigestExtent covers some of the records of a run, given its DigestRun. The chain hash stands for all that they hold.
func DigestExtent(run uint64, from, to history.Pos, gap uint64, chain history.ChainHash) uint64 {
	var place [24]byte
	binary.LittleEndian.PutUint64(place[0:], uint64(from))
	binary.LittleEndian.PutUint64(place[8:], uint64(to))
	binary.LittleEndian.PutUint64(place[16:], gap)
	return xxh3.HashSeed(chain[:], xxh3.HashSeed(place[:], run))
}

// LeaveOutRetired says that the request names all logs but the retired. Their digests go last, as bookmarks with no replica.
func (r *FollowRequest) LeaveOutRetired(digests []uint64) {
	for _, digest := range digests {
		r.Logs = append(r.Logs, Bookmark{Epoch: digest})
	}
}

// TakeRetired undoes LeaveOutRetired. It returns nil if the request names all logs.
func (r *FollowRequest) TakeRetired() *Retired {
	if len(r.Logs) == 0 || r.Logs[len(r.Logs)-1].Replica != "" {
		return nil
	}
	retired, named := new(Retired), r.Logs[:0]
	for _, mark := range r.Logs {
		if mark.Replica == "" {
			retired.Digests = append(retired.Digests, mark.Epoch)
		} else {
			retired.Except, named = append(retired.Except, mark.Replica), append(named, mark)
		}
	}
	r.Logs = named
	return retired
}
