package history

import (
	"cmp"
	"strings"
)

// DefaultBuild is the build of a record that names none.
const DefaultBuild = "kv"

// Caveats say why a replay of an event may not give its record, though the replica was right.
//
// They are stored as marks at the end of the record's build, as in "v1 (with dates)", so that its hash covers them and a reducer
// command of any release is told. Only this file, numbers.go and padding.go know that.
type Caveats uint8

// The caveats. The Node package records them, and its reducer command calls a replay a guess where one may bear on it.
const (
	WithDates         Caveats = 1 << iota // it met or left a Date, which the record has as a text
	WithClasses                           // it met or left a class's instance, which the record has as a plain object
	WithConversions                       // it turned such an instance into a text or a number other than its JSON
	WithSharedObjects                     // it changed an object that several keys hold
	// RejectedEarlier is a rejection that was recorded once the values which it had read had changed.
	// Only stored records have it: the Node package now records a rejection before that.
	RejectedEarlier
	WithNulls // it may have met a collection's member that is null, which the record has as absent
)

// LateRejectionMark is how RejectedEarlier is stored.
const LateRejectionMark = "(rejected earlier)"

// caveatMarks has each caveat's mark, in the order of their bits.
var caveatMarks = [...]string{"(with dates)", "(with classes)", "(with conversions)", "(with shared objects)", LateRejectionMark, "(with nulls)"}

// orderMark begins the first mark, which says in what order the replica held the fields that the record has sorted.
// Only the reducer command reads it. It is no caveat, since that command then gives the record.
const orderMark = "(in order "

// Has reports whether any of some caveats is among these.
func (c Caveats) Has(some Caveats) bool { return c&some != 0 }

// ParseBuild parts a build, as it was recorded, into its name and the event's caveats.
func ParseBuild(marked string) (build string, caveats Caveats) {
	marked, _ = ParseNumberMarks(marked)
	marked, _ = CutPadding(marked)
	for bit, mark := range caveatMarks {
		if rest, has := strings.CutSuffix(marked, mark); has {
			build, caveats = ParseBuild(strings.TrimSuffix(rest, " "))
			return cmp.Or(build, DefaultBuild), caveats | 1<<bit
		}
	}
	if !strings.HasSuffix(marked, ")") {
		return marked, 0
	}
	if at := strings.LastIndexByte(marked, '('); at >= 0 && strings.HasPrefix(marked[at:], orderMark) {
		return cmp.Or(strings.TrimSuffix(marked[:at], " "), DefaultBuild), 0
	}
	return marked, 0
}

// UnmarkedBuild returns only the name.
func UnmarkedBuild(marked string) string {
	build, _ := ParseBuild(marked)
	return build
}

// Build names the reducer build that applied the event.
func (r *Record) Build() string { return UnmarkedBuild(r.MarkedBuild()) }

// Caveats returns the event's, which are seldom any.
func (r *Record) Caveats() Caveats {
	_, caveats := ParseBuild(r.MarkedBuild())
	return caveats
}

// MarkedBuild is Build and Caveats as they were recorded. A reducer is given what ParseNumberMarks leaves of it.
func (r *Record) MarkedBuild() string {
	if r.Extra == nil || r.Extra.Build == "" {
		return DefaultBuild
	}
	return r.Extra.Build
}
