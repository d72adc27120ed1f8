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
	// MaxEntry is the longest entry. It bounds what a damaged length has read.
	MaxEntry = 128 << 20
	// pagesAtOnce is how many pages are looked up, and read from the file, at a time.
	pagesAtOnce = 128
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
	moved int // how many of the first pages the spiller has moved to the file
}

func (st *stream) entries() bool { return st.id%2 == 1 }

// capacity is the offset at which the stream's pages end.
func (st *stream) capacity() uint64 { return (st.first + uint64(len(st.pages))) * pagePayload }

// reserve makes room for a frame of n bytes. New pages are labelled outside the
// spool's lock, so that their cache misses overlap with those of the write that follows.
func (st *stream) reserve(n int) error {
	want, have, had := st.end+uint64(n), st.capacity(), len(st.pages)
	if want <= have {
		return nil
	}
	err := st.spool.allot(st, int((want-have+pagePayload-1)/pagePayload))
	for i := had; i < len(st.pages); i++ {
		index, resume := st.first+uint64(i), uint64(0)
		if start := index * pagePayload; start == st.end {
			resume = 1
		} else if want < start+pagePayload {
			resume = 1 + want - start
		}
		putHeader(st.spool.segment.page(st.pages[i]), place{st.id, index}, resume)
	}
	return err
}

// resume returns the first offset past another at which a page says that a frame begins, or else the limit.
func (st *stream) resume(after, limit uint64) uint64 {
	var space [1]page
	b := make([]byte, pageBytes)
	for index := after / pagePayload; index*pagePayload < limit && len(st.lookUp(space[:], index)) > 0; {
		p := space[0]
		if p&onDisk == 0 {
			if copy(b, st.spool.segment.page(p)); len(st.lookUp(space[:], index)) == 0 || space[0] != p {
				continue // it was moved meanwhile
			}
		} else if p == absent || !st.spool.readPages(space[:], b) {
			clear(b)
		}
		at, resume, sound := st.spool.readHeader(b)
		if offset := index*pagePayload + resume - 1; sound && at == (place{st.id, index}) && resume > 0 && offset > after {
			return min(offset, limit)
		}
		index++
	}
	return limit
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
	st.spool.giveBack(st.id, st.pages[:n], held, resident)
	st.first, st.moved = st.first+uint64(n), st.moved-moved
	if n == len(st.pages) {
		st.pages = st.few[:0]
	} else {
		st.pages = st.pages[n:]
	}
}

var (
	errReleased = errors.New("the entries were released")
	// ErrDamaged says that the disk has lost entries.
	ErrDamaged = errors.New("the spool's file is damaged")
)

var readBuffers = sync.Pool{New: func() any { return new([pagesAtOnce * pageBytes]byte) }}

// read appends the bytes between two offsets. It copies outside the lock, so that
// appends don't wait, and copies again if the spiller has freed the pages meanwhile.
func (st *stream) read(dst []byte, from, to uint64) (_ []byte, fromDisk bool, err error) {
	dst = slices.Grow(dst, int(to-from))
	var space [pagesAtOnce]page
	for from < to {
		index := from / pagePayload
		pages := st.lookUp(space[:min(pagesAtOnce, (to-1)/pagePayload+1-index)], index)
		if len(pages) == 0 {
			return dst, fromDisk, errReleased
		}
		had := len(dst)
		if pages[0]&onDisk != 0 {
			buffer := readBuffers.Get().(*[pagesAtOnce * pageBytes]byte)
			fromDisk = true
			st.spool.readPages(pages, buffer[:]) // the frames' checksums show what it couldn't read
			for i := range pages {
				dst = appendPayload(dst, buffer[i*pageBytes:], index+uint64(i), from, to)
			}
			readBuffers.Put(buffer)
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
		if at > 0 && end-at > bytes { // a long one comes alone, so that its reader can make room first
			break
		}
		if end-at > frameHeader+MaxEntry || !need(end) || suspect && binary.LittleEndian.Uint32(read[at+4:]) != st.checksum(from+uint64(at), read[at+frameHeader:end]) {
			return read[:at], cmp.Or(err, ErrDamaged)
		}
		at = end
	}
	return read[:at], nil
}

// scan moves end past the last sound frame, and returns that one's body.
func (st *stream) scan() (last []byte) {
	var read []byte
	for next := st.end; next < st.capacity(); {
		read, next, _ = View{st, next, st.capacity()}.Read(read, pagesAtOnce*pagePayload)
		for body, after := range Entries(read) {
			if after == 0 {
				last, st.end = append([]byte{}, body...), next
			}
		}
	}
	return last
}
