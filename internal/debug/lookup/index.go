// Package lookup is an index of a long log, which the sweeper keeps in the marks. It answers two questions
// that otherwise take a scan: which parts of the log may hold a hash or a key, and which drifts its own records show.
//
// It only ever rules records out. Whatever it doesn't cover or has lost is read, so it changes no answer.
//
// A log is indexed a segment at a time. Its entries on a shelf are:
//
//	"r/FROM/LEVEL/ROW"       a row of a run's terms (runs.go)
//	"v/FROM/THROUGH/PART"    a part of a list of last values (values.go)
package lookup

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
)

const (
	// leastSegments is the length from which a log is worth an index.
	leastSegments = 4
	// longestSegment keeps a fingerprint within 32 bits.
	longestSegment = 1 << 16
	readsAtOnce    = 16
)

var errMalformed = errors.New("an entry of the index is malformed")

// Ref names a stored entry.
type Ref struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Version uint64
}

// Shelf stores the entries of one index. Calls of Get may run at once.
type Shelf interface {
	// Get fails unless it has just that version.
	Get(Ref) ([]byte, error)
	// Put returns the version that it gives the entry, which is the same throughout a call of Extend.
	Put(key string, value []byte) (version uint64, _ error)
	Delete(key string)
}

// Index is the directory of a log's index.
type Index struct {
	Segment history.Pos // how many positions each has
	Through history.Pos // the end of the last segment
	Unread  history.Pos // the last position that had expired before it could be indexed
	Runs    []Run       // in order
	Ledger  Ledger
	Retired []Ref // the entries last replaced, which a query with the previous directory may still read
}

// New returns an index of no record.
func New(segment history.Pos) *Index {
	return &Index{Segment: min(segment, longestSegment), Ledger: Ledger{Complete: 1}}
}

// IsSound reports whether a directory that was decoded can be used.
func (x *Index) IsSound() bool {
	if x == nil || x.Segment == 0 || x.Segment > longestSegment {
		return false
	}
	tooLarge := func(r Run) bool { return r.Level > topLevel }
	return !slices.ContainsFunc(x.Runs, tooLarge) && !slices.Contains(x.Ledger.Lists, nil)
}

// Due returns the position that a log must reach before it is indexed further.
func (x *Index) Due(expired history.Pos) history.Pos {
	if x.Through <= expired {
		return (expired/x.Segment + leastSegments) * x.Segment
	}
	return x.Through + x.Segment
}

// Expire deletes what concerns only the records through a position.
func (x *Index) Expire(expired history.Pos, shelf Shelf) {
	old := x.inUse()
	x.Runs = slices.DeleteFunc(x.Runs, func(r Run) bool { return x.end(r) <= expired })
	x.Ledger.expire(expired)
	if len(x.inUse()) < len(old) {
		x.retire(old)
		x.deleteRetired(shelf)
	}
}

// KeepRecent forgets the first runs, whose records are all older than the newest by some time, and deletes nothing. It returns where they end.
func (x *Index) KeepRecent(recent time.Duration) (through history.Pos) {
	for len(x.Runs) > 1 && time.Unix(0, x.Runs[len(x.Runs)-1].Earliest).Sub(time.Unix(0, x.Runs[0].Latest)) > recent {
		through, x.Runs = x.end(x.Runs[0]), x.Runs[1:]
	}
	return through
}

// stored is a run or a list.
type stored interface{ refs() []Ref }

func (x *Index) inUse() (all []stored) {
	for _, run := range x.Runs {
		all = append(all, run)
	}
	for _, list := range x.Ledger.Lists {
		all = append(all, list)
	}
	return all
}

// retire notes those of some runs and lists that are out of use.
func (x *Index) retire(old []stored) {
	kept := x.inUse()
	for _, s := range old {
		if !slices.Contains(kept, s) {
			x.Retired = append(x.Retired, s.refs()...)
		}
	}
}

func (x *Index) deleteRetired(shelf Shelf) {
	for _, ref := range x.Retired {
		shelf.Delete(ref.Key)
	}
	x.Retired = nil
}

// Refs lists the entries that are in use.
func (x *Index) Refs() (refs []Ref) {
	for _, s := range x.inUse() {
		refs = append(refs, s.refs()...)
	}
	return refs
}

// Delete takes all the index's entries off its shelf.
func (x *Index) Delete(shelf Shelf) {
	x.Retired = append(x.Retired, x.Refs()...)
	x.deleteRetired(shelf)
}

// Weight is about the bytes that the index takes in memory.
func (x *Index) Weight() (bytes int) {
	for _, list := range x.Ledger.Lists {
		bytes += valueBytes * cap(list.loaded)
	}
	return bytes + 64*len(x.Runs)
}
