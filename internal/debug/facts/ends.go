package facts

import (
	"slices"

	"example.com/splitpoint/internal/debug/backstop"
)

// ReadEnds has package backstop read the last records of the range.
func (in *Input) ReadEnds() (backstop.Ends, error) {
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
		if l.Stop <= l.Expired {
			continue
		}
		first, err := in.Extent.Bounds.First(l.Log)
		if err != nil {
			return nil, err
		}
		part := backstop.Part{Log: l.Log, From: first, To: l.Stop}
		if until := in.Extent.Until; until != nil {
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
