package uplink

import (
	"math"
	"time"
)

const (
	// minStall is how long a node may owe an answer while no other answers either.
	minStall = time.Second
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

// health is what recent calls say about a node. It needs the link's mu.
type health struct {
	owedBytes int
	since     time.Time     // its last answer to a pack, or when it began to owe one
	took      time.Duration // by that answer, if it still owes others
	failing   bool          // a pack has failed, and no call has succeeded since
	failedAt  time.Time
	answering bool // its last call of any kind succeeded in time
	refusing  bool // by its own word

	peak   time.Duration
	peakAt time.Time

	behindAt   time.Time
	restsUntil time.Time
}

func (h *health) sent(bytes int, now time.Time) {
	if h.owedBytes == 0 && !h.failing {
		h.since, h.took = now, 0
	}
	h.owedBytes += bytes
}

func (h *health) answered(bytes int, took time.Duration, now time.Time) {
	h.took = took
	h.restart(now)
	h.owedBytes -= bytes
}

func (h *health) failed(bytes int, now time.Time) {
	h.owedBytes, h.failing, h.failedAt = h.owedBytes-bytes, true, now
}

// restart ends a silence, or a spell of failures, and remembers how long it was.
func (h *health) restart(now time.Time) {
	h.peak, h.peakAt = min(h.delay(now), maxPeak), now
	h.since, h.failing = now, false
}

// lag is how long the node keeps packs waiting at this moment.
func (h *health) lag(now time.Time) time.Duration {
	if h.owedBytes == 0 && !h.failing {
		return 0
	}
	return max(h.took, now.Sub(h.since))
}

// delay is how long another pack may have to wait, by how the node has done lately.
func (h *health) delay(now time.Time) time.Duration {
	fade := math.Exp2(-float64(now.Sub(h.peakAt)) / float64(peakHalfLife))
	return max(h.lag(now), time.Duration(float64(h.peak)*fade))
}

func (h *health) responsive(now time.Time) bool { return h.answering && h.lag(now) < minStall }

func (h *health) takesPacks(now time.Time) bool {
	return !h.refusing && h.owedBytes < maxOwedBytes && now.Sub(h.failedAt) >= RetryDelay
}

// spared reports whether the node should get only what can't be saved without it, given the others' usual lag.
func (h *health) spared(usual time.Duration, now time.Time) bool {
	behind := h.lag(now) > minBehind+2*usual
	if behind {
		// Falling behind anew takes minBehind. A shorter break is the same spell.
		if since := now.Sub(h.behindAt); since > minBehind && since < relapse {
			h.restsUntil = now.Add(rest)
		}
		h.behindAt = now
	}
	return behind || now.Before(h.restsUntil)
}
