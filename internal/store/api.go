// Package store is one capture node's storage.
package store

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/disk"
	"example.com/splitpoint/internal/source"
)

// Options configure a store. Only Dir is required.
type Options struct {
	Dir       string
	FS        disk.FS          // default disk.OS()
	Now       func() time.Time // the wall clock, which only retention reads
	Retention time.Duration    // by time of arrival; default seven days
	Memory    int64            // for records not yet in blocks; default 1 GB
	Logger    *slog.Logger
	// MergeClaims joins two values of one run's claim. It must be commutative and
	// idempotent, and change neither argument. Old is nil for the first.
	MergeClaims func(old, update []byte) []byte
}

// Room is what a node durably holds of a room.
type Room struct{ Logs []Log } // in order of replica; none if the room is unknown

// Log is what a node holds of one replica.
type Log struct {
	Replica string
	Runs    []Run // in order of epoch
}

// Run is what a node holds of one writer's turn at a log.
type Run struct {
	Epoch uint64
	Claim []byte // nil if only records have arrived
	// Expired is the last position past retention. Checkpoint has an answer at it,
	// and at each expired position after which a later run held here begins.
	Expired history.Pos
	Extents []Extent  // in order, after Expired; neighbours are parted by a hole or a gap
	Damaged []Stretch // in order: parts of Extents whose bytes are lost, until Import mends them
}

// Stretch is an inclusive range of positions.
type Stretch struct{ From, To history.Pos }

// Extent is records at consecutive positions.
type Extent struct {
	From, To    history.Pos
	Gap         uint64            // positions just before From that were declared lost
	Prev, Chain history.ChainHash // before From, and after To
	Time        int64             // of the record at To
	Restores    []history.Pos
}

// RunID names a run.
type RunID struct {
	Room, Replica string
	Epoch         uint64
}

// Claim is an update to what is said of a run. The store doesn't look inside Value, which is never empty.
type Claim struct {
	RunID
	Value []byte
}

// Refusal says that one run of a pack was not taken.
type Refusal struct {
	Index int
	Err   error // ErrFenced or ErrConflict
}

// Block is an encoded block, with the time from which its retention counts.
type Block struct {
	Data    []byte
	Arrived time.Time // zero means now
}

// Errors of a store.
var (
	ErrFenced   = errors.New("a later run has claimed the log")
	ErrConflict = errors.New("the records contradict those held")
	ErrFull     = errors.New("the disk is full")
	ErrFailed   = errors.New("the store takes no more writes")
)

// Stats are a store's counters since it was opened, and its gauges.
type Stats struct {
	Records, Blocks, DamagedBlocks              int64
	WALBytes, BlockBytes, IndexBytes, HeldBytes int64 // on disk, and in memory
}

// Store is safe for concurrent use.
type Store struct{}

var errPending = errors.ErrUnsupported

// Open recovers or creates a store.
func Open(options Options) (*Store, error) { return nil, errPending }

// Close stops the store.
func (s *Store) Close() error { return nil }

// Err returns why the store takes no writes, or nil.
func (s *Store) Err() error { return nil }

// Stats returns the counters.
func (s *Store) Stats() Stats { return Stats{} }

// Commits grows with each durable write, across restarts.
func (s *Store) Commits() uint64 { return 0 }

// Append stores a pack, and returns once it is durable and readable. It waits while memory is full.
func (s *Store) Append(ctx context.Context, pack []byte) ([]Refusal, error) { return nil, errPending }

// Claim durably merges claims, and fences lower epochs.
func (s *Store) Claim(claims []Claim) error { return errPending }

// Import durably stores peers' blocks as they are, of any rooms. It ignores fences and mends damage.
func (s *Store) Import(blocks []Block) error { return errPending }

// Expire adopts a peer's word that a run has expired up to a checkpoint.
func (s *Store) Expire(run RunID, at history.Checkpoint) error { return errPending }

// Drop forgets a room.
func (s *Store) Drop(room string) error { return errPending }

// Flush puts everything appended so far into blocks, and frees the write-ahead log.
func (s *Store) Flush(ctx context.Context) error { return errPending }

// Room returns what is held of a room.
func (s *Store) Room(room string) (Room, error) { return Room{}, errPending }

// Rooms lists the rooms from the given name on, in order.
func (s *Store) Rooms(from string) iter.Seq2[string, error] { return nil }

// Cursor is a place in the feed of changes. The zero Cursor is before anything.
type Cursor struct{ Life, Serial uint64 }

// Changed lists the rooms changed since a cursor. If complete is false the cursor was too old, and any room may have.
func (s *Store) Changed(since Cursor) (rooms []string, next Cursor, complete bool) { return }

// Want asks for a range of one run.
type Want struct {
	Replica  string
	Epoch    uint64
	From, To history.Pos
}

// Read returns blocks, each once, that hold whatever is held of the wants. They may hold other
// replicas and epochs too. It stops after passing maxBytes; check their headers for what they cover.
func (s *Store) Read(room string, wants []Want, maxBytes int) ([]Block, error) {
	return nil, errPending
}

// Checkpoint returns the run's last checkpoint at or before pos, with nothing
// missing between them, or the zero Checkpoint if there is none here.
func (s *Store) Checkpoint(run RunID, pos history.Pos) (history.Checkpoint, error) {
	return history.Checkpoint{}, errPending
}

// SeekTime returns the run's first held position in from..to whose time is t or later, or zero.
func (s *Store) SeekTime(run RunID, from, to history.Pos, t time.Time) (history.Pos, error) {
	return 0, errPending
}

// Mark returns a mark, or the zero Mark.
func (s *Store) Mark(room, key string) (source.Mark, error) { return source.Mark{}, errPending }

// Marks lists a room's marks.
func (s *Store) Marks(room string) iter.Seq2[source.Mark, error] { return nil }

// PutMarks stores marks together, with no fsync.
func (s *Store) PutMarks(room string, marks []source.Mark) error { return errPending }

// Meta returns what SetMeta stored, or nil.
func (s *Store) Meta(key string) ([]byte, error) { return nil, errPending }

// SetMeta durably stores a small value of the node's own.
func (s *Store) SetMeta(key string, value []byte) error { return errPending }

// Scrubbed is the result of a scrub.
type Scrubbed struct{ Blocks, Bytes, DamagedBlocks int64 }

// Scrub reads every block once, at most bytesPerSecond unless that is zero, and turns rot into Run.Damaged.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) (Scrubbed, error) {
	return Scrubbed{}, errPending
}
