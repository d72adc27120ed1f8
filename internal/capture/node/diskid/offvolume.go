package diskid

import (
	"context"
	"io"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// A volume that goes back to a snapshot takes every witness on it along. So a disk is proven only by one
// that is off the volume, and that saw its last life end: the machine's memory, or a peer that heard it stop.
// A proxy ends a connection as a stop does, so no peer counts that the disk has gone on without (NoteSilences).

// Memory is a few bytes that outlast a node's process, and that its machine forgets when it restarts.
type Memory interface {
	io.ReaderAt
	io.WriterAt
}

// recall takes the word of the machine's memory, which may be nil. One of an earlier life has missed what came since.
func (w *Wear) recall(memory Memory) (shown protocol.Wear) {
	if w.memory = memory; memory != nil {
		content := encodeWear(protocol.Wear{})
		size, _ := memory.ReadAt(content, 0) // then it is no witness
		shown = decodeWear(content[:size])
		w.restart.remembered = shown != protocol.Wear{} && shown.Generation >= w.atStart.Generation
		w.proven.Store(w.restart.remembered)
	}
	return shown
}

// memorize needs w.mu. A disk that is in doubt must stay so through a restart.
func (w *Wear) memorize(now protocol.Wear) (err error) {
	if w.memory != nil && (w.caughtUp || w.restart.remembered) {
		_, err = w.memory.WriteAt(encodeWear(now), 0)
	}
	return err
}

// Proven reports whether a witness has spoken that would know if the volume had been rolled back.
func (w *Wear) Proven() bool { return w.proven.Load() }

// hearingGap is a few of the pauses between a peer's calls, and less than a connection takes to time out.
const hearingGap = 3 * time.Second

// hearing is what the node has heard of one life of a peer.
type hearing struct {
	generation uint64
	connection <-chan struct{} // closed at its end
	last       time.Time
	resumed    time.Time // after the last gap, when old calls may have been read late
	stopped    bool
	nextLives  []uint64 // the first two that have called since, and shown no wear
}

// Hear notes a peer's call on a connection, and reports whether the node had heard that peer's last life to its stop.
func (w *Wear) Hear(connection context.Context, name string, shown protocol.Wear) (heardItStop bool) {
	w.touch(name)
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.hearings[name]
	if shown == (protocol.Wear{}) {
		return h != nil && h.stopped && h.generation == w.peers[name].Generation
	}
	if h = w.hear(name, shown); h.connection != connection.Done() {
		h.connection = connection.Done()
		context.AfterFunc(connection, func() { w.hearHangUp(name, connection.Done()) })
	}
	return false
}

// hear notes a peer's call or answer. It needs w.mu.
func (w *Wear) hear(name string, shown protocol.Wear) *hearing {
	h := w.hearings[name]
	if h == nil || h.generation != shown.Generation {
		h = &hearing{generation: shown.Generation}
		w.hearings[name] = h
	} else if time.Since(h.last) > hearingGap {
		h.resumed = time.Now()
	}
	h.last, h.stopped, h.nextLives = time.Now(), false, nil
	return h
}

// hearHangUp notes the end of a peer's connection or, with nil, that it has refused a call.
func (w *Wear) hearHangUp(name string, connection <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if h := w.hearings[name]; h != nil && (connection == nil || connection == h.connection) {
		h.stopped = h.stopped || (time.Since(h.last) < hearingGap && h.last.Sub(h.resumed) > hearingGap)
	}
}
