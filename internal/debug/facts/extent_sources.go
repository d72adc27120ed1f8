package facts

import (
	"slices"

	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A snapshot that no record at hand has made may be of what a replica has yet to send. Those records would then be
// part of its lineage, also if the question doesn't name that replica.

// noteHiders notes the logs that aren't compared, and may have made a root's snapshot after their last records.
func (x *Extent) noteHiders(root *lineage.Life) error {
	if !root.Restored() || !root.Inferred || len(x.Logs) >= len(x.Room.Logs) {
		return nil
	}
	if !x.Bounds.Since.IsZero() {
		if before, err := x.Bounds.Precedes(root.Place(root.Base)); before || err != nil {
			return err
		}
	}
	behind, err := x.LogsBehind(root, func(l *timeline.Log) bool {
		return !slices.Contains(x.Replicas, l.Replica) && !l.HasDeparted() && !slices.Contains(x.Hiders, l)
	})
	for _, l := range behind {
		if wasVouchedForSince(l, root) {
			continue
		}
		if x.Hiders = append(x.Hiders, l); l.Tail == source.Live {
			x.Live = append(x.Live, l.Replica)
		}
	}
	return err
}

// wasVouchedForSince reports whether a silent log is known to have had no further record when a life's snapshot was loaded.
func wasVouchedForSince(l *timeline.Log, life *lineage.Life) bool {
	ctx, src := l.Room.Source()
	voucher, can := src.(source.Voucher)
	if !can || l.Tail != source.Silent {
		return false
	}
	gain, known := life.Log.ClockGain(life.Base, life.Base)
	load, err := life.Log.At(life.Base)
	return known && err == nil && voucher.VouchedThrough(ctx, l.Room.Name, l.Log).After(TimeOf(load).Add(gain+scope.ClockSkew))
}

// LogsBehind returns those of some logs that end with only some of the events that a life began with.
func (x *Extent) LogsBehind(life *lineage.Life, among func(*timeline.Log) bool) (behind []*timeline.Log, _ error) {
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	for _, other := range x.Lives {
		if other.Log.End == 0 || other.End < other.Log.End || !among(other.Log) {
			continue
		}
		last, err := other.Last()
		if err != nil {
			return nil, err
		}
		if first.Cut.Contains(last.Cut) && !last.Cut.Contains(first.Cut) {
			behind = append(behind, other.Log)
		}
	}
	return behind, nil
}
