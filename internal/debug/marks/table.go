package marks

import (
	"bytes"
	"context"
	"time"

	"example.com/splitpoint/internal/format/field"
)

// A room whose replicas take new names has thousands of logs, and a visit changes a few. So a book with many rows (rows.go)
// has only how they differ from a base, which is an entry of its own. Bases take two keys in turn, so that a query which
// has just read the previous book still finds its one.

const (
	baseKeys = "b/" // begins the keys of the bases, which have no content of any record
	// mostOwnBytes is how much of its rows a book holds itself before it stores a new base.
	mostOwnBytes = 8 << 10
	// baseLife is how long a base is used at most. Nodes don't repair marks, and only a new one takes the place of one that they have lost.
	baseLife = 5 * time.Minute
	// lookAhead is how many of a base's rows may be left out in a row before the rest is given up.
	lookAhead = 64
)

// Table is a book's rows, as it stores them.
type Table struct {
	_    struct{} `cbor:",toarray"`
	Base Ref      // zero if there is none
	// Edits make the rows from the base's. Each is a count of its bytes to leave out, one to copy, and then new bytes as text.
	Edits []byte
}

func baseKey(other string) string {
	if other == baseKeys+"0" {
		return baseKeys + "1"
	}
	return baseKeys + "0"
}

// putTable brings the book's table up to some rows.
func (b *Book) putTable(rows []byte) error {
	edits, own := editsFor(b.base, rows)
	isOld := b.Table.Base.Key != "" && time.Duration(b.next()-b.Table.Base.Version) > baseLife
	if own <= mostOwnBytes && !isOld {
		b.Table.Edits = edits
		return nil
	}
	b.base, b.Table.Base = rows, Ref{baseKey(b.Table.Base.Key), b.next()}
	b.Table.Edits, _ = editsFor(rows, rows)
	return b.put(b.Table.Base.Key, rows)
}

// dropBases deletes them with the next Save.
func (b *Book) dropBases() {
	if key := b.Table.Base.Key; key != "" {
		_, _ = b.put(key, nil), b.put(baseKey(key), nil) // a deletion can't fail
	}
}

// fetchBase reads that of a book that has just been decoded.
func (b *Book) fetchBase(ctx context.Context) error {
	if b.Table.Base.Key == "" {
		return nil
	}
	return b.get(ctx, b.Table.Base, &b.base, true)
}

// readTable fills in the book's logs.
func (b *Book) readTable() error {
	rows, err := applyEdits(b.base, b.Table.Edits)
	if err != nil {
		return err
	}
	l, err := readLogs(rows)
	b.Anchors, b.Clocks, b.Head.State.Done, b.Links = l.anchors, l.clocks, l.done, l.links
	return err
}

// firstRow returns the first of some rows with its length, or nothing if they are malformed.
func firstRow(rows []byte) []byte {
	r := field.NewReader(rows)
	if r.Bytes(); r.Failed() {
		return nil
	}
	return rows[:len(rows)-len(r.Rest())]
}

// editsFor also returns how many bytes of the rows the edits hold.
func editsFor(base, rows []byte) (edits []byte, own int) {
	var left, copied, added int // by the edit at hand
	end := func(done int) {
		edits = field.Text(field.Uints(edits, uint64(left), uint64(copied)), rows[done-added:done])
		own, left, copied, added = own+added, 0, 0, 0
	}
	for done := 0; done < len(rows); {
		row := firstRow(rows[done:])
		switch at := findRow(base, row); {
		case at < 0:
			added += len(row)
		case at > 0 || added > 0:
			end(done)
			left, copied, base = at, len(row), base[at+len(row):]
		default:
			copied, base = copied+len(row), base[len(row):]
		}
		done += len(row)
	}
	end(len(rows))
	return edits, own
}

// findRow returns where a row lies among the first of some, or -1.
func findRow(rows, row []byte) int {
	for at, tried := 0, 0; at < len(rows) && tried < lookAhead; tried++ {
		if bytes.HasPrefix(rows[at:], row) {
			return at
		}
		at += len(firstRow(rows[at:]))
	}
	return -1
}

func applyEdits(base, edits []byte) ([]byte, error) {
	rows, from, r := make([]byte, 0, len(base)+len(edits)), field.NewReader(base), field.NewReader(edits)
	take := func() []byte { return from.Take(int(min(r.Uint(), uint64(len(base))+1))) }
	for len(r.Rest()) > 0 {
		take()
		rows = append(append(rows, take()...), r.Bytes()...)
	}
	if len(edits) == 0 || r.Failed() || from.Failed() {
		return nil, errBadRows
	}
	return rows, nil
}
