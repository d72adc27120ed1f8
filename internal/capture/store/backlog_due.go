package store

// dueSlots is how finely a horizon is divided.
const dueSlots = 1024

// dueLine has drafts in the order in which they come due, by the backlog's clock and to within a slot.
// A heap of a fleet's would cost each a dozen cache misses.
type dueLine struct {
	width int64      // of a slot
	start int64      // the first slot's number
	slots [][]*draft // some may be empty
}

func newDueLine(horizon int64) dueLine { return dueLine{width: max(horizon/dueSlots, 1)} }

// add has a draft come due some time after now.
func (l *dueLine) add(d *draft, now, after int64) {
	if lead := l.start - now/l.width; len(l.slots) == 0 {
		l.start = now / l.width
	} else if (now+after)/l.width < l.start { // first has passed over its slot
		l.start, l.slots = l.start-lead, append(make([][]*draft, lead), l.slots...)
	}
	slot := int((now+after)/l.width - l.start)
	for len(l.slots) <= slot {
		l.slots = append(l.slots, nil)
	}
	l.slots[slot] = append(l.slots[slot], d)
}

// first returns when the first draft is due, if there is one.
func (l *dueLine) first() (at int64, _ bool) {
	for len(l.slots) > 0 && len(l.slots[0]) == 0 {
		l.slots[0] = nil
		l.start, l.slots = l.start+1, l.slots[1:]
	}
	return l.start * l.width, len(l.slots) > 0
}

// take removes the draft that first has found.
func (l *dueLine) take() *draft {
	d := l.slots[0][0]
	l.slots[0][0], l.slots[0] = nil, l.slots[0][1:]
	return d
}

func (l *dueLine) all(yield func(*draft) bool) {
	for _, slot := range l.slots {
		for _, d := range slot {
			if !yield(d) {
				return
			}
		}
	}
}
