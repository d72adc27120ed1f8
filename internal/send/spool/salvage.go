package spool

import (
	"maps"
	"slices"
)

// Leftover is an orphan's queue.
type Leftover struct {
	*Queue
	Label  []byte
	Newest []byte // its last entry, if it has any
	// Whole says that it surely ends where its owner stopped appending. Otherwise it is
	// Cut, or the machine or the container went down, and may have taken the newest entries.
	Whole bool
	// Cut says that damage has taken its newest entries. View.Read tells of any others.
	Cut bool
	// Void says that its words are lost. It then shows no entries, which mean nothing without them.
	Void bool

	clock clockNote // its owner's, or zero
}

// MayBeTorn reports whether it was read from a file alone, whose owner may have been killed while it wrote that. Some of
// the newest entries are then there without those before them. The segment has all, and may live on where we can't see it.
func (q Leftover) MayBeTorn() bool {
	return q.body.spool.segment == nil && q.numbers[closedCell] == 0 && q.clock.boot == ""
}

// Version is that of the queue's spool.
func (q Leftover) Version() int { return int(q.body.spool.version) }

// survey is what an orphan's pages say of themselves.
type survey struct {
	places map[place]page
	last   map[uint64]uint64 // the highest index of each stream
	marred int               // the mirror's chunks that have damaged pages
}

func (v *survey) put(at place, p page) {
	if at.stream != 0 {
		v.places[at], v.last[at.stream] = p, max(v.last[at.stream], at.index)
	}
}

// locate finds the best copy of each page: the one in memory, or else one that
// was moved, which was full, or else a mirrored one, which may be stale.
func (s *Spool) locate(fileBytes int64) *survey {
	v := &survey{places: map[place]page{}, last: map[uint64]uint64{}}
	chunk, pages := make([]byte, chunkPages*pageBytes), make([]page, 0, chunkPages)
	for first := onDisk; first.fileOffset() < fileBytes; first += chunkPages {
		moved := first/chunkPages%2 == 1
		if !moved && s.segment != nil {
			continue
		}
		pages = pages[:0]
		for p := first; p < first+chunkPages && p.fileOffset() < fileBytes; p++ {
			pages = append(pages, p)
		}
		clean := s.readPages(pages, chunk)
		for i, p := range pages {
			if p == absent || s.version >= 3 && p.fileOffset() == twinHeader.fileOffset() {
				continue
			}
			at, _, sound := s.readHeader(chunk[i*pageBytes:])
			if clean = clean && sound; sound && (moved || v.places[at] == 0) {
				v.put(at, p)
			}
		}
		if !clean && !moved {
			v.marred++
		}
	}
	for p := page(1); s.segment != nil && p < s.segment.used(); p++ {
		if at, _, sound := s.readHeader(s.segment.page(p)); sound {
			v.put(at, p)
		}
	}
	return v
}

// mostAbsent bounds the pages that a stream is taken to have lost in its middle: 8 GiB.
const mostAbsent = 1 << 24

// gather gives a stream its pages from an offset on.
func (v *survey) gather(st *stream, start uint64) {
	st.first, st.end = start/pagePayload, start
	last, known := v.last[st.id]
	for index, lacking := st.first, 0; known && index <= last && lacking < mostAbsent; index++ {
		p, found := v.places[place{st.id, index}]
		if !found {
			p, lacking = absent, lacking+1
		}
		if st.pages = append(st.pages, p); !found && st.spool.version < 3 { // nothing tells where its next frame begins
			return
		}
	}
}

// salvage finds the queues from their pages' headers. It notes in s.damaged whether some can't be read.
func (s *Spool) salvage(fileBytes int64) (queues []Leftover) {
	v, ids := s.locate(fileBytes), map[uint64]bool{}
	for stream := range v.last {
		ids[stream&^twinBit&^1] = true
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		q := Leftover{Queue: &Queue{body: stream{spool: s, id: id + 1}}}
		s.findHead(v, &q, id)
		s.findHead(v, &q, id|twinBit)
		sound := q.Label != nil
		for i := range cells {
			sound = q.load(i) && sound
		}
		_, hadEntries := v.last[q.body.id]
		switch {
		case sound && q.Start() < 1<<62:
			v.gather(&q.body, q.Start())
			q.findEnd()
		case !hadEntries: // its owner died while making it
			continue
		case q.Label != nil:
			s.damaged, q.Void, q.numbers = true, true, [cells]uint64{}
		default: // with no head it was removed, unless damage may have taken each
			s.damaged = s.damaged || len(q.heads) > 0 || v.marred > 1 || v.marred == 1 && s.version < 3
			continue
		}
		s.list(q.Queue)
		queues = append(queues, q)
	}
	return queues
}

// findHead gives a queue one of its heads, if that is there, and its label if it has none yet.
func (s *Spool) findHead(v *survey, q *Leftover, id uint64) {
	if _, found := v.places[place{id, 0}]; !found {
		return
	}
	st := stream{spool: s, id: id}
	v.gather(&st, uint64(cells*s.cellBytes()))
	h := head{id: id, pages: st.pages}
	if h.pages[0]&onDisk == 0 {
		h.top = s.segment.page(h.pages[0])
	} else if h.top = make([]byte, pageBytes); !s.readPages(h.pages[:1], h.top) {
		return
	}
	q.heads = append(q.heads, h)
	switch {
	case q.Label != nil:
	case s.version < 3:
		q.Label = st.scan()
	default:
		if read, _ := st.readFrames(nil, st.end, st.capacity(), 1); len(read) > 0 {
			q.Label = read[frameHeader:]
		}
	}
}

// findEnd reads the entries, and works out whether the last sound one was the last.
func (q *Leftover) findEnd() {
	st := &q.body
	q.Newest = st.scan()
	switch closed := q.numbers[closedCell]; {
	case closed > 0:
		q.Whole = q.End() >= closed-1
	case st.spool.segment != nil:
		// A living stream's last page stays in memory, where only a kill tears a frame.
		rest := st.pages[min(int(st.end/pagePayload-st.first), max(len(st.pages)-1, 0)):]
		q.Whole = !slices.ContainsFunc(rest, func(p page) bool { return p&onDisk != 0 })
	default:
		return
	}
	q.Cut = !q.Whole
}
