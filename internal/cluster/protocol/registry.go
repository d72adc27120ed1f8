package protocol

import (
	"encoding/binary"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
)

// A recorder with a Seat.Registry promises that each run for which its host holds a state has a Row there, or its opening
// on the nodes. A row goes only after that. So whoever reads a room's rows, and then its head, sees all such runs.
// Only the product's servers can read the registry, so a node passes the question on to any one of their recorders.
var (
	// ReadRegistry returns rows, as some recorder has read them since the call began.
	ReadRegistry = method[RegistryQuery, []Row](57, "read registry", readers, 256+history.MaxNameBytes).About(Unlogged, func(q RegistryQuery) []string { return []string{q.Room} })
	// OfferRegistry waits for a question that the caller can answer. After a while it returns the zero one.
	OfferRegistry = method[RegistryID, RegistryQuestion](58, "offer registry", cluster.RoleRecorder, 256).Roomless()
	// TellRegistry answers it. Rows outside the caller's prefix are left out.
	TellRegistry = method[RegistryAnswer, None](59, "tell registry", cluster.RoleRecorder, 16<<20).Roomless()
)

// RegistryLevel is the least at which a recorder names its registry.
const RegistryLevel cluster.Level = 3

// RegistryEntryLevel is the least at which the roll has an entry for each registry, and a Seat has its Scope.
const RegistryEntryLevel cluster.Level = 4

// RegistrySession returns the session of the entry that stands for the seat's registry, within its scope.
func (s Seat) RegistrySession() (id Session) {
	binary.BigEndian.PutUint64(id[:8], uint64(s.Registry))
	binary.BigEndian.PutUint64(id[8:], uint64(s.Scope.Digest))
	return id
}

// IsRegistry reports whether an entry is no recorder's, but stands for those that only a registry's rows tell of.
// It is heard whenever a node has read all of them.
func (e Enrolled) IsRegistry() bool {
	return e.About.Registry != 0 && e.Session == e.About.RegistrySession()
}

// RegistryID stands for one generation of one registry. Zero is none.
type RegistryID uint64

// Row is a run that may have yet to reach the nodes.
type Row struct {
	Log        LogID
	Recorder   Recorder
	Spool      uint64 // its recorder's Seat.File, which outlasts a session
	Tag, Epoch uint64 // as in the Claim that it will ask for
	Kin        bool   `cbor:",omitempty"` // as in its recorder's Seat
}

// RegistryQuery asks for a room's rows. A node itself asks for all, with no room.
type RegistryQuery struct {
	Registry RegistryID
	Room     string
	// BrieflyIfDown has a node whose last read of that registry failed give this one only a moment.
	BrieflyIfDown bool
}

// RegistryQuestion is a query, as a node passes it on.
type RegistryQuestion struct {
	Serial uint64 // never zero
	Room   string
}

// RegistryAnswer has the rows, or says why there are none.
type RegistryAnswer struct {
	Serial  uint64
	Rows    []Row  `cbor:",omitempty"`
	Failure string `cbor:",omitempty"`
	// Registry is the generation that was read. It has lost no row of those that it Continues, and so answers for them too.
	Registry  RegistryID   `cbor:",omitempty"`
	Continues []RegistryID `cbor:",omitempty"`
}

// MaxContinued is how many of those a node heeds.
const MaxContinued = 1024
