// Package wire carries calls between a cluster's programs, over mutual TLS 1.3.
//
// A [Client] has a [Peer] for each node, and each Peer one connection that all
// its calls share. A [Server] answers them. Bodies are bytes:
// their formats belong to the packages that define the methods.
//
//   - Requests reach the server in the order of the calls. Replies come in any
//     order: a large one is cut into parts, which others pass.
//   - Nothing is sent twice. When a connection fails its calls fail with
//     [ErrUnreachable], and may or may not have taken effect.
//   - No message arrives before the cluster map that its sender had. That is
//     how maps spread.
//   - Nothing is taken from a node whose program doesn't know the map's [cluster.Level].
//
// The protocol's version is its ALPN name, "splitpoint/3". Each end sends frames:
//
//	| kind: 1 | method or error code: 1 | call: 4 | length: 4 | body: length |
//
// Integers are big-endian. The frame kinds below say what each body holds.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/splitpoint/internal/cluster"
)

const protocolName = "splitpoint/3"

// Limits on a message's body.
const (
	DefaultMaxRequest = 1 << 20
	MaxMessage        = 256 << 20
)

// Method is a kind of call.
type Method struct {
	// ID is unique among the methods. Package protocol
	// has 1 to 199, package sweep 200 to 239, and package membership the rest.
	ID         uint8
	Name       string
	Roles      cluster.Role // a caller needs one of these
	MaxRequest int          // bytes, at most MaxMessage; zero means DefaultMaxRequest
	// KeepsToPrefix says that the server checks every room of a call against the caller's prefix. If not, no caller may have one.
	KeepsToPrefix bool
}

func (m Method) checkSize(size int) error {
	limit := min(m.MaxRequest, MaxMessage)
	if limit == 0 {
		limit = DefaultMaxRequest
	}
	if size > limit {
		return fmt.Errorf("%w: %s takes %d bytes, not %d", ErrTooLarge, m.Name, limit, size)
	}
	return nil
}

func (m Method) checkCaller(caller cluster.Identity) error {
	if caller.Role&m.Roles == 0 {
		return fmt.Errorf("%w: %s needs a credential with one of the roles [%s], and this one has [%s]", ErrDenied, m.Name, m.Roles, caller.Role)
	}
	if caller.Prefix != "" && !m.KeepsToPrefix {
		return fmt.Errorf("%w: %s needs a credential for all rooms", ErrDenied, m.Name)
	}
	return nil
}

// Error is a failure that keeps its identity across a connection: errors.Is
// compares codes. Other packages define theirs from FirstUserCode up.
type Error struct {
	Code    uint8
	Message string
}

// FirstUserCode is the lowest Error.Code that this package doesn't use.
const FirstUserCode = 16

// The ways in which any call can fail.
var (
	ErrFailed        = &Error{1, "call failed"} // the handler returned an error with no code
	ErrDenied        = &Error{2, "permission denied"}
	ErrTooLarge      = &Error{3, "message too large"}
	ErrBusy          = &Error{4, "too much is waiting on the connection"}
	ErrUnknownMethod = &Error{5, "unknown method"}

	// ErrUnreachable has no code, so that a node's trouble in reaching another
	// doesn't pass for the caller's.
	ErrUnreachable = errors.New("unreachable")
	// ErrHungUp is the ErrUnreachable of a working connection that was closed or reset. The node may be back already.
	ErrHungUp = fmt.Errorf("%w", ErrUnreachable)
)

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an Error with e's code.
func (e *Error) Is(target error) bool {
	t, ok := target.(*Error)
	return ok && t.Code == e.Code
}

type frameKind uint8

const (
	frameHeartbeat frameKind = iota + 1 // empty; if it is the first frame, its code is the sender's level
	frameMap                            // a signed cluster map
	frameRequest                        // a whole request
	frameCancel                         // empty: the caller no longer waits
	frameReply                          // a whole reply
	frameLongReply                      // 4 bytes: the length of a reply that follows in parts
	framePart                           // the next bytes of a long reply
	frameError                          // an error's text
	frameExpired                        // empty, and the last: the receiver's credential has expired
)

const (
	headerLen   = 10
	maxErrorLen = 4 << 10
	partLen     = 128 << 10
)

var errMalformed = errors.New("malformed frame")

type header struct {
	kind   frameKind
	code   uint8
	call   uint32
	length int
}

func parseHeader(b *[headerLen]byte) (header, error) {
	length := binary.BigEndian.Uint32(b[6:])
	if length > MaxMessage {
		return header{}, fmt.Errorf("%w: %d bytes long", errMalformed, length)
	}
	return header{frameKind(b[0]), b[1], binary.BigEndian.Uint32(b[2:]), int(length)}, nil
}

func (h header) unexpected() error {
	return fmt.Errorf("%w: kind %d with %d bytes", errMalformed, h.kind, h.length)
}

func appendFrame(b []byte, kind frameKind, code uint8, call uint32, body []byte) []byte {
	b = append(b, byte(kind), code)
	b = binary.BigEndian.AppendUint32(b, call)
	b = binary.BigEndian.AppendUint32(b, uint32(len(body)))
	return append(b, body...)
}
