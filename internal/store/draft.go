package store

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/pack"
)

const (
	// windowPositions is how many positions of each replica a busy room's block covers.
	windowPositions = 2048
	// A draft with fewer records than this takes any, whatever their window.
	smallDraft = 1024
	// A draft that has reached either of these takes no more.
	draftRecords = 32 << 10
	draftBytes   = 8 << 20
	// waypointEvery is in positions of one replica.
	waypointEvery = 32
)

func windowOf(pos history.Pos) uint64 { return uint64(pos-1) / windowPositions }

// draft is a future block: one room's newest records, in the order they came.
//
// The longer a quiet room's records can wait, the fewer and denser its blocks,
// so drafts are kept small. A record is mostly what another replica has just
// sent for the same event, and is then kept as a reference to that one:
//
//	piece    varint
//	stamp    varint, in milliseconds from the previous record's
//	model    varint: 0, or how far back the first record of the same event lies
//	shared   varint, if there is a model: how many leading bytes are the model's
//	rest     length and bytes
//
// Data only grows, so a copy of a draft can be read without the room's lock.
type draft struct {
	data      []byte
	models    []uint64 // open addressing: an event's hash, then where its first record is
	pieces    []piece
	low, high uint64 // its windows
	stamp     int64
	records   int
	events    int
	bytes     int // of content and cuts
	cuts      int
	waypoints int
	counted   int64 // what the backlog was last told of its size
	pin       uint64
	sealed    bool
	lent      bool // a reader may hold data
	room      *room
}

// piece is a span in the making.
type piece struct {
	to          history.Pos
	epoch       uint64
	replica     string
	chain, prev history.ChainHash
	from        history.Pos
	gap         uint64
	checkpoints []history.Checkpoint
	start       place
	waypoints   []waypoint
}

// place is where in a draft's data to start reading.
type place struct {
	offset int
	stamp  int64 // of the record before
}

// waypoint is a later start for a piece. The sweeper keeps asking for a draft's
// newest records, and would otherwise be sent all the others again each time.
type waypoint struct {
	from  history.Pos
	prev  history.ChainHash
	start place
}

// startNear drops records before pos, as far as a waypoint allows.
func (p *piece) startNear(pos history.Pos) {
	for _, w := range slices.Backward(p.waypoints) {
		if w.from <= pos {
			p.from, p.prev, p.start, p.gap = w.from, w.prev, w.start, 0
			for len(p.checkpoints) > 0 && p.checkpoints[0].Pos < p.from {
				p.checkpoints = p.checkpoints[1:]
			}
			return
		}
	}
}

func (d *draft) size() int64 {
	return int64(cap(d.data) + 8*len(d.models) + d.cuts + d.waypoints*int(unsafe.Sizeof(waypoint{})) + cap(d.pieces)*int(unsafe.Sizeof(piece{})) + int(unsafe.Sizeof(*d)))
}

// setData needs the room's lock, or a draft that has left its room.
func (d *draft) setData(data []byte) {
	if !d.lent {
		freeBuffer(d.data)
	}
	d.data, d.lent = data, false
}

func (d *draft) full() bool { return d.records >= draftRecords || d.bytes >= draftBytes }

// add copies a decoded run. Replica is its name, in memory that lasts.
func (d *draft) add(replica string, r *pack.Run) {
	i, here := len(d.pieces)-1, place{len(d.data), d.stamp}
	for i >= 0 && (d.pieces[i].to+1 != r.First || d.pieces[i].epoch != r.Epoch || d.pieces[i].replica != replica) {
		i--
	}
	if i < 0 {
		i, d.pieces = len(d.pieces), append(d.pieces, piece{replica: replica, epoch: r.Epoch, from: r.First, gap: r.Gap, prev: r.Prev, start: here})
	}
	p := &d.pieces[i]
	if r.First > p.from && (r.First-1)/waypointEvery != r.Last()/waypointEvery {
		p.waypoints, d.waypoints = append(p.waypoints, waypoint{r.First, r.Prev, here}), d.waypoints+1
	}
	p.to, p.chain = r.Last(), r.Chain
	for _, c := range r.Checkpoints {
		p.checkpoints, d.cuts, d.bytes = append(p.checkpoints, c), d.cuts+len(c.Cut), d.bytes+len(c.Cut)
	}
	for n, content := range r.Contents {
		if need := len(content) + 4*binary.MaxVarintLen64; cap(d.data)-len(d.data) < need {
			d.setData(append(newBuffer(len(d.data)*5/4+need), d.data...))
		}
		stamp := r.Times[n] / int64(time.Millisecond)
		d.data = binary.AppendVarint(binary.AppendUvarint(d.data, uint64(i)), stamp-d.stamp)
		d.stamp, d.bytes = stamp, d.bytes+len(content)
		d.addContent(content)
	}
	d.records += len(r.Contents)
}

