package spool

import (
	"bytes"
	"sync"
	"time"
)

// scribePatience is how long a change to an orphan waits for a disk that may be frozen.
const scribePatience = 100 * time.Millisecond

// scribe writes the changes to an orphan's heads to its file, in order, where other adopters see them.
// It is nil in a living spool.
type scribe struct {
	file storage

	mu      sync.Mutex
	pending []func() error
	done    chan struct{} // closed once they are written; nil if none is pending
	slow    bool          // they have been waited for in vain
	failed  bool
}

func (sc *scribe) write(b []byte, offset int64) {
	b = bytes.Clone(b)
	sc.do(func() error {
		_, err := sc.file.WriteAt(b, offset)
		return err
	})
}

// do puts any change to the disk in line with the writes.
func (sc *scribe) do(change func() error) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.pending = append(sc.pending, change)
	if sc.done == nil {
		sc.done = make(chan struct{})
		go sc.run()
	}
}

func (sc *scribe) run() {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for len(sc.pending) > 0 {
		change := sc.pending[0]
		sc.mu.Unlock()
		err := change()
		sc.mu.Lock()
		sc.pending, sc.failed = sc.pending[1:], sc.failed || err != nil
	}
	close(sc.done)
	sc.done, sc.slow = nil, false
}

// await waits for the writes so far, but for a frozen disk only once.
func (sc *scribe) await() {
	if sc == nil {
		return
	}
	sc.mu.Lock()
	done, slow := sc.done, sc.slow
	sc.mu.Unlock()
	if done == nil || slow {
		return
	}
	select {
	case <-done:
	case <-time.After(scribePatience):
		sc.mu.Lock()
		sc.slow = sc.done == done
		sc.mu.Unlock()
	}
}

// finish waits for the writes so far, however long they take.
func (sc *scribe) finish() {
	if sc == nil {
		return
	}
	sc.mu.Lock()
	done := sc.done
	sc.mu.Unlock()
	if done != nil {
		<-done
	}
}

// behind reports whether the file lacks some of the changes.
func (sc *scribe) behind() bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return sc.done != nil || sc.failed
}
