package protocol

import (
	"time"

	"example.com/splitpoint/history"
)

// Each poll writes and reads a log's claims several times on each of five nodes, and by reflection that was
// nearly half of what a deploy cost them (journal/deploys.md). So logs and claims are spelt out here, in the
// very bytes that their tags give. Any other spelling, and every error, is left to the library.

// These have no methods, so the library goes by their tags.
type (
	taggedLog      Log
	taggedLogClaim LogClaim
)

// claimBytes and extentBytes are about what one takes, apart from any members.
const claimBytes, extentBytes = 160, 112

// MarshalCBOR implements cbor.Marshaler.
func (l Log) MarshalCBOR() ([]byte, error) {
	b := make(items, 0, 16+len(l.Replica)+len(l.Runs)*(claimBytes+extentBytes))
	return appendList(b.array(2).text(l.Replica), l.Runs, (*Run).appendTo), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *Log) UnmarshalCBOR(encoded []byte) error {
	r := &itemReader{rest: encoded}
	r.array(2)
	read := Log{Replica: r.text(), Runs: makeList[Run](r, claimFields[claimVersion])}
	for i := range read.Runs {
		read.Runs[i].readFrom(r)
	}
	if !r.readAll() {
		return decoder.Unmarshal(encoded, (*taggedLog)(l))
	}
	*l = read
	return nil
}

// MarshalCBOR implements cbor.Marshaler.
func (c LogClaim) MarshalCBOR() ([]byte, error) {
	b := make(items, 0, len(c.Log.Room)+len(c.Log.Replica)+claimBytes+c.Claim.Members.Bytes())
	return c.Claim.appendTo(b.array(3).array(2).text(c.Log.Room).text(c.Log.Replica)).uint(c.Since), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *LogClaim) UnmarshalCBOR(encoded []byte) error {
	r := &itemReader{rest: encoded}
	r.array(3)
	r.array(2)
	read := LogClaim{Log: LogID{Room: r.text(), Replica: r.text()}}
	read.Claim.readFrom(r)
	read.Since = r.uint()
	if !r.readAll() {
		return decoder.Unmarshal(encoded, (*taggedLogClaim)(c))
	}
	*c = read
	return nil
}

func (b items) pos(p history.Pos) items { return b.uint(uint64(p)) }
func (r *itemReader) pos() history.Pos  { return history.Pos(r.uint()) }

func (r *Run) appendTo(b items) items {
	b = r.Claim.appendTo(b.array(5)).pos(r.Expired)
	b = appendList(b, r.Extents, func(e *Extent, b items) items {
		return b.array(6).pos(e.From).pos(e.To).uint(e.Gap).bytes(e.Prev[:]).bytes(e.Chain[:]).int(e.Time)
	})
	b = appendList(b, r.Damaged, func(d *Interval, b items) items { return b.array(2).pos(d.From).pos(d.To) })
	return appendList(b, r.Restores, func(p *history.Pos, b items) items { return b.pos(*p) })
}

func (r *Run) readFrom(in *itemReader) {
	in.array(5)
	r.Claim.readFrom(in)
	r.Expired = in.pos()
	r.Extents = makeList[Extent](in, 2*len(history.ChainHash{}))
	for i := range r.Extents {
		e := &r.Extents[i]
		in.array(6)
		e.From, e.To, e.Gap = in.pos(), in.pos(), in.uint()
		in.bytes(e.Prev[:])
		in.bytes(e.Chain[:])
		e.Time = in.int()
	}
	r.Damaged = makeList[Interval](in, 3)
	for i := range r.Damaged {
		in.array(2)
		r.Damaged[i] = Interval{From: in.pos(), To: in.pos()}
	}
	r.Restores = makeList[history.Pos](in, 1)
	for i := range r.Restores {
		r.Restores[i] = in.pos()
	}
}