func (d *draft) addContent(content []byte) {
	if 4*d.events >= 3*len(d.models) {
		d.growModels()
	}
	// Content starts with flags and the event's id. A poor guess at its end only costs memory.
	hash := xxh3.Hash(content[:min(len(content), int(content[1])+12)]) >> 32
	slot := d.slot(hash)
	if *slot == 0 {
		*slot, d.events = hash<<32|uint64(len(d.data)+1), d.events+1
		d.data = field.Text(append(d.data, 0), content)
		return
	}
	offset := int(uint32(*slot))
	shared := commonPrefix(textAt(d.data, offset), content)
	d.data = field.Text(field.Uints(d.data, uint64(len(d.data)-offset), uint64(shared)), content[shared:])
}

func (d *draft) slot(hash uint64) *uint64 {
	for i, mask := hash, uint64(len(d.models)-1); ; i++ {
		if slot := &d.models[i&mask]; *slot == 0 || *slot>>32 == hash {
			return slot
		}
	}
}

func (d *draft) growModels() {
	old := d.models
	d.models = make([]uint64, max(2*len(old), 16))
	for _, model := range old {
		if model != 0 {
			*d.slot(model >> 32) = model
		}
	}
}

func textAt(data []byte, offset int) []byte {
	in := field.NewReader(data[offset:])
	return in.Bytes()
}

func commonPrefix(a, b []byte) (n int) {
	if len(a) == len(b) && string(a) == string(b) {
		return len(a)
	}
	for limit := min(len(a), len(b)); n+8 <= limit; n += 8 {
		if diff := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
	}
	return n
}

// view is some of a draft's pieces, as they were at one moment.
type view struct {
	data   []byte
	pieces []piece // those that aren't wanted are zero
}

// view returns the pieces that are wanted, if there are any. It needs the room's lock.
func (d *draft) view(wanted func(*piece) bool) (v view, ok bool) {
	for i := range d.pieces {
		if wanted(&d.pieces[i]) {
			if !ok {
				v, ok, d.lent = view{data: d.data, pieces: make([]piece, len(d.pieces))}, true, true
			}
			v.pieces[i] = d.pieces[i]
		}
	}
	return v, ok
}

// drafted is one record of a draft. Its content is shared and then rest.
type drafted struct {
	piece        uint64
	stamp        int64
	shared, rest []byte
}

// records yields the wanted pieces' records, in the order they came.
func (v view) records() iter.Seq[drafted] {
	return func(yield func(drafted) bool) {
		start := place{offset: len(v.data)}
		for i := range v.pieces {
			if v.pieces[i].to > 0 && v.pieces[i].start.offset < start.offset {
				start = v.pieces[i].start
			}
		}
		r := drafted{stamp: start.stamp}
		for in := field.NewReader(v.data[start.offset:]); len(in.Rest()) > 0; {
			begins := len(v.data) - len(in.Rest())
			r.piece, r.stamp, r.shared = in.Uint(), r.stamp+in.Int(), nil
			offset := len(v.data) - len(in.Rest())
			if back := int(in.Uint()); back > 0 {
				r.shared = textAt(v.data, offset-back)[:in.Uint()]
			}
			r.rest = in.Bytes()
			if p := &v.pieces[r.piece]; p.to > 0 && begins >= p.start.offset && !yield(r) {
				return
			}
		}
	}
}

// expander turns drafts into spans, in memory that it uses again.
type expander struct {
	spans    []history.Span
	records  []history.Record
	next     []int
	contents []byte
}

// expand returns spans that are valid until the next call.
func (x *expander) expand(v view) ([]history.Span, error) {
	total := 0
	x.next = x.next[:0]
	for i := range v.pieces {
		if x.next = append(x.next, total); v.pieces[i].to > 0 {
			total += int(v.pieces[i].to + 1 - v.pieces[i].from)
		}
	}
	x.records, x.spans, x.contents = slices.Grow(x.records[:0], total)[:total], x.spans[:0], x.contents[:0]
	for i := range v.pieces {
		if p := &v.pieces[i]; p.to > 0 {
			records := x.records[x.next[i]:][:p.to+1-p.from]
			for n := range records {
				records[n].Pos = p.from + history.Pos(n)
			}
			x.spans = append(x.spans, history.Span{
				Replica: p.replica, Epoch: p.epoch, Gap: p.gap, Prev: p.prev, Chain: p.chain,
				Records: records, Checkpoints: p.checkpoints,
			})
		}
	}
	for r := range v.records() {
		content := r.rest
		if len(content) == 0 {
			content = r.shared
		} else if start := len(x.contents); len(r.shared) > 0 {
			x.contents = append(append(x.contents, r.shared...), content...)
			content = x.contents[start:]
		}
		record := &x.records[x.next[r.piece]]
		x.next[r.piece]++
		record.Time = r.stamp * int64(time.Millisecond)
		if err := record.ReadContent(content); err != nil {
			return nil, err
		}
	}
	return x.spans, nil
}
