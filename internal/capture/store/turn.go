package store

// turn is a lock that may be held across a wait for the disk. It admits as many
// as its capacity, and unlike a mutex it lets testing/synctest's clock run on meanwhile.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take() (release func()) {
	t <- struct{}{}
	return func() { <-t }
}
