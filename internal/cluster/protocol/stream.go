package protocol

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// StreamLevel is the level from which nodes answer Stream.
const StreamLevel cluster.Level = 3

// Stream gives a sweeper the blocks that a node has just filed, in that order.
// While anyone calls it, the node makes the share's blocks sooner: see StreamPage.Within.
var Stream = method[StreamRequest, StreamPage](78, "stream", cluster.RoleSweeper, 0).Guarded(guardStream)

// StreamRequest asks for the next page.
type StreamRequest struct {
	Share Share
	After Cursor
	// Back is the age of the oldest block that is wanted if the node can't go on from After, as when that is zero.
	Back time.Duration
	// Had is for a reader that goes back because its share has grown. Its blocks up to HadThrough are left out.
	Had        Share
	HadThrough Cursor
}

// StreamPage is some new blocks.
type StreamPage struct {
	Blocks []StreamBlock
	Next   Cursor
	// Continues says that no block of the share has been left out since the request's cursor.
	Continues bool
	// Behind is the age of the next block, or zero if there is none yet.
	Behind time.Duration
	// Within is how long a record may take to be in a block, on a node that keeps up.
	Within time.Duration
	// Release, if a node sets it, is called once the page has been encoded.
	Release func() `cbor:"-"`
}

func (p StreamPage) release() {
	if p.Release != nil {
		p.Release()
	}
}

// StreamBlock is a new block, with its room's logs as the node has them now.
type StreamBlock struct {
	_      struct{} `cbor:",toarray"`
	Room   string
	Data   []byte
	Age    time.Duration
	Logs   int             // with or without records
	Others int             // of those, the ones with records, and none in the block
	Closed []history.Place // the ends of those in the block that are closed
}

func guardStream(from *wire.Session, request StreamRequest, answer func(StreamRequest) (StreamPage, error)) (StreamPage, error) {
	page, err := answer(request)
	if err != nil {
		return StreamPage{}, err
	}
	room := func(b StreamBlock) string { return b.Room }
	page.Blocks = Within(from.Prefix, page.Blocks, room)
	return page, admit(from, trail.Read, RoomsOf(page.Blocks, room))
}
