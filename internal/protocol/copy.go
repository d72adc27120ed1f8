package protocol

import (
	"context"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/wire"
)

// Copy is Read for a peer. A whole disk may pass through its replies, so they
// are no CBOR, and are read in place:
//
//	Version
//	for each block, room after room: its age in nanoseconds, and its length, as varints; and then the block
var Copy = wire.Method{ID: 48, Name: "copy", Roles: cluster.RoleNode, MaxRequest: maxBatchBytes}

// CopyRequest asks for blocks that cover the first of some parts, as many as the peer has time for.
type CopyRequest struct {
	Parts []Part
	// Urgent says that a recorder waits for them. Otherwise they give way to capture.
	Urgent bool
}

// HandleCopy has the server answer Copy. Answer adds blocks to a reply with AppendCopied.
func HandleCopy(server *wire.Server, answer func(ctx context.Context, request CopyRequest, reply []byte) ([]byte, error)) {
	server.Handle(Copy, func(ctx context.Context, _ *wire.Session, body []byte) ([]byte, error) {
		var request CopyRequest
		if err := decode(requestDecoder, body, &request); err != nil {
			return nil, err
		}
		return answer(ctx, request, []byte{Version})
	})
}

// Copied is a block, with the time since its records arrived, so that a copy expires with them.
type Copied struct {
	Age   time.Duration
	Block []byte
}

// AppendCopied adds a block to a reply.
func AppendCopied(reply []byte, c Copied) []byte {
	return field.Text(field.Uints(reply, uint64(max(c.Age, 0))), c.Block)
}

// SplitCopied returns a reply's blocks, which alias it.
func SplitCopied(reply []byte) (blocks []Copied, err error) {
	if len(reply) == 0 || reply[0] != Version {
		return nil, ErrMalformed
	}
	for in := field.NewReader(reply[1:]); !in.Done(); {
		c := Copied{Age: time.Duration(in.Uint()), Block: in.Bytes()}
		if in.Failed() || c.Age < 0 || len(c.Block) == 0 {
			return nil, ErrMalformed
		}
		blocks = append(blocks, c)
	}
	return blocks, nil
}
