package wait

// Turn is a lock that may be held across a wait for the disk. It admits as many
// as its capacity, and unlike a mutex it lets testing/synctest's clock run on meanwhile.
type Turn chan struct{}

// NewTurn returns a Turn for one at a time.
func NewTurn() Turn { return make(Turn, 1) }

// Take waits for a turn.
func (t Turn) Take() (release func()) {
	t <- struct{}{}
	return func() { <-t }
}
