package sweep

import (
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
)

// Filter picks splits from a Summary. The zero Filter picks all.
type Filter struct {
	Build, Prefix, Group string
	Since, Until         time.Time // inclusive, by Finding.Began
	Unhealed             bool
}

// FilterField is one of a Filter's fields, as a flag of splits and as a parameter of serve.
type FilterField struct {
	Name, Usage string
	IsSwitch    bool
	Set         func(text string) error
}

// Fields returns the ways to set a filter.
func (f *Filter) Fields() []FilterField {
	asIs := func(text string) (string, error) { return text, nil }
	return []FilterField{
		{Name: "build", Usage: "only splits that blame `BUILD`, or blame none and involve it", Set: setter(&f.Build, asIs)},
		{Name: "prefix", Usage: "only rooms whose names start with `PREFIX`", Set: setter(&f.Prefix, asIs)},
		{Name: "since", Usage: "only splits from `TIME` on: an RFC 3339 time, or an age such as 24h", Set: setter(&f.Since, parseMoment)},
		{Name: "until", Usage: "only splits up to `TIME`", Set: setter(&f.Until, parseMoment)},
		{Name: "group", Usage: "only splits of the cause with this `DIGEST`, as in an alert's labels", Set: setter(&f.Group, asIs)},
		{Name: "unhealed", Usage: "only splits that aren't known to have healed", IsSwitch: true, Set: setter(&f.Unhealed, ask.ParseToggle)},
	}
}

func setter[T any](field *T, parse func(string) (T, error)) func(string) error {
	return func(text string) (err error) {
		*field, err = parse(text)
		return err
	}
}

func parseMoment(text string) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return time.Now().Add(-age), nil
	}
	moment, err := ask.ParseTime(text)
	if err != nil {
		return moment, errors.New("want a time such as 2026-03-01T02:55:00Z, or an age such as 24h")
	}
	return moment, nil
}

// Began is when a split happened, by its record's clock, or else when it was found.
func (f *Finding) Began() time.Time {
	if f.Time.Unix() > 0 {
		return f.Time
	}
	return f.Found
}

// Apply returns the part of a summary that the filter picks. The lists that hold no splits go by Prefix alone.
func (f Filter) Apply(s Summary) Summary {
	if f == (Filter{}) {
		return s
	}
	if s.all != nil {
		s.Sweepers = s.sweepersOf(f.Prefix)
	}
	s.Splits, s.Suspects = keep(s.Splits, f.picks), keep(s.Suspects, f.picks)
	s.Groups = groupsOf(s.Splits)
	s.Behind = keep(s.Behind, func(l *Laggard) bool { return f.picksRoom(&l.Room) })
	s.Failing = keep(s.Failing, func(failure *Failure) bool { return f.picksRoom(&failure.Room) })
	s.WrongReducer = keep(s.WrongReducer, f.picksRoom)
	return s
}

func (f Filter) picksRoom(room *string) bool { return strings.HasPrefix(*room, f.Prefix) }

func (f Filter) picks(split *Finding) bool {
	switch began := split.Began(); {
	case f.Group != "" && split.Group != f.Group && split.FirstGroup != f.Group:
	case f.Unhealed && split.Healed == report.Healed:
	case began.Before(f.Since.Truncate(time.Second)) || !f.Until.IsZero() && began.After(f.Until): // a finding has whole seconds
	case f.Build != "" && !split.implicates(f.Build):
	default:
		return f.picksRoom(&split.Room)
	}
	return false
}

func (c Cause) implicates(build string) bool {
	return c.Build == build || c.Build == "" && slices.Contains(c.Builds, build)
}

func keep[T any](items []T, wanted func(*T) bool) []T {
	kept := []T{}
	for i := range items {
		if wanted(&items[i]) {
			kept = append(kept, items[i])
		}
	}
	return kept
}
