package finding

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// RefuseOlder refuses for a difference whose cause the range doesn't show. It may also have arisen unseen within the range, so the words don't say when.
func (f *findings) RefuseOlder(found *Finding) error {
	sides := found.Sightings[0].Incident.Sides
	detail := fmt.Sprintf("replicas %q and %q aren't known to be equal where the range begins", sides[0].Replica, sides[1].Replica)
	switch at := found.Shown(); {
	case found.Rounded:
		detail = fmt.Sprintf("position %d of replica %q differs from records of another release, perhaps only in numbers that the earlier one rounded", at.Pos, at.Replica)
	case len(found.Keys) > 0 && judge.IsVeil(found.Keys[0]):
		detail += ", on a key whose records have expired"
	case len(found.Keys) > 0:
		detail += fmt.Sprintf(", on key %q", found.Keys[0])
	case found.bySumsAlone():
		detail += ": their hashes differ, and no record in the range says in which key. " +
			"They may differ, or a drift that has healed since has left its trace in a hash, or one is behind and replay lacked a key: with the same events, a check on each settles it"
	}
	for _, side := range sides {
		if at := f.unsourcedLoadUnder(side); at.Pos > 0 {
			detail += fmt.Sprintf(". At position %d replica %q loaded a snapshot that no log leads to, and may have spoiled it: `from` on that restore settles it", at.Pos, at.Replica)
		}
	}
	return f.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: detail})
}

// unsourcedLoadUnder returns the restore with which a place's lineage begins, if that has no `from`, and
// some log that is at hand has come that far by events. Otherwise it returns nothing.
func (f *findings) unsourcedLoadUnder(at history.Place) history.Place {
	if life := f.Extent.At(at); life != nil && life.Root().Restored() {
		root := life.Root()
		passedItsCut := func(other *lineage.Life) bool { return other.Size < root.Size && root.Size <= other.Reach }
		if unnamed, _ := root.SourceUnnamed(); unnamed && slices.ContainsFunc(f.Extent.Lives, passedItsCut) { // the refusal stands without it
			return root.Begins
		}
	}
	return history.Place{}
}

// bySumsAlone reports whether a difference is only that of two lineages' hashes, with no key and no record that shows a change.
func (found *Finding) bySumsAlone() bool {
	return found.Kind == judge.Earlier && found.Side == judge.Neither && len(found.Keys) == 0
}
