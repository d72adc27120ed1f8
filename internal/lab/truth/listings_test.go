package truth_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/truth"
)

func (t *trial) newSweeper(src *memory.Source) *visit.Sweeper {
	sweeper := visit.NewSweeper(src, src, t.room.Reducer)
	sweeper.Pace = t.anyPace()
	return sweeper
}

// listingOf sweeps until no work is put off, and returns a copy of what is then listed.
func listingOf(ctx context.Context, sweeper *visit.Sweeper) (listing verdict.Listing, _ error) {
	const mostVisits = 5 // a hole that is held back keeps it coming
	last, err := visit.Swept{Again: true}, sweep(ctx, sweeper)
	for visit := 0; visit < mostVisits && last.Again && err == nil; visit++ {
		time.Sleep(time.Until(last.Due))
		last, err = sweeper.Sweep(ctx, roomName)
	}
	if err != nil {
		return listing, err
	}
	err = json.Unmarshal(expect.Must(json.Marshal(last.Listing)), &listing)
	return listing, err
}

func describeListing(listing verdict.Listing) string {
	var splits []string
	for _, c := range listing.Splits[:min(8, len(listing.Splits))] {
		splits = append(splits, fmt.Sprint(naming(c), " at ", c.Positions, " between ", c.Between, ";"))
	}
	if s := listing.Suspect; s != nil {
		splits = append(splits, fmt.Sprint("suspect ", naming(s.Split), " at ", s.Split.Positions))
	}
	return fmt.Sprint("listed ", splits, " ", listing.Unexplained)
}

// checkListing puts a listing to the judge, and demands the verdict's culprit of it.
func (t *trial) checkListing(listing verdict.Listing, r *report.Report, view truth.View) *failure {
	check := t.judge.CheckListing
	if r.Reason == source.Expired || r.Reason == source.Gap {
		check = t.judge.CheckListingPastALoss
	}
	m := check(listing, view)
	isCulprit := func(c *report.Culprit) bool {
		return fmt.Sprint(c.Kind, c.ID) == fmt.Sprint(r.Culprit.Kind, r.Culprit.ID)
	}
	if m == nil && r.Culprit != nil && !slices.ContainsFunc(listing.Splits, isCulprit) {
		m = &truth.Mistake{Class: "listing: it lacks the culprit", Miss: true}
	}
	return t.rejected(m, view, describeListing(listing)+"\nverdict: "+answer(r))
}

// examineListings judges what a sweeper lists as the logs grow, and once they have closed.
// If some records have expired, it first sees the room after that.
func (t *trial) examineListings(ctx context.Context, view truth.View) (failed *failure) {
	view.Expired = maps.Clone(view.Expired)
	src := &memory.Source{Interval: min(t.interval, 16)}
	sweeper, sent, rounds := t.newSweeper(src), map[string]int{}, 1
	if view.Expired == nil {
		src.Interval, rounds = t.anyInterval(), 1+t.IntN(5)
	}
	for round := 1; round < rounds; round++ {
		if expect.Check(t.grow(src, view, sent, round, rounds)); len(sent) > 0 {
			listing := expect.Must(listingOf(ctx, sweeper))
			failed = worse(failed, t.rejected(t.judge.CheckEarlyListing(listing, view, sent), view, fmt.Sprint(describeListing(listing), "\nafter: ", sent)))
		}
	}
	expect.Check(t.grow(src, view, sent, rounds, rounds))
	expire(src, view)
	listing := expect.Must(listingOf(ctx, sweeper))
	report := expect.Must(verdict.Bisect(ctx, src, query(t.room, view)))
	return worse(failed, t.checkListing(listing, report, view)).asked(listed)
}
