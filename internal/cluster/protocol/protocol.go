// Package protocol defines what recorders, debuggers and capture nodes say to
// each other, and the rules that make the answers true. There is no leader and
// no consensus: every fact is written once, by one writer, and copies merge.
//
// # Where facts lie
//
// A room's Candidates are its homes and the next two nodes in its order.
// A fact is saved once candidates in two domains have fsynced it (one, on a
// cluster of one node). A domain is a zone where the homes lie in three, and
// otherwise a node. A reader hears from the candidates of all domains but one, so
// it meets every saved fact, and never waits for one faulty node or zone. At level 0
// one zone may save alone, so there it hears from all candidates but one.
//
// # Runs
//
// A run is one opening of a log by one recorder. Each has an epoch that no other
// has, so an epoch and a position name one record for ever. Nodes take whatever
// any run sends, and package succession works out what the runs make together.
//
// # A recorder's rules
//
//  1. Pick a random Session when starting.
//  2. Open each log with EpochAt(now), by the nodes' clocks if most of them prove
//     the host's wrong. Any node coordinates the call: ask the
//     room's first home, and the next one too if it is slow or fails. Repeating
//     a call is harmless. If the answer is Later, try NextEpoch(Later), or ask
//     as Overtaken if that run began while this one was on its way.
//  3. Declare the run's Base and After, and whether it is Numbered, before
//     appending. A run has one Base for ever.
//  4. Saved positions that are given again go to Compare, not Append.
//  5. Append each pack to the room's homes, or in a backlog to two of them, and to
//     further candidates while fewer than two homes answer. Send a node a span
//     only if each earlier record of the run is saved, or that node has
//     acknowledged it. So a hole on a node is always of saved records, which
//     repair fills in. Repeats are harmless, and need not be cut alike. From ShortLevel on
//     a span may be short. If it is Unfounded on a node that is needed to save it, send
//     that node the span whole, and let no later record rest on it or an earlier one.
//  6. An answer whose Map is newer than the one that chose the nodes counts for
//     nothing. The new map has arrived with it: send again. Nor does one
//     count once another answer has named a later incarnation of its node.
//  7. A run that counts its positions, and was given a record after the moment
//     from which a node calls it Succeeded, declares that it is Rivalled. It goes on saving.
//  8. To close a log, wait until its records are saved and Declare its End and how long it Lasted.
//     Declare an End without Closed for records that were lost at the tail.
//  9. Keep one Vouch call open to every node. When it returns a token, wait
//     until all that was accepted before that moment is saved or declared lost,
//     and echo the token in the next call. The token holds the node's own time
//     of issue, so no clocks are compared, and an idle log costs nothing. If
//     some logs are slow, echo it with their partitions as Behind, and again
//     when they have caught up.
//
// In the usual case a run with automatic positions does 2, 3 and 8 with no coordinator: see Rider.
//
// What a dead recorder left in its spool is sent under its own epochs, after an
// Open that finds how far each run has got. No session vouches for it.
//
// # A node's rules
//
//  1. Acknowledge only what is fsynced, and read the map's version and the
//     Incarnations afterwards. After a start, first hear from a peer.
//  2. Refuse a span only if it contradicts what is held of its own run. Take a short
//     one only if all that it rests on is soundly held and unexpired: else it is Unfounded.
//  3. Open saves its claim on half of the homes or more, and sees to it that the Tail is
//     in two domains. The claim names the runs that are Spent.
//  4. After a start, call a partition Ready only once its peers' copies have
//     been fetched; after a change of map, call it Settled only then. After the
//     loss of data, tell every node of a new incarnation and then copy from it,
//     all under one map.
//  5. Drop a copy only on receipts from all its homes under the same map.
//  6. A recorder of level 0 counts nodes. From level 1 of the map on, acknowledge its
//     span as the first candidate in one's domain, or else once another domain has it.
//
// # Encoding
//
// A call is a method's number and a body. A body is Version and then the
// message in CBOR, except that Append's is a bare pack, with its own version,
// and that the replies to Follow and Copy have layouts of their own.
package protocol

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// Version leads every message.
const Version = 1

// Candidates returns the nodes on which a partition's facts may be saved.
func Candidates(m *cluster.Map, p cluster.Partition) []cluster.Node {
	order := m.Order(p)
	return order[:min(len(order)-m.Count(cluster.Leaving), m.HomeCount()+2)]
}

// Method is a call with the types of its request and its reply.
type Method[Request, Reply any] struct {
	wire.Method
	guard Guard[Request, Reply] // or nil
}

func method[Request, Reply any](id uint8, name string, roles cluster.Role, maxRequest int) Method[Request, Reply] {
	return Method[Request, Reply]{Method: wire.Method{ID: id, Name: name, Roles: roles, MaxRequest: maxRequest}}
}

// Call makes the call.
func (m Method[Request, Reply]) Call(ctx context.Context, node *wire.Peer, request Request) (reply Reply, err error) {
	body, err := node.Call(ctx, m.Method, Encode(request))
	if err == nil {
		err = Decode(body, &reply)
	}
	return reply, err
}

// Handle has the server answer the method.
func (m Method[Request, Reply]) Handle(server *wire.Server, answer func(context.Context, *wire.Session, Request) (Reply, error)) {
	server.HandleInto(m.Method, func(ctx context.Context, from *wire.Session, body []byte) ([]byte, error) {
		var request Request
		if err := decode(requestDecoder, body, &request); err != nil {
			return nil, err
		}
		reply, err := m.pass(from, request, func(request Request) (Reply, error) { return answer(ctx, from, request) })
		if err != nil {
			return nil, err
		}
		if borrower, borrows := any(&reply).(interface{ release() }); borrows {
			defer borrower.release()
		}
		return appendEncoded(m.ReplyMemory(), reply), nil
	})
}

// pass takes a call through the method's guard.
func (m Method[Request, Reply]) pass(from *wire.Session, request Request, answer func(Request) (Reply, error)) (Reply, error) {
	if m.guard == nil {
		return answer(request)
	}
	return m.guard(from, request, answer)
}

// None is a request or a reply that says nothing.
type None struct{}

// ErrMalformed reports bytes that are not a message of this Version.
var ErrMalformed = errors.New("malformed message")

// A decoder checks lengths against the bytes at hand before it allocates, and
// the transport bounds those. A node takes only short lists, since an item of
// one byte can take a hundred in memory.
var (
	decoder        = newDecoder(1 << 22)
	requestDecoder = newDecoder(2 * MaxDigests)
)

func newDecoder(maxItems int) cbor.DecMode {
	mode, err := cbor.DecOptions{MaxArrayElements: maxItems, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// Encode returns a message's bytes.
func Encode(message any) []byte { return appendEncoded(nil, message) }

func appendEncoded(b []byte, message any) []byte {
	body := bytes.NewBuffer(b)
	body.WriteByte(Version)
	if err := cbor.MarshalToBuffer(message, body); err != nil {
		panic(fmt.Sprintf("protocol: %T is not a message: %v", message, err))
	}
	return body.Bytes()
}

// Decode reads what Encode wrote. The message doesn't alias body.
func Decode(body []byte, message any) error { return decode(decoder, body, message) }

func decode(decoder cbor.DecMode, body []byte, message any) error {
	if len(body) == 0 || body[0] != Version {
		return fmt.Errorf("%w: not of version %d", ErrMalformed, Version)
	}
	if err := decoder.Unmarshal(body[1:], message); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
