package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// maxUnlisted is how long `splitpoint splits` may take to list a split.
const maxUnlisted = 30 * time.Second

// lead is an entry of `splitpoint splits`.
type lead struct {
	Room string `json:"room"`
	Kind string `json:"kind"`
	ID   string `json:"id"`
}

// differs is the kind of a lead on a room whose replicas are said to differ, with no split named.
const differs = "differs"

// listing is one call of `splitpoint splits`.
type listing struct {
	New []lead `json:"new,omitempty"` // what no earlier call listed
}

// keepListing asks for the split rooms twice a second. A call that fails lists nothing.
func (p *probe) keepListing(ctx context.Context) {
	for p.pause(listEvery) {
		p.list(ctx)
	}
}

// awaitHeldSkips is for when no recorder is cut off or silent any more. It goes on listing
// until the skips that the cuts held back are named, or the judge can call them overdue.
func (p *probe) awaitHeldSkips(ctx context.Context) {
	held := func(r *room) bool {
		if r.truth.Culprit == nil || r.truth.Culprit.Kind != skipped || r.truth.Writer == silent {
			return false
		}
		return p.listed[lead{Room: r.name, Kind: differs}] && !p.listed[lead{r.name, skipped, r.truth.Culprit.ID}]
	}
	for began := time.Now(); slices.ContainsFunc(p.rooms, held) && time.Since(began) <= maxUnlisted && ctx.Err() == nil; {
		time.Sleep(listEvery)
		p.list(ctx)
	}
}

func (p *probe) list(ctx context.Context) {
	var fresh listing
	for _, l := range p.listSplits(ctx) {
		if !p.listed[l] {
			p.listed[l], fresh.New = true, append(fresh.New, l)
		}
	}
	p.log.add(entry{Listing: &fresh})
}

func (p *probe) listSplits(ctx context.Context) []lead {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stdout, _ := exec.CommandContext(ctx, p.program, "splits", "--json", "--cluster", p.cluster).Output()
	var summary struct {
		Splits  []lead
		Failing []struct{ Room, Error string }
	}
	if len(stdout) > 0 {
		p.failed("", json.Unmarshal(stdout, &summary))
	}
	for _, f := range summary.Failing {
		if strings.Contains(f.Error, "differ, and the records don't show why") {
			summary.Splits = append(summary.Splits, lead{Room: f.Room, Kind: differs})
		}
	}
	return summary.Splits
}

// judgeListings demands that every planted split is listed in time, and nothing else in the probe's rooms.
func judgeListings(entries []entry, rooms map[string]*roomStory, phases phases) (findings []finding) {
	listed, differing := map[string]time.Time{}, map[string]time.Time{}
	var last time.Time
	for _, e := range entries {
		if e.Listing == nil {
			continue
		}
		last = e.At
		for _, l := range e.Listing.New {
			switch r := rooms[l.Room]; {
			case r == nil: // someone else's room
			case l.Kind == differs && r.Culprit != nil && !r.mayBeLate(): // true, but it must be named
				differing[l.Room] = e.At
			case !l.names(r.Culprit) && (l.Kind != differs || r.Culprit == nil):
				findings = append(findings, finding{falseLead, e.At, fmt.Sprintf("%s; the truth is %s", encode(l), encode(r.truth))})
			case listed[l.Room].IsZero():
				listed[l.Room] = e.At
			}
		}
	}
	cuts := append(cutsOf(rooms), killsOf(entries, rooms)...)
	slices.SortFunc(cuts, func(a, b silence) int { return a.from.Compare(b.from) })
	overdue := func(from, to time.Time) bool { return to.Sub(from)-phases.outage(from, to) > maxUnlisted }
	for name, r := range rooms {
		from, saved := r.faultSaved()
		if !saved || r.Culprit == nil {
			continue
		}
		to, found := listed[name]
		if found {
			p := phases.at(from)
			p.listings = append(p.listings, max(0, to.Sub(from)))
		} else {
			to = last
		}
		if at, differs := differing[name]; differs && !overdue(from, at) && r.endsInYoungHole() {
			from = r.pastCuts(from, cuts)
		}
		if overdue(from, to) {
			findings = append(findings, finding{unlisted, from, fmt.Sprintf("%s (%s) was unlisted for %v; listed in the end: %t", name, r.Writer, to.Sub(from), found)})
		}
	}
	return findings
}

// names says whether the lead is the planted culprit. Either event may stand for an order split.
func (l lead) names(c *culprit) bool {
	return c != nil && l.Kind == c.Kind && (l.ID == c.ID || c.Kind == order && l.ID == c.With)
}

// mayBeLate says whether the room's skip leaves the same records as a parent that came after its recorder's last word.
func (r *roomStory) mayBeLate() bool { return r.Culprit.Kind == skipped && r.Writer == silent }

// endsInYoungHole says whether the skipping replica's log ends within the lag of the hole's first record.
// The event may then be a late parent, which it applied on a recorder that is cut off.
func (r *roomStory) endsInYoungHole() bool {
	if r.Culprit.Kind != skipped {
		return false
	}
	sent := r.log(r.Culprit.Replica).sent
	shown, reached := sent.reached(r.Shows[r.Culprit.Replica])
	return reached && sent[len(sent)-1].at.Sub(shown) < maxLag
}

// pastCuts returns the first time, from some time on, that maxUnlisted follows with no recorder cut off. The cuts are in order of their starts.
func (r *roomStory) pastCuts(from time.Time, cuts []silence) time.Time {
	for _, cut := range cuts {
		if cut.bearsOn(r) && cut.from.Before(from.Add(maxUnlisted)) && cut.to.After(from) {
			from = cut.to
		}
	}
	return from
}

// faultSaved returns when all that shows the fault had been acknowledged, if it ever was.
func (r *roomStory) faultSaved() (at time.Time, saved bool) {
	for replica, pos := range r.Shows {
		t, reached := r.log(replica).saved.reached(pos)
		if !reached {
			return at, false
		}
		if t.After(at) {
			at = t
		}
	}
	return at, r.Shows != nil
}
