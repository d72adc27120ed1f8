package main

import (
	"testing"
	"time"
)

func TestAYoungHoleMayGoUnnamedOnlyWhileARecorderIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		kind                   string
		ends, differs, cutEnds int64
		late                   bool
	}{
		"a young hole during a cut":  {skipped, 5, 2, 90, false},
		"the cut has long ended":     {skipped, 5, 2, 50, true},
		"the hole is old":            {skipped, 12, 2, 90, true},
		"it is not listed in time":   {skipped, 5, 40, 90, true},
		"the split is of other kind": {misapplied, 5, 2, 90, true},
	} {
		r := &roomStory{truth{Writer: live, Culprit: &culprit{Kind: c.kind, Replica: "a"}, Shows: map[string]uint64{"a": 1}}, map[string]*story{}}
		r.log("a").sent.add(time.Unix(1, 0), 1)
		r.log("a").saved.add(time.Unix(1, 0), 1)
		r.log("a").sent.add(time.Unix(c.ends, 0), 2)
		other := &roomStory{truth{Writer: cutOff}, map[string]*story{}}
		other.log("a").sent.add(time.Unix(1, 0), 1)
		other.log("a").saved.add(time.Unix(c.cutEnds, 0), 1)
		listings := []entry{
			{At: time.Unix(c.differs, 0), Listing: &listing{New: []lead{{Room: "r", Kind: differs}}}},
			{At: time.Unix(100, 0), Listing: &listing{}},
		}
		if findings := judgeListings(listings, map[string]*roomStory{"r": r, "other": other}, phases{{}}); len(findings) > 0 != c.late {
			t.Errorf("%s: %v", name, findings)
		}
	}
}
