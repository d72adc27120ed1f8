package replay

import (
	"errors"
	"slices"

	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Trail returns the records of a lineage up to one, in order, from as far back as none is missing. It is for small sources, such as a case.
func Trail(e *timeline.Entry) (trail []*timeline.Entry, err error) {
	err = New(nil).walkBack(e, func(e *timeline.Entry) bool {
		trail = append(trail, e)
		return true
	})
	if errors.As(err, new(*source.MissingError)) {
		err = nil
	}
	slices.Reverse(trail)
	return trail, err
}
