package spool

import (
	"math/rand/v2"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// Otherwise the mirror writes a page of the kernel's for each 512 bytes.
func TestAnEntrysPagesLieInARowWhateverWasReleased(t *testing.T) {
	s, random := Must(create(t.TempDir(), "here", 1<<24)), rand.New(rand.NewPCG(1, 0))
	defer kill(s)
	queues := make([]*Queue, 20)
	for i := range queues {
		queues[i] = Must(s.NewQueue([]byte("label")))
	}
	for range 2000 {
		Check(queues[random.IntN(len(queues))].Append(make([]byte, 400)))
	}
	for _, q := range queues {
		q.Release(q.End())
	}
	Check(queues[0].Append(make([]byte, 64*pagePayload)))
	pages, breaks := queues[0].body.pages, 0
	for i := range pages[1:] {
		if pages[i+1] != pages[i]+1 {
			breaks++
		}
	}
	if breaks > 4 {
		t.Errorf("%d breaks in %v", breaks, pages)
	}
}
