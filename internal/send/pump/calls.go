package pump

import (
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/send/uplink"
)

// maxCalls is how many openings and declarations the pump has in progress at once.
const maxCalls = 8

// calls is what some logs ask in one Open or Declare.
type calls[Request any] struct {
	writers  []*writer
	requests []Request
}

// add reports false if the pump has no room for another call.
func (c *calls[Request]) add(p *pump, w *writer, request Request, send func()) bool {
	if len(c.writers) == 0 {
		if p.calls == maxCalls {
			return false
		}
		p.calls++
	}
	w.busy = true
	c.writers, c.requests = append(c.writers, w), append(c.requests, request)
	if len(c.writers) >= p.callSize {
		send()
	}
	return true
}

// sendCalls makes the call as a job, and has the pump take each answer. Logs
// whose answer is to retry are listed again after a pause.
// A request that can never succeed fails its log.
func sendCalls[Request, Answer any](p *pump, c *calls[Request], call func([]Request) []uplink.Result[Answer], take func(*writer, *Request, *Answer) (retry bool)) {
	writers, requests := c.writers, c.requests
	if *c = (calls[Request]{}); len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		began := time.Now()
		answers := call(requests)
		took := time.Since(began)
		p.post(func() {
			var again []*writer
			for i, w := range writers {
				switch err := answers[i].Err; {
				case err != nil:
					p.refused(w, err)
				case take(w, &requests[i], &answers[i].Answer):
					again = append(again, w)
				default:
					w.isPressed = true
				}
			}
			p.calls--
			p.wantRound(0)
			p.sizeCalls(len(writers), len(again), took)
			p.resumeLater(again)
		})
	})
}

const (
	// slowCall is half of what a node allows its peers for their part in a call.
	slowCall = 4 * time.Second
	// mostCallSize keeps a reply short. Signs of life wait behind it on the same connection, and without
	// them a busy coordinator is taken for a paused one, and all its work is asked of another.
	mostCallSize = 256
	// leastCallSize keeps a few logs whose nodes are down from taking up all the calls.
	leastCallSize = 64
	// tagPiecesPerClaim of a protocol.TagList take about the bytes of a claim without them. The least call has fewer logs
	// where they have tags, so that it still gets over a link that is as thin.
	tagPiecesPerClaim = 3
)

// sizeCalls halves calls that time out for all their logs, since those may be too many, and doubles them once they are quick again.
func (p *pump) sizeCalls(logs, failed int, took time.Duration) {
	least := leastCallSize * tagPiecesPerClaim / (tagPiecesPerClaim + len(p.recorder.tags.orNone().list))
	if failed == logs && took > slowCall && logs > least {
		p.callSize = min(p.callSize, max(logs/2, least))
	} else if failed < logs && took < slowCall/2 {
		p.callSize = min(2*p.callSize, mostCallSize)
	}
}

// refused fails a run that the nodes won't open or hear of, and gives up if they won't hear of that either.
func (p *pump) refused(w *writer, err error) {
	switch {
	case w.herald != nil:
		p.handBack(w)
	case w.state.hasFailed():
		p.finish(w)
	default:
		p.fail(w, w.errorAt(0, 0, err))
	}
}

func (p *pump) resumeLater(writers []*writer) {
	if len(writers) == 0 {
		return
	}
	p.running.Go(func() {
		_ = wait.For(p.ctx, 2*uplink.RetryDelay)
		p.post(func() {
			for _, w := range writers {
				p.resume(w)
			}
		})
	})
}
