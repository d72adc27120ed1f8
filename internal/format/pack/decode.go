package pack

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/short"
	"example.com/splitpoint/internal/format/squeeze"
)

// Decoder opens packs. The zero value is ready. What it returns, names and
// cuts included, is valid only until its next use, and may alias the pack.
type Decoder struct {
	// Memo, if set, spares it the bodies that it or another Decoder has just checked.
	Memo *Memo
	// Recent, if set, does that for short records.
	Recent Recent

	body     []byte
	runs     []Run
	contents [][]byte
	times    []int64
	chains   []history.ChainHash
	bodies   []history.BodyHash
	prints   []uint64
	recalled []uint64
	record   history.Record
	extra    history.Extra
	chainer  history.Chainer
	checker  short.Checker
}

// Decode returns a pack's runs, having checked every record, and their chains or else their sum.
func (d *Decoder) Decode(pack []byte) ([]Run, error) {
	runs, err := d.open(pack)
	if err != nil {
		return nil, err
	}
	if seal := history.ChainHash(pack[1:]); IsShort(pack) {
		err = d.checkShort(pack)
	} else if err = d.check(seal, d.Memo); err != nil && d.Memo != nil {
		err = d.check(seal, nil) // the memo may have taken one body for another
	}
	if err != nil {
		return nil, err
	}
	return runs, nil
}

// envelope is what lies outside a pack's compressor.
type envelope struct {
	runs   int
	hashes []byte // one for each
	links  []byte // in a short pack
	codec  byte
	body   []byte
}

func readEnvelope(pack []byte) (e envelope, err error) {
	in := field.NewReader(pack[:max(len(pack)-checksumBytes, 0)])
	if v := in.Byte(); v > shortVersion {
		return e, fmt.Errorf("%w: %w: %d, where this program reads 1 to %d", ErrMalformed, ErrVersion, v, shortVersion)
	} else if v == 0 {
		return e, ErrMalformed
	}
	in.Hash()
	e.runs = in.Count()
	if e.hashes = in.Take(e.runs * len(history.ChainHash{})); IsShort(pack) {
		e.links = in.Bytes()
	}
	if e.codec, e.body = in.Byte(), in.Rest(); in.Failed() || e.runs > MaxRecords {
		return e, ErrMalformed
	}
	return e, nil
}

// Measure returns the size to which a pack says that it expands, at no cost. Only Decode checks the rest.
func Measure(pack []byte) (size int, err error) {
	e, err := readEnvelope(pack)
	if err != nil {
		return 0, err
	}
	return e.size()
}

// CountRuns returns how many runs a pack that Measure accepts says that it has.
func CountRuns(pack []byte) int {
	e, _ := readEnvelope(pack)
	return e.runs
}

// isSound reports whether a pack's checksum holds.
func isSound(pack []byte) bool {
	end := len(pack) - checksumBytes
	return end >= 0 && crc32.Checksum(pack[:end], castagnoli) == binary.LittleEndian.Uint32(pack[end:])
}

// Rooms returns the room of each run of a pack. It expands that, but checks no record.
func Rooms(packed []byte) (rooms []string, err error) {
	runs, err := new(Decoder).open(packed)
	if err != nil {
		return nil, err
	}
	for i := range runs {
		rooms = append(rooms, strings.Clone(runs[i].Room))
	}
	return rooms, nil
}

func (e envelope) size() (size int, err error) {
	switch e.codec {
	case plain:
		size = len(e.body)
	case byS2:
		size, err = s2.DecodedLen(e.body)
	case byZstd:
		size, err = squeeze.Size(e.body, MaxBytes)
	default:
		err = fmt.Errorf("unknown codec %d", e.codec)
	}
	if size > MaxBytes {
		err = squeeze.ErrTooLarge
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return size, nil
}

// open returns runs that lack their chains, Restores and own times.
func (d *Decoder) open(pack []byte) ([]Run, error) {
	e, err := readEnvelope(pack)
	if err != nil {
		return nil, err
	}
	if !isSound(pack) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrMalformed)
	}
	if _, err := e.size(); err != nil {
		return nil, err
	}
	body, err := d.expand(e.codec, e.body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	d.contents, d.times = d.contents[:0], d.times[:0]
	d.runs = slices.Grow(d.runs[:0], e.runs)[:e.runs]
	read := d.readWhole
	if IsShort(pack) {
		read = d.readShort
	}
	if !read(e, body) {
		return nil, ErrMalformed
	}
	return d.runs, nil
}

func (d *Decoder) readWhole(e envelope, body []byte) bool {
	prevs, contents := field.NewReader(e.hashes), field.NewReader(body)
	heads := field.NewReader(contents.Bytes())
	var stamp int64
	for i := range d.runs {
		if d.runs[i] = (Run{Prev: prevs.Hash()}); !d.readRun(&d.runs[i], &heads, &contents, &stamp) {
			return false
		}
	}
	return heads.Done() && contents.Done()
}

