package facts

import (
	"math"
	"slices"

	"example.com/splitpoint/internal/debug/backstop"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// ReadEnds has package backstop read the last records of the range.
func (in *Input) ReadEnds() (backstop.Ends, error) {
	return in.ReadEndsOf(func(*timeline.Log) bool { return true })
}

// ReadLastEnds is ReadEnds without the logs that are out of use, and ended with fewer events than each that is in use has.
func (f *Facts) ReadLastEnds() (backstop.Ends, error) {
	least := uint64(math.MaxUint64)
	for _, e := range f.InUse {
		if e.Life.IsMeasured() {
			least = min(least, e.Life.Reach)
		} else {
			least = min(least, e.Life.Size)
		}
	}
	return f.ReadEndsOf(func(l *timeline.Log) bool {
		return !l.Ended() || slices.ContainsFunc(f.Extent.Of(l.Replica), func(life *lineage.Life) bool { return !life.IsMeasured() || life.Reach >= least })
	})
}

// ReadEndsOf is ReadEnds for some of the logs. A page has only those of its states.
func (in *Input) ReadEndsOf(wanted func(*timeline.Log) bool) (backstop.Ends, error) {
	var parts []backstop.Part
	if len(in.States) > 0 {
		for _, e := range in.Extent.Ends {
			if in.Since.IsZero() {
				parts = append(parts, backstop.Part{Log: e.Life.Log, From: e.Life.FirstRecord(), To: e.Pos})
			}
		}
		return backstop.ReadEnds(parts)
	}
	for _, l := range in.Extent.Logs {
		if l.Stop <= l.Expired || !wanted(l.Log) {
			continue
		}
		first, err := in.Extent.Bounds.First(l.Log)
		if err != nil {
			return nil, err
		}
		part := backstop.Part{Log: l.Log, From: first, To: l.Stop}
		if until := in.Extent.Until; until != nil && first <= l.Stop {
			if part, err = part.Within(until); err != nil {
				return nil, err
			}
		}
		parts = append(parts, part)
	}
	return backstop.ReadEnds(parts)
}

// IsInUse reports whether a replica has a compared lineage in use.
func (f *Facts) IsInUse(replica string) bool {
	return slices.ContainsFunc(f.InUse, func(e *End) bool { return e.Life.Log.Replica == replica })
}
