package verdict_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

var deployments = flag.Uint64("deployments", 300, "rooms for each test of random migrations")

// deployment is a room whose replicas get a new build one by one, which migrates each snapshot that it loads.
type deployment struct {
	*play
	story       []string
	loaders     []*actor
	odd         *actor // the one whose migration went wrong, if any did
	oddSaysFrom bool
	oddSource   *actor
	oddSourceAt int             // the records that its source had logged by then
	oddChecked  bool            // the last of those states the whole state
	oddIsNew    bool            // its log opens with its load
	spoiled     map[*actor]bool // it holds what the odd one made
	pastOdd     map[*actor]bool // its snapshot goes back to the odd one's load
	voters      int             // the others that migrated by themselves, and said from what
	seconded    bool            // a replica copied the odd one's state, and didn't say so
	oldStays    bool            // a replica with the old build is still in use
	mayBeStored bool            // no record shows a state without the migration, which all may then have had from the start
}

func newDeployment(seed uint64, withOdd, opened bool) *deployment {
	r := rand.New(rand.NewPCG(seed, 0))
	pick := func(options ...string) string { return options[r.IntN(len(options))] }
	habit := func() func() bool { // always, never or sometimes
		share := []float64{0, 1, 1, 0.5}[r.IntN(4)]
		return func() bool { return r.Float64() < share }
	}
	lists, names, checks := habit(), habit(), habit()
	form := func() string { return map[bool]string{true: "state", false: "hash"}[lists()] }
	migration := [][2]string{{"unit=1", "unit=2"}, {"n+1000", "n+2000"}, {"unit=1 v=2", "unit=2 v=2"}}[r.IntN(3)]
	redoes := migration[0] != "n+1000" && r.IntN(2) == 0 // also on a snapshot that has been migrated
	payloads := [][]string{{"n+1"}, {"n+1", "m+1", "m+1"}, {"n+1", "m+1", "unit+0"}}[r.IntN(3)]
	rolling, whole := r.IntN(3) == 0, r.IntN(6) == 0

	d := &deployment{play: &play{rule: compute, numbers: map[string]uint64{}}, spoiled: map[*actor]bool{}, pastOdd: map[*actor]bool{}}
	for _, i := range r.Perm(6)[:3+r.IntN(4)] {
		d.cast(string(rune('a' + i))).whole = whole
	}
	olds := 1 + r.IntN(min(2, len(d.actors)-2))
	running := slices.Clone(d.actors[:olds])
	if rolling { // each restarts under its own name
		olds, running = 0, slices.Clone(d.actors)
	}
	d.loaders, d.oldStays = d.actors[olds:], olds > 0 && r.IntN(4) == 0
	work := func(events int) {
		for range events {
			payload := pick(payloads...)
			run(1, payload, running[0], running[1:]...)
			d.story = append(d.story, payload)
		}
	}
	if opened {
		openEmpty(running...)
	}
	d.mayBeStored = !whole && !opened
	work(1)
	unlucky, migrated := d.loaders[r.IntN(len(d.loaders))], map[*actor]bool{}
	for _, a := range d.loaders {
		work([]int{0, 0, 1, 3, 12}[r.IntN(5)])
		from := running[r.IntN(len(running))]
		if r.IntN(3) > 0 {
			from = map[bool]*actor{true: a, false: running[0]}[rolling]
		}
		named, checked, change, how := names(), checks(), "", form()
		if checked {
			from.log("check", form())
			d.mayBeStored = d.mayBeStored && (migrated[from] || olds > 1 && !named) // its source may be the other old one
		}
		switch {
		case migrated[from] && !redoes:
			d.spoiled[a] = d.spoiled[from]
			d.seconded = d.seconded || d.spoiled[a] && !named
		case withOdd && a == unlucky:
			d.oddIsNew, d.oddSource, d.oddSourceAt = !rolling, from, len(from.records)
			d.oddChecked = from.records[len(from.records)-1]["id"] == nil
			d.odd, d.oddSaysFrom, d.spoiled[a], change = a, named, true, migration[1]
		default:
			change = migration[0]
			if named && (!migrated[from] || d.spoiled[from]) {
				d.voters++
			}
		}
		a.restores(from, change, how, named)
		d.story = append(d.story, fmt.Sprintf("\n%s loads %s with %q as a %s (from %v, check %v, whole %v)", a.name, from.name, change, how, named, checked, whole))
		migrated[a], d.pastOdd[a] = true, a == d.odd || d.pastOdd[from]
		if !rolling {
			running = append(running, a)
		}
	}
	if !d.oldStays && r.IntN(2) == 0 {
		running = d.loaders
	}
	work([]int{0, 2, 12}[r.IntN(3)])
	return d
}

func (d *deployment) String() string { return strings.Join(d.story, ", ") }

func (d *deployment) source() *memory.Source {
	src := d.capture()
	src.SetMembers(room, namesOf(map[bool][]*actor{true: d.actors, false: d.loaders}[d.oldStays])...)
	return src
}

func eachDeployment(t *testing.T, withOdd bool, test func(*testing.T, *deployment)) {
	for seed := range *deployments {
		d := newDeployment(seed, withOdd, false)
		if withOdd && d.odd == nil {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Log(d)
			if d.mayBeStored && d.isOnlySuspected(t) {
				d = newDeployment(seed, withOdd, true) // opening restores must settle it
			}
			test(t, d)
		})
	}
}

