package protocol

import (
	"cmp"
	"fmt"
)

// A recorder that is excused though nobody has sent its spool is written off: by a seal, or by a successor that
// found no spool. It is no longer waited for. But it may have held runs that no node knows, so the roll keeps when.

// Lapse is the time in which a recorder that is written off may have opened runs that no node knows.
// Its ends are in Unix microseconds, by the nodes' clocks. The zero Lapse stands for none.
type Lapse struct {
	From    int64 // its last vouch for all that it had, or zero if none is known
	Through int64 // when it was written off
	// Unread says that its registry couldn't be read just then. Its rows may be deleted since, so no later reading accounts for it.
	Unread bool `cbor:",omitempty"`
}

// Merge returns what two nodes know of one write-off. Each vouch is true by itself, so the later stands.
func (l Lapse) Merge(other Lapse) Lapse {
	if l == (Lapse{}) || other == (Lapse{}) {
		return cmp.Or(l, other)
	}
	return Lapse{From: max(l.From, other.From), Through: max(l.Through, other.Through), Unread: l.Unread && other.Unread}
}

// WriteOff is the Lapse of one recorder, or one that covers those of several.
type WriteOff struct {
	Lapse
	Killed   bool     // a guess, which only older debuggers go by
	Recorder Recorder // zero for several
	Restored bool     `cbor:",omitempty"` // it is that of a Restore, and so of any recorder
	// Accounted says that the nodes have a run for each Row of its registry, so it has lost none elsewhere.
	Accounted bool `cbor:",omitempty"`
	// Scope has the only rooms that it bears on.
	Scope Scope `cbor:",omitzero"`
}

// MaxNameBytes limits a recorder's name. Any host's name fits.
const MaxNameBytes = 255

// Recorder is a session, with the name that it gave. One of v0.3 gives none.
type Recorder struct {
	Session Session
	Name    string `cbor:",omitempty"`
}

// String is for a sentence.
func (r Recorder) String() string {
	if r.Name == "" {
		return fmt.Sprintf("recorder %x", r.Session[:4])
	}
	return fmt.Sprintf("recorder %q, %x", r.Name, r.Session[:4])
}

// Label is the name, or else the start of the session in hexadecimal.
func (r Recorder) Label() string {
	if r.Name == "" {
		return fmt.Sprintf("%x", r.Session[:4])
	}
	return r.Name
}
