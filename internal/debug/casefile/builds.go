package casefile

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	rules "example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// In a dispute between two builds, the broken command says which record is wrong. So the other says what a fix must give.
// The new build may add fields, and may differ where an operator has said that it is meant to.

// expecter is a source that keeps expectations.
type expecter interface {
	Expectations(context.Context) (protocol.Expectations, time.Time, error)
}

// meantIn returns the room's expectations, if a report has a dispute. Any that can't be read only leave a fix less room.
func meantIn(ctx context.Context, src source.Source, r *report.Report) (meant rules.Set) {
	nodes, keepsThem := src.(expecter)
	if !keepsThem || r.Culprit.Kind != report.Disputed && (r.Lasting == nil || r.Lasting.Kind != report.Disputed) {
		return nil
	}
	list, _, _ := nodes.Expectations(ctx)
	for _, e := range list {
		if !e.Withdrawn && e.Prefix.Covers(r.Room) {
			meant = append(meant, rules.Rule{Build: e.Build, Path: e.Path, Until: time.Unix(e.Until, 0).UTC()})
		}
	}
	return meant
}

// betweenBuilds judges the trial's reducer in place of the build that left the first of a dispute's records.
func (t *trial) betweenBuilds(records []*timeline.Entry, meant rules.Set) (worth int, why string) {
	broken := records[0]
	if t.gives(broken) {
		return unmended, "this reducer gives the same outcome as the broken command"
	} else if len(records) < 2 {
		return untestable, "the case lacks the other side's record, so nothing says what a fix should give" + recordAgain
	}
	sound := records[1]
	from := over(t.found(sound), t.found(broken))
	after := t.apply(from, broken)
	switch did := compare(from, after); {
	case did == unknown:
		return untestable, unknownOutcome
	case did == rejected && sound.Changed():
		return unmended, "this reducer rejects the event, which the other side applied"
	}
	var departures []rules.Pair
	for key, value := range after {
		if value.Status == replay.Rejected {
			value = from[key]
		}
		want := from[key].Seen // a key that the other side didn't list stayed as it was there, and a new one is the new build's own
		if c := sound.Change(key); c != nil {
			want = c.After
		} else if canon.IsNull(want) {
			continue
		}
		departures = appendDepartures(departures, key, from[key].Seen, want, value.Seen)
	}
	if len(departures) > 0 && broken.Whole() {
		return untestable, "this reducer gives a state that neither side recorded, and hashes don't say where it differs" + recordAgain
	}
	meant = meant.Where(func(r rules.Rule) bool { return r.Build == broken.Build() })
	for _, pair := range departures {
		if _, isMeant := meant.Explain(pair); !isMeant {
			return unmended, fmt.Sprintf("this reducer doesn't give all that replica %q recorded", sound.Log.Replica)
		}
	}
	return mended, fmt.Sprintf("from the same inputs, this reducer gives all that replica %q recorded, every time", sound.Log.Replica)
}

// appendDepartures adds each path at which a value isn't the recorded one. A field that the record neither found nor left is free.
func appendDepartures(departures []rules.Pair, path string, found, recorded, got []byte) []rules.Pair {
	switch {
	case bytes.Equal(recorded, got):
		return departures
	case canon.IsObject(recorded) && canon.IsObject(got):
		had, left, given := fieldsOf(found), fieldsOf(recorded), fieldsOf(got)
		for name := range had {
			if left[name] == nil && given[name] != nil {
				departures = append(departures, rules.Pair{Key: path + "." + name, Y: given[name]})
			}
		}
		for name, field := range left {
			departures = appendDepartures(departures, path+"."+name, had[name], field, given[name])
		}
		return departures
	case canon.IsArray(recorded) && canon.IsArray(got):
		if left, given := slices.Collect(canon.Elements(recorded)), slices.Collect(canon.Elements(got)); len(left) == len(given) {
			had := make([][]byte, len(left))
			if canon.IsArray(found) {
				copy(had, slices.Collect(canon.Elements(found)))
			}
			for i := range left {
				departures = appendDepartures(departures, path+"."+strconv.Itoa(i), had[i], left[i], given[i])
			}
			return departures
		}
	}
	return append(departures, rules.Pair{Key: path, X: recorded, Y: got})
}

func fieldsOf(value []byte) map[string][]byte {
	fields := map[string][]byte{}
	if canon.IsObject(value) {
		for name, field := range canon.Members(value) {
			fields[string(name)] = field
		}
	}
	return fields
}
