// Package recent remembers names for long enough that whoever asks each second hears of them.
package recent

import (
	"sync"
	"time"
)

const memory = 3 * time.Second

// Names is safe for concurrent use, and its zero value is ready.
type Names struct {
	mu    sync.Mutex
	noted []note // oldest first
}

type note struct {
	name string
	at   time.Time
}

// Add notes a name.
func (n *Names) Add(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forget()
	n.noted = append(n.noted, note{name, time.Now()})
}

// List returns the names of the last few seconds, each once.
func (n *Names) List() (names []string) {
	seen := map[string]bool{}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.forget()
	for _, noted := range n.noted {
		if !seen[noted.name] {
			seen[noted.name], names = true, append(names, noted.name)
		}
	}
	return names
}

func (n *Names) forget() {
	for len(n.noted) > 0 && time.Since(n.noted[0].at) > memory {
		n.noted = n.noted[1:]
	}
}
