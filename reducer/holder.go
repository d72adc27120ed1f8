package reducer

import "errors"

// Holder is a Reducer of one whole state that can keep states loaded, so that
// a replay costs its events and not the state's size for each.
//
// Its hash should cover all that later events depend on, because a loaded state
// stands in for others with the same hash. If it covers less, its states must be
// OwnHashers. A culprit is always replayed from the very state.
type Holder interface {
	Reducer
	// Load opens a state, as Apply gets it under history.WholeKey, for one build's events.
	// With no Held and no error, the events go to Apply instead.
	Load(build string, state []byte) (Held, error)
}

// Held is a loaded state. It is used by one goroutine at a time, and after an error is only closed.
type Held interface {
	// Apply applies events in order, and returns the product's hash of the state after each, as JSON.
	Apply(events ...Event) (hashes [][]byte, err error)
	// Save returns the state as Load takes it.
	Save() ([]byte, error)
	Close()
}

// OwnHasher is a Held with hidden state, which its hash leaves out.
type OwnHasher interface {
	// OwnHashes returns a hash of the hidden state after each event of the last Apply, as JSON.
	OwnHashes() [][]byte
}

// OwnHashes is OwnHasher.OwnHashes, for a Held that may not be one.
func OwnHashes(h Held) [][]byte {
	if hasher, ok := h.(OwnHasher); ok {
		return hasher.OwnHashes()
	}
	return nil
}

// ErrUnloaded says that a Held has lost its state, which may be loaded again.
var ErrUnloaded = errors.New("the reducer no longer holds the state")

// Load is Holder.Load, for a reducer that may not be one.
func Load(r Reducer, build string, state []byte) (Held, error) {
	if holder, ok := r.(Holder); ok {
		return holder.Load(build, state)
	}
	return nil, nil
}
