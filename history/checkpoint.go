package history

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"example.com/splitpoint/internal/format/field"
)

// DefaultInterval is the least distance between a log's checkpoints.
const DefaultInterval = 1024

// Checkpoint is where a log stood after the record at Pos.
type Checkpoint struct {
	Pos   Pos
	Chain ChainHash
	State StateHash
	Cut   []byte // from Cut.AppendBinary
	Sight
	// Rejoined marks one that a node has worked out for a moved run, as that lay when it was moved By so much.
	Rejoined bool `cbor:",omitempty"`
	By       Pos  `cbor:",omitempty"`
}

// Sight says what a gap in a log still hides at some position.
type Sight struct {
	// Blind says that a gap lies after the last Restore or Check, so that State lacks what the replica did there.
	Blind bool
	// Gapped says that one lies after the last record that gave a cut, so that Cut may lack events.
	Gapped bool
}

// PassGap notes that some positions are missing.
func (s *Sight) PassGap() { s.Blind, s.Gapped = true, true }

const blindFlag, gappedFlag, rejoinedFlag = 1, 2, 4

// AppendBinary appends the position, the two hashes, the Sight's flags, the cut, and By if it is Rejoined.
func (c *Checkpoint) AppendBinary(b []byte) ([]byte, error) {
	b = appendState(append(binary.AppendUvarint(b, uint64(c.Pos)), c.Chain[:]...), c.State)
	var flags byte
	if c.Blind {
		flags |= blindFlag
	}
	if c.Gapped {
		flags |= gappedFlag
	}
	if c.Rejoined {
		return field.Uints(field.Text(append(b, flags|rejoinedFlag), c.Cut), uint64(c.By)), nil
	}
	return field.Text(append(b, flags), c.Cut), nil
}

// UnmarshalBinary reads what AppendBinary wrote.
func (c *Checkpoint) UnmarshalBinary(encoded []byte) error {
	in := newReader(encoded)
	c.Pos = Pos(in.Uint())
	c.Chain = in.Hash()
	c.State = in.state()
	flags := in.Byte()
	c.Blind, c.Gapped, c.Cut = flags&blindFlag != 0, flags&^rejoinedFlag != 0, append([]byte(nil), in.text()...)
	if c.Rejoined, c.By = flags&rejoinedFlag != 0, 0; c.Rejoined {
		c.By = Pos(in.Uint())
	}
	return in.finish()
}

// Progress follows a log record by record. It leaves the chain to a Chainer,
// since most readers have no use for it.
type Progress struct {
	Pos   Pos
	State StateHash
	Cut   *Cut
	Sight
}

// Resume returns the progress at a checkpoint. The zero Checkpoint is a log's start.
func Resume(origins *Origins, c Checkpoint) (*Progress, error) {
	cut, err := ReadCut(origins, c.Cut)
	if err != nil {
		return nil, err
	}
	return &Progress{Pos: c.Pos, State: c.State, Cut: cut, Sight: c.Sight}, nil
}

// Advance moves past the log's next record, and reports whether that was an
// event which the replica had applied before.
func (p *Progress) Advance(r *Record) (repeat bool, err error) {
	if r.Pos != p.Pos+1 {
		p.PassGap()
	}
	p.Pos, p.State, p.Blind = r.Pos, p.State.After(r), p.Blind && r.Kind == Event
	switch {
	case r.Kind == Restore, r.Kind == Check && p.Gapped && len(r.Extra.Cut) > 0:
		cut, err := ReadCut(p.Cut.origins, r.Extra.Cut)
		if err != nil {
			return false, err
		}
		p.Cut, p.Gapped = cut, false
	case r.Kind == Event:
		return !p.Cut.AddEvent(r), nil
	}
	return false, nil
}

// CheckpointDue reports whether a checkpoint belongs after r, the record that
// p has just passed. Checkpoints thin out by powers of two as the cut grows,
// which bounds their cost a record and keeps replicas' checkpoints aligned.
func (p *Progress) CheckpointDue(r *Record, interval uint64) bool {
	if r.Kind == Restore {
		return true
	}
	if uint64(p.Pos)%interval != 0 {
		return false
	}
	return uint64(p.Pos)%p.Spacing(interval) == 0
}

// Spacing is the distance between checkpoints at p's cut.
func (p *Progress) Spacing(interval uint64) uint64 {
	return interval << bits.Len64(2*uint64(p.Cut.Weight())/DefaultInterval)
}

// Checkpoint freezes p, whose chain hash is given.
func (p *Progress) Checkpoint(chain ChainHash) Checkpoint {
	return Checkpoint{Pos: p.Pos, Chain: chain, State: p.State, Cut: p.Cut.Bytes(), Sight: p.Sight}
}

// Span is a run of one log's records at consecutive positions.
type Span struct {
	Replica string
	// Epoch names the run that wrote it: one opening of the log by one recorder.
	Epoch uint64
	// Gap counts the positions just before the first record that the recorder
	// declared as never captured. The chain runs on across them.
	Gap         uint64
	Prev, Chain ChainHash // before the first record, and after the last
	Records     []Record  // never empty
	Checkpoints []Checkpoint
	Move        Move // how the above differ from what the recorder wrote
}

// Move is how records have been joined to others than those that their recorder
// saw before them, as when an earlier run's tail came late. Their chain stays the
// recorder's, so it can still be checked, and is masked to go on from the new one.
type Move struct {
	By   Pos       // added to each position, modulo 2^64
	Mask ChainHash // XORed with each chain hash
}

// Masked applies the mask to a chain hash, or takes it off.
func (m Move) Masked(chain ChainHash) ChainHash {
	subtle.XORBytes(chain[:], chain[:], m.Mask[:])
	return chain
}

// Next returns the chain hash after one of the span's records, given the one before it.
func (s *Span) Next(c *Chainer, prev ChainHash, r *Record) ChainHash {
	c.scratch = r.AppendContent(c.scratch[:0])
	return s.Move.Masked(c.Next(s.Move.Masked(prev), r.Pos-s.Move.By, c.scratch))
}

// First is the position of the span's first record.
func (s *Span) First() Pos { return s.Records[0].Pos }

// Last is the position of the span's last record.
func (s *Span) Last() Pos { return s.Records[len(s.Records)-1].Pos }

// ChainAt computes the chain hash after the span's record at pos.
func (s *Span) ChainAt(pos Pos) ChainHash {
	if pos == s.Last() {
		return s.Chain
	}
	var chainer Chainer
	chain := s.Prev
	for i := range s.Records[:pos+1-s.First()] {
		chain = s.Next(&chainer, chain, &s.Records[i])
	}
	return chain
}
