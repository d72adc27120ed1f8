package pack

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/short"
)

// Version 3 holds short records (package short). A receiver builds none of their values, and so can't compute
// their chains. The pack states them instead, and a sum stands in for the seal. If a recorder's memory fails between
// hashing a record and shortening it, only the first read finds that, and those positions are refused as `chain`.
//
//	version   1 byte
//	sum       8 bytes: the XOR of the runs' sums, each made as its records were shortened
//	sender    8 bytes, the same in all packs that may rest on each other
//	runs      varint
//	chain     16 bytes a run: its closing hash
//	links     text; for each run its prev, or 4 bytes of that if it Rests, and then its marks
//	codec     1 byte
//	body      these columns, each as text, and then the contents, whose own times are zero
//	  names        room, replica
//	  numbers      the epoch's difference from the last; first; first-since; records<<2 | flags; any gap; any count of checkpoints
//	  sizes        of each content
//	  times        each one's difference from the last: milliseconds<<1, or 1 and then nanoseconds
//	  checkpoints  each as text
//	checksum
const shortVersion = 3

const (
	namesColumn = iota
	numbersColumn
	sizesColumn
	timesColumn
	checkpointsColumn
	shortColumns
)

const (
	withGap = 1 << iota
	withCheckpoints
	flagBits = iota
)

const (
	// linkBytes is enough of a hash to tell whether a run continues what a receiver holds.
	linkBytes = 4
	// shortZstdFromBytes is the size of a body that repays zstd's tables.
	shortZstdFromBytes = 1 << 10
	// A smaller body is compressed harder, which saves 4% of the bytes and an eighth of each node's time to expand it.
	// A larger one is a backlog's, whose sender has no time to spare.
	shortTightBelowBytes = 192 << 10

	millisecond = int64(time.Millisecond)
)

// IsShort reports whether a pack holds short runs.
func IsShort(pack []byte) bool { return len(pack) > 0 && pack[0] == shortVersion }

// SenderOf returns the sender of a short pack that Measure accepts.
func SenderOf(pack []byte) uint64 { return binary.LittleEndian.Uint64(pack[9:]) }

// Rests reports whether the run's records may need values from those before it. A receiver then has only a part of its Prev.
func (r *Run) Rests() bool { return r.Short && r.Since < r.First }

// Follows reports whether a chain hash is the run's Prev, as far as the run states that.
func (r *Run) Follows(chain history.ChainHash) bool {
	if r.Rests() {
		return [linkBytes]byte(chain[:]) == [linkBytes]byte(r.Prev[:])
	}
	return chain == r.Prev
}

// Footing returns the first position that the short run's records from pos on may rest on.
func (r *Run) Footing(pos history.Pos) history.Pos {
	since := max(r.Since, short.Earliest(pos))
	for i := range r.Checkpoints {
		if at := r.Checkpoints[i].Pos; at < pos {
			since = max(since, at+1)
		}
	}
	return since
}

// isMark reports whether a short run states its chain hash after a position, so that a receiver can cut it there.
func (r *Run) isMark(pos history.Pos) bool { return pos%short.Reach == 0 && pos < r.Last() }

// sumRecord continues a run's sum over its next record.
func sumRecord(sum uint64, body []byte, time int64) uint64 {
	return sumHash(sum, xxh3.Hash(body), time)
}

func sumHash(sum, hash uint64, time int64) uint64 {
	return hash + uint64(time) + sum*0x9e3779b97f4a7c15
}

// sum returns that of a short run: of its records, and all else that a chain hash would have proved.
func (r *Run) sum() uint64 {
	var links [8 + 8 + 8 + linkBytes + len(r.Chain)]byte
	binary.LittleEndian.PutUint64(links[:], r.recordsSum)
	binary.LittleEndian.PutUint64(links[8:], uint64(r.First))
	binary.LittleEndian.PutUint64(links[16:], uint64(r.Since))
	*(*[linkBytes]byte)(links[24:]), *(*history.ChainHash)(links[24+linkBytes:]) = [linkBytes]byte(r.Prev[:]), r.Chain
	sum := xxh3.Hash(links[:])
	if !r.Rests() {
		sum = sumRecord(sum, r.Prev[:], 0)
	}
	for i := range r.marks {
		sum = sumRecord(sum, r.marks[i][:], 0)
	}
	for i := range r.Checkpoints {
		sum = sumRecord(sum, r.Checkpoints[i].Chain[:], 0)
	}
	return sum
}

