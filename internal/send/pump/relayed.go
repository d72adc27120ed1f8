package pump

import (
	"time"

	"example.com/splitpoint/internal/send/spool"
)

// A recorder may take its records from a host in another process, which alone knows when it applied them, and what it still holds.

// Backdate says how long before the calls that follow the host did what they tell of. Runs are ordered, and second writers found, by the host's times.
func (r *Recorder) Backdate(age time.Duration) { r.age.Store(int64(age)) }

// hostAge is what Backdate was last given.
func (r *Recorder) hostAge() time.Duration { return time.Duration(r.age.Load()) }

// TagNextRun gives the tag for the next run that is opened, since the host has been told it already.
func (r *Recorder) TagNextRun(tag uint64) { r.nextTag.Store(tag) }

// Bereave says that the host has gone, perhaps with records of any log. The recorder then ends without leaving the roll, and so counts as silent.
// Nor does a later one on its folder answer for it. It may be called while the recorder stops.
func (r *Recorder) Bereave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bereaved.Store(true); !r.isReleased {
		r.spool.MarkPartial()
	}
}

// holdUpInput is for a wait for room. A live writer's lines then wait in its pipe, and no tally says whether they open a run.
func (r *Recorder) holdUpInput() {
	if r.options.Input == Live && r.tally == nil {
		r.spool.SetBehind(true)
	}
}

// NoteInputRead says that no line waits any more.
func (r *Recorder) NoteInputRead() { r.spool.SetBehind(false) }

// SetLastRead is spool.Spool's. It may be called while the recorder stops.
func (r *Recorder) SetLastRead(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isReleased {
		r.spool.SetLastRead(at)
	}
}

// SetUnrepeatable is spool.Spool's. It may be called while the recorder stops.
func (r *Recorder) SetUnrepeatable(is bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isReleased {
		r.spool.SetUnrepeatable(is)
	}
}

// HoldsUpInput reports whether some may, since a wait for room.
func (r *Recorder) HoldsUpInput() bool { return r.spool.Behind() }

// Tally returns that of Options.Tally, or nil. The caller closes it.
func (r *Recorder) Tally() *spool.Tally { return r.tally }

// Relay is what stands between a recorder and such a host. Its functions must not wait, and may be nil.
type Relay struct {
	// AskForCheck has the host log a check, which Options.CatchUp then waits for.
	AskForCheck func(room, replica string)
	// Buffered is as in protocol.VouchRequest.
	Buffered func() bool
}

// SetRelay is called before the first log is opened.
func (r *Recorder) SetRelay(relay Relay) { r.relay.Store(&relay) }

func (r *Recorder) buffered() bool {
	relay := r.relay.Load()
	return relay != nil && relay.Buffered != nil && relay.Buffered()
}
