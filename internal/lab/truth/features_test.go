package truth_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// A scenario is about one thing. Here each of its rooms also gets any of the features
// that should change no culprit, drawn one by one, and a capture that begins late.

// anyFeatures edits a story that is ready to be enacted.
func (t *trial) anyFeatures() *trial {
	keyed := t.style.Product == nil
	if keyed && t.IntN(3) == 0 {
		t.annotate(t.story)
	}
	if keyed && t.IntN(3) == 0 && t.Events < 1000 {
		t.rewritePayloads(tie)
	}
	if t.style.Whole == 0 && t.IntN(4) == 0 {
		t.rewritePayloads(func(a sim.Act, payload []byte) []byte {
			return bytes.ReplaceAll(payload, []byte(`"key":"k0"`), []byte(`"key":"*"`))
		})
	}
	t.style.OwnHash = t.style.OwnHash || t.style.Whole == 0 && t.Events < 1000 && t.IntN(5) == 0
	return t
}

// tie has every event count in one more key, so that a busy room is a single stretch.
func tie(a sim.Act, payload []byte) []byte {
	const count = `{"key":"edits","n":1,"op":"add"}`
	if a.Kind != sim.Apply {
		return payload
	} else if rest, isBatch := bytes.CutSuffix(payload, []byte("]}")); isBatch {
		return fmt.Appendf(nil, "%s,%s]}", rest, count)
	}
	return fmt.Appendf(nil, `{"op":"batch","ops":[%s,%s]}`, payload, count)
}

func (t *trial) rewritePayloads(rewrite func(sim.Act, []byte) []byte) {
	for _, part := range t.story {
		for i, a := range part.Acts {
			for _, payload := range []*[]byte{&part.Acts[i].Payload, &part.Acts[i].Other} {
				if *payload != nil {
					*payload = rewrite(a, *payload)
				}
			}
		}
	}
}

// lateCapture is a room whose logs lack their first records, and are numbered from 1 all the same.
type lateCapture struct {
	*memory.Source
	shift map[string]history.Pos // what a position is short by
}

// captureLate has each log open with a restore of what its replica then held, unless the view is Unplaced.
func (t *trial) captureLate(view truth.View) (c lateCapture, _ error) {
	c = lateCapture{&memory.Source{Interval: t.anyInterval()}, maps.Clone(view.Expired)}
	for replica := range c.shift {
		if !view.Unplaced {
			c.shift[replica]--
		}
	}
	for _, replica := range t.room.Replicas {
		gone := view.Expired[replica]
		log := t.room.Log(replica)[gone:]
		if gone > 0 && !view.Unplaced {
			log = slices.Insert(log, 0, t.room.Opening(history.Place{Replica: replica, Pos: gone}))
		}
		for i := range log {
			r := &log[i]
			if r.Pos -= c.shift[replica]; r.Kind == history.Restore {
				extra := *r.Extra
				if r.Extra = &extra; extra.From.Pos > view.Expired[extra.From.Replica] {
					extra.From.Pos -= c.shift[extra.From.Replica]
				} else {
					extra.From = history.Place{}
				}
			}
		}
		if err := c.Append(roomName, replica, log...); err != nil {
			return c, err
		}
		c.SetTail(roomName, replica, source.Closed)
	}
	t.declare(c.Source, t.room.Members)
	return c, nil
}

// unshift gives a split the positions of the whole logs.
func (c lateCapture) unshift(named *report.Culprit) {
	for replica := range named.Positions {
		named.Positions[replica] += c.shift[replica]
	}
	for i := 0; named.Between != nil && i < 2; i++ {
		if named.Between[i] > 1 || i == 1 {
			named.Between[i] += c.shift[named.Evidence.Pair[1]]
		}
	}
}

// awaitsParent reports whether some log's capture begins between an event and its parent.
func (t *trial) awaitsParent(view truth.View) bool {
	return slices.ContainsFunc(t.room.Replicas, func(replica string) bool {
		log, origins := t.room.Log(replica), new(history.Origins)
		cut := history.NewCut(origins)
		for _, r := range log[:view.Expired[replica]] {
			if r.Kind == history.Restore {
				cut = expect.Must(history.ReadCut(origins, r.Extra.Cut))
			}
			if r.Kind == history.Event {
				cut.AddEvent(&r)
			}
		}
		return cut.HasHoles()
	})
}

// lateView has capture begin after about the same share of each log, one time in three with no restores.
func (t *trial) lateView() truth.View {
	view := t.retained()
	maps.DeleteFunc(view.Expired, func(_ string, pos history.Pos) bool { return pos == 0 })
	view.Late, view.Unplaced = true, t.IntN(3) == 0
	return view
}

