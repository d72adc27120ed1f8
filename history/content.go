package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unsafe"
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
//	time             if hasTime; a recorder's stamp is no content, and travels beside it
//	extra            if hasExtra: flags build ownHash snapshot cut state(16)
const (
	kindMask = 3
	hasTime  = 4
	hasExtra = 8

	extraWhole  = 1
	extraListed = 2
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
	b = appendText(b, r.Payload)
	b = binary.AppendUvarint(b, uint64(len(r.Changes)))
	for i := range r.Changes {
		c := &r.Changes[i]
		b = appendText(appendText(b, c.Key), c.Before)
		if bytes.Equal(c.Before, c.After) {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(b, uint64(len(c.After))+1), c.After...)
		}
	}
	if !r.Stamped {
		b = binary.AppendVarint(b, r.Time)
	}
	if r.Extra != nil {
		b = r.Extra.append(b)
	}
	return b
}

func (x *Extra) append(b []byte) []byte {
	var flags byte
	if x.Whole {
		flags |= extraWhole
	}
	if x.Listed {
		flags |= extraListed
	}
	b = appendText(appendText(append(b, flags), x.Build), x.OwnHash)
	return appendState(appendText(appendText(b, x.Snapshot), x.Cut), x.State)
}

// ReadContent fills r from what AppendContent wrote, and leaves Pos and a
// stamped Time to the caller. Text and values alias content, which must not
// change while r is in use. The room in r.Parents and r.Changes is reused.
func (r *Record) ReadContent(content []byte) error {
	in := reader{rest: content}
	flags := in.byte()
	r.Kind, r.Stamped, r.ID = Kind(flags&kindMask), flags&hasTime == 0, in.id()
	r.Parents, r.Changes, r.Extra = r.Parents[:0], r.Changes[:0], nil
	for n := in.count(); n > 0 && !in.failed; n-- {
		r.Parents = append(r.Parents, in.id())
	}
	r.Payload = in.text()
	for n := in.count(); n > 0 && !in.failed; n-- {
		c := Change{Key: in.string(), Before: in.text()}
		c.After = c.Before
		if size := in.uvarint(); size > 0 {
			c.After = in.take(size - 1)
		}
		r.Changes = append(r.Changes, c)
	}
	if !r.Stamped {
		zigzag := in.uvarint()
		r.Time = int64(zigzag>>1) ^ -int64(zigzag&1)
	}
	if flags&hasExtra != 0 {
		flags := in.byte()
		r.Extra = &Extra{
			Whole: flags&extraWhole != 0, Listed: flags&extraListed != 0,
			Build: in.string(), OwnHash: in.string(), Snapshot: in.text(), Cut: in.text(), State: in.state(),
		}
	}
	if r.Kind > Check || (r.Kind != Event && r.Extra == nil) || (r.Kind == Event && r.ID.Seq == 0) {
		return ErrMalformed
	}
	return in.finish()
}

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendID(b []byte, id ID) []byte {
	return binary.AppendUvarint(appendText(b, id.Origin), id.Seq)
}

func appendState(b []byte, h StateHash) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, h.Hi), h.Lo)
}

// reader yields zeros after its first failure, so callers check once, at the end.
type reader struct {
	rest   []byte
	failed bool
}

func (in *reader) fail() { in.rest, in.failed = nil, true }

func (in *reader) finish() error {
	if in.failed || len(in.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

func (in *reader) take(n uint64) []byte {
	if n > uint64(len(in.rest)) {
		in.fail()
	}
	if n == 0 || in.failed {
		return nil
	}
	taken := in.rest[:n:n]
	in.rest = in.rest[n:]
	return taken
}

func (in *reader) byte() byte {
	if b := in.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (in *reader) uvarint() uint64 {
	n, size := binary.Uvarint(in.rest)
	if size <= 0 {
		in.fail()
		return 0
	}
	in.rest = in.rest[size:]
	return n
}

// count reads the length of a list whose items take a byte or more each.
func (in *reader) count() int {
	n := in.uvarint()
	if n > uint64(len(in.rest)) {
		in.fail()
		return 0
	}
	return int(n)
}

func (in *reader) text() []byte { return in.take(in.uvarint()) }

func (in *reader) string() string {
	b := in.text()
	return unsafe.String(unsafe.SliceData(b), len(b))
}

func (in *reader) id() ID { return ID{Origin: in.string(), Seq: in.uvarint()} }

func (in *reader) state() StateHash {
	b := in.take(16)
	if b == nil {
		return StateHash{}
	}
	return StateHash{Hi: binary.BigEndian.Uint64(b), Lo: binary.BigEndian.Uint64(b[8:])}
}
