package protocol

import (
	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/format/source"
)

// MarkBatch is Mark for many small entries. It answers for the first keys, in order: as many as fit in a reply.
var MarkBatch = method[MarkBatchRequest, []source.Mark](36, "mark batch", readers, maxBatchBytes).About(trail.Read, MarkBatchRequest.rooms)

// MarkBatchRequest names at most MaxBatch of a room's entries.
type MarkBatchRequest struct {
	Room string
	Keys []string
}

func (r MarkBatchRequest) rooms() []string { return []string{r.Room} }
