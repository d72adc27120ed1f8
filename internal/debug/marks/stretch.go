package marks

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
)

// PageSize is the most findings that a page holds.
const PageSize = 256

// Boundaries are stored by side 0's position, in buckets of this many positions.
const bucketPositions = 1 << 17

// Stretch is the progress on one pair of lives.
type Stretch struct {
	_          struct{} `cbor:",toarray"`
	Replicas   [2]string
	Bases      [2]history.Pos
	Generation uint64 // names its entries, apart from those of any earlier attempt
	Done       bool   // no later record can add to it
	Empty      bool   // the lives have nothing in common
	Examined   int64

	At       Boundary
	Opening  bool
	Adrift   bool
	Progress [2][]byte // history.Checkpoint
	Start    []byte    // a cut

	Pages []Page
	// Recent holds the boundaries of the last bucket, and Buckets the ranges of stored ones.
	Recent  []Boundary
	Buckets [][2]uint64
}

// Boundary is an examine.Boundary in its stored form.
type Boundary [3]history.Pos

// Boundary returns the examination's form.
func (b Boundary) Boundary() examine.Boundary {
	return examine.Boundary{From: [2]history.Pos{b[0], b[1]}, Seen: b[2]}
}

func stored(b examine.Boundary) Boundary { return Boundary{b.From[0], b.From[1], b.Seen} }

func (b Boundary) bucket() uint64 { return uint64(b[0] / bucketPositions) }

// Page describes a page of findings well enough for most queries to pass it by.
type Page struct {
	_           struct{} `cbor:",toarray"`
	Version     uint64
	Number      int // among the entries of its version
	Count       int
	Rank        history.Pos    // the lowest of its findings'
	Oldest      [2]history.Pos // the lowest of its findings'
	First, Last examine.Clock  // the windows that found them
	Healed      examine.Clock  // when the last of them healed, or examine.Never
}

func (p Page) ref() Ref { return Ref{fmt.Sprintf("f/%x/%x", p.Version, p.Number), p.Version} }

func (s *Stretch) bucketRef(bucket uint64) Ref {
	return Ref{fmt.Sprintf("w/%x/%x", s.Generation, bucket), 0}
}

func (s *Stretch) refs() []Ref {
	var refs []Ref
	for _, page := range s.Pages {
		refs = append(refs, page.ref())
	}
	for _, run := range s.Buckets {
		for bucket := run[0]; bucket <= run[1]; bucket++ {
			refs = append(refs, s.bucketRef(bucket))
		}
	}
	return refs
}

// Begin adds a stretch to the book.
func (b *Book) Begin(replicas [2]string, bases [2]history.Pos) *Stretch {
	s := &Stretch{Replicas: replicas, Bases: bases, Generation: b.next()}
	for _, other := range b.Stretches {
		s.Generation = max(s.Generation, other.Generation+1)
	}
	b.Stretches = append(b.Stretches, s)
	return s
}

// Place returns where the examination goes on from.
func (s *Stretch) Place(origins *history.Origins) (examine.Place, error) {
	place := examine.Place{Boundary: s.At.Boundary(), Opening: s.Opening, Adrift: s.Adrift}
	for side, encoded := range s.Progress {
		var err error
		if place.Progress[side], err = ReadProgress(origins, encoded); err == nil && s.Start != nil {
			place.Start, err = history.ReadCut(origins, s.Start)
		}
		if err != nil {
			return examine.Place{}, fmt.Errorf("%w: %w", ErrUnusable, err)
		}
	}
	return place, nil
}

// ProgressBytes encodes a progress, as a checkpoint with no chain hash.
func ProgressBytes(p *history.Progress) []byte {
	checkpoint := p.Checkpoint(history.ChainHash{})
	encoded, _ := checkpoint.AppendBinary(nil)
	return encoded
}

// ReadProgress is the inverse of ProgressBytes.
func ReadProgress(origins *history.Origins, encoded []byte) (*history.Progress, error) {
	var checkpoint history.Checkpoint
	if err := checkpoint.UnmarshalBinary(encoded); err != nil {
		return nil, err
	}
	return history.Resume(origins, checkpoint)
}

// Move records where a stretch's examination has got to, and the boundaries on the way.
func (b *Book) Move(s *Stretch, place examine.Place, passed []examine.Boundary) error {
	s.At, s.Opening, s.Adrift = stored(place.Boundary), place.Opening, place.Adrift
	for side, progress := range place.Progress {
		s.Progress[side] = ProgressBytes(progress)
	}
	if place.Start != nil {
		s.Start = place.Start.Bytes()
	}
	for _, boundary := range passed {
		if err := b.pass(s, boundary); err != nil {
			return err
		}
	}
	return nil
}

