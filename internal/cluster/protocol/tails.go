package protocol

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// Tails asks where each of at most MaxBatch runs stood at the end of a part. It spares the coordinator of an Open a
// Checkpoint and a Read for each log. Those remain the way to a tail that a node can't tell.
var Tails = method[[]Part, []Tail](32, "tails", cluster.RoleNode, maxBatchBytes).About(Unlogged, roomsOfParts)

// Tail is what one node's records of one run come to. It is zero if the node can't tell.
type Tail struct {
	_ struct{} `cbor:",toarray"`
	// Since is the position of the checkpoint that it rests on, or zero if it rests on all records from position 1.
	Since history.Pos
	At    history.Checkpoint // with no chain
}
