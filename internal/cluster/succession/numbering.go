package succession

import "example.com/splitpoint/internal/format/source"

// Moved returns the retained records of the logs that have other positions or hashes now than then. All must be settled.
// A log that has only grown, shrunk or expired has not moved.
func Moved(then, now []*Log) (moved []source.Range) {
	for _, was := range then {
		if is := Find(now, was.Replica); is != nil && is != was && !was.numbersAs(is) {
			moved = append(moved, source.Range{Replica: was.Replica, From: min(was.Expired+1, was.End), To: was.End})
		}
	}
	return moved
}

// numbersAs compares the last piece that both have. Its move follows from the chain hash of all that lies before it.
func (l *Log) numbersAs(other *Log) bool {
	pos := min(l.Tip.Pos, other.Tip.Pos)
	x, y := l.pieceAt(pos), other.pieceAt(pos)
	if x.Run == nil || y.Run == nil {
		return x.Run == y.Run
	}
	return x.Run.Epoch == y.Run.Epoch && x.Move == y.Move
}
