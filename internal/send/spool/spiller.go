package spool

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// mirrorEvery is how far the file lags, and so what is lost with the segment.
	// Under load it is up to five times that, to keep to a hundredth of a core: the longer, the fewer and larger the writes.
	mirrorEvery = 10 * time.Millisecond
	// retryEvery takes its place while the disk fails.
	retryEvery = 200 * time.Millisecond
	// blockPages is the unit of change: a page of the kernel's.
	blockPages = 8
	// movePages is how many pages are moved at a time, and so copied while their queue's appends wait.
	movePages = 256
)

// spiller is the one goroutine that writes a living spool's file.
type spiller struct {
	*Spool
	dirty    []atomic.Uint64 // a bit for each block of memory that the file lacks
	asleep   atomic.Bool
	wakeups  chan struct{}
	syncs    chan struct{}     // has a value while a Sync has yet to begin
	rewrites chan chan<- error // each asks for a rewrite, and takes its result
	stopping chan struct{}
	stopped  chan struct{}

	next   int // the queue to move pages of
	buffer []byte
	slots  []page
}

func newSpiller(s *Spool) *spiller {
	return &spiller{
		Spool: s, dirty: make([]atomic.Uint64, memoryPages/blockPages/64),
		wakeups: make(chan struct{}, 1), syncs: make(chan struct{}, 1), rewrites: make(chan chan<- error),
		stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
}

// changed is called after pages were written to.
func (sp *spiller) changed(pages ...page) {
	for _, p := range pages {
		sp.dirty[p/blockPages/64].Or(1 << (p / blockPages % 64))
	}
	if sp.asleep.Load() && sp.asleep.Swap(false) {
		select {
		case sp.wakeups <- struct{}{}:
		default:
		}
	}
}

// run polls while there is work, since waking it would cost an append a system call.
func (sp *spiller) run() {
	defer close(sp.stopped)
	go sp.keepSynced()
	go func() { _ = sp.syncFolder() }() // a spool that a power cut has wiped whole would pass for one that was sent
	timer := time.NewTimer(mirrorEvery)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-sp.wakeups:
		case rewritten := <-sp.rewrites:
			rewritten <- sp.rewrite()
		case <-sp.stopping:
			return
		}
		began := time.Now()
		switch worked, err := sp.pass(); {
		case err != nil:
			sp.note(err)
			timer.Reset(retryEvery)
		case worked:
			sp.trouble.Store(nil)
			timer.Reset(min(max(mirrorEvery, 99*time.Since(began)), 5*mirrorEvery))
		case !sp.asleep.Swap(true):
			timer.Reset(mirrorEvery) // for a change that came too soon to wake it
		}
	}
}

func diskFailure(err error) error { return fmt.Errorf("the spool's disk fails: %w", err) }

func (s *Spool) note(err error) { s.trouble.Store(new(diskFailure(err))) }

// stop ends the goroutine.
func (sp *spiller) stop() {
	close(sp.stopping)
	<-sp.stopped
}

// leave brings the file up to date after that, and reports whether it can do without the segment. A closed file
// passes for whole unless the folder says that it is partial, so it is closed only if that is noted.
func (sp *spiller) leave(isNoted bool) bool {
	if sp.file != nil && sp.partial.Load() {
		_ = sp.syncFolder() // only a power cut could then show the close without the note
	}
	if isNoted {
		for _, q := range sp.queues {
			q.store(closedCell, 1+q.End())
		}
	}
	if sp.file == nil {
		return false
	}
	_, err := sp.mirror()
	return err == nil && isNoted
}

// pass mirrors first, so that a head is in the file before pages that it has released are written over.
func (sp *spiller) pass() (worked bool, err error) {
	worked, err = sp.mirror()
	if err != nil {
		return false, err
	}
	for q, visits := sp.crowding(0), 1; q != nil; q, visits = sp.crowding(visits), visits+1 {
		if err := sp.move(&q.body); err != nil {
			return false, err
		}
		worked = true
	}
	return worked, nil
}

// mirror writes each run of changed blocks. A block that changes meanwhile is marked again.
func (sp *spiller) mirror() (worked bool, err error) {
	sp.mu.Lock()
	words := sp.dirty[:max(1, sp.segment.used()/chunkPages)] // a word covers one chunk
	sp.mu.Unlock()
	for i := range words {
		if words[i].Load() == 0 {
			continue
		}
		for set := words[i].Swap(0); set != 0; {
			low := bits.TrailingZeros64(set)
			n := bits.TrailingZeros64(^(set >> low))
			first := page(64*i+low) * blockPages
			if _, err := sp.file.WriteAt(sp.segment.memory[first*pageBytes:][:n*blockPages*pageBytes], first.fileOffset()); err != nil {
				words[i].Or(set)
				return false, err
			}
			worked, set = true, set&(^uint64(0)<<(low+n))
		}
	}
	return worked, nil
}

// crowding returns the queues in turn, for one round, while memory holds too
// much besides each queue's last page.
func (sp *spiller) crowding(visits int) *Queue {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if visits >= len(sp.queues) || sp.resident-len(sp.queues) <= sp.usual {
		return nil
	}
	sp.next = (sp.next + 1) % len(sp.queues)
	return sp.queues[sp.next]
}

// move takes out of memory a stream's pages but the last, by which an adopter knows its end.
func (sp *spiller) move(st *stream) error {
	st.mu.Lock()
	filled := (max(st.end, 1) - 1) / pagePayload
	st.mu.Unlock()
	for {
		index, n := sp.copyOut(st, filled)
		if n == 0 {
			return nil
		}
		sp.slots = sp.allotOnDisk(sp.slots[:0], n)
		if err := runs(sp.slots, sp.buffer, sp.file.WriteAt); err != nil {
			sp.giveBack(st.id, sp.slots, 0, 0)
			return err
		}
		st.mu.Lock()
		swapped := 0
		for i := range sp.slots {
			if at := index + uint64(i); at >= st.first { // or else it was released meanwhile
				st.pages[at-st.first], sp.slots[i] = sp.slots[i], st.pages[at-st.first]
				swapped++
			}
		}
		st.moved += swapped
		sp.giveBack(st.id, sp.slots, 0, swapped)
		st.mu.Unlock()
	}
}

// copyOut fills the buffer with a stream's oldest pages in memory, before an index.
func (sp *spiller) copyOut(st *stream, before uint64) (index uint64, n int) {
	st.mu.Lock()
	defer st.mu.Unlock()
	index, sp.buffer = st.first+uint64(st.moved), sp.buffer[:0]
	for ; n < movePages && index+uint64(n) < before; n++ {
		sp.buffer = append(sp.buffer, sp.segment.page(st.pages[st.moved+n])...)
	}
	return index, n
}
