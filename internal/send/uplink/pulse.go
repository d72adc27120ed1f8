package uplink

import (
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// busyPatience is how long a coordinator that shows signs of life may take for each log. When a fleet starts,
// every one has a queue of other recorders' logs, and asking a second and a third would triple the work.
const busyPatience = 10 * time.Millisecond

// pulse tells a busy coordinator from one that is paused, or cut off from its peers. Only that answers an empty Declare at once.
type pulse struct {
	mu           sync.Mutex
	asking       bool
	asked, heard time.Time
}

// isBusy reports whether a node that has kept a call waiting so long should get longer. It is called
// again and again during the wait, and asks for the signs that its later answers go by.
func (l *Link) isBusy(node string, waited time.Duration) bool {
	patience := l.patience()
	if waited < patience/4 || max(waited, patience) >= time.Duration(l.coordinating.Load())*busyPatience {
		return false
	}
	found, _ := l.pulses.LoadOrStore(node, new(pulse))
	p := found.(*pulse)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.asking && time.Since(p.asked) >= patience {
		p.asking, p.asked = true, time.Now()
		l.running.Go(func() { l.takePulse(node, p) })
	}
	return time.Since(p.heard) < 3*patience
}

func (l *Link) takePulse(node string, p *pulse) {
	_, err := l.to.Call(l.ctx, node, protocol.Declare.Method, protocol.Encode(protocol.DeclareRequest{}))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.asking = false
	if err == nil {
		p.heard = time.Now()
	}
}
