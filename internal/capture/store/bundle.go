package store

import (
	"cmp"
	"fmt"
	"time"

	"example.com/splitpoint/internal/capture/store/wal"
	"example.com/splitpoint/internal/format/pack"
)

// Arrival is a pack or a bundle that is on its way into the write-ahead log.
type Arrival struct {
	store    *Store
	sections []pack.Section
	pin      uint64
	ticket   wal.Ticket
	unbook   func()
}

// Begin is the first half of Append, and doesn't wait for the disk. Unless it fails,
// Finish must follow, and until then the bytes must stay as they are.
func (s *Store) Begin(b []byte) (_ Arrival, err error) {
	if err := s.enterToWrite(); err != nil {
		return Arrival{}, err
	}
	defer func() {
		if err != nil {
			s.calls.leave()
		}
	}()
	if s.admission.holes.riddled.Load() {
		return Arrival{}, ErrRiddled
	}
	// A later version's pack would stop every start, since only a later release may have logged one.
	sections, expanded, err := sectionsOf(b)
	if err != nil {
		return Arrival{}, err
	}
	unbook, err := s.space.Book(int64(len(b) + expanded))
	if err != nil {
		return Arrival{}, err
	}
	kind := byte(packEntry)
	if pack.IsBundle(b) {
		kind = bundleEntry
	}
	pin := s.backlog.pin(s.log.next)
	return Arrival{s, sections, pin, s.log.wal.Begin(kind, b), unbook}, nil
}

// sectionsOf returns a bundle's sections, and the size to which they expand. A pack is one section, with no lead.
func sectionsOf(b []byte) (sections []pack.Section, expanded int, err error) {
	if !pack.IsBundle(b) {
		sections = []pack.Section{{Pack: b}}
	} else if sections, err = pack.ReadBundle(make([]pack.Section, 0, 3), b); err != nil {
		return nil, 0, err
	}
	for i := range sections {
		size, err := pack.Measure(sections[i].Pack)
		if err != nil {
			return nil, 0, err
		}
		expanded += size
	}
	if expanded > pack.MaxBytes {
		return nil, 0, fmt.Errorf("%w: a bundle expands to %d bytes, and may to %d", pack.ErrMalformed, expanded, pack.MaxBytes)
	}
	return sections, expanded, nil
}

// Finish is the second half of Append. A refusal's index counts through all the sections. The onlooker may be nil.
//
// A pack is checked after its commit, so that it waits for the disk
// compressed and is sorted while still in the cache. Replay checks it again.
func (a *Arrival) Finish(show Onlooker) ([]Refusal, error) {
	s := a.store
	defer s.calls.leave()
	defer a.unbook()
	at, err := a.ticket.Wait()
	if err != nil {
		return nil, s.health.Fail(err)
	}
	refused, invalid, err := s.takeSections(a.sections, at, admitting{pin: a.pin, show: show})
	if err != nil {
		return nil, s.health.Fail(err)
	}
	s.backlog.unpin(a.pin)
	return refused, invalid
}

// takeSections takes those of an entry that is durable at a place. One that is invalid doesn't keep the others out.
func (s *Store) takeSections(sections []pack.Section, at wal.Place, how admitting) (refused []Refusal, invalid, err error) {
	before := 0
	for i := range sections {
		refusals, flaw, err := s.takeSection(&sections[i], at.Plus(sections[i].At), how)
		if err != nil {
			return nil, nil, err
		}
		invalid = cmp.Or(invalid, flaw)
		for _, r := range refusals {
			r.Index += before
			refused = append(refused, r)
		}
		before += sections[i].Runs()
	}
	return refused, invalid, nil
}

// takeSection lodges a section that another node leads, and opens any other. An onlooker must see every run, so it has all opened.
func (s *Store) takeSection(section *pack.Section, at wal.Place, how admitting) (refused []Refusal, invalid, err error) {
	if section.Lead == "" || s.options.Name == "" || how.show != nil {
		return s.admission.admit(section.Pack, how)
	}
	if section.Lead == s.options.Name {
		if !how.replayed { // followers open what it led before a restart
			how.led = section
		}
		return s.admission.admit(section.Pack, how)
	}
	s.lodge.add(section, at, how.pin, longestLodging(time.Duration(s.retention.Load())))
	if how.replayed || !s.rooms.rivals.hasAny(section.Tags) {
		return nil, nil, nil
	}
	return s.admission.admit(section.Pack, admitting{pin: how.pin, only: s.rooms.rivals.has})
}
