package store

import (
	"iter"

	"example.com/splitpoint/internal/capture/store/index"
)

// RoomsInUse is Rooms without the stubs.
func (s *Store) RoomsInUse(from string) iter.Seq2[string, error] {
	return s.names(index.RoomKeys, from)
}

// Rooms lists the rooms from the given name on, in order.
func (s *Store) Rooms(from string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		// A room may be shrunk meanwhile, so each stretch of stubs is read after the same stretch of rooms in use.
		for from, isLast := from, false; !isLast; {
			inUse, err := firstNames(s.RoomsInUse(from))
			if err != nil {
				yield("", err)
				return
			}
			isLast = len(inUse) < namesPerStretch
			stubs := s.names(index.StubKeys, from)
			if !isLast {
				from = inUse[len(inUse)-1] + "\x00"
			}
			for stub, err := range stubs {
				if err != nil {
					yield("", err)
					return
				} else if !isLast && stub >= from {
					break
				}
				for ; len(inUse) > 0 && inUse[0] <= stub; inUse = inUse[1:] {
					if inUse[0] != stub && !yield(inUse[0], nil) {
						return
					}
				}
				if !yield(stub, nil) {
					return
				}
			}
			for _, name := range inUse {
				if !yield(name, nil) {
					return
				}
			}
		}
	}
}

const namesPerStretch = 1024

func firstNames(all iter.Seq2[string, error]) (names []string, _ error) {
	for name, err := range all {
		if err != nil {
			return nil, err
		} else if names = append(names, name); len(names) == namesPerStretch {
			break
		}
	}
	return names, nil
}

func (s *Store) names(kind byte, from string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := s.list(index.Range{Prefix: []byte{kind}, Start: []byte(from)}, func(name, _ []byte) bool { return yield(string(name), nil) })
		if err != nil {
			yield("", err)
		}
	}
}
