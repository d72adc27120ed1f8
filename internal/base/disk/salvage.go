package disk

import (
	"errors"
	"io"
	"slices"
)

// sectorBytes is the unit in which a disk fails to read.
const sectorBytes = 4096

// Unreadable reports whether a read or an opening has failed for lack of sound bytes on the disk.
func Unreadable(err error) bool {
	return slices.ContainsFunc(damageErrors, func(damage error) bool { return errors.Is(err, damage) })
}

// Salvage reads a file whose content has checksums. What the disk can't read
// comes as zeros, and so is damage like any other.
type Salvage struct {
	File io.ReaderAt
	// Lost says that there was some.
	Lost bool
}

// ReadAt implements io.ReaderAt.
func (s *Salvage) ReadAt(b []byte, offset int64) (n int, err error) {
	if n, err = s.File.ReadAt(b, offset); !Unreadable(err) {
		return n, err
	}
	for n = 0; n < len(b); {
		at := offset + int64(n)
		sector := b[n:min(len(b), n+int(sectorBytes-at%sectorBytes))]
		if got, err := s.File.ReadAt(sector, at); Unreadable(err) {
			clear(sector)
			s.Lost = true
		} else if err != nil {
			return n + got, err
		}
		n += len(sector)
	}
	return n, nil
}
