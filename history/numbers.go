package history

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"example.com/splitpoint/internal/format/canon"
)

// What a record's canonical values don't say of their numbers is in the last marks of its build, which no reducer is given:
//
//	v1 (exact decimals) (floats 0 -3)
//
// The first says that no decimal was rounded. The second lists the whole numbers that were written as floats, and with a
// minus the negative zeros. It counts all numbers, through the payload, each key's value before the event, and the snapshot.
const (
	exactMark  = "(exact decimals)"
	floatsMark = "(floats "
)

// cutFloats parts a build from its list of floats.
func cutFloats(marked string) (rest, floats string) {
	if strings.HasSuffix(marked, ")") {
		if at := strings.LastIndexByte(marked, '('); at >= 0 && strings.HasPrefix(marked[at:], floatsMark) {
			return strings.TrimSuffix(marked[:at], " "), marked[at+len(floatsMark) : len(marked)-1]
		}
	}
	return marked, ""
}

// ParseNumberMarks returns a build as a reducer is given it, and whether its run has exact decimals.
func ParseNumberMarks(marked string) (build string, isExact bool) {
	if !strings.HasSuffix(marked, ")") {
		return marked, false
	}
	build, _ = cutFloats(marked)
	if build, isExact = strings.CutSuffix(build, exactMark); isExact {
		build = strings.TrimSuffix(build, " ")
	}
	return cmp.Or(build, DefaultBuild), isExact
}

// HasExactDecimals reports whether the record's run says that its decimals aren't doubles, so that none was rounded.
func (r *Record) HasExactDecimals() bool {
	_, isExact := ParseNumberMarks(r.MarkedBuild())
	return isExact
}

// HasFloats reports whether AsWritten changes the record.
func (r *Record) HasFloats() bool {
	_, floats := cutFloats(r.MarkedBuild())
	return floats != ""
}

// HasNegativeZeros reports whether WithSigns changes the record.
func (r *Record) HasNegativeZeros() bool {
	_, floats := cutFloats(r.MarkedBuild())
	return strings.Contains(floats, "-")
}

// MarkExactDecimals has HasExactDecimals hold. It replaces Extra, and doesn't write into it.
func (r *Record) MarkExactDecimals() {
	if !r.HasExactDecimals() {
		rest, floats := cutFloats(r.MarkedBuild())
		r.setBuild(rest, exactMark)
		r.markFloats(floats)
	}
}

// MarkNegativeZeros is MarkSpellings for a record that isn't canonical yet, if it has one. Otherwise it takes only a quick look.
func (r *Record) MarkNegativeZeros() {
	mayHaveOne := canon.MayHaveNegativeZero(r.Payload) || r.Extra != nil && canon.MayHaveNegativeZero(r.Extra.Snapshot)
	for i := 0; i < len(r.Changes) && !mayHaveOne; i++ {
		mayHaveOne = canon.MayHaveNegativeZero(r.Changes[i].Before)
	}
	if !mayHaveOne {
		return
	}
	given := new(Record) // of copies, so that an appending caller's record can stay on its stack
	if given.ReadContent(r.AppendContent(nil)) == nil {
		r.MarkSpellings(given)
	}
}

// MarkSpellings notes what a record's canonical form loses of its inputs' numbers. That is read from the same record as
// it was given, whose keys it sorts. It replaces Extra, and doesn't write into it.
func (r *Record) MarkSpellings(given *Record) {
	if r.HasFloats() {
		return
	}
	slices.SortFunc(given.Changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	var floats []string
	numbers := 0
	for _, input := range given.inputs() {
		for _, spelling := range canon.Spellings(*input) {
			switch spelling {
			case canon.WholeFloat:
				floats = append(floats, strconv.Itoa(numbers))
			case canon.NegativeZero:
				floats = append(floats, "-"+strconv.Itoa(numbers))
			case canon.Plain:
			}
			numbers++
		}
	}
	r.markFloats(strings.Join(floats, " "))
}

// AsWritten returns a canonical record with its inputs' numbers as the replica had them, and no mark for those.
func (r *Record) AsWritten() *Record { return r.spelt(canon.WholeFloat) }

// WithSigns is AsWritten for the negative zeros alone.
func (r *Record) WithSigns() *Record { return r.spelt(canon.Plain) }

func (r *Record) spelt(wholeFloat canon.Spelling) *Record {
	rest, list := cutFloats(r.MarkedBuild())
	if list == "" {
		return r
	}
	spelt, floats, numbers := r.withBuild(rest), strings.Fields(list), 0
	for _, input := range spelt.inputs() {
		*input = canon.Spell(*input, func() (spelling canon.Spelling) {
			if len(floats) > 0 && strings.TrimPrefix(floats[0], "-") == strconv.Itoa(numbers) {
				if spelling = wholeFloat; floats[0][0] == '-' {
					spelling = canon.NegativeZero
				}
				floats = floats[1:]
			}
			numbers++
			return spelling
		})
	}
	return spelt
}

// WithoutNumberMarks returns a canonical record as releases up to v0.6 stored one with the same values. That is itself if it has none.
func (r *Record) WithoutNumberMarks() *Record {
	build, _ := ParseNumberMarks(r.MarkedBuild())
	build, _ = CutPadding(build)
	return r.withBuild(build)
}

func (r *Record) withBuild(build string) *Record {
	if build == r.MarkedBuild() {
		return r
	}
	other := r.detached()
	if other.Extra.Build = build; build == DefaultBuild {
		other.Extra.Build = ""
	}
	if r.Kind == Event && !r.Extra.Whole && other.Extra.Build == "" && r.Extra.OwnHash == "" {
		other.Extra = nil
	}
	return other
}

// detached returns a copy whose fields and keys may be replaced.
func (r *Record) detached() *Record {
	c := *r
	if c.Changes = slices.Clone(r.Changes); r.Extra != nil {
		c.Extra = new(*r.Extra)
	}
	return &c
}

// inputs returns the values that a replay starts from, in the order in which their numbers are counted.
func (r *Record) inputs() []*[]byte {
	values := []*[]byte{&r.Payload}
	for i := range r.Changes {
		values = append(values, &r.Changes[i].Before)
	}
	if r.Extra != nil {
		values = append(values, &r.Extra.Snapshot)
	}
	return values
}

func (r *Record) markFloats(floats string) {
	if floats != "" {
		r.setBuild(r.MarkedBuild(), floatsMark+floats+")")
	}
}

func (r *Record) setBuild(build, mark string) {
	var x Extra
	if r.Extra != nil {
		x = *r.Extra
	}
	if x.Build = mark; build != DefaultBuild && build != "" {
		x.Build = build + " " + mark
	}
	r.Extra = &x
}
