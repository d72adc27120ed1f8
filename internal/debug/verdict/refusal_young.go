package verdict

import (
	"slices"

	"example.com/splitpoint/internal/format/source"
)

// A gap says that records are lost, and has on-call seal a log. So what is only on its way is refused as unflushed.

// isComing reports whether a gap is one that a recorder may yet fill.
func (x *extent) isComing(m source.Missing) bool {
	l, err := x.Log(m.Replica)
	return m.Reason == source.Gap && err == nil && l.Coming.Has(m.From)
}

// isNewcomer reports whether a gap is the whole log of a member that nobody had listed when the question began.
func (in *inquiry) isNewcomer(m source.Missing) bool {
	_, err := in.extent.Log(m.Replica)
	listsIt := func(l source.Log) bool { return slices.Contains(l.Members, m.Replica) }
	isMember := slices.ContainsFunc(in.extent.Room.Head().Logs, listsIt)
	return m.Reason == source.Gap && err != nil && isMember && !slices.ContainsFunc(in.firstLook.logs, listsIt)
}

// excuseYoungGaps rewords a refusal that is for nothing but its missing ranges.
func (in *inquiry) excuseYoungGaps(r *refusal) {
	if r.reason != source.Gap || in.extent == nil || r.detail != refuse(r.missing).detail {
		return
	}
	missing := slices.Clone(r.missing)
	for i, m := range missing {
		if in.extent.isComing(m) || in.isNewcomer(m) {
			missing[i].Reason = source.Unflushed
		}
	}
	reworded := refuse(missing)
	r.reason, r.detail, r.missing = reworded.reason, reworded.detail, missing
}
