package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/store/wal"
	"example.com/splitpoint/internal/format/pack"
)

// A section that another node leads is only lodged: it lies in the write-ahead log, which it pins, and no reader
// sees it. That ends when its lead covers it (outlet.go), or when it is opened after all (lodge_open.go).

const (
	// passedFor is how long a section waits once its lead has covered a later one of its sender.
	passedFor = 3 * time.Second
	// mostOvertaking is by how many serials a section may arrive early. One that comes later than that is opened.
	mostOvertaking = 64
)

// longestLodging is half as long again as a draft may last.
func longestLodging(retention time.Duration) time.Duration { return longestDraft(retention) * 3 / 2 }

// lodged is one such section.
type lodged struct {
	name pack.SectionName
	tags []byte
	pin  uint64
	at   wal.Place // of its pack
	size int
	due  time.Duration // the uptime at which it is opened; lodge.mu guards it

	turn    wait.Turn // held while it is read from the log
	visited []uint32  // the rooms for which it has been opened, by their pack.RoomBits
	freed   atomic.Bool
}

// anyTag reports whether one of a section's tags passes a test.
func anyTag(tags []byte, passes func(tag uint32) bool) bool {
	for ; len(tags) > 0; tags = tags[pack.TagBytes:] {
		if passes(binary.LittleEndian.Uint32(tags)) {
			return true
		}
	}
	return false
}

// lodge knows the lodged sections.
type lodge struct {
	backlog *backlog // which holds the pins
	clock   *clock

	mu     sync.Mutex
	byLead map[string]map[uint64][]*lodged // and by sender, in the order that they came

	visiting wait.Turn    // held by one OpenRoom
	visitors atomic.Int64 // that one, and those that wait

	bytes                    atomic.Int64 // of their packs
	covered, opened, visited atomic.Int64 // since the store was opened
}

func newLodge(backlog *backlog, clock *clock) *lodge {
	return &lodge{backlog: backlog, clock: clock, byLead: map[string]map[uint64][]*lodged{}, visiting: wait.NewTurn()}
}

// add lodges a section whose pack is durable at a place. The caller holds a pin of the commit, or is replaying it.
func (g *lodge) add(section *pack.Section, at wal.Place, pin uint64, longest time.Duration) {
	g.backlog.pin(func() uint64 { return pin })
	g.bytes.Add(int64(len(section.Pack)))
	added := &lodged{name: section.Name, tags: slices.Clone(section.Tags), pin: pin, at: at, size: len(section.Pack)}
	added.due, added.turn = g.clock.uptime()+longest, wait.NewTurn()
	g.mu.Lock()
	defer g.mu.Unlock()
	bySender := g.byLead[section.Lead]
	if bySender == nil {
		bySender = map[uint64][]*lodged{}
		g.byLead[strings.Clone(section.Lead)] = bySender
	}
	bySender[added.name.Sender] = append(bySender[added.name.Sender], added)
}

// free needs the section's turn.
func (g *lodge) free(section *lodged) {
	section.freed.Store(true)
	g.bytes.Add(-int64(section.size))
	g.backlog.unpin(section.pin)
}

// hasAny reports whether sections of some leads are lodged, or were a moment ago.
func (g *lodge) hasAny(wanted func(lead string) bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for lead := range g.byLead {
		if wanted(lead) {
			return true
		}
	}
	return false
}

// dropFreed shortens a sender's queue by the freed sections at its start.
func dropFreed(queue []*lodged) []*lodged {
	for len(queue) > 0 && queue[0].freed.Load() {
		queue[0], queue = nil, queue[1:]
	}
	return queue
}

// of returns the sections of some leads.
func (g *lodge) of(wanted func(lead string) bool) (sections []*lodged) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for lead, bySender := range g.byLead {
		if !wanted(lead) {
			continue
		}
		for sender, queue := range bySender {
			bySender[sender] = dropFreed(queue)
			sections = append(sections, bySender[sender]...)
		}
	}
	return sections
}

// overdue returns the sections whose time is up, and forgets those that have been freed.
func (g *lodge) overdue() (sections []*lodged) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock.uptime()
	for lead, bySender := range g.byLead {
		for sender, queue := range bySender {
			queue = dropFreed(queue)
			bySender[sender] = queue
			if len(queue) == 0 {
				delete(bySender, sender)
			}
			for ; len(queue) > 0 && (queue[0].due <= now || queue[0].freed.Load()); queue = queue[1:] {
				sections = append(sections, queue[0])
			}
		}
		if len(bySender) == 0 {
			delete(g.byLead, lead)
		}
	}
	return sections
}

// reach returns the section that a lead has covered, or nil. It and its sender's earlier ones come due soon, unless they are freed.
func (g *lodge) reach(lead string, name pack.SectionName) *lodged {
	g.mu.Lock()
	defer g.mu.Unlock()
	soon := g.clock.uptime() + passedFor
	for _, section := range g.byLead[lead][name.Sender] {
		if section.name.Serial > name.Serial+mostOvertaking {
			break
		}
		if section.name.Serial < name.Serial || section.name == name {
			section.due = min(section.due, soon)
		}
		if section.name == name {
			return section
		}
	}
	return nil
}

// Lodges reports whether some sections of a lead are lodged, or were a moment ago.
func (s *Store) Lodges(lead string) bool {
	return s.lodge.hasAny(func(other string) bool { return other == lead })
}

// ImportShipped is Import that fails with ErrConflict unless it has taken all of every block, as a Cover needs.
func (s *Store) ImportShipped(shipped [][]byte) error {
	blocks := make([]Block, len(shipped))
	for i, data := range shipped {
		blocks[i].Data = data
	}
	before := s.journal.contradictions.Load()
	err := s.Import(blocks)
	if s.journal.contradictions.Load() != before {
		return cmp.Or(err, ErrConflict)
	}
	return err
}

// Cover frees a section that its lead has covered, if all its tags are of rooms whose blocks
// were taken. ImportShipped must have had every block of those rooms since Cover.From.
func (s *Store) Cover(lead string, name pack.SectionName, taken func(tag uint32) bool) {
	section := s.lodge.reach(lead, name)
	if section == nil || anyTag(section.tags, func(tag uint32) bool { return !taken(tag) }) {
		return
	}
	defer section.turn.Take()()
	if !section.freed.Load() {
		s.lodge.free(section)
		s.lodge.covered.Add(1)
	}
}
