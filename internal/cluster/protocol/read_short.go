package protocol

import (
	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
)

// ReadShortLevel is the level from which every node knows ReadShort.
const ReadShortLevel cluster.Level = 4

// ReadShort is Read for a caller that spells short blocks out itself. If that fails, it asks again with Read.
var ReadShort = method[[]Part, ReadReply](92, "read short", readers, maxBatchBytes).About(trail.Read, roomsOfParts)
