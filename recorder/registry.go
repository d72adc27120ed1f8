package recorder

import (
	"time"

	"example.com/splitpoint/internal/send/registrar"
)

// DefaultRegistryTimeout is the default of Options.RegistryTimeout.
const DefaultRegistryTimeout = 5 * time.Second

// Registry is a table in the product's own database, of the runs that may have yet to reach the nodes.
// Package example.com/splitpoint/registry/postgres has one. Its methods must be safe for concurrent use, and end with their contexts:
//
//	// Add returns once the row is durable. It may be given the same one twice.
//	Add(ctx context.Context, row Row) (generation string, err error)
//	// Remove deletes those of the rows that are there.
//	Remove(ctx context.Context, rows []Row) error
//	// List returns a room's rows, or all if room is empty. It must see each row whose Add had returned
//	// before the call, so it reads from no cache and no replica that may lag.
//	List(ctx context.Context, room string) (generation string, rows []Row, err error)
//
// The generation is a random text that is made with the table, and is read in the same transaction as the rows. It
// must change whenever a row may have been lost, as when the table is made anew or restored from a backup.
type Registry = registrar.Registry

// Continues may follow a generation's text, up to 32 times, each with an earlier generation of which it has lost no row, the oldest last.
// The nodes then stop waiting for that one, which otherwise takes a seal.
const Continues = registrar.Continues

// Row is a run in a Registry. It has these fields, of which the first two are its key:
//
//	Room, ID string // the ID is up to 128 hexadecimal digits
//	Replica  string
//	Server   string // its recorder's Options.Name
type Row = registrar.Row

var (
	// ErrUnregistered says that neither the registry nor the nodes have taken a run. The host must not load the room, and may try again.
	ErrUnregistered = registrar.ErrUnregistered
	// ErrRegistryFails is a warning, which a recorder gives each time that its reads of the registry begin to fail.
	ErrRegistryFails = registrar.ErrRegistryFails
	// ErrOtherGeneration is a warning, which a recorder gives at each change. Until it has told the nodes, only they can take its runs.
	ErrOtherGeneration = registrar.ErrOtherGeneration
)
