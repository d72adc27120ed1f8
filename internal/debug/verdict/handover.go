package verdict

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/skim"
	"example.com/splitpoint/internal/format/field"
)

// A handover is a calm room's state, from which another sweeper can skim on. From
// the book it would have to repeat minutes of every quiet room's history, all at once.
// Numbers are varints, and a list is a count and then its items.
//
//	handoverVersion
//	rules       a digest of the reducer's identity and the window
//	version     of the book
//	replayed
//	logs        each: replica epoch end chain(16)
//	progresses  each a checkpoint, as text
//	pairs       each: two logs, their two progresses, its boundary, events, and the list of boundaries passed
//	stretches   each pair's generation, if the book has them
const handoverVersion = 1

const (
	// handoverEvery spares busy rooms, whose books are nearly as new.
	handoverEvery = 4 * time.Second
	// handoverOrigins leaves out the rooms whose cuts would take a node's memory from many others.
	handoverOrigins = 256
)

func (s *Sweeper) rules(window history.Pos) uint64 {
	return xxh3.HashStringSeed(marks.Identity(s.reducer), uint64(window))
}

// handOver returns nil unless a handover is due.
func (s *Sweeper) handOver(c *calmRoom) []byte {
	if c.split != nil || len(c.Pairs) == 0 || time.Since(c.handed) < handoverEvery || c.Pairs[0].Progress[0].Cut.Weight() > handoverOrigins {
		return nil
	}
	c.handed = time.Now()
	b := field.Uints(make([]byte, 0, 512), handoverVersion, s.rules(c.Window), c.version, uint64(c.replayed), uint64(len(c.Logs)))
	for _, l := range c.Logs {
		b = append(field.Uints(field.Text(b, l.Replica), l.Epoch, uint64(l.End)), l.Chain[:]...)
	}
	progresses := make([]*history.Progress, 0, 8)
	place := func(p *history.Progress) uint64 {
		i := slices.Index(progresses, p)
		if i < 0 {
			i, progresses = len(progresses), append(progresses, p)
		}
		return uint64(i)
	}
	pairs := field.Uints(make([]byte, 0, 256), uint64(len(c.Pairs)))
	for _, p := range c.Pairs {
		pairs = appendBoundary(field.Uints(pairs, uint64(p.Logs[0]), uint64(p.Logs[1]), place(p.Progress[0]), place(p.Progress[1])), p.Boundary)
		pairs = field.Uints(pairs, uint64(p.Events), uint64(len(p.Passed)))
		for _, at := range p.Passed {
			pairs = appendBoundary(pairs, at)
		}
	}
	b = field.Uints(b, uint64(len(progresses)))
	for _, p := range progresses {
		b = field.Text(b, marks.ProgressBytes(p))
	}
	return field.Uints(field.Uints(append(b, pairs...), uint64(len(c.stretches))), c.stretches...)
}

func appendBoundary(b []byte, at examine.Boundary) []byte {
	return field.Uints(b, uint64(at.From[0]), uint64(at.From[1]), uint64(at.Seen))
}

func readBoundary(in *field.Reader) examine.Boundary {
	return examine.Boundary{From: [2]history.Pos{history.Pos(in.Uint()), history.Pos(in.Uint())}, Seen: history.Pos(in.Uint())}
}

// TakeOver has the room's next visit go on from a Swept.Handover, however old.
// One that is malformed, or made under other rules, is ignored.
func (s *Sweeper) TakeOver(room string, handover []byte) {
	in, window := field.NewReader(handover), s.window()
	if in.Uint() != handoverVersion || in.Uint() != s.rules(window) {
		return
	}
	c := &calmRoom{Room: skim.Room{Name: room, Window: window}, version: in.Uint(), replayed: int64(in.Uint()), since: time.Now()}
	for range in.Count() {
		c.Logs = append(c.Logs, skim.Log{Replica: in.Text(), Epoch: in.Uint(), End: history.Pos(in.Uint()), Chain: in.Hash()})
	}
	origins, progresses := new(history.Origins), make([]*history.Progress, in.Count())
	for i := range progresses {
		var err error
		if progresses[i], err = marks.ReadProgress(origins, in.Bytes()); err != nil {
			return
		}
	}
	for range in.Count() {
		logs, places := [2]uint64{in.Uint(), in.Uint()}, [2]uint64{in.Uint(), in.Uint()}
		if max(logs[0], logs[1]) >= uint64(len(c.Logs)) || max(places[0], places[1]) >= uint64(len(progresses)) {
			return
		}
		p := skim.Pair{Logs: [2]int{int(logs[0]), int(logs[1])}}
		p.Boundary, p.Progress, p.Events = readBoundary(&in), [2]*history.Progress{progresses[places[0]], progresses[places[1]]}, int64(in.Uint())
		for range in.Count() {
			p.Passed = append(p.Passed, readBoundary(&in))
		}
		if c.Pairs = append(c.Pairs, p); p.From != [2]history.Pos{p.Progress[0].Pos, p.Progress[1].Pos} || !skim.CanStart(p.Place) {
			return
		}
	}
	for range in.Count() {
		c.stretches = append(c.stretches, in.Uint())
	}
	if in.Done() && len(c.stretches) <= len(c.Pairs) {
		s.calm.take(room)
		s.calm.keep(c)
	}
}
