package block

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/short"
)

// Left returns the value that the run of the span with some index had left under a key before it, with its hash as in Texts.
type Left func(span int, keyHash uint64) (value []byte, hash uint64)

// shortReader is what an outline needs to number the things in a batch.
type shortReader struct {
	bodies        []readBody
	asLeft        []bool // for each of eventKeys
	extras        []OutlineExtra
	lastRest      []byte // of the event that gave the last of those
	keys, origins table
	left          Left
	reader        short.Reader
	record        history.Record
	contents      []byte // that the extras point into
}

// readBody is what has been made of one of a batch's.
type readBody struct {
	event    int32 // 1 plus its number, or zero if it hasn't been read
	extra    int32
	firstUse int32 // of the record for which it was last spelled out
}

// ReadShort is Read for some spans of a batch, with all events loud. It takes a third of the time of a short.Speller, since it
// makes no records and checks no chain. Each body counts as an event. Its strings alias the batch, and it has no times.
func (o *Outline) ReadShort(batch *short.Batch, spans []short.Span, left Left) error {
	if len(spans) > MaxOutlinedSpans {
		return errTooLarge
	}
	o.Cells, o.Events, o.Keys, o.eventKeys = o.Cells[:0], o.Events[:0], o.Keys[:0], o.eventKeys[:0]
	o.parents, o.Origins, o.Uses, o.Extras = o.parents[:0], o.Origins[:0], o.Uses[:0], o.Extras[:0]
	o.mark()
	r := &o.short
	r.bodies = append(r.bodies[:0], make([]readBody, len(batch.Bodies))...)
	r.asLeft, r.extras, r.lastRest, r.contents, r.left = r.asLeft[:0], append(r.extras[:0], OutlineExtra{}), nil, r.contents[:0], left
	r.keys.reset(min(len(batch.Bodies), 64))
	r.origins.reset(8)
	usual := int32(0)
	for s := range spans {
		for _, record := range spans[s].Records {
			b := &r.bodies[record.Body]
			if b.event == 0 || !o.repeatUses(s, b) {
				if err := o.spell(s, batch.Bodies[record.Body], b); err != nil {
					return err
				}
			}
			if b.extra != usual {
				usual, o.Extras = b.extra, append(o.Extras, r.extras[b.extra])
				o.Extras[len(o.Extras)-1].Cell = int32(len(o.Cells))
			}
			o.addShortCell(s, b.event-1)
		}
	}
	return nil
}

// addShortCell takes a record of the s-th span, whose uses are the last.
func (o *Outline) addShortCell(s int, number int32) {
	e, span := &o.Events[number], uint8(s+1)
	if o.Cells = append(o.Cells, number); e.span != span {
		e.span, e.Spans = span, e.Spans+1
	}
	keys := o.KeysOf(e)
	for i, use := range o.Uses[len(o.Uses)-len(keys):] {
		k := &o.Keys[keys[i]]
		if k.span != span && use.Before != Absent {
			k.Found |= 1 << s
		}
		k.span, k.Spans, k.last = span, k.Spans|1<<s, use.After
	}
}

// found returns what the s-th span has left under a key so far. That is Absent if it isn't known.
func (o *Outline) found(s int, k *OutlineKey) Text {
	if k.span == uint8(s+1) {
		return k.last
	}
	if value, hash := o.short.left(s, k.Hash); len(value) == 0 {
		return Absent
	} else if hash != o.Hash(k.first) {
		k.first = o.Add(value, hash)
	}
	return k.first
}

// repeatUses adds the uses that a body had last time, if it finds the same values.
func (o *Outline) repeatUses(s int, b *readBody) bool {
	e := &o.Events[b.event-1]
	keys := o.KeysOf(e)
	uses, asLeft := o.Uses[b.firstUse:][:len(keys)], o.short.asLeft[e.keys[0]:]
	for i, key := range keys {
		if asLeft[i] && o.Hash(o.found(s, &o.Keys[key])) != o.Hash(uses[i].Before) {
			return false
		}
	}
	o.Uses = append(o.Uses, uses...)
	return true
}

// spell adds a body's uses, and its event if that is new.
func (o *Outline) spell(s int, body []byte, b *readBody) error {
	r, in := &o.short, &o.short.reader
	isNew, isEvent := b.event == 0, in.Open(body)
	b.firstUse = int32(len(o.Uses))
	if !isEvent {
		return o.addStated(body, b)
	} else if isNew {
		e := OutlineEvent{OutlineDot: o.dotOf(in.ID()), Loud: true, firstUse: b.firstUse, Payload: o.Add(in.Payload(), 0)}
		e.parents[0], e.keys[0] = int32(len(o.parents)), int32(len(o.eventKeys))
		for parent := range in.Parents {
			o.parents = append(o.parents, o.dotOf(parent))
		}
		e.parents[1] = int32(len(o.parents))
		o.Events, b.event = append(o.Events, e), int32(len(o.Events)+1)
	}
	e := &o.Events[b.event-1]
	for at := e.keys[0]; in.Next(); at++ {
		if isNew {
			_, asLeft := in.Before()
			o.eventKeys, r.asLeft = append(o.eventKeys, o.keyNamed(in.Key())), append(r.asLeft, asLeft)
		}
		if err := o.addUse(s, &o.Keys[o.eventKeys[at]]); err != nil {
			return err
		}
	}
	if !isNew {
		return nil
	}
	e.keys[1] = int32(len(o.eventKeys))
	return o.numberExtra(b)
}

