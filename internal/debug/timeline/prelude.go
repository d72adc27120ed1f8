package timeline

import (
	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// Prelude indexes the records of a log with no opening restore, up to its first hash of the whole state.
// Only they can show what it began with. The zero value has read none.
type Prelude struct {
	Through history.Pos // the last record that it has read
	Ended   bool        // that is a check, or a record of a whole state
	// Firsts has the first record to give each key, by the key's hash.
	Firsts map[uint64]history.Pos
	// Finds has those of them that find a value there, in order.
	Finds []history.Pos
}

// Extend reads on through a position, or to the prelude's end.
func (p *Prelude) Extend(l *Log, through history.Pos) error {
	if p.Ended || through <= p.Through {
		return nil
	}
	if p.Firsts == nil {
		p.Firsts = map[uint64]history.Pos{}
	}
	for e, err := range l.Scan(p.Through+1, through) {
		if err != nil {
			return err
		}
		p.Through, p.Ended = e.Pos, e.Kind != history.Event || e.Whole()
		if p.Ended {
			break
		}
		p.note(e)
	}
	return nil
}

func (p *Prelude) note(e *Entry) {
	findsAValue := false
	for _, c := range e.Changes {
		if name := xxh3.HashString(c.Key); p.Firsts[name] == 0 {
			p.Firsts[name] = e.Pos
			findsAValue = findsAValue || len(c.Before) > 0
		}
	}
	if findsAValue {
		p.Finds = append(p.Finds, e.Pos)
	}
}

// First returns the position of the first record to give a key, or zero.
func (p *Prelude) First(key string) history.Pos { return p.Firsts[xxh3.HashString(key)] }
