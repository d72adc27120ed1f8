package store

import (
	"strings"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/short"
)

// A sweeper with few rooms asks every second or two for the records that have come since. To look back each time would
// cost far more than those, so the store remembers where it left off, and with what values. The chain shows if that still holds.

// followedRuns keeps the runs that were last spelled out for a follower.
type followedRuns struct {
	memory int64

	mu       sync.Mutex
	new, old map[RunID]followedRun // the old ones go once the new take half of the memory
	bytes    int64                 // of the new
}

type followedRun struct {
	short.Run
	chain history.ChainHash
	bytes int64
}

// take returns the zero value for a run that isn't kept.
func (f *followedRuns) take(id RunID) followedRun {
	f.mu.Lock()
	defer f.mu.Unlock()
	run, isNew := f.new[id]
	if !isNew {
		run = f.old[id]
		delete(f.old, id)
		return run
	}
	delete(f.new, id)
	f.bytes -= run.bytes
	return run
}

func (f *followedRuns) put(id RunID, run followedRun) {
	if run.bytes > f.memory/8 {
		return
	}
	id.Room, id.Replica = strings.Clone(id.Room), strings.Clone(id.Replica)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.new == nil || f.bytes > f.memory/2 {
		f.new, f.old, f.bytes = map[RunID]followedRun{}, f.new, 0
	}
	f.new[id], f.bytes = run, f.bytes+run.bytes-f.new[id].bytes
}

// follow has a new spelling go on from where the last left off, and returns what keeps its runs for the next.
func (sp *spelling) follow(wants []Want) (keep func()) {
	const perRun = 512
	sp.followed, sp.runs = make(map[RunID]history.Pos, len(wants)), map[RunID]*spelledRun{}
	for _, w := range wants {
		id := w.run(sp.room)
		if kept := sp.store.followed.take(id); kept.Next() > 0 {
			sp.runs[id] = &spelledRun{Run: kept.Run, chain: kept.chain}
		}
		sp.followed[id] = w.From
	}
	return func() {
		for id := range sp.followed {
			if run := sp.runs[id]; run != nil && run.chain != (history.ChainHash{}) {
				bytes := perRun + int64(run.KeepValues())
				sp.store.followed.put(id, followedRun{run.Run, run.chain, bytes})
			}
		}
	}
}

// resume returns the rest of a span in which a followed run left off, before all that is wanted. It is nil unless that is sound.
func (sp *spelling) resume(id RunID, run *spelledRun, b *short.Batch, span short.Span) []history.Span {
	next := run.Next()
	if next <= span.First || next > min(span.Last(), sp.followed[id]) || run.chain == (history.ChainHash{}) {
		return nil
	}
	span = span.After(next-1, run.chain)
	if sound, err := sp.spellOnce(id, run, b, &span); err == nil && span.IsAllIn(sound) {
		return sound
	}
	run.Forget()
	return nil
}
