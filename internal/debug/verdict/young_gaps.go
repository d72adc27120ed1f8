package verdict

import (
	"slices"

	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// A gap says that records are lost, and has on-call seal a log. So what is only on its way is refused as unflushed.

// isNewcomer reports whether a gap is the whole log of a member that nobody had listed when the question began.
func (in *inquiry) isNewcomer(m source.Missing) bool {
	_, err := in.extent.Log(m.Replica)
	listsIt := func(l source.Log) bool { return slices.Contains(l.Members, m.Replica) }
	isMember := slices.ContainsFunc(in.extent.Room.Head().Logs, listsIt)
	return m.Reason == source.Gap && err != nil && isMember && !slices.ContainsFunc(in.firstLook.logs, listsIt)
}

// excuseYoungGaps rewords a refusal that is for nothing but its missing ranges.
func (in *inquiry) excuseYoungGaps(r *ruling.Doubt) *ruling.Doubt {
	if r.Reason != source.Gap || in.extent == nil || r.Detail != ruling.ForMissing(r.Missing).Detail {
		return r
	}
	missing := slices.Clone(r.Missing)
	for i, m := range missing {
		if in.extent.IsComing(m) || in.isNewcomer(m) {
			missing[i].Reason = source.Unflushed
		}
	}
	reworded, excused := ruling.ForMissing(missing), *r
	excused.Reason, excused.Detail, excused.Missing = reworded.Reason, reworded.Detail, missing
	return &excused
}