// addUse takes the reader's change.
func (o *Outline) addUse(s int, k *OutlineKey) error {
	in := &o.short.reader
	var use OutlineUse
	if value, asLeft := in.Before(); !asLeft {
		o.bytes = append(o.bytes, value...)
		use.Before = o.closeValue(k, len(value))
	} else if use.Before = o.found(s, k); use.Before == Absent {
		return short.ErrUnknown
	}
	if use.After = use.Before; !in.IsUnchanged() {
		size, ok := o.Size(), false
		if o.bytes, ok = in.AppendAfter(o.bytes, o.Bytes(use.Before)); !ok {
			return errMalformedShort
		}
		use.After = o.closeValue(k, o.Size()-size)
	}
	if o.Uses = append(o.Uses, use); o.Size() > MaxContentBytes {
		return errTooLarge
	}
	return nil
}

// closeValue makes a text of so many of the last bytes.
func (o *Outline) closeValue(k *OutlineKey, length int) Text {
	if length == 0 {
		return Absent
	}
	from := len(o.bytes) - length
	o.items = append(o.items, textItem{hash: ValueHash(k.Hash, o.bytes[from:]), from: uint32(from), to: uint32(len(o.bytes))})
	return Text(len(o.items) - 1)
}

// ValueHash is Texts.Hash for a value that isn't empty.
func ValueHash(keyHash uint64, value []byte) uint64 { return xxh3.Hash128Seed(value, keyHash).Lo }

// numberExtra takes that of the reader's event, which is mostly the last one's.
func (o *Outline) numberExtra(b *readBody) error {
	r := &o.short
	rest, ok := r.reader.Rest()
	switch {
	case !ok:
		return errMalformedShort
	case len(rest) == 0:
		return nil
	case bytes.Equal(rest, r.lastRest):
		b.extra = int32(len(r.extras) - 1)
		return nil
	}
	from := len(r.contents)
	r.contents, r.lastRest = r.reader.AppendBare(r.contents), rest
	return o.readShortExtra(from, b)
}

// addStated takes a check or a restore.
func (o *Outline) addStated(body []byte, b *readBody) error {
	r, from := &o.short, len(o.short.contents)
	r.contents, r.lastRest = append(r.contents, body...), nil
	if len(body) == 0 || o.readShortExtra(from, b) != nil || r.record.Kind == history.Event {
		return errMalformedShort
	}
	parents, keys := int32(len(o.parents)), int32(len(o.eventKeys))
	e := OutlineEvent{OutlineDot: o.dotOf(history.ID{}), Loud: true, firstUse: b.firstUse, parents: [2]int32{parents, parents}, keys: [2]int32{keys, keys}}
	o.Events, b.event = append(o.Events, e), int32(len(o.Events)+1)
	return nil
}

// readShortExtra adds that of the whole body with which the contents end.
func (o *Outline) readShortExtra(from int, b *readBody) error {
	r := &o.short
	r.contents = short.AppendTime(r.contents, r.contents[from])
	if r.record.ReadContent(r.contents[from:]) != nil || r.record.Extra == nil {
		return errMalformedShort
	}
	x := r.record.Extra
	b.extra = int32(len(r.extras))
	r.extras = append(r.extras, OutlineExtra{Kind: r.record.Kind, Whole: x.Whole, Listed: x.Listed, Build: x.Build, OwnHash: x.OwnHash, State: x.State, Cut: x.Cut})
	return nil
}

func (o *Outline) keyNamed(name string) int32 {
	hash := xxh3.HashString(name)
	k := o.short.keys.find(uint32(hash), func(n int) bool { return o.Keys[n].Name == name })
	if k < 0 {
		k, o.Keys = len(o.Keys), append(o.Keys, OutlineKey{Name: name, Hash: hash, Loud: true})
		o.short.keys.add(uint32(hash), k)
	}
	return int32(k)
}

func (o *Outline) dotOf(id history.ID) OutlineDot {
	hash := hashText(id.Origin)
	origin := o.short.origins.find(hash, func(n int) bool { return o.Origins[n] == id.Origin })
	if origin < 0 {
		origin, o.Origins = len(o.Origins), append(o.Origins, id.Origin)
		o.short.origins.add(hash, origin)
	}
	return OutlineDot{int32(origin), id.Seq}
}
