package spool

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const frameHeader = 8

// stream is a run of bytes, numbered from 0, of which it still has the newest.
type stream struct {
	spool *Spool
	id    uint64
	pages []uint32
	first uint64    // the index in the stream of pages[0]
	end   uint64    // the offset of the next byte
	few   [4]uint32 // holds pages while they fit, which spares a cache miss
}

func (st *stream) entries() bool { return st.id%2 == 1 }

// capacity is the offset at which the stream's pages end.
func (st *stream) capacity() uint64 { return (st.first + uint64(len(st.pages))) * pagePayload }

// at returns the memory from an offset to the end of its page.
func (st *stream) at(offset uint64) []byte {
	return st.spool.page(st.pages[offset/pagePayload-st.first])[pageHeader+offset%pagePayload:]
}

func (st *stream) reserve(n int) error {
	want, have := st.end+uint64(n), st.capacity()
	if want <= have {
		return nil
	}
	return st.spool.extend(st, int((want-have+pagePayload-1)/pagePayload))
}

func (st *stream) write(b []byte) {
	for len(b) > 0 {
		n := copy(st.at(st.end), b)
		b, st.end = b[n:], st.end+uint64(n)
	}
}

func (st *stream) read(dst []byte, from, to uint64) []byte {
	dst = slices.Grow(dst, int(to-from))
	for from < to {
		part := st.at(from)
		part = part[:min(uint64(len(part)), to-from)]
		dst, from = append(dst, part...), from+uint64(len(part))
	}
	return dst
}

// checksum tells a frame from what an earlier use left in the same page.
func (st *stream) checksum(offset uint64, body []byte) uint32 {
	return uint32(xxh3.HashSeed(body, st.id<<40^offset))
}

func (st *stream) appendFrame(body []byte) error {
	if err := st.reserve(frameHeader + len(body)); err != nil {
		return err
	}
	var header [frameHeader]byte
	binary.LittleEndian.PutUint32(header[:], uint32(len(body)))
	binary.LittleEndian.PutUint32(header[4:], st.checksum(st.end, body))
	st.write(header[:])
	st.write(body)
	return nil
}

// frameEnd returns the offset after the frame that starts at offset.
func (st *stream) frameEnd(offset uint64) uint64 {
	var length [4]byte
	st.read(length[:0], offset, offset+4)
	return offset + frameHeader + uint64(binary.LittleEndian.Uint32(length[:]))
}

// scan moves end over the whole frames that follow it, and returns the last one's body.
func (st *stream) scan() (last []byte) {
	var frame []byte
	for st.end+frameHeader <= st.capacity() {
		next := st.frameEnd(st.end)
		if next > st.capacity() {
			break
		}
		frame = st.read(frame[:0], st.end, next)
		if binary.LittleEndian.Uint32(frame[4:]) != st.checksum(st.end, frame[frameHeader:]) {
			break
		}
		st.end, last = next, append(last[:0], frame[frameHeader:]...)
	}
	return last
}
