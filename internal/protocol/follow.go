package protocol

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// Follow gives a sweeper the newest records of many rooms at once.
var Follow = method[[]FollowRequest, []FollowReply](29, "follow", cluster.RoleReader, maxBatchBytes)

// FollowRequest names all of a room's logs, in order of replica.
type FollowRequest struct {
	_    struct{} `cbor:",toarray"`
	Room string
	Logs []Bookmark
}

// Bookmark is the positions that are wanted of a log's newest run.
type Bookmark struct {
	_        struct{} `cbor:",toarray"`
	Replica  string
	Epoch    uint64
	From, To history.Pos
}

// FollowReply answers for one room. It is empty if the node isn't ready, knows
// of other logs or newer runs, or has too much to send.
type FollowReply struct {
	_      struct{} `cbor:",toarray"`
	Ends   []End    // for each log
	Blocks [][]byte // the records that are in blocks already
	Loose  []Loose  // and the others
}

// End is how far a node holds a run.
type End struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Chain history.ChainHash
}

// Loose is consecutive records of one log, as they arrived: each one's content
// after its length. Making a block of them would cost more than all the rest.
type Loose struct {
	_        struct{} `cbor:",toarray"`
	Log      uint     // its place in the request
	From     history.Pos
	Contents []byte
}
