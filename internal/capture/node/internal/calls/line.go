package calls

import "runtime"

// manyLogs is the size from which a call waits in a Line.
const manyLogs = 8

// Line has calls about many logs take turns. In a deploy hundreds come at once, and if all
// ran together a pack or a sign of life would wait seconds for its share of the cores.
type Line chan struct{}

// NewLine has a place for each core, and one for a call that waits for the disk.
func NewLine() Line { return make(Line, runtime.GOMAXPROCS(0)+1) }

// Enter waits for the turn of a call about so many logs.
func (l Line) Enter(logs int) (leave func()) {
	if logs < manyLogs {
		return func() {}
	}
	l <- struct{}{}
	return func() { <-l }
}
