package lineage

import (
	"bytes"
	"encoding/binary"
	"errors"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
)

// Links are a forest's, in order of replica and position. Every question reads all of a room's, so they are spelt out
// here: by reflection that took several times as long.
type Links []Link

var errBadLinks = errors.New("the stored links are malformed")

// leastLinkBytes is what the shortest link takes.
const leastLinkBytes = 15

// The parts of a link that most lack. Their bits follow those of its flags.
const (
	hasAwaits = 1 << (len(linkFlags{}) + iota)
	hasSound
	hasHider
	hasUnheld
	hasCut
)

type linkFlags [11]*bool

func (l *Link) flags() linkFlags {
	return linkFlags{&l.Unread, &l.Sure, &l.Guessed, &l.Contested, &l.Attached, &l.Doubted, &l.Occupied, &l.Inferred, &l.Nameless, &l.Faithful, &l.Unholed}
}

func (l *Link) counts() [5]*uint64 {
	return [...]*uint64{&l.Size, &l.Near, &l.Reach, &l.Had, &l.Version}
}

func (l *Link) positions() [5]*history.Pos {
	return [...]*history.Pos{&l.Rereads, &l.ReachedAt, &l.OnlyChecksFrom, &l.GoesOnFrom, &l.Footing.Pos}
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (links Links) MarshalBinary() ([]byte, error) {
	b := field.Uints(make([]byte, 0, 96*len(links)+1), uint64(len(links)))
	for i := range links {
		b = links[i].AppendTo(b)
	}
	return b, nil
}

// AppendTo appends the link as Links has it, after their count.
func (l *Link) AppendTo(b []byte) []byte {
	var bits uint64
	for i, flag := range l.flags() {
		bits |= uint64(count(*flag)) << i
	}
	var none history.Place
	bits |= uint64(hasAwaits*count(l.Awaits != none) | hasSound*count(l.Sound != none) | hasHider*count(l.Hider != none))
	bits |= uint64(hasUnheld*count(l.Unheld != history.ID{}) | hasCut*count(l.Footing.Cut != nil))
	b = appendPlace(appendPlace(field.Uints(b, bits), l.Begins), l.From)
	for _, n := range l.counts() {
		b = field.Uints(b, *n)
	}
	for _, pos := range l.positions() {
		b = field.Uints(b, uint64(*pos))
	}
	for _, at := range [...]history.Place{l.Awaits, l.Sound, l.Hider, {Replica: l.Unheld.Origin, Pos: history.Pos(l.Unheld.Seq)}} {
		if at != none {
			b = appendPlace(b, at)
		}
	}
	if l.Footing.Cut != nil {
		b = field.Text(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, l.Footing.State.Hi), l.Footing.State.Lo), l.Footing.Cut)
	}
	return b
}

func appendPlace(b []byte, at history.Place) []byte {
	return field.Uints(field.Text(b, at.Replica), uint64(at.Pos))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (links *Links) UnmarshalBinary(encoded []byte) error {
	r := field.NewReader(bytes.Clone(encoded)) // which all the names and cuts share
	count := r.Count()
	if count > len(encoded)/leastLinkBytes {
		return errBadLinks
	}
	read := make(Links, count)
	for i := range read {
		if read[i].readFrom(&r); i > 0 && !precedes(read[i-1].Begins, read[i].Begins) {
			r.Fail()
		}
	}
	if !r.Done() {
		return errBadLinks
	}
	*links = read
	return nil
}

func precedes(x, y history.Place) bool {
	return x.Replica < y.Replica || x.Replica == y.Replica && x.Pos <= y.Pos
}

func (l *Link) readFrom(r *field.Reader) {
	bits := r.Uint()
	for i, flag := range l.flags() {
		*flag = bits>>i&1 != 0
	}
	place := func(isThere bool) history.Place {
		if !isThere {
			return history.Place{}
		}
		return history.Place{Replica: r.View(), Pos: history.Pos(r.Uint())}
	}
	l.Begins = place(true)
	l.From = place(true)
	for _, n := range l.counts() {
		*n = r.Uint()
	}
	for _, pos := range l.positions() {
		*pos = history.Pos(r.Uint())
	}
	l.Awaits = place(bits&hasAwaits != 0)
	l.Sound = place(bits&hasSound != 0)
	l.Hider = place(bits&hasHider != 0)
	unheld := place(bits&hasUnheld != 0)
	if l.Unheld = (history.ID{Origin: unheld.Replica, Seq: uint64(unheld.Pos)}); bits&hasCut != 0 {
		state := r.Hash()
		l.Footing.State = history.StateHash{Hi: binary.LittleEndian.Uint64(state[:]), Lo: binary.LittleEndian.Uint64(state[8:])}
		l.Footing.Cut = r.Bytes()
	}
}
