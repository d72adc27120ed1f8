package pack

import (
	"container/list"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/short"
)

const (
	// LongestBasis bounds how long a reader that follows a log has to keep its values.
	LongestBasis = 5 * time.Minute
	// shortestBasis keeps a node that misses pack after pack from having all values sent again each time.
	shortestBasis = 10 * time.Second
)

// Basis is the records that one run of a log has sent, as far as its next ones may rest on them.
// The zero value is ready, and counts against no Budget. Drop and Doubt may be called at any time.
type Basis struct {
	mu               sync.Mutex // since another log's run may free the shortener
	shortener        short.Shortener
	began            time.Time
	dropped, doubted atomic.Bool

	budget  *Budget
	charged atomic.Int64  // written under the budget's lock
	inLine  *list.Element // under that lock
}

// Drop has the next records rest on none so far, since too few nodes have those to save them.
func (b *Basis) Drop() { b.dropped.Store(true) }

// Doubt has the same happen soon, since some node lacks them, and so takes none of the log's short records.
func (b *Basis) Doubt() { b.doubted.Store(true) }

// forgetIfDue comes before each run. Logs that began together fall out of step by their epochs' random bits.
func (b *Basis) forgetIfDue(epoch uint64, now time.Time, lap time.Duration) {
	age, longest := now.Sub(b.began), min(LongestBasis, lap)
	isOld := age >= longest-longest/1024*time.Duration(epoch%256)
	if b.dropped.Swap(false) || isOld || age >= shortestBasis && b.doubted.Load() {
		b.shortener.Forget()
		b.doubted.Store(false)
		b.began = now
	}
}

// Shortener makes short runs. It serves any number of logs, on one goroutine. The zero value is ready.
type Shortener struct {
	scratch  short.Scratch
	bytes    []byte
	contents [][]byte
	times    []int64
}

// Reset lets it use the memory of its runs again.
func (s *Shortener) Reset() {
	clear(s.contents)
	s.bytes, s.contents, s.times = s.bytes[:0], s.contents[:0], s.times[:0]
}

// Size is the memory that it keeps, about.
func (s *Shortener) Size() int { return cap(s.bytes) + 32*cap(s.contents) + s.scratch.Size() }

// Shorten returns the short form of a log's next run, which Link has chained. No record of it rests on one that was
// shortened over a lap before, as in history.Lap, so that none outlives its values by more.
func (s *Shortener) Shorten(whole *Run, b *Basis, now time.Time, lap time.Duration) Run {
	b.mu.Lock()
	defer func() {
		size := b.shortener.Size()
		b.mu.Unlock()
		b.charge(size)
	}()
	b.forgetIfDue(whole.Epoch, now, lap)
	run, first, checkpoints := *whole, len(s.contents), whole.Checkpoints
	for i, content := range whole.Contents {
		pos, start := whole.First+history.Pos(i), len(s.bytes)
		s.bytes = b.shortener.Append(s.bytes, pos, content, &s.scratch)
		if i == 0 {
			run.Since = b.shortener.Since()
		}
		if len(checkpoints) > 0 && checkpoints[0].Pos == pos {
			b.shortener.Forget()
			checkpoints = checkpoints[1:]
		}
		body, own := history.SplitContent(s.bytes[start:])
		var time int64
		if len(own) > 0 {
			time = int64(binary.LittleEndian.Uint64(own))
		} else if whole.Times != nil {
			time = whole.Times[i] / millisecond * millisecond
		}
		s.contents, s.times, run.recordsSum = append(s.contents, s.bytes[start:]), append(s.times, time), sumRecord(run.recordsSum, body, time)
	}
	run.Short, run.Contents, run.Times = true, s.contents[first:], s.times[first:]
	run.madeSum = run.sum()
	return run
}
