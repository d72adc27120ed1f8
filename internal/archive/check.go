package archive

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/lineage"
	"example.com/splitpoint/internal/source"
)

// checkers is enough to keep a disk busy, and to check cached pages at many GB/s.
const checkers = 8

// resemblesExport tells a damaged export, which earns a refusal, from some
// other file, which is the caller's mistake.
func (f frames) resemblesExport() bool {
	_, noPlan := f.body(int64(len(magic)), planFrame)
	_, noTrailer := f.body(f.size-trailerBytes, trailerFrame)
	return f.hasMagic() || noPlan == nil || noTrailer == nil
}

// hasMagic reports whether the file starts as an export does, as far as it goes.
func (f frames) hasMagic() bool {
	start := make([]byte, min(f.size, int64(len(magic))))
	return f.readAt(start, 0) == nil && string(start) == magic[:len(start)]
}

func (f frames) manifest() (*manifest, error) {
	trailer, err := f.body(f.size-trailerBytes, trailerFrame)
	if err != nil {
		return nil, err
	}
	if len(trailer) != trailerBytes-headerBytes {
		return nil, errDamaged
	}
	return f.manifestAt(int64(le.Uint64(trailer)), manifestFrame)
}

func (f frames) manifestAt(offset int64, kind frameKind) (*manifest, error) {
	body, err := f.body(offset, kind)
	if err != nil {
		return nil, err
	}
	return parseManifest(body)
}

// check proves that sound frames tile the whole file.
func (f frames) check(ctx context.Context, stripes []int64, progress func(done, total int64)) error {
	edges := slices.Concat([]int64{int64(len(magic))}, stripes, []int64{f.size})
	if !f.hasMagic() || !slices.IsSorted(edges) {
		return errDamaged
	}
	var done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkers)
	for i, end := range edges[1:] {
		group.Go(func() error {
			err := f.checkStripe(ctx, edges[i], end)
			if err == nil && progress != nil {
				progress(done.Add(end-edges[i]), f.size)
			}
			return err
		})
	}
	return group.Wait()
}

func (f frames) checkStripe(ctx context.Context, offset, end int64) (err error) {
	var body []byte
	for ; offset < end; offset += headerBytes + int64(len(body)) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, body, err = f.read(offset, body); err != nil {
			return err
		}
	}
	if offset != end {
		return errDamaged
	}
	return nil
}

// assess names what a damaged file has lost: all that its manifest, or failing
// that its plan, promises and no sound block holds. It needs no index.
func (f frames) assess(ctx context.Context, m *manifest) (*source.MissingError, error) {
	reason := source.Chain
	if m == nil {
		var err error
		if m, err = f.manifestAt(int64(len(magic)), planFrame); isDamage(err) {
			m = new(manifest)
		} else if err != nil {
			return nil, err
		}
	}
	lost := map[string]lineage.Set{}
	for _, l := range m.Logs {
		lost[l.Replica] = l.held()
	}
	shortened, err := f.salvage(ctx, func(e block.Extent) {
		lost[e.Replica] = lost[e.Replica].Without(lineage.Between(e.First, e.Last))
	})
	if err != nil {
		return nil, err
	}
	if shortened {
		reason = source.Gap
	}
	var missing, missingBefore []source.Missing
	for _, l := range m.Logs {
		for _, r := range lost[l.Replica] {
			missing = append(missing, l.missing(r.From, r.To, reason))
		}
		missingBefore = append(missingBefore, l.log().Missing...)
	}
	if len(missing) == 0 {
		return m.allLost(reason), nil
	}
	return &source.MissingError{Missing: append(missing, missingBefore...)}, nil
}

// salvage visits the spans of every sound block, and reports whether the file
// is merely cut short.
func (f frames) salvage(ctx context.Context, visit func(block.Extent)) (shortened bool, err error) {
	var buffer []byte
	shortened = true
	for offset := int64(len(magic)); offset+headerBytes <= f.size; {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		h, body, err := f.read(offset, buffer)
		if err != nil && !isDamage(err) {
			return false, err
		}
		next := offset + headerBytes + int64(h.length)
		if next <= f.size && (err != nil || h.kind == trailerFrame) {
			shortened = false
		}
		if h == (frameHeader{}) {
			if next, err = f.find(offset + 1); err != nil {
				return false, err
			}
		} else if b, err := block.Open(body); err == nil && h.kind == blockFrame {
			for _, e := range b.Extents {
				visit(e)
			}
			buffer = body
		}
		offset = next
	}
	return shortened, nil
}

// allLost is the refusal for damage that lies outside the records, where no
// narrower range can be named.
func (m *manifest) allLost(reason source.Reason) *source.MissingError {
	logs := m.Logs
	if len(logs) == 0 {
		logs = []*logEntry{{}}
	}
	lost := new(source.MissingError)
	for _, l := range logs {
		to := l.End
		if to <= l.Expired {
			to = 0
		}
		lost.Missing = append(lost.Missing, l.missing(l.Expired+1, to, reason))
	}
	return lost
}
