package short

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
)

// LookBack finds the values that some records of a run rest on. It is first shown those, in order, and then
// earlier ones, last first, until it is Done. It follows only the keys that it needs, so nothing has to say how
// far back a record rests, and a run may mix the work of several Shorteners. The zero value is ready.
type LookBack struct {
	sought  map[string]*soughtValue // nil for a key that is known, or that the records give a value themselves
	lacking int
	steps   []step // last first
}

// soughtValue is one key's.
type soughtValue struct {
	isFound bool // where its steps begin
	value   []byte
	has     bool // the value, so far
}

// step is a change that leads to a value.
type step struct {
	*model
	*change
	limit int
	of    *soughtValue
}

// Need shows it a span's records that follow any shown so far, and which may rest on the known values too.
func (l *LookBack) Need(b *Batch, records []Record, known ...Values) {
	b.looks++
	for _, r := range records {
		m := b.model(r)
		for i := range m.changes {
			if k := &b.keys[m.changes[i].number]; k.look != b.looks {
				k.look = b.looks
				l.need(&m.changes[i], known)
			}
		}
	}
}

func (l *LookBack) need(c *change, known []Values) {
	if _, shown := l.sought[c.key]; shown {
		return
	} else if l.sought == nil {
		l.sought = map[string]*soughtValue{}
	}
	isKnown := slices.ContainsFunc(known, func(v Values) bool {
		_, has := v[c.key]
		return has
	})
	if l.sought[c.key] = nil; c.asLeft && !isKnown {
		l.sought[c.key], l.lacking = new(soughtValue), l.lacking+1
	}
}

// Done reports whether no value is lacking.
func (l *LookBack) Done() bool { return l.lacking == 0 }

// Walk shows it the records from pos back to the earliest, for as long as it lacks a value and finds
// them. It returns the position that would have been next.
func (l *LookBack) Walk(earliest, pos history.Pos, find func(history.Pos) (Stretch, error)) (history.Pos, error) {
	for !l.Done() && pos >= earliest {
		found, err := find(pos)
		if err != nil || found.To == 0 {
			return pos, err
		}
		from, to := max(found.From, earliest)-found.From, pos+1-found.From
		if found.Batch != nil {
			l.Earlier(found.Batch, found.Short.Records[from:to])
		} else {
			l.EarlierWhole(found.Whole.Records[from:to])
		}
		pos = found.From + from - 1
	}
	return pos, nil
}

// Earlier shows it the records just before all that it has seen.
func (l *LookBack) Earlier(b *Batch, records []Record) {
	b.looks++
	for n := len(records) - 1; n >= 0 && !l.Done(); n-- {
		m := b.model(records[n])
		for i := range m.changes {
			c := &m.changes[i]
			k := &b.keys[c.number]
			if k.look != b.looks {
				k.look, k.sought = b.looks, l.sought[c.key]
			}
			l.take(step{m, c, Size(b.Bodies[records[n].Body]), k.sought})
		}
	}
}

func (l *LookBack) take(s step) {
	if s.of == nil || s.of.isFound {
		return
	}
	if l.steps = append(l.steps, s); !s.asLeft {
		s.of.isFound, l.lacking = true, l.lacking-1
	}
}

// EarlierWhole is Earlier for whole records.
func (l *LookBack) EarlierWhole(records []history.Record) {
	for n := len(records) - 1; n >= 0 && !l.Done(); n-- {
		for i := range records[n].Changes {
			if c := &records[n].Changes[i]; records[n].Kind == history.Event {
				l.give(c.Key, c.After)
			}
		}
	}
}

// EarlierValues is Earlier for what was kept of records that have gone.
func (l *LookBack) EarlierValues(left Values) {
	for key, value := range left {
		l.give(key, value)
	}
}

func (l *LookBack) give(key string, value []byte) {
	if of := l.sought[key]; of != nil && !of.isFound {
		l.take(step{change: &change{before: value, unchanged: true}, of: of})
	}
}

// Finish adds the values that it has found, in memory of their own. Only the chains of the records
// that rest on them can tell whether they are right.
func (l *LookBack) Finish(known Values) {
	var spare []byte
	for _, s := range slices.Backward(l.steps) {
		before, v := s.before, s.of
		if s.asLeft {
			before = v.value
		}
		switch {
		case s.asLeft && (s.unchanged || !v.has):
		case s.unchanged:
			v.value, v.has = bytes.Clone(before), true
		case !s.short:
			v.value, v.has = bytes.Clone(s.after), true
		default:
			var ok bool
			if spare, ok = s.applyEdit(spare[:0], before, s.after, s.limit); ok {
				v.value, v.has, spare = spare, true, v.value
			}
		}
	}
	for key, v := range l.sought {
		if v != nil && v.has {
			known[key] = slices.Clip(v.value)
		}
	}
	clear(l.sought)
	l.lacking, l.steps = 0, nil
}
