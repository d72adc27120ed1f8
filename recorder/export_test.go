package recorder

// OnSync has f called in place of syncing the spool.
func (r *Recorder) OnSync(f func()) { r.inner.SyncWith(f) }
