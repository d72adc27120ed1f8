package protocol

import (
	"encoding/binary"
	"fmt"

	"example.com/splitpoint/internal/cluster"
)

// A run with automatic positions needs no coordinator in the usual case, where all of its log's
// earlier runs have closed. Its recorder asks the room's homes itself, in the packs that it sends anyway:
//
//	Look     each home says where the run would go on from, and digests the runs that it knows
//	Enter    the recorder claims the run with that Base, and each home digests the other runs again
//	Tell     it declares what Declare would, such as the close
//
// An errand is tried once. Whatever isn't done by then is left to Open and Declare. The rules:
//
//  1. Look and Enter count only on most of the homes, in two domains, each Ready and Settled under the recorder's map, and
//     all with one digest. Any claim is on half of the homes or more, so no run is unknown to them.
//     Claims go to the spares too, and those that lack an Enter must be too few to save a late tail unawares.
//  2. Only the recorder chooses a Base, and keeps it once it has sent it. A home refuses to Enter an epoch that it knows.
//  3. No record is sent before its run's Base is saved, and no close before its records are.
//  4. A rider's claim is checked, saved and acknowledged as any other is.

// RiderLevel is that of the nodes which take riders.
const RiderLevel cluster.Level = 3

// MaxRiders is the most in one call.
const MaxRiders = 512

// Errand is what a Rider asks of a home.
type Errand uint8

// The errands, in the order of a run's life.
const (
	Look Errand = iota + 1
	Enter
	Tell
)

// Rider is one log's errand. No claim has more than FewMembersBytes of members.
// That of a Look has only its epoch, and a Restored of 1 for Opening.Restores.
type Rider struct {
	_        struct{} `cbor:",toarray"`
	Errand   Errand
	LogClaim LogClaim
}

// RidersReply answers an Append that has riders.
type RidersReply struct {
	_            struct{} `cbor:",toarray"`
	Map          uint64   // the version of the node's map
	Incarnations Incarnations
	Riders       []RiderReply // in order; or none, if the node has failed them all
	Pack         []byte       // the encoded AppendReply, if there was a pack
}

// RiderReply is one node's answer to one rider.
type RiderReply struct {
	_ struct{} `cbor:",toarray"`
	// Saved says that the rider's claim is, on this node.
	Saved bool
	// Done says that the errand is, as far as this node goes.
	Done bool
	// Unended says of a Look that it isn't, since an earlier run has yet to close.
	Unended bool
	// Others digests the log's other runs, for Look and Enter. Of a long log, Look takes only those Since an epoch, which Enter's claim gives back.
	Others, Since uint64
	// Opened is Look's, unless the log is new.
	Opened *Opened
}

// ridersMark leads a request with riders, where a pack has its version. The length of the encoded riders follows, then they, and then any pack.
const ridersMark = 0x7f

// WithRiders returns Append's request for some riders and a pack, which may be empty.
func WithRiders(riders []Rider, pack []byte) []byte {
	encoded := Encode(riders)
	body := append(make([]byte, 0, 1+binary.MaxVarintLen32+len(encoded)+len(pack)), ridersMark)
	return append(append(binary.AppendUvarint(body, uint64(len(encoded))), encoded...), pack...)
}

// HasRiders reports whether Append's request is from WithRiders.
func HasRiders(body []byte) bool { return len(body) > 0 && body[0] == ridersMark }

// SplitRiders undoes WithRiders, for a request that HasRiders. Only the pack aliases that.
func SplitRiders(body []byte) (riders []Rider, pack []byte, _ error) {
	length, n := binary.Uvarint(body[1:])
	if n <= 0 || length > uint64(len(body)-1-n) {
		return nil, nil, fmt.Errorf("%w: the riders are cut short", ErrMalformed)
	}
	rest := body[1+n:]
	if err := decode(ridersDecoder, rest[:length], &riders); err != nil {
		return nil, nil, err
	}
	for i := range riders {
		if r := &riders[i]; r.Errand < Look || r.Errand > Tell || !r.LogClaim.IsPlain() {
			return nil, nil, fmt.Errorf("%w: a rider is out of range", ErrMalformed)
		}
	}
	return riders, rest[length:], nil
}

var ridersDecoder = newDecoder(MaxRiders)

// IsPlain reports whether no node will turn a claim down, and it is small. It may then share a call with other callers' claims, or with a pack.
func (c *LogClaim) IsPlain() bool {
	return c.Check() == nil && c.Claim.Members.Bytes() <= FewMembersBytes && len(c.Claim.Jumps) <= fewJumps
}

const fewJumps = 16
