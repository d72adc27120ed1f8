package pack

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/short"
)

// maxStatedBytes bounds what a run's short records say that they take when whole, so that one block can hold them.
const maxStatedBytes = 64 << 20

// printSeed is that of a fingerprint's first half. It is secret, so that nobody can choose two bodies with one fingerprint.
// The other half is the hash that the sum needs anyway.
var printSeed = maphash.MakeSeed()

// shortReader reads a short pack's runs, one after another.
type shortReader struct {
	columns                 [shortColumns]field.Reader
	chains, links, contents field.Reader
	epoch                   uint64
	time                    int64
}

// readShort fills in d.runs, but for what checkShort does.
func (d *Decoder) readShort(e envelope, body []byte) bool {
	in := shortReader{chains: field.NewReader(e.hashes), links: field.NewReader(e.links), contents: field.NewReader(body)}
	for i := range in.columns {
		in.columns[i] = field.NewReader(in.contents.Bytes())
	}
	for i := range d.runs {
		if !d.readShortRun(&d.runs[i], &in) {
			return false
		}
	}
	return in.contents.Done() && in.links.Done() && !slices.ContainsFunc(in.columns[:], func(c field.Reader) bool { return !c.Done() })
}

func (d *Decoder) readShortRun(r *Run, in *shortReader) bool {
	names, numbers, sizes, times := &in.columns[namesColumn], &in.columns[numbersColumn], &in.columns[sizesColumn], &in.columns[timesColumn]
	in.epoch += uint64(numbers.Int())
	r.reuseAsShort()
	r.Room, r.Replica, r.Epoch, r.First, r.Chain = names.View(), names.View(), in.epoch, history.Pos(numbers.Uint()), in.chains.Hash()
	back, word, checkpoints := numbers.Uint(), numbers.Uint(), uint64(0)
	if word&withGap != 0 {
		r.Gap = numbers.Uint()
	}
	if word&withCheckpoints != 0 {
		checkpoints = numbers.Uint()
	}
	records, start := int(min(word>>flagBits, MaxRecords+1)), len(d.contents)
	reachesTooFar := back > uint64(r.First-short.Earliest(r.First)) || back > 0 && r.Gap > 0
	if reachesTooFar || records > len(sizes.Rest()) || !r.isInRange(records, start) {
		return false
	}
	if r.Since = r.First - history.Pos(back); r.Rests() {
		copy(r.Prev[:], in.links.Take(linkBytes))
	} else {
		r.Prev = in.links.Hash()
	}
	for range records {
		d.contents = append(d.contents, in.contents.Take(int(min(sizes.Uint(), MaxBytes))))
		if step := times.Int(); step&1 == 0 {
			in.time += step >> 1 * millisecond
		} else {
			in.time += times.Int()
		}
		d.times = append(d.times, in.time)
	}
	r.Contents, r.Times = slices.Clip(d.contents[start:]), slices.Clip(d.times[start:])
	for pos := short.Earliest(r.First) + short.Reach - 1; r.isMark(pos); pos += short.Reach {
		r.marks = append(r.marks, in.links.Hash())
	}
	return r.readCheckpoints(&in.columns[checkpointsColumn], checkpoints)
}

// reuseAsShort empties what readShortRun and checkShort may not set. To assign a whole Run would tell the collector of each of its lists.
func (r *Run) reuseAsShort() {
	if !r.Short || r.Checkpoints != nil || r.marks != nil || r.Restores != nil {
		*r = Run{Short: true}
	}
	r.Gap, r.Prev, r.recordsSum = 0, history.ChainHash{}, 0
}

// Recent knows the fingerprints of some bodies that have passed a Decoder's checks.
type Recent interface {
	// Recall gives each fingerprint a word of its own choice, which is zero if that isn't known.
	Recall(words []uint64, prints []history.BodyHash)
}

// checkShort checks the sum and the form of the runs from readShort, and fingerprints their bodies.
func (d *Decoder) checkShort(pack []byte) error {
	count := len(d.contents)
	d.bodies, d.recalled = slices.Grow(d.bodies[:0], count)[:count], slices.Grow(d.recalled[:0], count)[:count]
	sum, start := binary.LittleEndian.Uint64(pack[1:]), 0
	for i := range d.runs {
		r := &d.runs[i]
		end := start + len(r.Contents)
		r.Bodies, r.Recalled, start = d.bodies[start:end:end], d.recalled[start:end:end], end
		for n, content := range r.Contents {
			body, _ := history.SplitContent(content)
			hash := xxh3.Hash(body)
			r.recordsSum = sumHash(r.recordsSum, hash, r.Times[n])
			binary.LittleEndian.PutUint64(r.Bodies[n][:], secretHash(printSeed, body))
			binary.LittleEndian.PutUint64(r.Bodies[n][8:], hash)
		}
		r.madeSum = r.sum()
		sum ^= r.madeSum
	}
	if sum != 0 {
		return fmt.Errorf("%w: its records don't match their sum", ErrMalformed)
	}
	if clear(d.recalled); d.Recent != nil {
		d.Recent.Recall(d.recalled, d.bodies)
	}
	for i := range d.runs {
		if err := d.checkShortRun(&d.runs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (d *Decoder) checkShortRun(r *Run) error {
	if r.startsAstray() {
		return ErrChain
	}
	stated := 0
	for i, content := range r.Contents {
		var isSound bool
		if short.Is(content) {
			stated += short.Size(content)
			isSound = (r.Recalled[i] != 0 || d.checker.Check(content)) && stated <= maxStatedBytes
		} else {
			isSound = d.takesWhole(r, r.First+history.Pos(i), content)
		}
		if !isSound {
			return r.malformedAt(r.First + history.Pos(i))
		}
	}
	return nil
}
