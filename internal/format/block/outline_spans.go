package block

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// spanReader is what an outline needs to number the things in some spans, as an encoder would.
type spanReader struct {
	firsts                []*history.Record // of each event
	events, keys, origins table
}

// ReadSpans is Read for records that are at hand, with all events loud. Its strings alias theirs, and it has no times.
func (o *Outline) ReadSpans(spans []history.Span) error {
	if len(spans) > MaxOutlinedSpans {
		return errTooLarge
	}
	o.Cells, o.Events, o.Keys, o.eventKeys = o.Cells[:0], o.Events[:0], o.Keys[:0], o.eventKeys[:0]
	o.parents, o.Origins, o.Uses, o.Extras = o.parents[:0], o.Origins[:0], o.Uses[:0], o.Extras[:0]
	o.mark()
	longest, usual := 0, &plainEvent
	for i := range spans {
		longest = max(longest, len(spans[i].Records))
	}
	o.spans.events.reset(longest + longest/2)
	o.spans.keys.reset(longest)
	o.spans.origins.reset(8)
	defer func() { o.spans.firsts = emptied(o.spans.firsts) }()
	for s := range spans {
		number := -1
		for i := range spans[s].Records {
			r := &spans[s].Records[i]
			if r.Kind != usual.Kind || !sameExtra(r.Extra, usual.Extra) {
				usual, o.Extras = r, append(o.Extras, outlineExtra(int32(len(o.Cells)), r))
			}
			if number++; number == len(o.Events) || !sameEvent(r, o.spans.firsts[number]) {
				number = o.numberEvent(r)
			}
			if o.addRecord(s, number, r); o.Size() > MaxContentBytes {
				return errTooLarge
			}
		}
	}
	return nil
}

func outlineExtra(cell int32, r *history.Record) OutlineExtra {
	x := r.Extra
	if x == nil {
		return OutlineExtra{Cell: cell, Kind: r.Kind}
	}
	return OutlineExtra{Cell: cell, Kind: r.Kind, Whole: x.Whole, Listed: x.Listed, Build: x.Build, OwnHash: x.OwnHash, State: x.State, Cut: x.Cut}
}

// numberEvent finds a record's event, or adds it.
func (o *Outline) numberEvent(r *history.Record) int {
	known, hash := &o.spans, hashID(hashText(r.ID.Origin), r.ID.Seq)
	number := known.events.find(hash, func(n int) bool { return known.firsts[n].ID == r.ID })
	if number < 0 {
		known.events.add(hash, len(o.Events))
	} else if sameEvent(r, known.firsts[number]) {
		return number
	}
	e := OutlineEvent{Loud: true, firstUse: int32(len(o.Uses)), Payload: o.Add(r.Payload, 0)}
	e.parents[0], e.keys[0] = int32(len(o.parents)), int32(len(o.eventKeys))
	for _, parent := range r.Parents {
		o.parents = append(o.parents, o.dotOf(parent))
	}
	for i := range r.Changes {
		name := r.Changes[i].Key
		hash := xxh3.HashString(name)
		k := known.keys.find(uint32(hash), func(n int) bool { return o.Keys[n].Name == name })
		if k < 0 {
			k, o.Keys = len(o.Keys), append(o.Keys, OutlineKey{Name: name, Hash: hash, Loud: true})
			known.keys.add(uint32(hash), k)
		}
		o.eventKeys = append(o.eventKeys, int32(k))
	}
	e.OutlineDot, e.parents[1], e.keys[1] = o.dotOf(r.ID), int32(len(o.parents)), int32(len(o.eventKeys))
	o.Events, known.firsts = append(o.Events, e), append(known.firsts, r)
	return len(o.Events) - 1
}

func (o *Outline) dotOf(id history.ID) OutlineDot {
	hash := hashText(id.Origin)
	origin := o.spans.origins.find(hash, func(n int) bool { return o.Origins[n] == id.Origin })
	if origin < 0 {
		origin, o.Origins = len(o.Origins), append(o.Origins, id.Origin)
		o.spans.origins.add(hash, origin)
	}
	return OutlineDot{int32(origin), id.Seq}
}

// addRecord takes one of the s-th span's. It copies and hashes only values that it hasn't just seen.
func (o *Outline) addRecord(s, number int, r *history.Record) {
	e, first, span := &o.Events[number], o.spans.firsts[number], uint8(s+1)
	if o.Cells = append(o.Cells, int32(number)); e.span != span {
		e.span, e.Spans = span, e.Spans+1
	}
	isTwin := first != r && shared(r.Changes, first.Changes)
	for i, id := range o.KeysOf(e) {
		k, c := &o.Keys[id], &r.Changes[i]
		var use OutlineUse
		if isTwin {
			use = o.Uses[int(e.firstUse)+i]
		} else {
			use.Before = o.valueOf(k, c.Before, k.last)
			use.After = o.valueOf(k, c.After, use.Before)
		}
		if k.span != span && len(c.Before) > 0 {
			k.Found |= 1 << s
		}
		k.span, k.Spans, k.last, o.Uses = span, k.Spans|1<<s, use.After, append(o.Uses, use)
	}
}

func (o *Outline) valueOf(k *OutlineKey, value []byte, likely Text) Text {
	if len(value) == 0 {
		return Absent
	} else if bytes.Equal(value, o.Bytes(likely)) {
		return likely
	}
	return o.Add(value, xxh3.Hash128Seed(value, k.Hash).Lo)
}