// examineLate demands one answer, that the judge accepts, of a room whose capture began while it ran.
func (t *trial) examineLate(ctx context.Context, view truth.View) *failure {
	var late lateCapture
	capture := func() (_ *memory.Source, err error) {
		late, err = t.captureLate(view)
		return late.Source, err
	}
	return t.examineRenumbered(ctx, view, capture, func(c *report.Culprit) { late.unshift(c) }).asked(begunLate)
}

// examineRenumbered demands one answer and a listing, which the judge accepts once they have the real positions, of logs that leave some records out.
func (t *trial) examineRenumbered(ctx context.Context, view truth.View, capture func() (*memory.Source, error), unshift func(*report.Culprit)) (failed *failure) {
	var first *report.Report
	for _, how := range []circumstance{oracle, unswept, swept} {
		src, q := expect.Must(capture()), query(t.room, view)
		q.Oracle, q.Pace = how == oracle, t.anyPace()
		var listing verdict.Listing
		if how == swept {
			listing = expect.Must(listingOf(ctx, t.newSweeper(src)))
		}
		r, err := verdict.Bisect(ctx, src, q)
		if err != nil {
			return fail(t.room, view, "an error", "%v\nasked: %s", err, how)
		}
		splits := append([]*report.Culprit{r.Culprit, r.Lasting, r.Lead, r.Suspect}, listing.Splits...)
		for i, named := range splits {
			if named != nil && !slices.Contains(splits[:i], named) {
				unshift(named)
			}
		}
		failed = worse(failed, t.rejected(t.judge.Check(r, view), view, answer(r)+"\nasked: "+string(how)))
		if first = cmp.Or(first, r); answer(r) != answer(first) {
			failed = worse(failed, t.twoAnswers(view, oracle, first, how, r))
		}
		if how == swept {
			failed = worse(failed, t.checkListing(listing, r, view))
		}
	}
	return failed
}

func TestFeatures(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		all.eachSeed(t, s.testName(), func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle().anyFeatures()
			failed := room.examine(t.Context())
			if failed == nil && seed%4 == 1 && !room.style.TwoBuilds {
				view := room.whole
				if !room.gaps && room.IntN(2) == 0 {
					view = room.narrowed()
				}
				_, failed = room.askEach(t.Context(), view, unswept, commanded)
			}
			return room.shrink(t.Context(), fmt.Sprint("features-", s.testName(), "-", seed), failed)
		})
	}
}

// These rooms of TestFeatures once failed.
func TestPinnedFeatures(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a_bug_that_comes_back_after_restores": {9006},
		"a_cascade_that_stops_short":           {8062},
		"many_faults":                          {770025},
		"one_bug_many_times":                   {9030},
		"shared_faults_of_any_kind":            {8057},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				if failed := newTrial(scenarioNamed(name), seed).anyStyle().anyFeatures().examine(t.Context()); failed != nil {
					t.Fatal(failed.String())
				}
			})
		}
	}
}

func TestLateCaptures(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		all.eachSeed(t, s.testName(), func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle().anyFeatures()
			if room.gaps || !room.enact() {
				return noRoom
			}
			return room.shrink(t.Context(), fmt.Sprint("late-", s.testName(), "-", seed), room.examineLate(t.Context(), room.lateView()))
		})
	}
}

// These late captures once failed.
func TestPinnedLateCaptures(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a_bug_that_comes_back_after_restores": {97, 3030},
		"a_fault_in_a_whole_state":             {3030, 1103},
		"a_fault_among_restarts":               {324},
		"a_fault_on_a_board":                   {260},
		"a_fleet_that_deploys":                 {203, 216, 32000004},
		"all_wrong_alike_then_a_split":         {364},
		"healthy_parents_come_late":            {60},
		"many_faults":                          {485},
		"most_replicas_share_a_bug":            {1118},
		"one_fault":                            {36},
		"on_a_checkpoint":                      {368},
		"state_that_only_own_hashes_cover":     {192, 385},
		"two_faults_ancestral":                 {50},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				examineLateSeed(t, name, seed)
			})
		}
	}
}

// One replica has drifted before its log begins, and then goes back to a snapshot from before that too.
func TestTwoLineagesOfOneReplicaOutvoteNobody(t *testing.T) {
	examineLateSeed(t, "state_that_only_own_hashes_cover", 309)
}

func examineLateSeed(t *testing.T, name string, seed uint64) {
	t.Helper()
	room := newTrial(scenarioNamed(name), seed).anyStyle().anyFeatures()
	if !room.enact() {
		t.Fatal("the seed gives no room")
	}
	if failed := room.examineLate(t.Context(), room.lateView()); failed != nil {
		t.Error(failed.String())
	}
}

func TestASnapshotAfterAnEventThatChangedNothingIsBorneOut(t *testing.T) {
	room := newTrial(scenarioNamed("a_fault_in_a_whole_state"), 9035).anyStyle().anyFeatures()
	if failed := room.examine(t.Context()); failed != nil {
		t.Fatal(failed.String())
	}
}
