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
	sought  map[string]bool // false for a key that the records give a value themselves
	lacking int
	steps   []step // last first
}

// step is a change that leads to a value.
type step struct {
	*model
	*change
	limit int
}

// Need shows it a span's records that follow any shown so far, and which may rest on the known values too.
func (l *LookBack) Need(b *Batch, records []Record, known ...Values) {
	for _, r := range records {
		m := b.model(r)
		for i := range m.changes {
			c := &m.changes[i]
			if _, shown := l.sought[c.key]; shown {
				continue
			}
			isKnown := slices.ContainsFunc(known, func(v Values) bool {
				_, has := v[c.key]
				return has
			})
			if l.sought == nil {
				l.sought = map[string]bool{}
			}
			if l.sought[c.key] = c.asLeft && !isKnown; c.asLeft && !isKnown {
				l.lacking++
			}
		}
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
	for n := len(records) - 1; n >= 0 && !l.Done(); n-- {
		m := b.model(records[n])
		for i := range m.changes {
			if c := &m.changes[i]; l.sought[c.key] {
				if l.steps = append(l.steps, step{m, c, Size(b.Bodies[records[n].Body])}); !c.asLeft {
					l.found(c.key)
				}
			}
		}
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
	if l.sought[key] {
		l.steps = append(l.steps, step{change: &change{key: key, before: value, unchanged: true}})
		l.found(key)
	}
}

func (l *LookBack) found(key string) { l.sought[key], l.lacking = false, l.lacking-1 }

// Finish adds the values that it has found, in memory of their own. Only the chains of the records
// that rest on them can tell whether they are right.
func (l *LookBack) Finish(known Values) {
	var value []byte
	for _, s := range slices.Backward(l.steps) {
		before, ok := s.before, true
		if s.asLeft {
			before, ok = known[s.key]
		}
		switch {
		case !ok:
		case s.unchanged && !s.asLeft:
			known[s.key] = bytes.Clone(before)
		case s.unchanged:
		case !s.short:
			known[s.key] = bytes.Clone(s.after)
		default:
			if value, ok = s.applyEdit(value[:0], before, s.after, s.limit); ok {
				known[s.key], value = value, known[s.key]
			}
		}
	}
	clear(l.sought)
	l.lacking, l.steps = 0, nil
}
