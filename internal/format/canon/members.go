package canon

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// member is an object's unescaped name, and where that and its value lie in the output.
type member struct {
	name       []byte
	start, end int
}

// memberList holds a small object's members on the stack, and borrows room for a larger one's.
type memberList struct {
	few   [6]member
	count int
	many  *[]member
}

// keptMembers keeps a rare huge object from leaving its size in use for good.
const keptMembers = 4096

var memberRooms = sync.Pool{New: func() any { return new(make([]member, 0, 64)) }}

func (l *memberList) add(m member) {
	if l.count < len(l.few) {
		l.few[l.count] = m
		l.count++
		return
	}
	if l.many == nil {
		l.many = memberRooms.Get().(*[]member)
		*l.many = append((*l.many)[:0], l.few[:]...)
	}
	*l.many = append(*l.many, m)
}

func (l *memberList) all() []member {
	if l.many != nil {
		return *l.many
	}
	return l.few[:l.count]
}

func (l *memberList) release() {
	if l.many != nil && cap(*l.many) <= keptMembers {
		clear(*l.many)
		memberRooms.Put(l.many)
	}
}

// reorder sorts the members that end the output, using the room after them.
func (p *parser) reorder(members []member) bool {
	p.flush()
	start, end := members[0].start, len(p.out)
	slices.SortFunc(members, func(a, b member) int { return bytes.Compare(a.name, b.name) })
	for i, m := range members {
		if i > 0 && bytes.Equal(members[i-1].name, m.name) {
			return p.fail(fmt.Sprintf("the name %.80q occurs twice in the object that ends", m.name))
		}
		p.out = append(append(p.out, p.out[m.start:m.end]...), ',')
	}
	copy(p.out[start:end], p.out[end:])
	p.out = p.out[:end]
	p.edit.follow(members, start)
	return true
}
