package store

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// A split shows to a reader of new blocks only once its records are in one. But short drafts make more and looser
// blocks, so only the rooms that someone reads here get them. That is one copy of each room.
const (
	streamedDraft = 10 * time.Second
	// streamedFor is how long after its last page a reader counts as one.
	streamedFor = 30 * time.Second
)

type blockReader struct {
	rooms func(room string) bool
	last  time.Time
	// hasBegun says that it may want rooms whose drafts are old already.
	hasBegun bool
}

type youngDraft struct {
	draft *draft
	began time.Time
}

func (l *newlyFiled) noteReader(want BlocksWanted, hasBegun bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers == nil {
		l.readers = map[any]blockReader{}
	}
	l.readers[want.Reader] = blockReader{want.Rooms, time.Now(), hasBegun || l.readers[want.Reader].hasBegun}
}

// takeReaders tells of each one's beginning only once.
func (l *newlyFiled) takeReaders() (readers []blockReader) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.readers, func(_ any, r blockReader) bool { return time.Since(r.last) > streamedFor })
	for id, r := range l.readers {
		readers = append(readers, r)
		r.hasBegun = false
		l.readers[id] = r
	}
	return readers
}

// takeGrown returns the drafts that have just reached streamedDraft, or with all those that ever have.
func (b *backlog) takeGrown(all bool) (drafts []*draft) {
	b.mu.Lock()
	defer b.mu.Unlock()
	count := sort.Search(len(b.young), func(i int) bool { return time.Since(b.young[i].began) < streamedDraft })
	for _, y := range b.young[:count] {
		drafts = append(drafts, y.draft)
	}
	clear(b.young[:count])
	if b.young = b.young[count:]; !all {
		return drafts
	}
	isYoung := make(map[*draft]bool, len(b.young))
	for _, y := range b.young {
		isYoung[y.draft] = true
	}
	for d := range b.waiting.all {
		if !isYoung[d] {
			drafts = append(drafts, d)
		}
	}
	return drafts
}

// sealStreamed seals the drafts that a reader has waited for long enough.
func (s *Store) sealStreamed() {
	readers := s.newlyFiled.takeReaders()
	for _, d := range s.backlog.takeGrown(slices.ContainsFunc(readers, func(r blockReader) bool { return r.hasBegun })) {
		if slices.ContainsFunc(readers, func(r blockReader) bool { return r.rooms(d.room.name) }) {
			s.drafter.sealNow(d, true)
		}
	}
}
