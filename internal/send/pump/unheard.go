package pump

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

// unheardPatience is several times what an opening takes, and what the spool's file lags.
const unheardPatience = time.Second / 2

// keepUnheard has the spool synced whenever a new run is slow to reach the nodes.
// Until it does only the spool tells of it, and without that its log would read as closed.
func (p *pump) keepUnheard() {
	for r := p.recorder; ; {
		select {
		case <-r.opened:
		case <-p.ctx.Done():
			return
		}
		r.mu.Lock()
		runs := r.newRuns
		r.newRuns = nil
		r.mu.Unlock()
		if wait.For(p.ctx, unheardPatience) != nil {
			return
		}
		if _, _, accepted := p.link.Clock.Read(); !accepted { // the pump may be waiting for that, and take nothing
			p.syncSpool()
			continue
		}
		p.post(func() {
			if slices.ContainsFunc(runs, func(w *writer) bool { return w.state.unplaced() && !w.claimed }) {
				p.syncSpool()
			}
		})
	}
}

// noteNewRun needs r.mu.
func (r *Recorder) noteNewRun(w *writer) {
	r.newRuns = append(r.newRuns, w)
	if len(r.newRuns) == 1 {
		r.opened <- struct{}{}
	}
}

// SyncWith has f called in place of syncing the spool, so that a test can see what a power cut would leave.
func (r *Recorder) SyncWith(f func()) { r.pump.sync.Store(&f) }

func (p *pump) syncSpool() { (*p.sync.Load())() }
