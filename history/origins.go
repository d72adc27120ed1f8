package history

import (
	"strings"
	"sync"
)

// Origins numbers a room's origins, so that a cut can be a plain slice. Only
// cuts and dots from the same Origins can be used together. The zero value is
// ready, and safe for concurrent use.
type Origins struct {
	mu      sync.RWMutex
	numbers map[string]uint32
	names   []string
}

// Dot is an ID whose origin is a number in some Origins.
type Dot struct {
	Origin uint32
	Seq    uint64
}

// Dot numbers an id.
func (o *Origins) Dot(id ID) Dot {
	o.mu.RLock()
	number, known := o.numbers[id.Origin]
	o.mu.RUnlock()
	if !known {
		number = o.add(id.Origin)
	}
	return Dot{Origin: number, Seq: id.Seq}
}

// ID is the inverse of Dot.
func (o *Origins) ID(dot Dot) ID {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return ID{Origin: o.names[dot.Origin], Seq: dot.Seq}
}

func (o *Origins) add(name string) uint32 {
	o.mu.Lock()
	defer o.mu.Unlock()
	number, known := o.numbers[name]
	if known {
		return number
	}
	if o.numbers == nil {
		o.numbers = map[string]uint32{}
	}
	name = strings.Clone(name) // the caller's may alias a large or reused buffer
	number = uint32(len(o.names))
	o.numbers[name], o.names = number, append(o.names, name)
	return number
}
