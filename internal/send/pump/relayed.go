package pump

import "time"

// A recorder may take its records from a host in another process, which alone knows when it applied them, and what it still holds.

// Backdate says how long before the calls that follow the host did what they tell of. Runs are ordered, and second writers found, by the host's times.
func (r *Recorder) Backdate(age time.Duration) { r.age.Store(int64(age)) }

// hostAge is what Backdate was last given.
func (r *Recorder) hostAge() time.Duration { return time.Duration(r.age.Load()) }

// Bereave says that the host has gone, perhaps with records of any log. The recorder then ends without leaving the roll, and so counts as silent.
func (r *Recorder) Bereave() { r.bereaved.Store(true) }
