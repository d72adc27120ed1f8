package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/splitpoint/internal/format/source"
)

// ReadBack is what came of reading rooms after a run, and holding them to what was sent.
type ReadBack struct {
	Records uint64 `json:"records"`
	Faults  int    `json:"faults"`           // logs that differ from what was sent, and reads that failed
	Unread  int    `json:"unread,omitempty"` // rooms for which the time ran out, or no node answered
	Example string `json:"example,omitempty"`
}

// Add counts further rooms in. A fault's example goes before any other.
func (r *ReadBack) Add(other ReadBack) {
	if r.Faults == 0 && other.Faults > 0 {
		r.Example = ""
	}
	r.Records += other.Records
	r.Faults += other.Faults
	r.Unread += other.Unread
	r.Example = cmp.Or(r.Example, other.Example)
}

// Err says whether any room differs, or couldn't be read.
func (r *ReadBack) Err() error {
	if r.Faults+r.Unread == 0 {
		return nil
	}
	return fmt.Errorf("reading back found %d faults and left %d rooms unread, such as: %s", r.Faults, r.Unread, r.Example)
}

// ReadRooms has check read and compare each of so many rooms, many at a time, until the context ends.
func ReadRooms(ctx context.Context, rooms int, check func(room int) (ReadBack, error)) (all ReadBack) {
	const readers = 64
	var mu sync.Mutex
	_ = inParallel(readers, rooms, func(room int) error { // none fails
		one, err := ReadBack{}, ctx.Err()
		if err == nil {
			one, err = check(room)
		}
		missing, _ := errors.AsType[*source.MissingError](err)
		switch {
		case err == nil:
		case ctx.Err() != nil:
			one = ReadBack{Unread: 1, Example: "the time ran out"}
		case missing != nil && missing.Missing[0].Reason == source.Unavailable:
			one = ReadBack{Unread: 1, Example: err.Error()}
		default:
			one = ReadBack{Faults: 1, Example: err.Error()}
		}
		mu.Lock()
		defer mu.Unlock()
		all.Add(one)
		return nil
	})
	return all
}
