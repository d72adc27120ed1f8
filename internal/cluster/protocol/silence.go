package protocol

import (
	"cmp"
	"slices"
	"time"
)

// The methods that find recorders which have gone silent.
var (
	// Heard gives the age of each session's last vouch, or zero if the node remembers none.
	Heard = method[[]Session, []time.Duration](50, "heard", readers, 1<<20).Roomless()
	// SilentLogs lists the next of those that the node is a home to, after the one given. The last page is empty.
	SilentLogs = method[SilentLog, []SilentLog](51, "silent logs", readers, 0).Guarded(guardSilentLogs)
)

// SilentLog is a log that a recorder has left open, which no node has heard for over MaxLag.
type SilentLog struct {
	_       struct{} `cbor:",toarray"`
	Log     LogID
	Session Session
	For     time.Duration // at least
}

// Compare orders by room, replica and session.
func (s SilentLog) Compare(other SilentLog) int {
	return cmp.Or(cmp.Compare(s.Log.Room, other.Log.Room), cmp.Compare(s.Log.Replica, other.Log.Replica), slices.Compare(s.Session[:], other.Session[:]))
}
