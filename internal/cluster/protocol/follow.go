package protocol

import (
	"context"
	"encoding/binary"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/field"
)

// Follow gives a sweeper the newest records of many rooms at once. Every record
// passes through its reply, so that is no CBOR, and is read in place. Numbers are
// varints, and text is a length and then bytes.
//
//	Version
//	for each room, until the node has sent enough:
//	  size     4 bytes, of the rest. It is 0 if the node isn't ready, or knows of other logs or of a change in their runs.
//	  ends     for each log, its newest run and how far the node holds that: epoch pos chain(16)
//	  loose    records that are in no block yet, then 0: 1+log pos twin, and if twin is 0 the content as text
//	  blocks   each as text
//
// A twin is the number, from 1, of an earlier content of the room. Times are arbitrary.
var Follow = wire.Method{ID: 29, Name: "follow", Roles: cluster.RoleReader, MaxRequest: maxBatchBytes, KeepsToPrefix: true}

// FollowRequest names all of a room's logs, in order of replica, but see LeaveOutRetired.
type FollowRequest struct {
	_    struct{} `cbor:",toarray"`
	Room string
	Logs []Bookmark
}

// Bookmark is the positions that are wanted of a log's newest run.
type Bookmark struct {
	_        struct{} `cbor:",toarray"`
	Replica  string
	Epoch    uint64 // as in source.Log
	From, To history.Pos
}

// HandleFollow has the server answer Follow.
func HandleFollow(server *wire.Server, answer func(context.Context, []FollowRequest, *FollowWriter) error) {
	server.HandleInto(Follow, func(ctx context.Context, from *wire.Session, body []byte) ([]byte, error) {
		var requests []FollowRequest
		if err := decode(requestDecoder, body, &requests); err != nil {
			return nil, err
		}
		if err := admit(from, trail.Read, RoomsOf(requests, func(r FollowRequest) string { return r.Room })); err != nil {
			return nil, err
		}
		w := &FollowWriter{Body: Follow.ReplyMemory()}
		w.Reset()
		err := answer(ctx, requests, w)
		return w.Body, err
	})
}

// FollowWriter makes a reply. Its methods are called in the order of the layout.
type FollowWriter struct {
	Body []byte
	room int // where the last one's rest begins
}

// Reset starts a reply.
func (w *FollowWriter) Reset() { w.Body = append(w.Body[:0], Version) }

// Room starts the next room, which has no answer unless Finish follows.
func (w *FollowWriter) Room() {
	w.Body = append(w.Body, 0, 0, 0, 0)
	w.room = len(w.Body)
}

// End adds how far the node holds the next log.
func (w *FollowWriter) End(epoch uint64, pos history.Pos, chain history.ChainHash) {
	w.Body = append(field.Uints(w.Body, epoch, uint64(pos)), chain[:]...)
}

// Loose adds a record that has a content or a twin.
func (w *FollowWriter) Loose(log int, pos history.Pos, twin int, content []byte) {
	if w.Body = field.Uints(w.Body, uint64(1+log), uint64(pos), uint64(twin)); twin == 0 {
		w.Body = field.Text(w.Body, content)
	}
}

// Finish adds the room's blocks.
func (w *FollowWriter) Finish(blocks ...[]byte) {
	w.Body = append(w.Body, 0)
	for _, b := range blocks {
		w.Body = field.Text(w.Body, b)
	}
	binary.LittleEndian.PutUint32(w.Body[w.room-4:], uint32(len(w.Body)-w.room))
}

// SplitFollowed returns each of so many rooms' parts of a reply, which is empty for one with no answer.
func SplitFollowed(body []byte, rooms int) ([]Followed, error) {
	if len(body) == 0 || body[0] != Version {
		return nil, ErrMalformed
	}
	parts, in := make([]Followed, rooms), field.NewReader(body[1:])
	for i := 0; i < rooms && len(in.Rest()) >= 4; i++ {
		parts[i].Reader = field.NewReader(in.Take(int(binary.LittleEndian.Uint32(in.Take(4)))))
	}
	if !in.Done() {
		return nil, ErrMalformed
	}
	return parts, nil
}

// Followed reads one room's part of a reply, in the order of the layout. What it returns aliases the reply.
type Followed struct{ field.Reader }

// End reads how far the node holds the next log.
func (f *Followed) End() (epoch uint64, _ history.Pos, _ history.ChainHash) {
	return f.Uint(), history.Pos(f.Uint()), f.Hash()
}

// Loose reads the next record that is in no block, if there is one.
func (f *Followed) Loose() (log uint64, pos history.Pos, twin uint64, content []byte, ok bool) {
	if log = f.Uint(); log == 0 {
		return 0, 0, 0, nil, false
	}
	if pos, twin = history.Pos(f.Uint()), f.Uint(); twin == 0 {
		content = f.Bytes()
	}
	return log - 1, pos, twin, content, !f.Failed()
}

// Block reads the next block, if there is one.
func (f *Followed) Block() (encoded []byte, ok bool) {
	if len(f.Rest()) == 0 {
		return nil, false
	}
	return f.Bytes(), !f.Failed()
}
