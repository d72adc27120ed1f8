package protocol

import (
	"example.com/splitpoint/internal/base/trail"
)

// The reads that a node answers only when questions and capture leave it time.
var (
	// ReadBulk is Read with shorter replies, so that a dropped connection loses little.
	ReadBulk = method[[]Part, ReadReply](30, "read in bulk", readers, maxBatchBytes).About(trail.Read, roomsOfParts)
	// Size asks how many bytes a room's records take on the node.
	Size = method[string, int64](31, "size", readers, 0).About(Unlogged, func(room string) []string { return []string{room} })
)
