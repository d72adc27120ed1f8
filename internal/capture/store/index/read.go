package index

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Get returns nil for a key that is absent.
func (x *Index) Get(key []byte) ([]byte, error) {
	value, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, x.checked(nil)
	} else if err != nil {
		return nil, classify(err)
	}
	defer closer.Close()
	return bytes.Clone(value), x.checked(nil)
}

// Range says which keys to visit.
type Range struct {
	Prefix   []byte
	Start    []byte // follows Prefix. A forward walk includes it, and a backward one begins before it.
	Backward bool
	FromNext bool   // a backward walk begins one key later, if there is one
	Filter   Filter // may be nil
}

// Walk calls visit, until it returns false, with keys that have lost their prefix.
// They and the values are valid only during the call.
func (x *Index) Walk(w Range, visit func(key, value []byte) bool) error {
	options := &pebble.IterOptions{LowerBound: w.Prefix, UpperBound: pastPrefix(w.Prefix)}
	if w.Filter != nil {
		options.PointKeyFilters = []pebble.BlockPropertyFilter{w.Filter}
	}
	it, err := x.db.NewIter(options)
	if err != nil {
		return err
	}
	seek, step := it.SeekGE, it.Next
	if w.Backward {
		seek, step = it.SeekLT, it.Prev
	}
	if w.FromNext {
		seek = func(key []byte) bool { return it.SeekGE(key) || (it.Error() == nil && it.Last()) }
	}
	for more := seek(slices.Concat(w.Prefix, w.Start)); more && visit(it.Key()[len(w.Prefix):], it.Value()); more = step() {
	}
	return x.checked(it.Close())
}

// pastPrefix returns the least key after all those with a prefix.
func pastPrefix(prefix []byte) []byte {
	end := len(prefix)
	for prefix[end-1] == 0xff {
		end--
	}
	return append(bytes.Clone(prefix[:end-1]), prefix[end-1]+1)
}
