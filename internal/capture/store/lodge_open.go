package store

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/capture/store/wal"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack"
)

// Opening a lodged section is always safe, since repeats are harmless. It is the answer to every doubt.

// mostVisits is how often a section is expanded for single rooms before it is opened for all.
const mostVisits = 8

func anyLead(string) bool { return true }

// OpenLodged makes all that is lodged readable.
func (s *Store) OpenLodged() error { return s.openLeads(anyLead) }

// OpenLedBy makes all that is lodged for one lead readable.
func (s *Store) OpenLedBy(name string) error {
	return s.openLeads(func(lead string) bool { return lead == name })
}

func (s *Store) openLeads(wanted func(lead string) bool) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	return s.openWhole(s.lodge.of(wanted))
}

func (s *Store) openOverdue() {
	_ = s.openWhole(s.lodge.overdue()) // it has failed the store
}

// openWhole keeps to the log's order as far as it can, so that a room's replicas bring an event together.
// Packs that are awaited keep half of the cores.
func (s *Store) openWhole(sections []*lodged) error {
	inLogOrder(sections)
	shares := map[uint64][]*lodged{}
	workers := uint64(max(runtime.GOMAXPROCS(0)/2, 1))
	for _, section := range sections {
		if share := section.name.Sender % workers; !section.freed.Load() {
			shares[share] = append(shares[share], section)
		}
	}
	var openers errgroup.Group
	for _, share := range shares {
		openers.Go(func() error { return s.eachLodged(share, s.openSection) })
	}
	return openers.Wait()
}

func inLogOrder(sections []*lodged) {
	slices.SortStableFunc(sections, func(a, b *lodged) int { return cmp.Compare(a.pin, b.pin) })
}

// OpenRoom makes a room's lodged records readable, but for those of some leads.
//
// Calls take turns, since a sweeper's thousand would otherwise all queue for the cores ahead of arriving packs.
// If many wait, the sections are opened whole, which expands each only once.
func (s *Store) OpenRoom(name string, except []string) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	wanted := func(lead string) bool { return !slices.Contains(except, lead) }
	if !s.lodge.hasAny(wanted) {
		return nil
	}
	s.lodge.visitors.Add(1)
	defer s.lodge.visitors.Add(-1)
	defer s.lodge.visiting.Take()()
	if s.lodge.visitors.Load() > mostVisits {
		return s.openWhole(s.lodge.of(wanted))
	}
	return s.visit(name, s.lodge.of(wanted))
}

// visit takes one room's runs from some sections.
func (s *Store) visit(name string, sections []*lodged) error {
	room := pack.Tag(name, "", 0) & pack.RoomBits
	inRoom := func(tag uint32) bool { return tag&pack.RoomBits == room }
	sections = slices.DeleteFunc(sections, func(section *lodged) bool { return section.freed.Load() || !anyTag(section.tags, inRoom) })
	inLogOrder(sections)
	return s.eachLodged(sections, func(reader *wal.Reader, section *lodged) error {
		if slices.Contains(section.visited, room) {
			return nil
		}
		if len(section.visited) == mostVisits {
			return s.openSection(reader, section)
		}
		if err := s.admitLodged(reader, section, inRoom); err != nil {
			return err
		}
		section.visited = append(section.visited, room)
		s.lodge.visited.Add(1)
		return nil
	})
}

// eachLodged opens, one at a time, those of some sections that haven't been freed.
func (s *Store) eachLodged(sections []*lodged, open func(*wal.Reader, *lodged) error) (err error) {
	reader := s.log.wal.NewReader()
	defer reader.Close()
	for _, section := range sections {
		done := section.turn.Take()
		if !section.freed.Load() {
			err = open(reader, section)
		}
		done()
		if err != nil {
			return s.health.Fail(err)
		}
	}
	return nil
}

func (s *Store) openSection(reader *wal.Reader, section *lodged) error {
	if err := s.admitLodged(reader, section, nil); err != nil {
		return err
	}
	s.lodge.free(section)
	s.lodge.opened.Add(1)
	return nil
}

// admitLodged passes over an invalid pack, which its lead has refused.
func (s *Store) admitLodged(reader *wal.Reader, section *lodged, only func(tag uint32) bool) error {
	packed, err := reader.Read(section.at, section.size)
	if err == nil && !pack.Sound(packed) {
		err = frame.ErrDamaged
	}
	if err != nil { // the store's next opening reads the commit again, or counts it as lost
		return fmt.Errorf("%w: reading a lodged section: %w", ErrStale, err)
	}
	_, _, err = s.admission.admit(packed, admitting{pin: section.pin, readBack: true, only: only})
	return err
}