// Extend joins the next run of its log to a decoded one, which can then only be added to a pack.
func (r *Run) Extend(next *Run) {
	if r.Last()%short.Reach == 0 {
		r.marks = append(r.marks, r.Chain)
	}
	r.Contents, r.Times, r.Chain = append(r.Contents, next.Contents...), append(r.Times, next.Times...), next.Chain
	r.Checkpoints, r.marks = append(r.Checkpoints, next.Checkpoints...), append(r.marks, next.marks...)
	if r.Short {
		for i, content := range next.Contents {
			body, _ := history.SplitContent(content)
			r.recordsSum = sumRecord(r.recordsSum, body, next.Times[i])
		}
		r.madeSum = r.sum()
	}
}

// ShortBuilder is Builder for short runs, from a Shortener or a Decoder.
type ShortBuilder struct {
	sum                           uint64
	chains, links, contents, body []byte
	columns                       [shortColumns][]byte
	epoch                         uint64
	time                          int64
}

// Add copies a run into the pack.
func (b *ShortBuilder) Add(r *Run) {
	b.sum ^= r.madeSum
	b.addLinks(r)
	b.addNumbers(r)
	c := &b.columns
	c[namesColumn] = field.Text(field.Text(c[namesColumn], r.Room), r.Replica)
	for i, content := range r.Contents {
		body, own := history.SplitContent(content)
		b.contents = append(append(b.contents, body...), make([]byte, len(own))...)
		c[sizesColumn] = binary.AppendUvarint(c[sizesColumn], uint64(len(content)))
		if step := r.Times[i] - b.time; step%millisecond == 0 {
			c[timesColumn] = binary.AppendVarint(c[timesColumn], step/millisecond<<1)
		} else {
			c[timesColumn] = binary.AppendVarint(binary.AppendVarint(c[timesColumn], 1), step)
		}
		b.time = r.Times[i]
	}
	for i := range r.Checkpoints {
		b.body, _ = r.Checkpoints[i].AppendBinary(b.body[:0])
		c[checkpointsColumn] = field.Text(c[checkpointsColumn], b.body)
	}
}

func (b *ShortBuilder) addLinks(r *Run) {
	prev := r.Prev[:]
	if r.Rests() {
		prev = prev[:linkBytes]
	}
	b.chains, b.links = append(b.chains, r.Chain[:]...), append(b.links, prev...)
	for i := range r.marks {
		b.links = append(b.links, r.marks[i][:]...)
	}
}

func (b *ShortBuilder) addNumbers(r *Run) {
	word := uint64(len(r.Contents)) << flagBits
	if r.Gap > 0 {
		word |= withGap
	}
	if len(r.Checkpoints) > 0 {
		word |= withCheckpoints
	}
	numbers := binary.AppendVarint(b.columns[numbersColumn], int64(r.Epoch-b.epoch))
	numbers = field.Uints(numbers, uint64(r.First), uint64(r.First-r.Since), word)
	for _, n := range [...]uint64{r.Gap, uint64(len(r.Checkpoints))} {
		if n > 0 {
			numbers = binary.AppendUvarint(numbers, n)
		}
	}
	b.columns[numbersColumn], b.epoch = numbers, r.Epoch
}

// Size is about the pack's size so far, before compression.
func (b *ShortBuilder) Size() int { return len(b.chains) + len(b.contents) }

// Finish appends the pack to dst, and empties the builder.
func (b *ShortBuilder) Finish(dst []byte, sender uint64) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(dst, shortVersion), b.sum), sender)
	dst = append(binary.AppendUvarint(dst, uint64(len(b.chains)/len(history.ChainHash{}))), b.chains...)
	dst, b.body = field.Text(dst, b.links), b.body[:0]
	for i, column := range b.columns {
		b.body, b.columns[i] = field.Text(b.body, column), column[:0]
	}
	codec := byte(byZstd)
	if b.body = append(b.body, b.contents...); len(b.body) < shortZstdFromBytes {
		codec = byS2
	}
	dst = appendBody(dst, start, codec, b.body, &b.contents)
	*b = ShortBuilder{chains: b.chains[:0], links: b.links[:0], contents: b.contents[:0], body: b.body, columns: b.columns}
	return dst
}
