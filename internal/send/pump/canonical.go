package pump

import (
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// checkShape makes the checks that are cheap enough for the applying goroutine.
func checkShape(r *history.Record, size int) error {
	switch {
	case size > history.MaxRecordBytes:
		return Invalid("its %d bytes are past the limit of %d", size, history.MaxRecordBytes)
	case r.Kind > history.Check || (r.Kind != history.Event && r.Extra == nil):
		return Invalid("it is of no known kind")
	case r.Kind == history.Event && !ValidID(r.ID):
		return Invalid("its id needs an origin in UTF-8, and a number from 1")
	case r.Extra != nil && (!utf8.ValidString(r.Extra.Build) || !utf8.ValidString(r.Extra.OwnHash)):
		return Invalid("its build or its own hash is not UTF-8")
	}
	for _, parent := range r.Parents {
		if !ValidID(parent) {
			return Invalid("each parent needs an origin in UTF-8, and a number from 1")
		}
	}
	return nil
}

// ValidID reports whether a record may have the id.
func ValidID(id history.ID) bool {
	return validName(id.Origin) && id.Seq >= 1 && id.Seq <= history.MaxPos
}

// canonicaliser brings records to the one form that history.Record describes.
type canonicaliser struct {
	values   []byte // what the last record's JSON points into
	err      error
	rounding canon.Rounding
	isExact  bool
}

// canonicalEntry is for an entry with exact decimals, which v0.6 would round if it were left to send the spool.
// One that has no canonical form stays as it is, for its sender to report.
func canonicalEntry(raw []byte) []byte {
	e, r := readEntry(raw), new(history.Record)
	if r.ReadContent(e.content) != nil || new(canonicaliser).rewrite(r, canon.Printed) != nil {
		return raw
	}
	entry := appendEntry(make([]byte, 0, len(raw)), r, e.stamp, e.tag, e.flags|EntryCanonical)
	if checkShape(r, len(entry)) != nil {
		return raw
	}
	return entry
}

// rewrite rounds numbers as the release that began the run did, since that may have sent the same record already.
func (c *canonicaliser) rewrite(r *history.Record, rounding canon.Rounding) error {
	c.values, c.err, c.rounding, c.isExact = c.values[:0], nil, rounding, r.HasExactDecimals()
	slices.SortFunc(r.Parents, history.ID.Compare)
	r.Parents = slices.Compact(r.Parents)
	if r.Kind == history.Event {
		r.Payload = c.value("payload", r.Payload)
		if r.Payload == nil {
			r.Payload = null
		}
	}
	slices.SortFunc(r.Changes, func(a, b history.Change) int { return strings.Compare(a.Key, b.Key) })
	for i := range r.Changes {
		change := &r.Changes[i]
		if !utf8.ValidString(change.Key) || (i > 0 && change.Key == r.Changes[i-1].Key) {
			return Invalid("the key %.80q is listed twice, or is not UTF-8", change.Key)
		}
		c.change(change)
	}
	if r.Extra != nil {
		c.rewriteExtra(r)
	}
	return c.err
}

func (c *canonicaliser) rewriteExtra(r *history.Record) {
	x := r.Extra
	if len(x.Snapshot) > 0 {
		x.Snapshot = c.value("state", x.Snapshot)
		if x.Snapshot == nil {
			x.Snapshot = null
		}
	}
	if x.Listed {
		r.Changes = slices.DeleteFunc(r.Changes, func(c history.Change) bool { return c.After == nil })
		x.State = history.StateHash{}
		for _, change := range r.Changes {
			x.State = x.State.Add(history.KeyHash(change.Key, change.After))
		}
	}
	if x.Build == history.DefaultBuild {
		x.Build = ""
	}
	if r.Kind == history.Event && !x.Whole && x.Build == "" && x.OwnHash == "" {
		r.Extra = nil
	}
}

var null = []byte("null")

// pairedBytes is the size from which finding where two values differ is cheaper than parsing both.
const pairedBytes = 128

func (c *canonicaliser) change(change *history.Change) {
	if c.rounding == canon.Printed && !c.isExact && min(len(change.Before), len(change.After)) >= pairedBytes {
		values, middle, ok := canon.AppendPair(c.values, change.Before, change.After)
		if ok { // or else value finds the cause
			change.Before, change.After = present(values[len(c.values):middle]), present(values[middle:])
			c.values = values
			return
		}
	}
	change.Before, change.After = c.value(change.Key, change.Before), c.value(change.Key, change.After)
}

func present(value []byte) []byte {
	if canon.IsNull(value) {
		return nil
	}
	return value
}

// value returns a value's canonical form, which is nil for an absent one.
func (c *canonicaliser) value(name string, src []byte) []byte {
	start := len(c.values)
	appendCanonical := c.rounding.Append
	if c.isExact {
		appendCanonical = canon.Exact.Append
	}
	var err error
	if c.values, err = AppendValue(c.values, src, appendCanonical); err != nil {
		c.err = Invalid("the JSON of %.80q: %v", name, err)
	}
	if len(c.values) == start {
		return nil
	}
	return c.values[start:]
}

// AppendValue adds nothing for null, or for nothing.
func AppendValue(dst, src []byte, appendCanonical func(dst, src []byte) ([]byte, error)) ([]byte, error) {
	if len(src) == 0 {
		return dst, nil
	}
	out, err := appendCanonical(dst, src)
	if canon.IsNull(out[len(dst):]) {
		return out[:len(dst)], err
	}
	return out, err
}