func (d *Decoder) expand(codec byte, body []byte) (_ []byte, err error) {
	switch codec {
	case plain:
		return body, nil
	case byS2:
		d.body, err = s2.Decode(d.body[:cap(d.body)], body)
	case byZstd:
		d.body, err = squeeze.Expand(d.body, body, MaxBytes)
	}
	return d.body, err
}

func (d *Decoder) readRun(r *Run, heads, contents *field.Reader, stamp *int64) bool {
	r.Room, r.Replica = heads.View(), heads.View()
	r.Epoch, r.First, r.Gap = heads.Uint(), history.Pos(heads.Uint()), heads.Uint()
	records, checkpoints, start := heads.Count(), heads.Count(), len(d.contents)
	if !r.isInRange(records, start) {
		return false
	}
	for range records {
		d.contents = append(d.contents, contents.Take(int(min(heads.Uint(), MaxBytes))))
		*stamp += heads.Int()
		d.times = append(d.times, *stamp*int64(time.Millisecond))
	}
	r.Contents, r.Times = slices.Clip(d.contents[start:]), slices.Clip(d.times[start:])
	return r.readCheckpoints(heads, uint64(checkpoints))
}

// isInRange checks the head of a run that has so many records, and comes after so many others in its pack.
func (r *Run) isInRange(records, others int) bool {
	hasPositions := r.Gap < uint64(r.First) && r.First <= history.Pos(history.MaxPos+1-records)
	hasNames := len(r.Room) <= history.MaxNameBytes && len(r.Replica) <= history.MaxNameBytes
	return records > 0 && others+records <= MaxRecords && hasPositions && hasNames
}

func (r *Run) readCheckpoints(in *field.Reader, count uint64) bool {
	for next := r.First; uint64(len(r.Checkpoints)) < count; {
		var c history.Checkpoint
		if c.UnmarshalBinary(in.Bytes()) != nil || c.Pos < next || c.Pos > r.Last() {
			return false
		}
		r.Checkpoints, next = append(r.Checkpoints, c), c.Pos+1
	}
	return true
}

// check reads the records of the runs from open, and computes their chains.
func (d *Decoder) check(seal history.ChainHash, memo *Memo) error {
	count := len(d.contents)
	d.chains, d.bodies = slices.Grow(d.chains[:0], count)[:count], slices.Grow(d.bodies[:0], count)[:count]
	d.prints = memo.recall(d.prints[:0], d.contents, d.bodies)
	start := 0
	for i := range d.runs {
		r := &d.runs[i]
		end := start + len(r.Contents)
		r.Chains, r.Bodies = d.chains[start:end:end], d.bodies[start:end:end]
		if err := d.checkRun(r, memo, d.prints[start:end]); err != nil {
			return err
		}
		xor(&seal, &r.Chain)
		start = end
	}
	if seal != (history.ChainHash{}) {
		return ErrChain
	}
	return nil
}

func (d *Decoder) checkRun(r *Run, memo *Memo, prints []uint64) error {
	if r.startsAstray() {
		return ErrChain
	}
	r.Chain, r.Restores = r.Prev, nil
	checkpoints := r.Checkpoints
	for i, content := range r.Contents {
		pos := r.First + history.Pos(i)
		body, time := history.SplitContent(content)
		hash := r.Bodies[i]
		if prints[i] != recalled {
			if !d.takesWhole(r, pos, content) {
				return r.malformedAt(pos)
			}
			if hash = history.HashBody(body); d.record.Kind != history.Restore {
				memo.note(prints[i], hash)
			}
		}
		if len(time) > 0 {
			r.Times[i] = int64(binary.LittleEndian.Uint64(time))
		}
		r.Chain = d.chainer.Link(r.Chain, pos, hash, time)
		r.Chains[i], r.Bodies[i] = r.Chain, hash
		if len(checkpoints) > 0 && checkpoints[0].Pos == pos {
			if checkpoints[0].Chain != r.Chain {
				return ErrChain
			}
			checkpoints = checkpoints[1:]
		}
	}
	return nil
}

// startsAstray reports whether a run begins its log, but not its log's chain.
func (r *Run) startsAstray() bool {
	return uint64(r.First) == r.Gap+1 && r.Prev != history.ChainStart(r.Room, r.Replica)
}

// takesWhole reads a run's content into d.record, and notes a restore. It reports false if that is malformed.
func (d *Decoder) takesWhole(r *Run, pos history.Pos, content []byte) bool {
	if len(content) > history.MaxRecordBytes || d.record.ReadContentUsing(content, &d.extra) != nil {
		return false
	}
	if d.record.Kind == history.Restore {
		r.Restores = append(r.Restores, pos)
	}
	return true
}

func (r *Run) malformedAt(pos history.Pos) error {
	return fmt.Errorf("%w: record %d of replica %q in room %q", ErrMalformed, pos, r.Replica, r.Room)
}