func (c *Claim) appendTo(b items) items {
	b = b.array(claimFields[claimVersion]).uint(c.Epoch).bytes(c.Session[:])
	b = appendList(b, c.Members, func(name *string, b items) items { return b.text(*name) })
	b = b.array(3).pos(c.Base.Pos).bytes(c.Base.Chain[:]).uint(c.Base.Epoch)
	b = b.pos(c.End).bool(c.Closed).bool(c.Sealed).bool(c.Unfenced)
	b = b.array(3).uint(c.Spent.Oldest).uint(c.Spent.After).uint(c.Spent.Before)
	b = b.bool(c.Fencing).uint(c.Tag).pos(c.After)
	b = b.bool(c.Numbered).bool(c.Concludes).bool(c.Abandoned).bool(c.Rivalled)
	b = b.pos(c.Restored).bool(c.Drained).uint(c.Began).int(int64(c.Lasted))
	b = b.uint(c.Revised).uint(c.Adopted).bool(c.Late).bool(c.Undated)
	return appendList(b, c.Jumps, func(j *Jump, b items) items { return b.array(3).pos(j.From).pos(j.To).bytes(j.Prev[:]) })
}

// ClosedEnd returns where a stored claim says that its run has closed, for much less than DecodeClaim. One of an earlier version may seem open.
func ClosedEnd(stored []byte) (end history.Pos, isClosed bool) {
	if len(stored) == 0 || stored[0] != claimVersion {
		return 0, false
	}
	var c Claim
	r := itemReader{rest: stored[1:]}
	c.readEnd(&r, false)
	return c.End, c.Closed && !r.gaveUp
}

// readEnd reads a claim as far as how its run has ended.
func (c *Claim) readEnd(r *itemReader, withMembers bool) {
	r.array(claimFields[claimVersion])
	c.Epoch = r.uint()
	r.bytes(c.Session[:])
	if withMembers {
		c.Members = r.members()
	} else if !r.skip(itemNull) {
		r.skipTexts()
	}
	r.array(3)
	c.Base.Pos = r.pos()
	r.bytes(c.Base.Chain[:])
	c.Base.Epoch = r.uint()
	c.End, c.Closed, c.Sealed, c.Unfenced = r.pos(), r.bool(), r.bool(), r.bool()
}

func (c *Claim) readFrom(r *itemReader) {
	c.readEnd(r, true)
	r.array(3)
	c.Spent = Spent{Oldest: r.uint(), After: r.uint(), Before: r.uint()}
	c.Fencing, c.Tag, c.After = r.bool(), r.uint(), r.pos()
	c.Numbered, c.Concludes, c.Abandoned, c.Rivalled = r.bool(), r.bool(), r.bool(), r.bool()
	c.Restored, c.Drained, c.Began, c.Lasted = r.pos(), r.bool(), r.uint(), time.Duration(r.int())
	c.Revised, c.Adopted, c.Late, c.Undated = r.uint(), r.uint(), r.bool(), r.bool()
	c.Jumps = makeList[Jump](r, len(history.ChainHash{}))
	for i := range c.Jumps {
		r.array(3)
		c.Jumps[i].From, c.Jumps[i].To = r.pos(), r.pos()
		r.bytes(c.Jumps[i].Prev[:])
	}
}

// members leaves a long list to Members.UnmarshalCBOR, which shares it.
func (r *itemReader) members() Members {
	if r.skip(itemNull) {
		return nil
	}
	list := *r
	if r.skipTexts(); r.gaveUp {
		return nil
	}
	if encoded := list.rest[:len(list.rest)-len(r.rest)]; len(encoded) >= longList {
		var shared Members
		if shared.UnmarshalCBOR(encoded) != nil {
			r.giveUp()
		}
		return shared
	}
	names := makeList[string](&list, 1)
	for i := range names {
		names[i] = list.text()
	}
	return names
}

func (r *itemReader) skipTexts() {
	for n := r.head(kindArray); n > 0 && !r.gaveUp; n-- {
		r.take(r.head(kindText))
	}
}