// pass records a boundary, so that a query whose range ends in the past can start near its end.
func (b *Book) pass(s *Stretch, at examine.Boundary) error {
	next := stored(at)
	if len(s.Recent) > 0 && s.Recent[0].bucket() != next.bucket() {
		bucket := s.Recent[0].bucket()
		if err := b.put(s.bucketRef(bucket).Key, s.Recent); err != nil {
			return err
		}
		if last := len(s.Buckets) - 1; last >= 0 && s.Buckets[last][1]+1 == bucket {
			s.Buckets[last][1] = bucket
		} else {
			s.Buckets = append(s.Buckets, [2]uint64{bucket, bucket})
		}
		s.Recent = nil
	}
	s.Recent = append(s.Recent, next)
	return nil
}

// ExpectBoundaries starts to fetch what BoundaryBefore takes near a position of side 0.
func (b *Book) ExpectBoundaries(ctx context.Context, s *Stretch, near history.Pos) {
	const reach = bucketPositions / 16
	for _, pos := range []history.Pos{near - min(near, reach), near + reach} {
		bucket := Boundary{pos}.bucket()
		if slices.ContainsFunc(s.Buckets, func(run [2]uint64) bool { return run[0] <= bucket && bucket <= run[1] }) {
			b.expect(ctx, s.bucketRef(bucket))
		}
	}
}

// BoundaryBefore returns the last recorded boundary that is within both positions.
func (b *Book) BoundaryBefore(ctx context.Context, s *Stretch, within [2]history.Pos) (examine.Boundary, bool, error) {
	find := func(list []Boundary) (examine.Boundary, bool) {
		for _, at := range slices.Backward(list) {
			if at[0] <= within[0] && at[2] <= within[1] {
				return at.Boundary(), true
			}
		}
		return examine.Boundary{}, false
	}
	if at, found := find(s.Recent); found {
		return at, true, nil
	}
	for _, run := range slices.Backward(s.Buckets) {
		for bucket := min(run[1], Boundary{within[0]}.bucket()) + 1; bucket > run[0]; bucket-- {
			var list []Boundary
			if err := b.get(ctx, s.bucketRef(bucket-1), &list); err != nil {
				return examine.Boundary{}, false, err
			}
			if at, found := find(list); found {
				return at, true, nil
			}
		}
	}
	return examine.Boundary{}, false, nil
}

// BoundaryAfter returns the first recorded boundary past a position of side 0, or else the stretch's place.
func (b *Book) BoundaryAfter(ctx context.Context, s *Stretch, pos history.Pos) (examine.Boundary, error) {
	past := func(at Boundary) bool { return at[0] > pos }
	for _, run := range s.Buckets {
		for bucket := max(run[0], Boundary{pos}.bucket()); bucket <= run[1]; bucket++ {
			var list []Boundary
			if err := b.get(ctx, s.bucketRef(bucket), &list); err != nil {
				return examine.Boundary{}, err
			}
			if i := slices.IndexFunc(list, past); i >= 0 {
				return list[i].Boundary(), nil
			}
		}
	}
	if i := slices.IndexFunc(s.Recent, past); i >= 0 {
		return s.Recent[i].Boundary(), nil
	}
	return s.At.Boundary(), nil
}

// Write replaces a stretch's i-th page, or adds one if i is past the last.
func (b *Book) Write(s *Stretch, i int, findings []*examine.Finding) error {
	version := b.next()
	page := Page{Version: version, Number: len(b.pending), Count: len(findings), Rank: history.MaxPos, First: examine.Never}
	page.Oldest = [2]history.Pos{history.MaxPos, history.MaxPos}
	for _, f := range findings {
		for side, pos := range f.Oldest() {
			page.Oldest[side] = min(page.Oldest[side], pos)
		}
		page.Rank, page.Healed = min(page.Rank, f.Rank.Pos), max(page.Healed, f.HealedAt())
		page.First, page.Last = min(page.First, f.Clock), max(page.Last, f.Clock)
	}
	if i == len(s.Pages) {
		s.Pages = append(s.Pages, page)
	} else {
		b.retire(s.Pages[i].ref().Key)
		s.Pages[i] = page
	}
	return b.put(page.ref().Key, findings)
}

// Progress returns some stretch's progress on a replica between two positions, or nil.
func (b *Book) Progress(origins *history.Origins, replica string, from, to history.Pos) *history.Progress {
	for _, s := range b.Stretches {
		if side := slices.Index(s.Replicas[:], replica); side >= 0 && !s.Empty && from <= s.At[side] && s.At[side] <= to {
			if place, err := s.Place(origins); err == nil {
				return place.Progress[side]
			}
		}
	}
	return nil
}
