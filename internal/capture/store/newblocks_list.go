package store

import (
	"iter"
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/splitpoint/internal/format/field"
)

// recentFor and recentBlocks bound the list of new blocks.
const recentFor, recentBlocks = 2 * time.Minute, 1 << 20

// newlyFiled lists the blocks that have just been filed, for sweepers to read in order. It is only in memory, and has no content.
type newlyFiled struct {
	mu      sync.Mutex
	life    uint64
	count   uint64 // in this life
	sheets  []filedSheet
	readers map[any]blockReader
}

type filedBlock struct {
	room  string
	at    location
	filed time.Time
}

// A sheet ends after so many blocks or so long, and is dropped as a whole.
const sheetBlocks, sheetTime = 1024, time.Second

// filedSheet is a part of the list, encoded. As a million structs, the list would be a fifth of the collector's work.
type filedSheet struct {
	before      uint64 // how many blocks came before it
	first, last time.Time
	blocks      []byte // for each its room, its location and its time after first. What is written never changes.
}

func (l *newlyFiled) add(room string, at location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for len(l.sheets) > 0 && (l.count-l.sheets[0].before >= recentBlocks || now.Sub(l.sheets[0].last) > recentFor) {
		l.sheets = slices.Delete(l.sheets, 0, 1)
	}
	var latest filedSheet
	if len(l.sheets) > 0 {
		latest = l.sheets[len(l.sheets)-1]
	}
	if len(l.sheets) == 0 || l.count-latest.before == sheetBlocks || now.Sub(latest.first) > sheetTime {
		l.sheets = append(l.sheets, filedSheet{before: l.count, first: now, blocks: make([]byte, 0, len(latest.blocks)*17/16)})
	}
	s := &l.sheets[len(l.sheets)-1]
	s.blocks, s.last = field.Uints(at.append(field.Text(s.blocks, room)), uint64(now.Sub(s.first))), now
	l.count++
}

// after returns the blocks after a cursor, and the cursor just before them.
func (l *newlyFiled) after(since Cursor, back time.Duration) (_ iter.Seq[filedBlock], from Cursor, continues bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	dropped := l.count
	if len(l.sheets) > 0 {
		dropped = l.sheets[0].before
	}
	from = since
	if continues = since.Life == l.life && dropped <= since.Serial && since.Serial <= l.count; !continues {
		from = Cursor{l.life, l.countOlder(back)}
	}
	first := sort.Search(len(l.sheets), func(i int) bool { return l.sheets[i].before > from.Serial })
	sheets := slices.Clone(l.sheets[max(first-1, 0):])
	return func(yield func(filedBlock) bool) {
		for i := range sheets {
			for before, b := range sheets[i].all {
				if before >= from.Serial && !yield(b) {
					return
				}
			}
		}
	}, from, continues
}

// countOlder counts this life's blocks that were dropped, or are older than some time. It needs l.mu.
func (l *newlyFiled) countOlder(age time.Duration) uint64 {
	limit := time.Now().Add(-age)
	if i := sort.Search(len(l.sheets), func(i int) bool { return !l.sheets[i].last.Before(limit) }); i < len(l.sheets) {
		for before, b := range l.sheets[i].all {
			if !b.filed.Before(limit) {
				return before
			}
		}
	}
	return l.count
}

// all yields each block, and how many came before it.
func (s *filedSheet) all(yield func(uint64, filedBlock) bool) {
	for in, before := field.NewReader(s.blocks), s.before; !in.Done(); before++ {
		if !yield(before, filedBlock{in.View(), readLocation(&in), s.first.Add(time.Duration(in.Uint()))}) {
			return
		}
	}
}
