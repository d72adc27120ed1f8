package store

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// Peers compare a room whenever it has changed. In an old one that is a few of its thousands of runs, so they look at only those.

// Excerpt is some of a room's runs.
type Excerpt struct {
	Room
	// Places has each run's number among all of the room's. It is nil if none is left out.
	Places []uint64
	// Digest is Room.Digest of them all.
	Digest uint64
}

// Place returns that of the excerpt's n-th run.
func (x Excerpt) Place(n int) uint64 {
	if x.Places == nil {
		return uint64(n)
	}
	return x.Places[n]
}

// Digest stands for the room's runs and their claims. It is zero if there are none.
func (r Room) Digest() (digest uint64) {
	for _, log := range r.Logs {
		for i := range log.Runs {
			digest += digestRun(log.Replica, log.Runs[i].Epoch, log.Runs[i].Claim)
		}
	}
	return digest
}

func digestRun(replica string, epoch uint64, claim []byte) uint64 {
	return xxh3.HashSeed(claim, xxh3.HashStringSeed(replica, epoch))
}

// digest is digestRun, once for each claim, since none changes in place. It needs the room's lock.
func (r *run) digest() uint64 {
	if len(r.claim) == 0 || len(r.claim) != len(r.digested) || &r.claim[0] != &r.digested[0] {
		r.digested, r.claimDigest = r.claim, digestRun(r.replica, r.epoch, r.claim)
	}
	return r.claimDigest
}

// RunsSince is RoomIn, but may leave out the runs that haven't changed since a cursor of Changed.
func (s *Store) RunsSince(m *RoomMemory, name string, since Cursor) (Excerpt, error) {
	x, err := s.excerpt(m, name, func(_ uint64, r *run) bool { return r.grewIn > since.Serial })
	if x.Places != nil && !s.OnlyGrew(name, since) { // which is asked second, so that it holds for the room as it was seen
		return s.excerpt(m, name, func(uint64, *run) bool { return true })
	}
	return x, err
}

// RunsAt is RoomIn, but may leave out all runs other than those at some places, which are in order.
func (s *Store) RunsAt(m *RoomMemory, name string, places []uint64) (Excerpt, error) {
	return s.excerpt(m, name, func(place uint64, _ *run) bool {
		isWanted := len(places) > 0 && places[0] == place
		if isWanted {
			places = places[1:]
		}
		return isWanted
	})
}

// excerpt leaves runs out only of a crowded room that is in memory.
func (s *Store) excerpt(m *RoomMemory, name string, isWanted func(place uint64, r *run) bool) (x Excerpt, err error) {
	if err := s.calls.enter(); err != nil {
		return x, err
	}
	defer s.calls.leave()
	if s.options.Erased(name) {
		return x, nil
	}
	s.rooms.reads.Add(1)
	r := s.rooms.resident(name, false)
	if r == nil {
		x.Room, err = s.summaryIn(m, name)
		x.Digest = x.Room.Digest()
		return x, err
	}
	defer r.mu.Unlock()
	runs, isWhole := r.runs, len(r.runs) < crowd
	if !isWhole {
		runs, x.Places = nil, []uint64{}
	}
	for i := range r.runs {
		if x.Digest += r.runs[i].digest(); !isWhole && isWanted(uint64(i), &r.runs[i]) {
			x.Places = append(x.Places, uint64(i))
		}
	}
	if len(x.Places) == len(r.runs) {
		runs, x.Places = r.runs, nil
	}
	runs = slices.Grow(runs, len(x.Places))
	for _, place := range x.Places {
		runs = append(runs, r.runs[place])
	}
	x.Room = m.summarize(runs)
	return x, nil
}
