// Package protocol defines what recorders, debuggers and capture nodes say to
// each other, and the rules that make the answers true. There is no leader and
// no consensus: every fact is written once, by one writer, and copies merge.
//
// # Where facts lie
//
// A room's candidates are the first Copies+2 nodes in its order, and its homes
// the first Copies. A fact is saved once two candidates have fsynced it (one,
// on a cluster that keeps one copy). A reader hears from all candidates but
// one, so it meets every saved fact, and never waits for one faulty node.
//
// # Runs
//
// A log is written in runs. Each has an epoch that no other writer has, so a
// position within a run names one record for ever. A run starts from a Base in
// an earlier run, and supersedes whatever that run holds beyond it.
//
// # A recorder's rules
//
//  1. Pick a random Session when starting.
//  2. Open each log with NextEpoch(0). Any node coordinates the call: ask the
//     room's first home, and the next one too if it is slow or fails. Repeating
//     a call is harmless. If the answer is Later, try NextEpoch(Later).
//  3. If the Tail is not empty, Declare it as the run's Base before appending,
//     and before reporting any position as saved. A run has one Base for ever.
//  4. Positions up to the Base that are given again go to Compare, not Append.
//  5. Append each pack to the room's homes, and to further candidates while
//     fewer than two homes answer. Send a node a span only if each earlier
//     record of the run is saved, or that node has acknowledged it. So a hole
//     on a node is always of saved records, which repair fills in. Repeats are
//     harmless, and need not be cut alike.
//  6. An answer whose Map is newer than the one that chose the nodes counts for
//     nothing: fetch the map from that node with Exchange, and send again.
//  7. A span refused as Fenced ends the run: another writer has the log.
//  8. To close a log, wait until its records are saved and Declare its End.
//     Declare an End without Closed for records that were lost at the tail.
//  9. Keep one Vouch call open to every node. When it returns a token, wait
//     until all that was accepted before that moment is saved or declared lost,
//     and echo the token in the next call. The token holds the node's own time
//     of issue, so no clocks are compared, and an idle log costs nothing.
//
// What a dead recorder left in its spool may be appended and declared under
// its old epochs, with no Open and no vouch.
//
// # A node's rules
//
//  1. Acknowledge only what is fsynced, and read the map's version afterwards.
//  2. Once a run is claimed, refuse spans of earlier runs from recorders.
//  3. Open fences all candidates but one, so that the old writer can save
//     nothing more, and sees to it that the Tail is on two nodes.
//  4. After a start, call a partition Ready only once its peers' copies have
//     been fetched; after a change of map, call it Settled only then.
//  5. Drop a copy only on receipts from all its homes under the same map.
//
// # Encoding
//
// A call is a method's number and a body. A body is Version and then the
// message in CBOR, except that Append's is a bare pack, with its own version.
package protocol

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// Version leads every message.
const Version = 1

// Kind numbers a method.
type Kind = uint8

// Method is a call with the types of its request and its reply.
type Method[Request, Reply any] struct{ Kind Kind }

// The methods for recorders. Exchange is for everyone.
var (
	Exchange = Method[MapOffer, MapOffer]{1}
	Open     = Method[OpenRequest, OpenReply]{2}
	Declare  = Method[DeclareRequest, DeclareReply]{3}
	Compare  = Method[CompareRequest, CompareReply]{4}
	Vouch    = Method[VouchRequest, VouchReply]{5}
)

// AppendKind is the method whose request is a pack, and whose reply is an AppendReply.
const AppendKind Kind = 6

// Caller is a connection to one node.
type Caller interface {
	Call(ctx context.Context, kind Kind, body []byte) ([]byte, error)
}

// Call makes the call.
func (m Method[Request, Reply]) Call(ctx context.Context, node Caller, request Request) (Reply, error) {
	return call[Reply](ctx, node, m.Kind, Encode(request))
}

// Append sends a pack, and returns once the node has fsynced it.
func Append(ctx context.Context, node Caller, pack []byte) (AppendReply, error) {
	return call[AppendReply](ctx, node, AppendKind, pack)
}

func call[Reply any](ctx context.Context, node Caller, kind Kind, body []byte) (reply Reply, err error) {
	if body, err = node.Call(ctx, kind, body); err == nil {
		err = Decode(body, &reply)
	}
	return reply, err
}

// ErrMalformed reports bytes that are not a message of this Version.
var ErrMalformed = errors.New("malformed message")

// The decoder checks lengths against the bytes at hand before it allocates,
// and the transport bounds those. The options are constant and valid.
var decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Encode returns a message's bytes.
func Encode(message any) []byte {
	body, err := cbor.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("protocol: %T is not a message: %v", message, err))
	}
	return append([]byte{Version}, body...)
}

// Decode reads what Encode wrote. The message doesn't alias body.
func Decode(body []byte, message any) error {
	if len(body) == 0 || body[0] != Version {
		return fmt.Errorf("%w: not of version %d", ErrMalformed, Version)
	}
	if err := decoder.Unmarshal(body[1:], message); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// MapOffer carries a cluster map. The receiver adopts a newer one if the
// sender may change the cluster, and answers with its own if that is newer.
type MapOffer struct {
	Version uint64
	Map     []byte // empty to only ask, and in a reply that has nothing newer
}
