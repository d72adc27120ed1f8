package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	frameHeader = 8
	// readPages is how many pages are looked up, and read from the file, at a time.
	readPages = 128
	// markBytes is the least distance between marks.
	markBytes = 64 << 10
)

// stream is a run of bytes, numbered from 0, of which it still has the newest.
type stream struct {
	spool *Spool
	id    uint64
	pages []page
	first uint64  // the index in the stream of pages[0]
	end   uint64  // the offset of the next byte
	few   [4]page // holds pages while they fit, which spares a cache miss

	// The spiller changes pages and moved, so mu guards them, and all else that it reads.
	mu    sync.Mutex
	moved int      // how many of the first pages the spiller has moved to the file
	marks []uint64 // some frames' offsets, where reading goes on after a page that is lost
}

func (st *stream) entries() bool { return st.id%2 == 1 }

// capacity is the offset at which the stream's pages end.
func (st *stream) capacity() uint64 { return (st.first + uint64(len(st.pages))) * pagePayload }

func (st *stream) reserve(n int) error {
	want, have := st.end+uint64(n), st.capacity()
	if want <= have {
		return nil
	}
	st.mark()
	return st.spool.extend(st, int((want-have+pagePayload-1)/pagePayload))
}

// mark may note that a frame starts at end.
func (st *stream) mark() {
	if st.end >= st.first*pagePayload+markBytes && (len(st.marks) == 0 || st.end >= st.marks[len(st.marks)-1]+markBytes) {
		st.marks = append(st.marks, st.end)
	}
}

func (st *stream) write(b []byte) {
	for len(b) > 0 {
		n := copy(st.spool.segment.page(st.pages[st.end/pagePayload-st.first])[pageHeader+st.end%pagePayload:], b)
		b, st.end = b[n:], st.end+uint64(n)
	}
}

// checksum tells a frame from what an earlier use left in the same page.
func (st *stream) checksum(offset uint64, body []byte) uint32 {
	return uint32(xxh3.HashSeed(body, st.id<<40^offset))
}

func (st *stream) appendFrame(body []byte) error {
	var header [frameHeader]byte
	binary.LittleEndian.PutUint32(header[:], uint32(len(body)))
	binary.LittleEndian.PutUint32(header[4:], st.checksum(st.end, body))
	st.mu.Lock()
	defer st.mu.Unlock()
	if err := st.reserve(frameHeader + len(body)); err != nil {
		return err
	}
	touched := st.pages[st.end/pagePayload-st.first:]
	st.write(header[:])
	st.write(body)
	st.spool.spiller.changed(touched...)
	return nil
}

// shrink gives up the first n pages. It needs st.mu.
func (st *stream) shrink(n int) {
	moved, held, resident := min(n, st.moved), 0, 0
	if st.entries() {
		held, resident = n, n-moved
	}
	st.spool.giveBack(st.pages[:n], held, resident)
	st.first, st.moved = st.first+uint64(n), st.moved-moved
	if n == len(st.pages) {
		st.pages = st.few[:0]
	} else {
		st.pages = st.pages[n:]
	}
	for len(st.marks) > 0 && st.marks[0] < st.first*pagePayload {
		st.marks = st.marks[1:]
	}
}

var (
	errReleased = errors.New("the entries were released")
	errDamaged  = errors.New("the spool's file is damaged")
)

var readBuffers = sync.Pool{New: func() any { return new([readPages * pageBytes]byte) }}

// read appends the bytes between two offsets. It copies outside the lock, so that
// appends don't wait, and copies again if the spiller has freed the pages meanwhile.
func (st *stream) read(dst []byte, from, to uint64) (_ []byte, fromDisk bool, err error) {
	dst = slices.Grow(dst, int(to-from))
	var space [readPages]page
	for from < to {
		index := from / pagePayload
		pages := st.lookUp(space[:min(readPages, (to-1)/pagePayload+1-index)], index)
		if len(pages) == 0 {
			return dst, fromDisk, errReleased
		}
		had := len(dst)
		if pages[0]&onDisk != 0 {
			buffer := readBuffers.Get().(*[readPages * pageBytes]byte)
			fromDisk, err = true, runs(pages, buffer[:], st.spool.file.ReadAt)
			for i := range pages {
				dst = appendPayload(dst, buffer[i*pageBytes:], index+uint64(i), from, to)
			}
			if readBuffers.Put(buffer); err != nil {
				return dst[:had], fromDisk, err
			}
		} else {
			for i, p := range pages {
				dst = appendPayload(dst, st.spool.segment.page(p), index+uint64(i), from, to)
			}
			if now := st.lookUp(space[:1], index); len(now) == 0 || now[0]&onDisk != 0 {
				dst = dst[:had]
			}
		}
		from += uint64(len(dst) - had)
	}
	return dst, fromDisk, nil
}

// lookUp fills space with the pages from an index on, while they are all in memory or all on disk.
func (st *stream) lookUp(space []page, index uint64) []page {
	st.mu.Lock()
	defer st.mu.Unlock()
	if index < st.first || index >= st.first+uint64(len(st.pages)) {
		return nil
	}
	pages := space[:copy(space, st.pages[index-st.first:])]
	if other := slices.IndexFunc(pages, func(p page) bool { return (p^pages[0])&onDisk != 0 }); other > 0 {
		return pages[:other]
	}
	return pages
}

// appendPayload appends what the page with an index has of the bytes between two offsets.
func appendPayload(dst, page []byte, index, from, to uint64) []byte {
	start := index * pagePayload
	return append(dst, page[pageHeader:][max(from, start)-start:min(to-start, pagePayload)]...)
}

// readFrames returns the frames that begin within so many bytes of an offset, and
// lie before a limit. With an error, it returns those that come before the fault.
func (st *stream) readFrames(buffer []byte, from, limit uint64, bytes int) (read []byte, err error) {
	// Looking for a frame's end in the copy saves a cache miss for each frame.
	read, suspect, err := st.read(buffer[:0], from, min(limit, from+uint64(bytes)))
	need := func(length int) bool {
		if length > len(read) && err == nil && from+uint64(length) <= limit {
			var fromDisk bool
			read, fromDisk, err = st.read(read, from+uint64(len(read)), from+uint64(length))
			suspect = suspect || fromDisk
		}
		return length <= len(read)
	}
	suspect = suspect || st.spool.spiller == nil
	at := 0
	for at < bytes && from+uint64(at) < limit {
		end := at + frameHeader
		if need(end) {
			end += int(binary.LittleEndian.Uint32(read[at:]))
		}
		if !need(end) || suspect && binary.LittleEndian.Uint32(read[at+4:]) != st.checksum(from+uint64(at), read[at+frameHeader:end]) {
			return read[:at], cmp.Or(err, errDamaged)
		}
		at = end
	}
	return read[:at], nil
}

// scan moves end over the whole frames that follow it, and returns the last one's body.
func (st *stream) scan() (last []byte, err error) {
	var read []byte
	for err == nil && st.end < st.capacity() {
		st.mark()
		read, err = st.readFrames(read, st.end, st.capacity(), markBytes)
		for body, after := range Entries(read) {
			if after == 0 {
				last = append([]byte{}, body...)
			}
		}
		st.end += uint64(len(read))
	}
	if errors.Is(err, errDamaged) {
		return last, nil
	}
	return last, err
}
