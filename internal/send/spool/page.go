package spool

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/zeebo/xxh3"
)

// page is a page's number in memory or, with onDisk, in the file.
type page uint32

const (
	onDisk page = 1 << 31
	// absent stands for a page that an orphan has lost. It reads as the spool's header, in which no frame is sound.
	absent = onDisk
	// twinHeader is the first page of the first chunk of twins.
	twinHeader page = chunkPages
)

// movedChunk returns the first page of one of the chunks that hold what was moved.
func movedChunk(i int) page { return onDisk | page(2*i+1)*chunkPages }

func (p page) fileOffset() int64 {
	if p&onDisk != 0 {
		return int64(p&^onDisk) * pageBytes
	}
	return int64(p+p/chunkPages*chunkPages) * pageBytes
}

// place is where a page belongs. Stream 0 has the free ones.
type place struct{ stream, index uint64 }

const streamBits, indexBits = 40, 48

// putHeader labels a page in one store. Resume is 1 plus where its first frame begins, or 0 if none does.
func putHeader(b []byte, at place, resume uint64) {
	var header [pageHeader]byte
	binary.LittleEndian.PutUint64(header[8:], at.index|resume<<indexBits)
	binary.LittleEndian.PutUint64(header[:], at.stream|xxh3.HashSeed(header[8:], at.stream)<<streamBits)
	*(*[pageHeader]byte)(b) = header
}

// readHeader reports false if the header is damaged.
func (s *Spool) readHeader(b []byte) (at place, resume uint64, sound bool) {
	first, second := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])
	if s.version < 3 || first == 0 {
		return place{first, second}, 0, true
	}
	at = place{first % (1 << streamBits), second % (1 << indexBits)}
	return at, second >> indexBits, first == at.stream|xxh3.HashSeed(b[8:pageHeader], at.stream)<<streamBits
}

// readTries is how often a page of the file is tried before it is given up.
const readTries = 3

// readPages fills b with pages of the file. It clears those that can't be read, and then reports false.
func (s *Spool) readPages(pages []page, b []byte) (all bool) {
	if runs(pages, b, s.file.ReadAt) == nil {
		return true
	}
	all = true
	for i, p := range pages {
		one := b[i*pageBytes:][:pageBytes]
		n, err := s.file.ReadAt(one, p.fileOffset())
		for try := 1; try < readTries && err != nil && !errors.Is(err, io.EOF); try++ {
			n, err = s.file.ReadAt(one, p.fileOffset())
		}
		if clear(one[n:]); err != nil && !errors.Is(err, io.EOF) {
			s.note(err)
			all = false
		}
	}
	return all
}

// runs calls f with each run of pages that lie in a row, and their part of b.
func runs(pages []page, b []byte, f func(b []byte, offset int64) (int, error)) error {
	for len(pages) > 0 {
		n := 1
		for n < len(pages) && pages[n] == pages[0]+page(n) {
			n++
		}
		if _, err := f(b[:n*pageBytes], pages[0].fileOffset()); err != nil {
			return err
		}
		pages, b = pages[n:], b[n*pageBytes:]
	}
	return nil
}
