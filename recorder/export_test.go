package recorder

// OnSync has f called in place of syncing the spool.
func (r *Recorder) OnSync(f func()) { r.pump.post(func() { r.pump.syncSpool = f }) }
