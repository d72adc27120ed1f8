package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"regexp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// A reducer is given canonical JSON, but a replica had its own spelling, and a reducer may go by that. So a replay that
// doesn't give its record is made again as the record says that its numbers were written. Where the spelling is only a
// guess, another outcome makes the replay unknown.

// runInAnySpelling is runKeyed by that rule.
func (r *Replayer) runInAnySpelling(asked Result) (Result, error) {
	plain, err := r.runKeyed(asked)
	record := cmp.Or(asked.Record.Original, asked.Record)
	isOwn := true
	for i, key := range asked.Record.Changes {
		c := record.Change(key.Key)
		isOwn = isOwn && (c == nil || bytes.Equal(c.Before, asked.Before[i].Seen))
	}
	if err == nil && isOwn && plain.onItsKeys() == Right {
		return plain, nil
	}
	written := record.AsWritten()
	withFloats := func(key string, value []byte) []byte {
		if c := written.Change(key); c == nil {
			return value
		} else if bytes.Equal(value, record.Change(key).Before) {
			return c.Before
		}
		return canon.SpellLike(value, written.Change(key).Before)
	}
	if floats, wasRun, failure := r.runSpelt(asked, written.Payload, withFloats); wasRun && failure == nil {
		if isOwn && (err != nil || floats.Status != Rejected) { // a writer may print as floats what its reducer takes as whole numbers
			plain, err = floats, nil
		} else if !isOwn && (err != nil || departsFrom(floats, plain)) {
			plain, err = asked.failed(Unsure), nil
		}
	}
	if err != nil || isOwn && plain.onItsKeys() == Right {
		return plain, err
	}
	// No record keeps a fraction's last zeros, which a decimal type does. Only the record's own outcome can show that it had any.
	withZeros := func(key string, value []byte) []byte { return padFractions(withFloats(key, value)) }
	if isOwn || record.HasExactDecimals() {
		if padded, wasRun, failure := r.runSpelt(asked, padFractions(written.Payload), withZeros); wasRun && failure == nil && departsFrom(padded, plain) {
			if isOwn && (padded.onItsKeys() == Right || missesOnlyZeros(plain)) {
				asked.FitsAnotherSpelling = true
				return asked.failed(Unsure), nil
			} else if !isOwn {
				if own, err := r.Run(record, Before(record)); own.FitsAnotherSpelling || err != nil {
					return asked.failed(Unsure), err
				}
			}
		}
	}
	if isCommand := plain.said.ordered; !isOwn && isCommand {
		return plain, nil
	}
	escape := func(_ string, value []byte) []byte { // as Go's encoding/json does by default
		if !bytes.ContainsAny(value, "&<>\u2028\u2029") {
			return value
		}
		var escaped bytes.Buffer
		json.HTMLEscape(&escaped, value)
		return escaped.Bytes()
	}
	if escaped, wasRun, failure := r.runSpelt(asked, escape("", record.Payload), escape); wasRun && failure == nil && !record.HasFloats() && departsFrom(escaped, plain) {
		asked.FitsAnotherSpelling = isOwn && escaped.onItsKeys() == Right
		return asked.failed(Unsure), nil
	}
	return plain, nil
}

var textOrFraction = regexp.MustCompile(quoted.String() + `|\.\d+`)

// padFractions adds a zero to each fraction in a value.
func padFractions(value []byte) []byte {
	if !bytes.Contains(value, []byte(".")) {
		return value
	}
	return textOrFraction.ReplaceAllFunc(value, func(found []byte) []byte {
		if found[0] == '"' {
			return found
		}
		return append(slices.Clip(found), '0')
	})
}

var lastZeros = regexp.MustCompile(`(\.\d*[1-9])0+\b|\.0+\b`)

// missesOnlyZeros reports whether a replay gives its record, but for the last zeros of fractions in texts.
func missesOnlyZeros(x Result) bool {
	return x.Status == Sure && slices.EqualFunc(x.After, x.Record.Changes, func(v Value, c history.Change) bool {
		return bytes.Equal(lastZeros.ReplaceAll(v.Seen, []byte("$1")), lastZeros.ReplaceAll(c.After, []byte("$1")))
	})
}

func departsFrom(x, y Result) bool {
	return x.Status != Rejected && (x.Status != y.Status || !slices.EqualFunc(x.After, y.After, func(v, w Value) bool { return bytes.Equal(v.Seen, w.Seen) }))
}

// wholeDependsOnFloats reports whether an event gives another hash with the floats that its own record says it had.
func (r *Replayer) wholeDependsOnFloats(e *timeline.Entry, s *wholeState, gave Value) bool {
	if !e.HasFloats() {
		return false
	}
	written := e.AsWritten()
	text, known, _ := r.text(s) // the replay that gave an outcome has met any error
	if written.Extra.Snapshot != nil {
		text, known = written.Extra.Snapshot, true
	}
	if !known {
		return true
	}
	keys := []history.Change{{Key: history.WholeKey}, {Key: HashKey}}
	understood, _ := r.call(e, keys, &reach{spelling: &spelling{payload: written.Payload, before: [][]byte{text, nil}}}) // one that fails takes no floats
	hash, _ := canonical(e.ID, canon.Usual, keys[1].After)
	return understood && !bytes.Equal(hash, gave.Seen)
}

// runSpelt is runKeyed with the inputs in another spelling, unless that is the same.
func (r *Replayer) runSpelt(asked Result, payload []byte, spell func(key string, value []byte) []byte) (_ Result, wasRun bool, _ error) {
	e := asked.Record
	s := &spelling{payload: payload, before: make([][]byte, len(asked.Before))}
	wasRun = !bytes.Equal(payload, e.Payload)
	for i, value := range asked.Before {
		s.before[i] = spell(e.Changes[i].Key, value.Seen)
		wasRun = wasRun || !bytes.Equal(s.before[i], value.Seen)
	}
	if !wasRun {
		return asked, false, nil
	}
	asked.spelling = s
	result, err := r.runKeyed(asked)
	return result, true, err
}

// spelling is how a call's inputs are given, in place of their canonical form.
type spelling struct {
	payload []byte
	before  [][]byte // for each key
}

// signsOf returns the spelling that has a record's negative zeros, in each key that holds what the record found there. It is nil if it has none.
func signsOf(e *timeline.Entry, keys []history.Change) *spelling {
	if !e.HasNegativeZeros() || e.Whole() {
		return nil
	}
	record := cmp.Or(e.Original, e).Record
	signed := record.WithSigns()
	s := &spelling{payload: e.WithSigns().Payload}
	for _, key := range keys {
		if c := record.Change(key.Key); c != nil && bytes.Equal(c.Before, key.Before) {
			key.Before = signed.Change(key.Key).Before
		}
		s.before = append(s.before, key.Before)
	}
	return s
}

// apply has a call made in a spelling, and leaves each key that the reducer didn't change as it was given.
func (s *spelling) apply(r *Replayer, event reducer.Event, keys []history.Change) (understood bool, err error) {
	given := slices.Clone(keys)
	for i, value := range s.before {
		keys[i].Before, keys[i].After = value, value
	}
	event.Payload = s.payload
	understood, err = r.apply(event, keys)
	for i, key := range keys {
		if keys[i].Before = given[i].Before; bytes.Equal(key.After, key.Before) {
			keys[i].After = given[i].After
		}
	}
	return understood, err
}
