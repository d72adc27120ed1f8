package flow

import (
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// What a recorder has under way at once. These bound its memory, and are how a
// slow cluster pushes back: the rest waits in the spool.
const (
	maxBatchBytes   = 4 << 20
	maxBatchedBytes = 8 << 20 // of all batches

	maxStreams = 32
	// StreamBytes is shared by the runs that all streams have under way.
	StreamBytes = 16 << 20
	minRunBytes = 64 << 10 // so that logs whose nodes are down can't stop the others
	maxRunBytes = 6 << 20  // even of the smallest records, fewer than pack.MaxRecords

	// Batches and vouches queue behind the streams' runs, on the same connections. So while
	// those take over slowRun, StreamBytes is halved for each, up to mostHalvings times.
	slowRun      = 750 * time.Millisecond
	mostHalvings = 4
)

// window counts what has left the spool and has no outcome yet. It changes with every run, and so needs no lock.
type window struct {
	batched, streamed atomic.Int64 // bytes
	streams           atomic.Int64
	halvings          atomic.Int64 // of StreamBytes
}

// Batched counts bytes that have joined a batch or, if negative, have their outcome.
func (f *Flow) Batched(bytes int) { f.window.batched.Add(int64(bytes)) }

// Full reports whether batches may take no more for now.
func (f *Flow) Full() bool { return f.window.batched.Load() >= maxBatchedBytes }

// EndsBatch reports whether a batch of some size should leave before its round is over. A round's slices stay together.
func (f *Flow) EndsBatch(bytes int) bool {
	if bytes < maxBatchBytes {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.rounds.sliced
}

// BeginStream takes a stream's place until EndStream, and reports false if there is none.
func (f *Flow) BeginStream(partition cluster.Partition, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.window.streams.Load() >= f.windowsFor(partition, now)*maxStreams {
		return false
	}
	f.window.streams.Add(1)
	return true
}

// EndStream gives a stream's place back.
func (f *Flow) EndStream() { f.window.streams.Add(-1) }

// Streamed counts bytes that a stream has taken or, if negative, is done with.
func (f *Flow) Streamed(bytes int) { f.window.streamed.Add(int64(bytes)) }

// StreamSaved takes in how long a stream's run took to save. Streams give way only if there are batches to give way to.
func (f *Flow) StreamSaved(took time.Duration, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	halvings := f.window.halvings.Load()
	switch alone := len(f.rounds.unsaved) == 0 && now.Sub(f.rounds.last) > maxHold; {
	case alone:
		halvings = 0
	case took > slowRun:
		halvings = min(halvings+1, mostHalvings)
	case took < slowRun/2:
		halvings = max(halvings-1, 0)
	}
	f.window.halvings.Store(halvings)
}

// StreamShare is how large the next run may be, of a stream that has begun.
func (f *Flow) StreamShare(partition cluster.Partition, now time.Time) int {
	f.mu.Lock()
	isAsked := f.isAsked(partition, now)
	f.mu.Unlock()
	if isAsked {
		return int(max(min(askedWindows*StreamBytes-f.window.streamed.Load(), maxRunBytes), minRunBytes))
	}
	halvings := f.window.halvings.Load()
	if !f.Shedding(now).IsZero() { // or an import would have the nodes shed ever more live rooms
		halvings = mostHalvings
	}
	even, free := (StreamBytes>>halvings)/f.window.streams.Load(), StreamBytes-f.window.streamed.Load()
	return int(max(min(even, free, maxRunBytes), minRunBytes))
}
