package examine

import "sync"

// paceSlack is how many events one stretch may run ahead of another.
const paceSlack = 1 << 16

// Pace keeps stretches that are examined at once side by side, so that the
// records which one has read are still cached when the others come to them.
// They count from the room's beginning, so those that were saved apart come together again.
// The zero value is ready.
type Pace struct {
	mu    sync.Mutex
	moved sync.Cond
	done  map[*Stretch]int
}

// advance counts a stretch's events, and waits while it is far ahead of another.
func (p *Pace) advance(s *Stretch, events int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done == nil {
		p.done, p.moved.L = map[*Stretch]int{}, &p.mu
	}
	s.paced += events
	p.done[s] = s.paced
	p.moved.Broadcast()
	for p.ahead(s) {
		p.moved.Wait()
	}
}

func (p *Pace) ahead(s *Stretch) bool {
	for _, done := range p.done {
		if p.done[s] > done+paceSlack {
			return true
		}
	}
	return false
}

func (p *Pace) leave(s *Stretch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.done, s)
	p.moved.Broadcast()
}
