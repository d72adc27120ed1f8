package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/frame"
)

// An event is stored once only where its replicas' records lie in one block. A backlog comes out of step, so its copies lie apart,
// and in different periods, which no merge joins. On a crowded disk that would keep the backlog from ever ending. So there each new
// block that is out of step is joined with those that have the same events (gather_choose.go), and they become waste for reclaim.
//
// That needs only a part of the reserve at a time. The new block counts as having arrived with the last of them.

// gatherShare is the part of the reserve that is written before reclaim frees what that has replaced.
const gatherShare = 8

// errEnough ends a scan early.
var errEnough = errors.New("enough")

// ampleRoom is how much more must be free than all the blocks take, for a disk that others have crowded to need no gathering.
const ampleRoom = 1 << 30

// isShortOfRoom reports whether the disk is crowded, and what gathering could free would matter.
func (s *Store) isShortOfRoom() bool {
	left, _ := s.space.Left()
	return s.space.Crowded() && left < bytesOf(s.shelf.list())+ampleRoom
}

// gather goes on for about as long as expiry can wait.
func (s *Store) gather() error {
	for began := time.Now(); s.isShortOfRoom() && time.Since(began) < expireEvery; {
		progressed, err := s.gatherSome()
		if err == nil && progressed {
			err = s.reclaim()
		}
		if err != nil || !progressed {
			return err
		}
	}
	return nil
}

// gathering is the blocks that are written together.
type gathering struct {
	store    *Store
	past     int64 // as in a pass
	hand     hand
	taken    map[location]bool
	joined   []gathered
	bytes    int64
	bookings []func()
}

type gathered struct {
	change  roomChange
	at      location
	sources []location
}

// gatherSome looks at the newest blocks that it has yet to. It leaves off for a merge, and for an erasure, which waits as for one.
func (s *Store) gatherSome() (progressed bool, err error) {
	select {
	case s.merger.turn <- struct{}{}:
		defer func() { <-s.merger.turn }()
	default:
		return false, nil
	}
	g := gathering{store: s, taken: map[location]bool{}}
	g.past, _ = s.deadlines()
	defer g.close()
	began, most := time.Now(), s.space.Reserve()/gatherShare
	for _, f := range slices.Backward(s.shelf.list()) {
		if f.series != 0 || f.id.period <= g.past || f.bad > 0 || f.gathered >= f.durable || f.unfiled > 0 {
			continue
		}
		reached := f.gathered
		_, err = s.shelf.scan(f.id, f.gathered, f.durable, func(at location, b Block) error {
			if g.bytes > most || time.Since(began) > expireEvery || s.merger.waiting.Load() > 0 {
				return errEnough
			}
			err := g.consider(storedBlock{b, at})
			if !errors.Is(err, ErrFull) {
				reached, progressed = at.end(), true
			}
			return cmp.Or(err, s.calls.closing.Err())
		})
		if s.shelf.noteGathered(f.id, reached); err != nil {
			break
		}
	}
	if errors.Is(err, errEnough) || errors.Is(err, ErrFull) && s.Err() == nil {
		err = nil
	}
	return progressed, errors.Join(err, g.publish())
}

// consider writes a block's replacement, if joining it with others saves a quarter.
func (g *gathering) consider(b storedBlock) error {
	s := g.store
	if g.taken[b.at] {
		return nil
	}
	room, isOutOfStep, err := s.isOutOfStep(b.Data)
	if err != nil || !isOutOfStep {
		return err
	}
	return s.options.FreeingTurn(s.calls.closing, s.Full(), func() error {
		group, err := g.chooseGroup(room, b)
		if err != nil || len(group) < 2 {
			return err
		}
		sp := s.spelling(room.name, &g.hand)
		defer sp.release()
		joined, unsound := joinBlocks(sp, group)
		if unsound != nil || len(joined.Data) > bytesOfGroup(group)*3/4 {
			return nil //nolint:nilerr // they stay as they are, and what can't be spelled out has become damage
		}
		return g.write(joined, group)
	})
}

func bytesOfGroup(group []usedBlock) (bytes int) {
	for _, b := range group {
		bytes += len(b.Data)
	}
	return bytes
}

func (g *gathering) write(b joinedBlock, group []usedBlock) error {
	s, framed := g.store, append(frame.Begin(nil), b.Data...)
	done, err := s.space.BookToFree(int64(len(framed)))
	if err != nil {
		return err
	}
	g.bookings, g.bytes = append(g.bookings, done), g.bytes+int64(len(framed))
	made := gathered{change: roomChange{b.Opened.Room, b.replacements}}
	if made.at, err = s.shelf.put(framed, b.Arrived, 0); err != nil {
		return s.health.Fail(err)
	}
	for i := range b.replacements {
		b.replacements[i].merged.at = made.at
	}
	for _, source := range group {
		made.sources, g.taken[source.at] = append(made.sources, source.at), true
	}
	g.joined = append(g.joined, made)
	return nil
}

// publish points the index at the new blocks once they are durable.
func (g *gathering) publish() error {
	s := g.store
	if len(g.joined) == 0 {
		return nil
	} else if err := errors.Join(s.health.Fail(s.shelf.sync()), s.Err()); err != nil {
		return err
	}
	defer s.log.noteBypass()
	for _, made := range g.joined {
		applied, err := s.applyChange(made.change, made.at.file)
		waste := made.sources
		if !applied {
			waste = []location{made.at}
		}
		for i := 0; i < len(waste) && err == nil; i++ {
			err = s.shelf.update(waste[i].file, func(f *blockFile) { f.waste += waste[i].end() - waste[i].offset })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *gathering) close() {
	g.hand.close()
	for _, made := range g.joined {
		g.store.shelf.filed(made.at)
	}
	for _, done := range g.bookings {
		done()
	}
}

func (sh *shelf) noteGathered(id fileID, offset int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if f := sh.files[id]; f != nil {
		f.gathered = offset
	}
}