// isOnlySuspected reports whether the room is refused for a drift that may precede its logs.
// Its other answers may then lack a split, but those that they give must be true.
func (d *deployment) isOnlySuspected(t *testing.T) bool {
	src := d.source()
	r, swept := d.askEveryWay(t, src)
	if r.Reason != source.Earlier || r.Suspect == nil || r.Suspect.Kind != report.Drift {
		return false
	}
	splits := slices.Clone(swept.Splits)
	if d.odd == nil {
		for _, c := range splits {
			Equal(t, spell(c)+" outlasts the old build", c.Healed != report.Healed && !d.oldStays, false)
		}
		return true
	}
	queries := []verdict.Query{{Replicas: namesOf(d.loaders)}}
	for _, a := range d.sound() {
		queries = append(queries, verdict.Query{States: []history.Place{a.end(), d.odd.end()}})
	}
	for _, q := range queries {
		q.Reducer = d.reducer()
		splits = append(splits, splitsIn(ask(t, src, q))...)
	}
	for _, c := range splits {
		Equal(t, spell(c)+" is a drift", c.Kind, report.Drift)
		Equal(t, spell(c)+" names a sound replica", c.Replica != "" && c.Replica != d.odd.name, false)
	}
	return true
}

// Either each replica migrates as it restarts, or both had that value before their logs began.
func TestARollingMigrationHasTheRecordsOfAStoredState(t *testing.T) {
	past := func(stored, migration string) *play {
		p, a, b := newPlay()
		a.secretly(stored)
		b.secretly(stored)
		run(1, "n+1", a, b)
		a.restores(a, migration, "hash", false)
		b.restores(b, migration, "hash", false)
		return p
	}
	healthy := past("unit=1", "")
	sameRecords(t, healthy, past("", "unit=1"))
	healthy.wantDoubts(t, "earlier; suspect drift [] between [0 2] healed")
}

func TestOfLoadersThatMigrateOnlyTheOddOneIsNamed(t *testing.T) {
	eachDeployment(t, true, func(t *testing.T, d *deployment) {
		sourceIsAGuess := d.oddIsNew && !d.oddSaysFrom
		sourceIsSound := d.oddSource == d.odd || d.oddSaysFrom && d.oddChecked
		sourceIsMute := d.oddSaysFrom && !sourceIsSound && !d.odd.whole && d.oddSourceAt == len(d.oddSource.records)
		outvoted := d.voters >= 2 && !d.seconded && !sourceIsAGuess && (sourceIsSound || !d.oddSaysFrom || d.odd.whole)
		judge := func(way string, splits []*report.Culprit, mustName bool) {
			for _, c := range splits {
				if c.Kind != report.Drift || c.Replica != "" && (c.Replica != d.odd.name || sourceIsMute) {
					t.Errorf("%s gives %s, and the odd one is %s", way, spell(c), d.odd.name)
				}
			}
			if mustName && !slices.ContainsFunc(splits, func(c *report.Culprit) bool { return c.Replica == d.odd.name }) {
				t.Errorf("%s doesn't name %s", way, d.odd.name)
			}
			if !slices.ContainsFunc(splits, func(c *report.Culprit) bool { return c.Healed != report.Healed }) && len(d.sound()) > 0 {
				t.Errorf("%s gives no split that lasts", way)
			}
		}
		src := d.source()
		judgePart := func(way string, q verdict.Query, mustName bool) {
			q.Reducer = d.reducer()
			// With no `from`, several places may be the odd one's source, and then it starts blind.
			if report := ask(t, src, q); report.Reason != source.Earlier || d.oddSaysFrom {
				judge(way, splitsIn(report), mustName)
			}
		}
		report, swept := d.askEveryWay(t, src)
		// While the old build is in use, the first migration lasts too, and may be the earliest split.
		judge("the room", splitsIn(report), outvoted && !d.oldStays)
		judge("the listing", swept.Splits, outvoted)
		// A load that all the compared lineages have is no split between them.
		parts := slices.ContainsFunc(d.loaders, func(a *actor) bool { return !d.pastOdd[a] })
		judgePart("the loaders' query", verdict.Query{Replicas: namesOf(d.loaders)}, outvoted && parts)
		for _, a := range d.sound() {
			judgePart("the page of "+a.name, verdict.Query{States: []history.Place{a.end(), d.odd.end()}}, false)
		}
	})
}

func (d *deployment) sound() []*actor {
	return slices.DeleteFunc(slices.Clone(d.loaders), func(a *actor) bool { return d.spoiled[a] })
}

func TestAMigrationThatAllShareHealsOnceTheOldBuildHasLeft(t *testing.T) {
	eachDeployment(t, false, func(t *testing.T, d *deployment) {
		r, swept := d.askEveryWay(t, d.source())
		lasts := func(c *report.Culprit) bool { return c.Healed != report.Healed }
		Equal(t, gist(r)+" is a refusal", r.Outcome == report.Refused, false)
		Equal(t, gist(r)+" lasts", slices.ContainsFunc(splitsIn(r), lasts), d.oldStays)
		Equal(t, "a listed split lasts", slices.ContainsFunc(swept.Splits, lasts), d.oldStays)
	})
}
