package store

import (
	"cmp"
	"fmt"

	"example.com/splitpoint/internal/format/field"
)

// fileID names a block file. All its blocks arrived in one period, so that
// retention frees whole files, also on a node that was refilled with old ones.
type fileID struct {
	period int64 // when the period ends, in Unix seconds
	serial uint64
}

const fileNameFormat = "%d-%d.blocks"

func (id fileID) String() string { return fmt.Sprintf(fileNameFormat, id.period, id.serial) }

// compare orders files by age.
func (id fileID) compare(other fileID) int {
	return cmp.Or(cmp.Compare(id.period, other.period), cmp.Compare(id.serial, other.serial))
}

func parseFileID(name string) (id fileID, ok bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id.period, &id.serial)
	return id, err == nil && id.String() == name
}

// location is where a block lies: in a frame, whose tag is its time of arrival.
type location struct {
	file   fileID
	offset int64
	size   int
}

func (l location) append(b []byte) []byte {
	return field.Uints(b, uint64(l.file.period), l.file.serial, uint64(l.offset), uint64(l.size))
}

func readLocation(in *field.Reader) location {
	return location{file: fileID{int64(in.Uint()), in.Uint()}, offset: int64(in.Uint()), size: int(in.Uint())}
}
