package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"example.com/splitpoint/internal/format/field"
)

// A record's content is what the chain hash covers, so it has exactly one
// encoding. Formats that carry it state their own version. Numbers are
// varints, and text is a length and then bytes.
//
//	flags            kind (2 bits), hasTime, hasExtra
//	origin seq
//	parents          count, then origin seq
//	payload
//	changes          count, then key, before, 0 if unchanged or 1+length and after
//	extra            if hasExtra: flags build ownHash snapshot cut state(16), and if extraFrom: replica pos, or if extraTaken: replica run number
//	time             if hasTime: 8 bytes, little-endian. A recorder's stamp is no content, and travels beside it
//
// All before the time is the body, which is mostly the same on every replica.
const (
	kindMask = 3
	hasTime  = 4
	hasExtra = 8

	extraWhole  = 1
	extraListed = 2
	extraFrom   = 4
	extraTaken  = 8

	timeBytes = 8
)

// ErrMalformed reports bytes that are not a record, a cut or a checkpoint.
var ErrMalformed = errors.New("malformed history data")

// AppendContent appends all of the record except its position and a stamped time.
func (r *Record) AppendContent(b []byte) []byte {
	flags := byte(r.Kind)
	if !r.Stamped {
		flags |= hasTime
	}
	if r.Extra != nil {
		flags |= hasExtra
	}
	b = appendID(append(b, flags), r.ID)
	b = binary.AppendUvarint(b, uint64(len(r.Parents)))
	for _, parent := range r.Parents {
		b = appendID(b, parent)
	}
	b = field.Text(b, r.Payload)
	b = binary.AppendUvarint(b, uint64(len(r.Changes)))
	for i := range r.Changes {
		c := &r.Changes[i]
		b = field.Text(field.Text(b, c.Key), c.Before)
		if bytes.Equal(c.Before, c.After) {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(b, uint64(len(c.After))+1), c.After...)
		}
	}
	if r.Extra != nil {
		b = r.Extra.append(b)
	}
	if !r.Stamped {
		b = binary.LittleEndian.AppendUint64(b, uint64(r.Time))
	}
	return b
}

// SplitContent returns a content's body, and its time, which is empty if the
// record is Stamped. It takes any bytes.
func SplitContent(content []byte) (body, time []byte) {
	end := len(content)
	if end > 0 && content[0]&hasTime != 0 {
		end = max(end-timeBytes, 0)
	}
	return content[:end], content[end:]
}

func (x *Extra) append(b []byte) []byte {
	var flags byte
	if x.Whole {
		flags |= extraWhole
	}
	if x.Listed {
		flags |= extraListed
	}
	if x.Taken.Run != 0 {
		flags |= extraTaken
	} else if x.From.Pos != 0 {
		flags |= extraFrom
	}
	b = field.Text(field.Text(append(b, flags), x.Build), x.OwnHash)
	b = appendState(field.Text(field.Text(b, x.Snapshot), x.Cut), x.State)
	if x.Taken.Run != 0 {
		b = field.Uints(field.Text(b, x.Taken.Replica), x.Taken.Run, x.Taken.Number)
	} else if x.From.Pos != 0 {
		b = binary.AppendUvarint(field.Text(b, x.From.Replica), uint64(x.From.Pos))
	}
	return b
}

// ReadContent fills r from what AppendContent wrote, and leaves Pos and a
// stamped Time to the caller. Text and values alias content, which must not
// change while r is in use. The room in r.Parents and r.Changes is reused.
func (r *Record) ReadContent(content []byte) error { return r.ReadContentUsing(content, nil) }

// ReadContentUsing is ReadContent, but if the record has an Extra it fills in spare, unless that is nil.
func (r *Record) ReadContentUsing(content []byte, spare *Extra) error {
	body, time := SplitContent(content)
	in := newReader(body)
	flags := in.Byte()
	r.Kind, r.Stamped, r.ID = Kind(flags&kindMask), flags&hasTime == 0, in.id()
	r.Parents, r.Changes, r.Extra = r.Parents[:0], r.Changes[:0], nil
	for n := in.Count(); n > 0 && !in.Failed(); n-- {
		r.Parents = append(r.Parents, ID{})
		parent := &r.Parents[len(r.Parents)-1]
		parent.Origin, parent.Seq = in.View(), in.Uint()
	}
	r.Payload = in.text()
	for n := in.Count(); n > 0 && !in.Failed(); n-- {
		r.Changes = append(r.Changes, Change{})
		c := &r.Changes[len(r.Changes)-1] // filled in place, since a copy would wait for its narrow stores
		c.Key = in.View()
		before := in.text()
		after := before
		if size := in.Uint(); size > 0 {
			after = orNil(in.Take(int(min(size-1, math.MaxInt))))
		}
		c.Before, c.After = before, after
	}
	if len(time) == timeBytes {
		r.Time = int64(binary.LittleEndian.Uint64(time))
	}
	if flags&hasExtra != 0 {
		flags := in.Byte()
		if r.Extra = spare; spare == nil {
			r.Extra = new(Extra)
		}
		*r.Extra = Extra{
			Whole: flags&extraWhole != 0, Listed: flags&extraListed != 0,
			Build: in.View(), OwnHash: in.View(), Snapshot: in.text(), Cut: in.text(), State: in.state(),
		}
		if flags&extraTaken != 0 {
			if r.Extra.Taken = (Counted{Replica: in.View(), Run: in.Uint(), Number: in.Uint()}); r.Extra.Taken.Run == 0 || flags&extraFrom != 0 {
				return ErrMalformed
			}
		} else if flags&extraFrom != 0 {
			if r.Extra.From = (Place{Replica: in.View(), Pos: Pos(in.Uint())}); r.Extra.From.Pos == 0 {
				return ErrMalformed
			}
		}
	}
	if r.Kind > Check || (r.Kind != Event && r.Extra == nil) || (r.Kind == Event && r.ID.Seq == 0) {
		return ErrMalformed
	}
	return in.finish()
}

func appendID(b []byte, id ID) []byte {
	return binary.AppendUvarint(field.Text(b, id.Origin), id.Seq)
}

func appendState(b []byte, h StateHash) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, h.Hi), h.Lo)
}

// reader adds this package's own fields.
type reader struct{ field.Reader }

func newReader(b []byte) reader { return reader{field.NewReader(b)} }

func (in *reader) finish() error {
	if !in.Done() {
		return ErrMalformed
	}
	return nil
}

// orNil gives an absent value one form.
func orNil(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return b
}

func (in *reader) text() []byte { return orNil(in.Bytes()) }

func (in *reader) id() ID { return ID{Origin: in.View(), Seq: in.Uint()} }

func (in *reader) state() StateHash {
	b := in.Hash()
	return StateHash{Hi: binary.BigEndian.Uint64(b[:]), Lo: binary.BigEndian.Uint64(b[8:])}
}
