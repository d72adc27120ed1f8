package recorder

import "example.com/splitpoint/history"

// OnSync has f called in place of syncing the spool.
func (r *Recorder) OnSync(f func()) { r.inner.SyncWith(f) }

// Read returns the error that a restore in a room would get from it.
func (p Provenance) Read(room string) error { return p.read(room, new(history.Extra)) }
