package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// A question's time is the round trips that it makes one after another, and a busy node takes tens of milliseconds over each.
// Its search and its verdicts go over the same few blocks, so those are fetched once. See journal/time-to-a-page.md.

const (
	// A question keeps its first blocks, up to both of these. Any more are a scan's. A quiet log's end takes hundreds.
	keptBlocks, keptBytes = 512, 4 << 20
	// recentView is how long a view is trusted to say whom a flush should ask.
	recentView = 100 * time.Millisecond
)

// learnt is what one question has learnt of a room. A nil one, outside of any question, learns nothing.
type learnt struct {
	mu     sync.Mutex
	blocks []fetched // the oldest first
	bytes  int

	view    *view // that of its last head
	viewAt  time.Time
	flushed map[protocol.Session]bool // those that were asked for that head, and whether each has saved all

	foreseen foreseen
}

func (c *Client) learnt(ctx context.Context, room string) *learnt {
	return source.OfQuestion[learnt](ctx, roomStore{c, room})
}

func (l *learnt) noteHead(v *view, flushed map[protocol.Session]bool) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view, l.viewAt, l.flushed = v, time.Now(), flushed
}

// lastHead returns what noteHead was last told, and how long ago.
func (l *learnt) lastHead() (_ *view, flushed map[protocol.Session]bool, age time.Duration) {
	if l == nil {
		return nil, nil, 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view, l.flushed, time.Since(l.viewAt)
}

func (l *learnt) keep(blocks []fetched) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range blocks {
		if len(l.blocks) < keptBlocks && l.bytes+b.bytes() <= keptBytes {
			l.blocks, l.bytes = append(l.blocks, b), l.bytes+b.bytes()
		}
	}
}

// forgetBlocks is for after a failure, which one of them may have caused.
func (l *learnt) forgetBlocks() {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocks, l.bytes = nil, 0
}

func (l *learnt) kept() []fetched {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.blocks)
}

// blocksFor returns the kept blocks that some needs have a use for, and what they leave of those.
func (l *learnt) blocksFor(needs []succession.Need) (chosen []fetched, rest []succession.Need) {
	for _, b := range slices.Backward(l.kept()) { // a draft's later copy has all that the earlier have
		if one := []fetched{b}; bringsAny(needs, one) {
			chosen, needs = append(chosen, b), unmet(needs, one)
		}
	}
	slices.Reverse(chosen)
	return chosen, needs
}

// checkpoint is succession.Store.Checkpoint, if kept blocks have all the records that follow the answer.
func (l *learnt) checkpoint(needs []succession.Need) (_ history.Checkpoint, isKnown bool) {
	blocks, n := l.kept(), needs[len(needs)-1]
	if len(blocks) == 0 || len(n.Left) == 0 {
		return history.Checkpoint{}, false
	}
	last := n.Left[len(n.Left)-1]
	for pos := last.To; pos >= max(last.From, 1); {
		b, extent := holding(blocks, n, pos)
		if extent == nil {
			break
		}
		found, err := b.Checkpoint(pos, func(e *block.Extent) bool { return e == extent })
		if err != nil || found.Pos > 0 {
			return found, err == nil && found.Pos >= last.From
		}
		pos = extent.First - 1
	}
	return history.Checkpoint{}, false
}

// holding finds a position of a need's run among some blocks.
func holding(blocks []fetched, n succession.Need, pos history.Pos) (*block.Block, *block.Extent) {
	for _, b := range blocks {
		for i := range b.Extents {
			if e := &b.Extents[i]; e.Replica == n.Replica && e.Epoch == n.Run.Epoch && e.First <= pos && pos <= e.Last {
				return b.Block, e
			}
		}
	}
	return nil, nil
}
