package sim

import (
	"bytes"
	"slices"
	"strconv"

	"example.com/splitpoint/history"
)

// damage follows a key whose value has gone wrong, until it is right again.
type damage struct {
	ideal  []byte // the value if no fault had fired
	wrong  parts
	open   []wound
	unseen []*Split // drifts that no record has exposed yet
}

// wound is the parts of one key that one split damaged.
type wound struct {
	split *Split
	parts parts
}

// parts is a set of a kv value's two independent halves.
type parts uint8

const (
	counter parts = 1 << iota
	register
)

func differing(a, b []byte) (differ parts) {
	countA, registerA := halves(a)
	countB, registerB := halves(b)
	if !bytes.Equal(countA, countB) {
		differ |= counter
	}
	if !bytes.Equal(registerA, registerB) {
		differ |= register
	}
	return differ
}

// halves splits a kv value, whose count comes first and whose register starts with its id.
func halves(value []byte) (count, register []byte) {
	count, register, _ = bytes.Cut(value, []byte(`"id":`))
	return bytes.Trim(count, "{,}"), register
}

func countOf(value []byte) int64 {
	half, _ := halves(value)
	count, _ := strconv.ParseInt(string(bytes.TrimPrefix(half, []byte(`"count":`))), 10, 64) // zero if there is none
	return count
}

func (d *damage) clone() *damage {
	if d == nil {
		return nil
	}
	return &damage{ideal: d.ideal, wrong: d.wrong}
}

// settle closes the wounds whose parts are no longer wrong.
func (d *damage) settle(wrong parts, by Healing) {
	if d.wrong&^wrong != 0 {
		d.open = slices.DeleteFunc(d.open, func(w wound) bool {
			if w.parts&wrong != 0 {
				return false
			}
			if w.split.wounds--; w.split.wounds == 0 {
				w.split.Healed = &by
			}
			return true
		})
	}
	d.wrong = wrong
}

// expose notes the record that first shows a key's drifts.
func (d *damage) expose(last, pos history.Pos, cut Clock, replica int) {
	for _, split := range d.unseen {
		split.Effect, split.Between, split.Clock, split.Positions[replica] = true, &[2]history.Pos{last, pos}, cut, pos
	}
	d.unseen = nil
}

// applyAmiss applies an event that is faulty or meets a damaged key. It works
// out three outcomes: what happens, what would without this fault, and what
// would without any.
func (r *replica) applyAmiss(s *step) {
	actual := r.record.Changes
	proper, ideal := slices.Clone(actual), slices.Clone(actual)
	for i, c := range r.touched {
		if c.damage != nil {
			ideal[i].After = c.damage.ideal
			if s.pos > 0 {
				c.damage.expose(c.touched, s.pos, s.event.clock, r.index)
			}
		}
	}
	if s.action == apply {
		r.reduce(r.record.Payload, proper)
		r.reduce(r.record.Payload, ideal)
	}
	if s.firing.fault == nil {
		copy(actual, proper)
	} else {
		r.misbehave(s)
	}
	for i, c := range r.touched {
		if c.damage == nil {
			c.damage = new(damage)
		}
		d, hurt := c.damage, parts(0)
		if s.firing.fault != nil {
			hurt = differing(actual[i].After, proper[i].After)
		}
		if split := s.firing.split; hurt != 0 {
			miscount := countOf(actual[i].After) - countOf(proper[i].After)
			split.Keys, split.Miscounts, d.wrong = append(split.Keys, c.key()), append(split.Miscounts, miscount), d.wrong|hurt
			if miscount == 0 {
				d.open, split.wounds = append(d.open, wound{split, hurt}), split.wounds+1
			}
			if split.Effect = s.action != drift; !split.Effect {
				d.unseen = append(d.unseen, split)
			}
		}
		d.ideal = bytes.Clone(ideal[i].After)
		if d.settle(differing(actual[i].After, d.ideal), Healing{Clock: s.event.clock, Pos: s.pos}); d.wrong == 0 && d.unseen == nil {
			c.damage = nil
		}
	}
}

// misbehave gives the record the outcome that the step's fault causes.
func (r *replica) misbehave(s *step) {
	f := s.firing.fault
	if f.Kind == Skipped || f.Kind == Misapplied && f.Ignore {
		return
	}
	payload := r.record.Payload
	if f.Kind != Duplicate {
		payload = r.corrupt(s)
	}
	if r.reduce(payload, r.record.Changes); f.Kind == Content {
		r.record.Payload = payload
	}
}
