package recorder

import "time"

// A node hashes, keeps and encodes an event once for all the replicas that bring
// it within a few seconds of each other, and otherwise once for each. If each log
// sent its whole backlog in turn, a cluster that had fallen behind would have twice
// the work, and stay behind. So in an overload all logs go through their backlogs together, a
// slice at a time. An outage's backlog goes whole: all of it leaves at once, and long runs are cheap.
const (
	leastSlice, usualSlice = 400 * time.Millisecond, 750 * time.Millisecond

	mostSliceBytes = 2 << 20
	usualRound     = 150 * time.Millisecond // with the wait for its answer
)

// slice returns how many bytes of a log's backlog to send now. Where the nodes are saturated, a log makes
// up half of its distance from the others. Elsewhere slices grow with the backlog, since saving may just be slow.
func (p *pump) slice(w *writer, backlog uint64, now time.Time) uint64 {
	waited := now.Sub(w.waiting)
	if waited <= leastSlice || !p.link.Overloaded(now) {
		return backlog
	}
	length := max(2*usualSlice, min(waited/4, 2*time.Second), waited/8)
	if usual := p.link.UsualBacklog(); usual > 0 {
		length = min(max(usualSlice+(waited-usual)/2, leastSlice), max(4*usualSlice, waited/8))
	}
	return uint64(float64(backlog) / max(float64(waited)/float64(length), 1))
}

// hot reports whether a log needs a stream. One that only has a backlog because the cluster is
// busy doesn't: a busy node takes one pack from each recorder in turn, so more packs only wait longer.
func (p *pump) hot(w *writer, backlog uint64, now time.Time) bool {
	rounds := uint64(max(now.Sub(w.waiting)/usualRound, 1))
	return p.slice(w, backlog, now) >= min(rounds*streamBacklog, mostSliceBytes)
}

// sent notes that some of a backlog has left. It takes the records to have come evenly.
func (w *writer) sent(bytes, backlog uint64, now time.Time) {
	w.waiting = w.waiting.Add(time.Duration(float64(now.Sub(w.waiting)) * min(float64(bytes)/float64(max(backlog, 1)), 1)))
}
