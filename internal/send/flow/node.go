package flow

import (
	"math"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	// MinStall is how long a node may owe an answer while no other answers either.
	MinStall = time.Second
	// maxOwedBytes bounds the packs that a slow node has not answered. It
	// misses the packs beyond that, and repair brings them.
	maxOwedBytes = 16 << 20

	// A node's worst lag is remembered, up to maxPeak, and halves with each peakHalfLife.
	maxPeak, peakHalfLife = 16 * time.Second, time.Second

	// minBehind is how far a node may fall behind the others before it is spared
	// the packs that they can save without it. A longer queue would only crush it.
	minBehind = 2 * time.Second
	// A node that is behind again so soon gets a rest. Each break leaves it a hole
	// in every log, and repair fills a long one for much less than many short ones.
	relapse, rest = time.Minute, 20 * time.Second
)

// node is what recent calls say about a capture node.
type node struct {
	owedBytes int
	since     time.Time     // its last answer to a pack, or when it began to owe one
	took      time.Duration // by that answer, if it still owes others
	failing   bool          // a pack has failed, and no call has succeeded since
	failedAt  time.Time
	answering bool // its last call of any kind succeeded in time
	refusing  bool // it says that it takes no packs

	turnedDownAt time.Time // when it last lacked what some short records rest on

	peak   time.Duration
	peakAt time.Time

	behindAt   time.Time
	restsUntil time.Time

	sheds   protocol.Shedding
	shedsAt time.Time
}

// node needs f.mu.
func (f *Flow) node(name string) *node {
	if f.nodes == nil {
		f.nodes = map[string]*node{}
	}
	if f.nodes[name] == nil {
		f.nodes[name] = new(node)
	}
	return f.nodes[name]
}

// Sent notes a pack on its way to a node. Answered or Failed must follow, with the same size.
func (f *Flow) Sent(name string, bytes int, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	if !n.awaited() {
		n.since, n.took = now, 0
	}
	n.owedBytes += bytes
}

// Answered notes a node's answer to a pack, and how long that took.
func (f *Flow) Answered(name string, bytes int, took time.Duration, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	n.took = took
	n.restart(now)
	n.owedBytes -= bytes
	f.answeredAt = now
}

// Failed notes that a pack will get no answer.
func (f *Flow) Failed(name string, bytes int, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	n.owedBytes, n.failing, n.failedAt = n.owedBytes-bytes, true, now
}

// TurnedDown notes that a node lacked what some of a pack's records rest on.
func (f *Flow) TurnedDown(name string, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node(name).turnedDownAt = now
}

// isReturning reports whether the node is likely to turn a run down, for the packs that it has missed in an outage.
func (n *node) isReturning(now time.Time) bool {
	const settled, longest = 3 * time.Second, time.Minute
	return now.Sub(n.failedAt) < settled || now.Sub(n.turnedDownAt) < settled && now.Sub(n.failedAt) < longest
}

// Reached notes that a call of any kind has succeeded.
func (f *Flow) Reached(name string, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	n.answering, f.reachedAt = true, now
	if n.failing { // a node that is spared gets no pack with which to show that it is back
		n.restart(now)
	}
}

// IsInTouch reports whether some node has lately answered a call. Vouches are far more frequent than that.
func (f *Flow) IsInTouch(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isInTouch(now)
}

func (f *Flow) isInTouch(now time.Time) bool { return now.Sub(f.reachedAt) < protocol.MaxLag }

// Missed notes that a call of any kind has failed, or is overdue.
func (f *Flow) Missed(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node(name).answering = false
}

// SetRefusing notes whether a node says that it takes no packs.
func (f *Flow) SetRefusing(name string, refusing bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node(name).refusing = refusing
}

// Condition is how a node answers.
type Condition uint8

const (
	// Unreached is a node whose last call failed or is overdue, or that has had none.
	Unreached Condition = iota
	// Silent is one that owes answers, and has given none for MinStall. It may be paused or cut off.
	Silent
	// Slow is one that answers, but only after MinStall. It is alive, and has a queue.
	Slow
	// Prompt is any other.
	Prompt
)

// Condition returns a node's.
func (f *Flow) Condition(name string, now time.Time) Condition {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.node(name).condition(now)
}

// LeastDelay is how long packs have lately waited at the quickest of the other nodes, or zero if all of those fail.
func (f *Flow) LeastDelay(except string, now time.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	var delays []time.Duration
	for name, n := range f.nodes {
		if name != except && !n.failing {
			delays = append(delays, n.delay(now))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// Ready reports whether a node would take a pack now, and answer promptly.
func (f *Flow) Ready(name string, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	return n.condition(now) == Prompt && n.takesPacks(now)
}

// TakesRiders reports whether a node gets packs at all, and answers them, however slowly.
func (f *Flow) TakesRiders(name string, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.node(name)
	return n.takesPacks(now) && !n.isSpared(now)
}

func (n *node) isSpared(now time.Time) bool {
	return now.Sub(n.behindAt) < minBehind || now.Before(n.restsUntil)
}

// AnswerDue reports whether a prompt node has yet to answer a pack.
func (f *Flow) AnswerDue(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		if n.owedBytes > 0 && n.condition(now) == Prompt {
			return true
		}
	}
	return false
}

func (n *node) condition(now time.Time) Condition {
	switch {
	case !n.answering:
		return Unreached
	case n.silence(now) >= MinStall:
		return Silent
	case n.lag(now) >= MinStall:
		return Slow
	}
	return Prompt
}

// awaited reports whether the node owes an answer, or a sign that it is back.
func (n *node) awaited() bool { return n.owedBytes != 0 || n.failing }

// restart ends a silence, or a spell of failures, and remembers how long it was.
func (n *node) restart(now time.Time) {
	n.peak, n.peakAt = min(n.delay(now), maxPeak), now
	n.since, n.failing = now, false
}

// silence is how long the node has been awaited without answering any pack. It stays short while a node works through a queue.
func (n *node) silence(now time.Time) time.Duration {
	if !n.awaited() {
		return 0
	}
	return now.Sub(n.since)
}

// lag is how long the node keeps packs waiting at this moment, by silence or by its queue.
func (n *node) lag(now time.Time) time.Duration {
	if !n.awaited() {
		return 0
	}
	return max(n.took, n.silence(now))
}

// delay is how long another pack may have to wait, by how the node has done lately.
func (n *node) delay(now time.Time) time.Duration {
	fade := math.Exp2(-float64(now.Sub(n.peakAt)) / float64(peakHalfLife))
	return max(n.lag(now), time.Duration(float64(n.peak)*fade))
}

func (n *node) takesPacks(now time.Time) bool {
	return !n.refusing && n.owedBytes < maxOwedBytes && now.Sub(n.failedAt) >= RetryDelay
}

// spare reports whether the node should get only what can't be saved without it, given the others' usual lag.
// It remembers when the node was behind.
func (n *node) spare(usual time.Duration, now time.Time) bool {
	behind := n.lag(now) > minBehind+2*usual
	if behind {
		// Falling behind anew takes minBehind. A shorter break is the same spell.
		if since := now.Sub(n.behindAt); since > minBehind && since < relapse {
			n.restsUntil = now.Add(rest)
		}
		n.behindAt = now
	}
	return behind || now.Before(n.restsUntil)
}
