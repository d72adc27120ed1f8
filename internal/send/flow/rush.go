package flow

import "time"

// A rush that is needed again within rushRelapse lingers ten times as long: the load is too
// much without it, and each rush leaves a hole in every log's last copy.
const leastLinger, mostLinger, rushRelapse = shortBreak, 5 * time.Minute, 30 * time.Second

// rush is a spell in which runs go only to as many homes as it takes to save
// them. The nodes then take half as many again, and repair makes the last copies
// afterwards from finished blocks, which costs far less. If it falls behind, it pushes back.
//
// It begins when saving turns slow, and lingers once that is over. In a plan it is the choice lastHome.
type rush struct{ lingers time.Duration }

func (r *rush) on(s *strain, now time.Time) bool { return s.within(r.lingers, now) }

// begin must come before the strain hears of the slow run.
func (r *rush) begin(s *strain, now time.Time) {
	if !s.within(r.lingers+rushRelapse, now) {
		r.lingers = 0
	}
	r.lingers = min(max(10*r.lingers, leastLinger), mostLinger)
}

// rushing also holds in an outage, when no run is saved that could show how slow saving is. It needs f.mu.
func (f *Flow) rushing(usualLag time.Duration, now time.Time) bool {
	outage := min(usualLag, now.Sub(f.answeredAt)) > slowFrom
	return outage || f.rush.on(&f.strain, now)
}
