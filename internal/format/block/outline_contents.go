package block

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// readContents reads the ids, the names and the loud values. It reports false if a wanted key has come too late for that.
func (o *Outline) readContents(extents []Extent, wanted func(uint64) bool) (complete bool) {
	o.rewind()
	o.parents, o.Origins, o.seqs, o.Uses, o.Extras = o.parents[:0], o.Origins[:0], o.seqs[:0], o.Uses[:0], o.Extras[:0]
	o.values.reset()
	complete = true
	cell, named := 0, int32(0)
	for s := range extents {
		for end := cell + extents[s].Len(); cell < end; cell++ {
			number, flags := o.Cells[cell], o.columns[flagsColumn].Byte()
			e, isNew := &o.Events[number], flags&eventMask == eventNew
			if isNew {
				o.readIDs(number)
				named = o.readNames(e, named, wanted)
				complete = o.takeWanted(e) && complete
				if e.firstUse = int32(len(o.Uses)); e.Loud && complete {
					e.Payload = o.readValue(e, asPayload, Absent, nil)
				} else {
					o.skipValue(asPayload)
				}
			}
			if flags&unusual != 0 {
				o.readExtra(int32(cell))
			}
			switch {
			case e.Loud && complete:
				o.readUses(e, s, flags, isNew)
			case e.Loud || isNew:
				o.skipUses(e, flags)
			case e.keys[1] > e.keys[0]+1: // a copy of the first span's record, which has only flags
				o.columns[flagsColumn].Take(int(e.keys[1] - e.keys[0] - 1))
			}
			if o.columns[flagsColumn].Failed() {
				return true
			}
		}
	}
	return complete
}

func (o *Outline) readIDs(number int32) {
	e := &o.Events[number]
	for range e.parents[1] - e.parents[0] {
		if ago := o.columns[parentsColumn].Uint(); ago-1 < uint64(number) {
			o.parents = append(o.parents, o.Events[number-int32(ago)].OutlineDot)
		} else {
			o.parents = append(o.parents, o.readDot())
		}
	}
	e.OutlineDot = o.readDot()
}

func (o *Outline) readDot() OutlineDot {
	in := &o.columns[idsColumn]
	word := in.Uint()
	origin := word>>1 - 1
	switch {
	case origin >= uint64(len(o.seqs)):
		origin, o.seqs, o.Origins = uint64(len(o.seqs)), append(o.seqs, in.Uint()), append(o.Origins, o.readString(namesColumn))
	case word&1 == 0:
		o.seqs[origin]++
	default:
		o.seqs[origin] += uint64(in.Int())
	}
	return OutlineDot{int32(origin), o.seqs[origin]}
}

// readNames names the keys that an event is the first to list. It is given, and returns, how many have names.
func (o *Outline) readNames(e *OutlineEvent, named int32, wanted func(uint64) bool) int32 {
	for _, id := range o.KeysOf(e) {
		if id == named {
			k := &o.Keys[id]
			k.Name, k.span, k.Found, named = o.readString(namesColumn), 0, 0, named+1
			k.Hash = xxh3.HashString(k.Name)
			k.Loud = k.Loud || wanted(k.Hash)
		}
	}
	return named
}

// takeWanted makes an event loud whose only key is wanted. It reports false if it has other keys, which must follow.
func (o *Outline) takeWanted(e *OutlineEvent) bool {
	keys := o.KeysOf(e)
	for _, id := range keys {
		if o.Keys[id].Loud && !e.Loud {
			e.Loud = len(keys) == 1
			return e.Loud
		}
	}
	return true
}

// readUses builds the values of a record of the s-th span, as decoder.readChanges does.
func (o *Outline) readUses(e *OutlineEvent, s int, flags byte, isNew bool) {
	span := uint8(s + 1)
	for i, id := range o.KeysOf(e) {
		if i > 0 {
			flags = o.columns[flagsColumn].Byte()
		}
		k := &o.Keys[id]
		var use OutlineUse
		switch {
		case flags&beforeSpelled != 0:
			use.Before = o.readValue(e, asBefore, Absent, k)
		case k.span == span:
			use.Before = k.last
		case k.span != 0:
			use.Before = k.first
		}
		switch {
		case flags&afterMask == afterSpelled:
			use.After = o.readValue(e, asAfter, use.Before, k)
		case flags&afterMask == afterAsFirst && !isNew:
			use.After = o.Uses[int(e.firstUse)+i].After
		default:
			use.After = use.Before
		}
		if k.span == 0 {
			k.first = use.Before
		}
		if k.span != span && len(o.Bytes(use.Before)) > 0 {
			k.Found |= 1 << s
		}
		k.span, k.last, o.Uses = span, use.After, append(o.Uses, use)
	}
}

// skipUses passes over a record's values. A quiet key's first use is the only one to spell what it finds, and does so for all spans.
func (o *Outline) skipUses(e *OutlineEvent, flags byte) {
	for i, id := range o.KeysOf(e) {
		if i > 0 {
			flags = o.columns[flagsColumn].Byte()
		}
		if flags&beforeSpelled != 0 {
			o.Keys[id].Found = o.Keys[id].Spans
			o.skipValue(asBefore)
		}
		if flags&afterMask == afterSpelled {
			o.skipValue(asAfter)
		}
	}
}

func (o *Outline) readText(column int) []byte {
	return o.columns[column].Take(int(o.columns[lengthsColumn].Uint()))
}

func (o *Outline) readString(column int) string {
	text := o.readText(column)
	return unsafe.String(unsafe.SliceData(text), len(text))
}

// readExtra reads what encoder.putUnusual wrote.
func (o *Outline) readExtra(cell int32) {
	flags, old := o.columns[lengthsColumn].Uint(), &o.columns[oldNumbersColumn]
	x := OutlineExtra{Cell: cell, Kind: history.Kind(flags &^ (extraFrom | extraTaken) >> kindShift)}
	if flags&hasExtra != 0 {
		x.Whole, x.Listed = flags&extraWhole != 0, flags&extraListed != 0
		x.Build, x.OwnHash = o.readString(textColumn), o.readString(textColumn)
		_, x.Cut = o.readText(textColumn), o.readText(textColumn)
		x.State = history.StateHash{Hi: old.Uint(), Lo: old.Uint()}
		if flags&extraFrom != 0 {
			_, _ = o.readText(textColumn), old.Uint()
		}
		if flags&extraTaken != 0 {
			_, _, _ = o.readText(textColumn), old.Uint(), old.Uint()
		}
	}
	o.Extras = append(o.Extras, x)
}
