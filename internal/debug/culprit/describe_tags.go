package culprit

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// mostTaggedReplicas bounds a culprit's tags in a crowded room. Its pair comes first.
const mostTaggedReplicas = 32

// NoteTags gives a culprit the tags that differ among the replicas compared, each from the run that it had at the split. It decides nothing.
func (d *Describer) NoteTags(c *report.Culprit) {
	tags := map[string]history.Tags{}
	for _, replica := range slices.Concat(c.Evidence.Pair[:], d.Extent.Replicas) {
		log, err := d.Extent.Room.Log(replica)
		if err != nil || tags[replica] != nil || len(tags) == mostTaggedReplicas {
			continue
		}
		if own := log.TagsAt(d.posAtSplit(c, log)); own != nil {
			tags[replica] = own
		}
	}
	c.Tags = differingTags(tags)
}

// posAtSplit returns a position of the run that a replica had at a split, or zero if that isn't known.
func (d *Describer) posAtSplit(c *report.Culprit, log *timeline.Log) history.Pos {
	if pos := c.Positions[log.Replica]; pos > 0 {
		return pos
	} else if log.HasOneSetOfTags() {
		return log.End
	}
	return d.sameEventOn(log.Replica, c.ShownAt()).Pos
}

// differingTags lists, by name and replica, the tags that aren't the same on all of some replicas.
func differingTags(byReplica map[string]history.Tags) (differing map[string]map[string]string) {
	byName := map[string]map[string]string{}
	for replica, tags := range byReplica {
		for name, value := range tags {
			if byName[name] == nil {
				byName[name] = map[string]string{}
			}
			byName[name][replica] = value
		}
	}
	maps.DeleteFunc(byName, func(_ string, values map[string]string) bool {
		return len(values) == len(byReplica) && len(slices.Compact(slices.Collect(maps.Values(values)))) == 1
	})
	if len(byName) == 0 {
		return nil
	}
	return byName
}
