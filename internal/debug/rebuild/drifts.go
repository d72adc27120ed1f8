package rebuild

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// mostDrifts bounds those that the note names.
const mostDrifts = 8

// drifts follows what a path's records leave, to find the changes that no event made. A rebuilt state lacks them, though one may be a migration.
type drifts struct {
	left    map[string]history.StateHash // by key; a whole state is one, whose value is the product's hash
	sum     history.StateHash            // of those, and of what hashes have shown beyond them
	isWhole bool
	named   []string
	count   int

	rules rules
	// mayBeRounding is the refusal for the first that may be no change, but the digits which one run has stored and another hasn't.
	mayBeRounding error
}

// rules follows how a path's runs have stored decimals.
type rules struct {
	last         rule
	isMet, mixed bool // mixed: the state rests on records of two
	hadPoint     bool // some value may have had a fraction
}

var digits = regexp.MustCompile(`[\d.]+`)

// mayBeRounded reports whether a value has a long number with a fraction, or one past 64 bits.
func mayBeRounded(value []byte) bool {
	return slices.ContainsFunc(digits.FindAll(value, -1), func(n []byte) bool { return replay.MayBeRounded(n) && (hasPoint(n) || len(n) >= 20) })
}

func hasPoint(value []byte) bool { return bytes.IndexByte(value, '.') >= 0 }

type rule struct {
	rounding canon.Rounding
	isExact  bool
}

func (r *rules) meet(e *timeline.Entry) {
	next := rule{e.Rounding, e.HasExactDecimals()}
	r.last, r.isMet, r.mixed = next, true, r.mixed || r.isMet && next != r.last
}

func newDrifts(start map[string]history.StateHash, isWhole bool) *drifts {
	return &drifts{left: start, sum: sumOf(start), isWhole: isWhole}
}

func sumOf(hashes map[string]history.StateHash) (sum history.StateHash) {
	for _, hash := range hashes {
		sum = sum.Add(hash)
	}
	return sum
}

// take follows a record, and reports whether it shows one.
func (d *drifts) take(e *timeline.Entry) bool {
	count := d.count
	d.rules.meet(e)
	for _, c := range e.Changes {
		found := c.After
		if e.Kind == history.Event {
			found = c.Before
		}
		if left, isKnown := d.left[c.Key]; left != history.KeyHash(c.Key, found) && (isKnown || !d.isWhole) {
			d.note(e, c.Key)
			d.doubtDigits(e, !d.isWhole && mayBeRounded(found))
		}
		d.rules.hadPoint = d.rules.hadPoint || hasPoint(c.After)
		d.set(c.Key, history.KeyHash(c.Key, c.After))
	}
	switch {
	case e.Kind == history.Event || d.isWhole:
	case e.Extra.Listed:
		for _, key := range slices.Sorted(maps.Keys(d.left)) {
			if e.Change(key) == nil {
				d.note(e, key)
				d.set(key, history.StateHash{})
			}
		}
		d.sum, d.rules.mixed = e.Extra.State, false
	case e.Extra.State != d.sum:
		d.note(e, "")
		d.doubtDigits(e, d.rules.hadPoint)
		d.sum = e.Extra.State
	default:
		d.rules.mixed = false
	}
	return d.count > count
}

func (d *drifts) doubtDigits(e *timeline.Entry, mayHaveLongNumbers bool) {
	if !d.rules.mixed || !mayHaveLongNumbers || d.mayBeRounding != nil {
		return
	}
	advice := "give a --since after a check that lists a sound state"
	if e.Kind != history.Event && e.Extra.Listed && e.Pos < e.Log.End {
		advice = fmt.Sprintf("give --since %s:%d if that state was sound", e.Log.Replica, e.Pos+1)
	}
	d.mayBeRounding = fmt.Errorf("%w: position %d of replica %q finds another state than the records before it left, but those rounded decimals by another rule, which may be all that differs; %s",
		ErrUnknown, e.Pos, e.Log.Replica, advice)
}

func (d *drifts) set(key string, hash history.StateHash) {
	old, had := d.left[key]
	switch d.sum = d.sum.Sub(old).Add(hash); {
	case hash == history.StateHash{}:
		delete(d.left, key)
	case hash != old || !had:
		d.left[strings.Clone(key)] = hash
	}
}

// note takes no key for a hash that doesn't say which has changed.
func (d *drifts) note(e *timeline.Entry, key string) {
	if d.count++; d.count > mostDrifts {
		return
	}
	what := fmt.Sprintf("key %q", key)
	if d.isWhole || key == "" {
		what = "the state"
	}
	d.named = append(d.named, fmt.Sprintf("to %s by position %d of replica %q", what, e.Pos, e.Log.Replica))
}

// notes says what is left out, if anything is.
func (d *drifts) notes() []string {
	if d.count == 0 {
		return nil
	}
	note := "changes that no event made are left out, the first " + strings.Join(d.named, ", then ")
	if d.count > mostDrifts {
		note += fmt.Sprintf(", and %d more", d.count-mostDrifts)
	}
	return []string{note}
}
