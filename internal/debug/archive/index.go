package archive

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// entriesPerPage keeps a page at 10 KB, and the manifest of a 25 GB file near 100 KB.
const entriesPerPage = 256

// indexEntry locates a span. An index page is these, in order of position, as
// five little-endian 64-bit numbers each.
type indexEntry struct {
	First      history.Pos `json:"first"`
	Last       history.Pos `json:"last"`
	Checkpoint history.Pos `json:"checkpoint"` // its first, or zero
	MaxTime    int64       `json:"maxTime"`
	Offset     int64       `json:"offset"`
}

// indexPage sums up a page's entries as if they were one, and locates the page.
type indexPage = indexEntry

// piece is a span that has been written.
type piece struct {
	indexEntry
	gap         uint64
	prev, chain history.ChainHash
	lastTime    int64
}

func newPiece(e *block.Extent, offset int64) piece {
	p := piece{indexEntry{First: e.First, Last: e.Last, MaxTime: e.MaxTime, Offset: offset}, e.Gap, e.Prev, e.Chain, e.LastTime}
	if len(e.Checkpoints) > 0 {
		p.Checkpoint = e.Checkpoints[0]
	}
	return p
}

// finish completes the log's entry in the manifest, and writes its index.
func (l *logCopy) finish(w *writer) error {
	slices.SortFunc(l.pieces, func(a, b piece) int { return cmp.Compare(a.First, b.First) })
	l.pieces = slices.DeleteFunc(l.pieces, func(p piece) bool { return p.Last <= l.Expired })
	l.checkLinks()
	slices.SortFunc(l.Missing, func(a, b hole) int { return cmp.Compare(a.From, b.From) })
	if n := len(l.pieces); n > 0 {
		l.Chain, l.Time = l.pieces[n-1].chain, time.Unix(0, l.pieces[n-1].lastTime).UTC()
	} else if n := len(l.bases); n > 0 {
		l.Chain = l.bases[n-1].Chain
	}
	for pieces := range slices.Chunk(l.pieces, entriesPerPage) {
		page := pieces[0].indexEntry
		entries := make([]indexEntry, len(pieces))
		for i, p := range pieces {
			entries[i] = p.indexEntry
			page.Last, page.Checkpoint, page.MaxTime = p.Last, cmp.Or(page.Checkpoint, p.Checkpoint), max(page.MaxTime, p.MaxTime)
		}
		body, err := binary.Append(nil, le, entries)
		if err != nil {
			return err
		}
		if page.Offset, err = w.put(indexFrame, body); err != nil {
			return err
		}
		l.Pages = append(l.Pages, page)
	}
	return nil
}

// checkLinks marks as broken each span whose chain doesn't follow on from what
// precedes it, as when a log was rewritten while it was being copied.
func (l *logCopy) checkLinks() {
	chains := map[history.Pos]history.ChainHash{0: l.start}
	for _, base := range l.bases {
		chains[base.Pos] = base.Chain
	}
	for _, p := range l.pieces {
		before := p.First - 1 - history.Pos(p.gap)
		if chain, known := chains[before]; known && chain != p.prev {
			l.Missing = append(l.Missing, hole{p.First, p.Last, source.Chain})
		}
		delete(chains, before)
		chains[p.Last] = p.chain
	}
}

// entries reads a page of a log's index.
func (f *File) entries(l *logEntry, page indexPage) ([]indexEntry, error) {
	body, err := f.load(page.Offset, indexFrame)
	entries := make([]indexEntry, len(body)/binary.Size(page))
	if err == nil {
		_, err = binary.Decode(body, le, entries)
	}
	return entries, l.refusal(page, err)
}

// overlapping returns the entries, or pages, that reach into an inclusive range.
func overlapping(entries []indexEntry, from, to history.Pos) []indexEntry {
	first, _ := slices.BinarySearchFunc(entries, from, func(e indexEntry, pos history.Pos) int { return cmp.Compare(e.Last, pos) })
	entries = entries[first:]
	end, _ := slices.BinarySearchFunc(entries, min(to, history.MaxPos)+1, func(e indexEntry, pos history.Pos) int { return cmp.Compare(e.First, pos) })
	return entries[:end]
}
