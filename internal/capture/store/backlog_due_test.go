package store

import (
	"math/rand/v2"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestDraftsComeDueInOrderToWithinASlot(t *testing.T) {
	const horizon = 100 * dueSlots
	line, random, waiting, now := newDueLine(horizon), rand.New(rand.NewPCG(1, 2)), map[*draft]int64{}, int64(0)
	for range 5000 {
		if now += random.Int64N(horizon / 50); random.IntN(2) == 0 {
			d, after := new(draft), random.Int64N(horizon)
			line.add(d, now, after)
			waiting[d] = now + after
			continue
		}
		at, waits := line.first()
		if Equal(t, "any waits", waits, len(waiting) > 0); !waits {
			continue
		}
		for _, due := range waiting {
			Equal(t, "none is due sooner", due >= at, true)
		}
		d := line.take()
		Equal(t, "the slot's start", waiting[d]/line.width*line.width, at)
		delete(waiting, d)
	}
}
