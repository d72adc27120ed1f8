package node

import (
	"context"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// markBatchBytes is the size from which a reply takes no more marks.
const markBatchBytes = 4 << 20

func (n *Node) markBatch(_ context.Context, _ *wire.Session, request protocol.MarkBatchRequest) (marks []source.Mark, _ error) {
	if err := calls.CheckBatch(len(request.Keys), protocol.MaxBatch); err != nil {
		return nil, err
	}
	for size := 0; len(marks) < len(request.Keys) && size < markBatchBytes; {
		mark, err := n.store.Mark(request.Room, request.Keys[len(marks)])
		if err != nil {
			return nil, err
		}
		marks, size = append(marks, mark), size+len(mark.Value)
	}
	return marks, nil
}
