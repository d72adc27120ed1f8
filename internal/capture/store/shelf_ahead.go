package store

import "example.com/splitpoint/internal/format/frame"

// mostAhead bounds one read. A disk spends far longer on so many bytes than on the seek.
const mostAhead = 2 << 20

// ahead is a part of a hand's file that was read at one go.
type ahead struct {
	offset int64
	bytes  []byte
}

func (l location) end() int64 { return l.offset + frame.HeadSize + int64(l.size) }

func (a *ahead) covers(at location) bool {
	return a.offset <= at.offset && at.end() <= a.offset+int64(len(a.bytes))
}

// ReadAt is only for what it covers.
func (a *ahead) ReadAt(b []byte, offset int64) (int, error) {
	return copy(b, a.bytes[offset-a.offset:]), nil
}

// readAhead reads the first entries' blocks at one go if they adjoin in a merged file.
// It leaves any error to the reads of single blocks, which tell what is lost.
func (sh *shelf) readAhead(h *hand, entries []entry) {
	first := entries[0].at
	if h.id == first.file && h.ahead.covers(first) {
		return
	}
	end := first.end()
	for _, e := range entries[1:] {
		if e.at.file != first.file || e.at.offset != end || e.at.end()-first.offset > mostAhead {
			break
		}
		end = e.at.end()
	}
	if end == first.end() {
		return
	}
	f, _ := sh.lookUp(first.file)
	if f.series == 0 || sh.reach(h, first.file) != nil {
		return
	}
	bytes := make([]byte, end-first.offset)
	n, _ := h.file.ReadAt(bytes, first.offset)
	h.ahead = ahead{first.offset, bytes[:n]}
}
