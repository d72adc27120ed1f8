package protocol

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
)

// The methods for recorders.
var (
	// Append's request is a pack, and its reply an encoded AppendReply.
	Append  = wire.Method{ID: 1, Name: "append", Roles: cluster.RoleRecorder, MaxRequest: pack.MaxBytes}
	Open    = method[OpenRequest, OpenReply](2, "open", cluster.RoleRecorder, maxBatchBytes)
	Declare = method[DeclareRequest, DeclareReply](3, "declare", cluster.RoleRecorder, maxBatchBytes)
	Compare = method[CompareRequest, CompareReply](4, "compare", cluster.RoleRecorder, 2<<20)
	Vouch   = method[VouchRequest, VouchReply](5, "vouch", cluster.RoleRecorder, 256+3*cluster.Partitions)
)

// maxBatchBytes has room for MaxBatch logs with the longest names.
const maxBatchBytes = 128 << 20

// MaxBatch is the most logs in one Open or Declare, and MaxDigests the most
// positions in one Compare.
const (
	MaxBatch   = 4096
	MaxDigests = 1 << 16
)

// Session names one life of one recorder. It is random.
type Session [16]byte

// LogID names a log.
type LogID struct {
	_             struct{} `cbor:",toarray"`
	Room, Replica string
}

// An epoch's high bits are its generation. Its low bits are random, so that two
// writers who saw the same epoch don't pick the same next one.
const randomBits = 1<<40 - 1

// NextEpoch returns an epoch of the generation after the given one's.
func NextEpoch(after uint64) uint64 { return LastOfGeneration(after) + 1 + rand.Uint64N(randomBits) }

// LastOfGeneration returns the highest epoch of the given one's generation.
func LastOfGeneration(epoch uint64) uint64 { return epoch | randomBits }

// Succeeds reports whether an epoch was chosen in knowledge of another: it is of
// a later generation, or counts on from it. One that is higher by mere luck may
// be the call of a recorder that died before the other began.
func Succeeds(epoch, other uint64) bool {
	return epoch > LastOfGeneration(other) || (epoch >= other && epoch-other < 1<<16)
}

// OpenRequest starts a run on each of some logs.
type OpenRequest struct {
	Session Session
	Logs    []Opening
}

// Opening asks for one log.
type Opening struct {
	_       struct{} `cbor:",toarray"`
	Log     LogID
	Epoch   uint64
	Members []string // the room's replicas, if the recorder knows them
	// Meek yields if another session holds the log and is alive.
	Meek bool
	// Resumes, unless zero, is the epoch of the caller's run, which was fenced.
	// The opening yields if any run since then has added to the log, or closed it.
	Resumes uint64
}

// OpenReply answers for each log, in order.
type OpenReply struct{ Logs []Opened }

// Outcome says how a coordinated call went for one log.
type Outcome struct {
	_ struct{} `cbor:",toarray"`
	// Later, unless zero, is an epoch that an opening has to succeed. If it is no
	// higher than the one asked for, the opening has yielded, and would again.
	Later uint64
	// Retry, unless empty, says why the call could not be completed for now.
	Retry string
}

// Done reports whether the call took effect.
func (o Outcome) Done() bool { return o.Later == 0 && o.Retry == "" }

// Opened is the answer for one log. Tail and Base count only if Outcome.Done.
type Opened struct {
	_       struct{} `cbor:",toarray"`
	Outcome Outcome
	// Tail is where the log stands after its last record, all of which is saved.
	Tail history.Checkpoint
	// Base is Tail's place, to be declared unless its Pos is zero.
	Base Base
	// End is Tail.Pos, or more if the positions between were declared lost. The
	// next span's Gap counts from Tail.Pos all the same.
	End history.Pos
	// Closed says that the run before this one was closed by its own writer.
	Closed bool
}

// Base is the record after which a run begins.
type Base struct {
	_     struct{} `cbor:",toarray"`
	Pos   history.Pos
	Chain history.ChainHash
	Epoch uint64 // of the run that holds the record
}

// DeclareRequest saves what writers say about their runs.
type DeclareRequest struct{ Logs []Declaration }

// Declaration adds to what is known of a run. Zero fields add nothing.
type Declaration struct {
	_      struct{} `cbor:",toarray"`
	Log    LogID
	Epoch  uint64
	Base   Base
	End    history.Pos // the log has positions up to this one, captured or not
	Closed bool        // and the run adds no more
}

// DeclareReply answers for each log, in order.
type DeclareReply struct{ Logs []Outcome }

// Digest stands for a record's content.
type Digest [16]byte

// DigestOf digests what history.Record.AppendContent wrote.
func DigestOf(content []byte) Digest {
	sum := sha256.Sum256(content)
	return Digest(sum[:16])
}

// CompareRequest asks whether records at consecutive positions, all of them
// saved already, are those that were saved.
type CompareRequest struct {
	Log     LogID
	From    history.Pos
	Digests []Digest
}

// CompareReply counts the leading records that are as saved, or past
// retention. If that is not all, the next one differs or was never captured.
type CompareReply struct {
	Same  int
	InGap bool // the next one lies in a gap, which can't be filled afterwards
}

// AppendReply acknowledges all of a pack's spans but those listed.
type AppendReply struct {
	Map          uint64 // the version of the node's map
	Refused      []Refusal
	Incarnations Incarnations `cbor:",omitempty"`
}

// Refusal says that a node has not taken a span.
type Refusal struct {
	Span   int    // its index in the pack
	Fenced bool   // a later run has the log; otherwise the span contradicts what the node holds
	Detail string // for people
}

// VouchRequest echoes a token, and waits for the next: two to four seconds, or
// less when a query needs it. With no Echo it returns at once.
type VouchRequest struct {
	Session Session
	Echo    Token
	Behind  []cluster.Partition // those that the echo says nothing about
	Backlog time.Duration       // how long its records have lately waited to be sent
}

// VouchReply carries the next token.
type VouchReply struct {
	Token Token
	Map   uint64 // the version of the node's map
	// Recorders is how many are connected to the node. Each paces its packs by that.
	Recorders int
	// Refuses says that the node takes no packs for now, which spares sending them.
	Refuses bool
	// Backlog is the median of theirs, if the node is what holds them back. They then keep in step.
	Backlog time.Duration
}

// Token is a moment in one life of one node. Only that node can read it.
type Token struct {
	Life   uint64
	Serial uint64
}
