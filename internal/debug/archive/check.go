package archive

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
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
	n, _ := f.file.ReadAt(start, 0)
	return n == len(start) && string(start) == magic[:n]
}

func (f frames) manifest() (*manifest, error) {
	trailer, err := f.body(f.size-trailerBytes, trailerFrame)
	if err != nil {
		return nil, err
	}
	if len(trailer) != trailerBytes-frame.HeadSize {
		return nil, frame.ErrDamaged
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
		return frame.ErrDamaged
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

func (f frames) checkStripe(ctx context.Context, offset, end int64) error {
	for found, err := range frame.Scan(f.file, offset, end) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if found.Offset != offset {
			return frame.ErrDamaged
		}
		offset = found.End()
	}
	if offset != end {
		return frame.ErrDamaged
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
	lost := map[string]succession.Set{}
	for _, l := range m.Logs {
		lost[l.Replica] = l.held()
	}
	shortened, err := f.salvage(ctx, func(e block.Extent) {
		lost[e.Replica] = lost[e.Replica].Without(succession.Between(e.First, e.Last))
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
	shortened = true
	next := int64(len(magic))
	for found, err := range frame.Scan(f.file, next, f.size) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		shortened = shortened && found.Offset == next && found.Tag != trailerFrame
		next = found.End()
		if b, err := block.Open(found.Payload); err == nil && found.Tag == blockFrame {
			for _, e := range b.Extents {
				visit(e)
			}
		}
	}
	if rest := f.size - next - frame.HeadSize; shortened && rest >= 0 {
		size, err := frame.Size(f.file, next)
		if isDamage(err) {
			return false, nil
		}
		return size > rest, err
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
