package timeline

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// Prelude is what is known of a log with no opening restore, up to its first hash of the whole state.
// Only those records can show what it began with. The zero value has read none.
type Prelude struct {
	Through history.Pos // the last record that has been read
	Ended   bool        // that is a check, or a record of a whole state
	// Finds has the values that no earlier record had written, in order.
	Finds []Find
	// Older returns sorted lists of the keys that were given before the prelude was stored. It is nil if there are none.
	Older func() ([][]uint64, error)

	given  map[uint64]bool // the keys that were given since
	doubts []Find          // the values that no record since had written
}

// Find is a record, and the hash of a key in which it finds a value.
type Find struct {
	_   struct{} `cbor:",toarray"`
	Pos history.Pos
	Key uint64
}

// In reports whether the value is that of a key.
func (f Find) In(key string) bool { return f.Key == xxh3.HashString(key) }

// Extend reads on through a position, or to the prelude's end.
func (p *Prelude) Extend(l *Log, through history.Pos) error {
	if p.Ended || through <= p.Through {
		return nil
	}
	if p.given == nil {
		p.given = map[uint64]bool{}
	}
	for e, err := range l.Scan(p.Through+1, through) {
		if err != nil {
			return err
		}
		p.Through, p.Ended = e.Pos, e.Kind != history.Event || e.Whole()
		if p.Ended {
			break
		}
		for _, c := range e.Changes {
			key := xxh3.HashString(c.Key)
			if !p.given[key] && len(c.Before) > 0 {
				p.doubts = append(p.doubts, Find{Pos: e.Pos, Key: key})
			}
			p.given[key] = true
		}
	}
	return nil
}

// Settle brings Finds up to date, unless none that it may lack is wanted. Only this needs the older keys, which may be millions.
func (p *Prelude) Settle(wanted func(Find) bool) (err error) {
	if !slices.ContainsFunc(p.doubts, wanted) {
		return nil
	}
	var older [][]uint64
	if p.Older != nil {
		older, err = p.Older()
	}
	if err != nil {
		return err
	}
	for _, keys := range older {
		p.doubts = slices.DeleteFunc(p.doubts, func(f Find) bool {
			_, written := slices.BinarySearch(keys, f.Key)
			return written
		})
	}
	p.Finds, p.doubts = append(p.Finds, p.doubts...), nil
	return nil
}

// Given returns the keys that were given since the prelude was stored, in order.
func (p *Prelude) Given() []uint64 { return slices.Sorted(maps.Keys(p.given)) }
