package truth_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
	"example.com/splitpoint/reducer"
)

var (
	roomsFlag = flag.Uint64("rooms", 2, "rooms for each scenario")
	firstFlag = flag.Uint64("first", 1, "the first room's seed")
)

// trial is one generated room.
type trial struct {
	*plan
	want  expectation
	story sim.Story
	room  *sim.Reality
	judge *truth.Judge
	whole truth.View // all that was captured
	// With goesOn a miss doesn't end the trial, and so hides no wrong answer. The first is kept in missed.
	goesOn bool
	missed *failure
}

func (s scenario) testName() string {
	return strings.Trim(regexp.MustCompile(`\W+`).ReplaceAllString(s.name, "_"), "_")
}

// newTrial tells a scenario's story, and leaves it to enact.
func newTrial(s scenario, seed uint64) *trial {
	t := &trial{plan: newPlan(s, seed), want: s.want}
	t.story = expect.Must(sim.Tell(t.Config))
	if t.style.Listed = t.Listed; t.edit != nil {
		t.edit(t.story)
	}
	if t.style.Product == (sim.Board{}) {
		t.story = t.story.OnBoard(pick[uint64](t.plan, 2, 8, 40), pick[uint64](t.plan, 1, 2, 8))
	}
	return t
}

// anyStyle picks how restores are recorded, and whether replicas then take new names.
func (t *trial) anyStyle() *trial {
	t.style.From, t.style.Unaware, t.style.Members = t.IntN(3) > 0, t.IntN(4) == 0, t.IntN(3) == 0
	if t.style.Checked = t.style.From && t.IntN(3) > 0; t.IntN(3) == 0 {
		t.story = t.story.Moved(func() bool { return t.IntN(3) > 0 })
	}
	return t
}

// enact reports whether the room has two replicas to compare.
func (t *trial) enact() bool {
	t.room = sim.Enact(t.story, t.style)
	t.judge = truth.NewJudge(t.room)
	for _, replica := range t.room.Replicas {
		if size := len(t.room.Log(replica)); t.gaps && size > 7 && t.IntN(2) == 0 {
			from := history.Pos(1 + t.IntN(size-6))
			t.whole.Gaps = append(t.whole.Gaps, source.Range{Replica: replica, From: from, To: from + history.Pos(t.IntN(5))})
		}
	}
	return len(t.room.Replicas) > 1
}

// circumstance is a way to ask that must not change the answer.
type circumstance string

const (
	unswept    circumstance = "unswept"
	oracle     circumstance = "from the oracle" // the definition, run on whole logs
	exhaustive circumstance = "exhaustive"
	reordered  circumstance = "with the replicas in another order"
	swept      circumstance = "swept"
	following  circumstance = "swept as the logs grew"
	halfSwept  circumstance = "half swept"
	forgetful  circumstance = "swept, with marks lost"
	rebuilt    circumstance = "swept by another build"
	misswept   circumstance = "swept with a wrong reducer"
	exported   circumstance = "from an export"
	padded     circumstance = "with padding"
	commanded  circumstance = "with the reducer as a command"

	// These are asked in ways of their own, which a specimen names.
	begunLate      circumstance = "begun late"
	merging        circumstance = "with a merge"
	listed         circumstance = "of the sweeper"
	amongStrangers circumstance = "among silent strangers"
	byHashes       circumstance = "by two real hashes"
	ofReaders      circumstance = "of the readers"
	skewed         circumstance = "with skewed clocks"
	inFlight       circumstance = "with records in flight"
)

// capture puts the logs in a source, and sweeps them on the way.
func (t *trial) capture(ctx context.Context, view truth.View, how circumstance) (*memory.Source, error) {
	src := &memory.Source{Interval: t.anyInterval(), SpanSize: pick(t.plan, 3, 64, 1000)}
	if view.Expired != nil { // retention begins at a checkpoint
		src.Interval = min(t.interval, 16)
	} else if t.room.Pad > 0 { // its cuts are large
		src.Interval = pick[uint64](t.plan, 128, 1024)
	}
	rounds, sweeps := 1, 0
	switch how {
	case swept, rebuilt, misswept:
		sweeps = 1
	case exported:
		sweeps = t.IntN(2)
	case following, forgetful, halfSwept:
		rounds = 2 + t.IntN(4)
		if sweeps = rounds; how == halfSwept {
			sweeps--
		}
	default:
	}
	sweepWith := t.room.Reducer
	switch how {
	case rebuilt:
		sweepWith = otherBuild{Reducer: sweepWith}
	case misswept:
		sweepWith = otherBuild{sweepWith, pick[uint64](t.plan, 1, 3, 20)}
	default:
	}
	pace := t.anyPace()
	sweeper, sent := visit.NewSweeper(inBlocks(src, pace), src, sweepWith), map[string]int{}
	sweeper.Pace = pace
	for round := 1; round <= rounds; round++ {
		if err := t.grow(src, view, sent, round, rounds); err != nil {
			return nil, err
		}
		if round <= sweeps && len(sent) > 0 {
			if err := sweep(ctx, sweeper); err != nil {
				return nil, err
			}
		}
	}
	if how == forgetful {
		src.DropMarks(roomName, func(source.Mark) bool { return t.IntN(3) == 0 })
	}
	expire(src, view)
	return src, nil
}

// grow appends one of some rounds of each log to a source, and counts the records in sent.
func (t *trial) grow(src *memory.Source, view truth.View, sent map[string]int, round, rounds int) error {
	for _, replica := range t.room.Replicas {
		log := captured(t.room, replica, view)
		end, tail := len(log), source.Closed
		if round < rounds { // the replicas' captures are never level
			end, tail = max(sent[replica], len(log)*(round-1)/rounds+t.IntN(len(log)/rounds+1)), source.Live
		}
		if end == 0 {
			continue
		}
		if err := src.Append(roomName, replica, log[sent[replica]:end]...); err != nil {
			return err
		}
		sent[replica] = end
		src.SetTail(roomName, replica, tail)
	}
	t.declare(src, slices.DeleteFunc(t.membersAt(rounds-round), func(replica string) bool { return sent[replica] == 0 }))
	return nil
}

// declare opens the blank logs, and lists those that stay open beside some members.
func (t *trial) declare(src *memory.Source, members []string) {
	for _, blank := range t.room.Blank {
		if blank.Left {
			src.SetTail(roomName, blank.Replica, source.Closed)
			continue
		}
		src.SetTail(roomName, blank.Replica, source.Live)
		if len(members) > 0 {
			members = append(slices.Clip(members), blank.Replica)
		}
	}
	src.SetMembers(roomName, members...)
}

// unlessMissed returns a failure, unless it is a miss that the trial keeps for its end.
func (t *trial) unlessMissed(failed *failure, how circumstance) *failure {
	if failed == nil || !failed.Miss || !t.goesOn {
		return failed
	}
	failed.Detail, failed.ways = failed.Detail+"\nasked: "+string(how), []circumstance{how}
	t.missed = cmp.Or(t.missed, failed)
	return nil
}

// membersAt returns the members some rounds before the last. Only the last list counts, so any other will do before it.
func (t *trial) membersAt(left int) []string {
	dice := rand.New(rand.NewPCG(t.Seed, uint64(left))) // its own, so that pinned seeds keep their rooms
	if left == 0 || dice.IntN(2) == 0 {
		return slices.Clone(t.room.Members)
	}
	return slices.DeleteFunc(slices.Clone(t.room.Replicas), func(string) bool { return t.room.Members == nil || dice.IntN(3) == 0 })
}

// otherBuild is a reducer under another name and version. Where it is wrong it gives what no
// replica recorded: one that reproduced a fault could rightly hide it, if that then healed.
type otherBuild struct {
	reducer.Reducer
	wrongEvery uint64 // of each origin's events, from its first; never
}

func (otherBuild) Name() string { return "other" }

func (b otherBuild) Apply(event reducer.Event, keys []history.Change) error {
	err := b.Reducer.Apply(event, keys)
	if b.wrongEvery > 0 && (event.ID.Seq-1)%b.wrongEvery == 0 && len(keys) > 0 {
		keys[len(keys)-1].After = []byte(`{"count":-424242}`)
	}
	return err
}

// anyPace is mostly short, so that a small room has many rounds and snapshots.
func (t *trial) anyPace() uint64 { return pick[uint64](t.plan, 0, 1, 3, 8, 40) }

func sweep(ctx context.Context, sweeper *visit.Sweeper) error {
	for {
		if progress, err := sweeper.Sweep(ctx, roomName); err != nil {
			return fmt.Errorf("sweep: %w", err)
		} else if !progress.Behind {
			return nil
		}
	}
}

// export returns a file that is already unlinked.
func export(ctx context.Context, src source.Source) (*archive.File, error) {
	dir, err := os.MkdirTemp("", "truth")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	plan, path := archive.Plan{Room: roomName}, filepath.Join(dir, "room")
	if plan.Marks, err = marks.Copy(ctx, src, roomName, time.Second); err != nil {
		return nil, err
	}
	if plan.Head, err = src.Head(ctx, roomName); err != nil {
		return nil, err
	}
	plan.Head.Window = &source.Window{Through: time.Now()} // as the command's have, so that an open log is vouched for
	if _, err := archive.Write(ctx, path, src, plan); err != nil {
		return nil, err
	}
	return archive.Open(ctx, path, nil)
}

// ask returns a report that the judge has accepted.
func (t *trial) ask(ctx context.Context, view truth.View, how circumstance) (r *report.Report, failed *failure) {
	defer func() {
		if failed != nil {
			failed.Detail, failed.ways = failed.Detail+"\nasked: "+string(how), []circumstance{how}
		}
	}()
	view.Expired = maps.Clone(view.Expired)
	q := query(t.room, view)
	q.Pace = t.anyPace()
	if q.Oracle, q.Exhaustive = how == oracle, how == exhaustive; how == reordered {
		q.Replicas = t.shuffled(view.Replicas)
		for _, blank := range t.room.Blank {
			q.Replicas = append(q.Replicas, blank.Replica)
		}
	}
	if how == commanded {
		q.Reducer = commandOf(q.Reducer)
	}
	var src source.Source
	src, err := t.capture(ctx, view, how)
	if err == nil && how == exported {
		var file *archive.File
		if file, err = export(ctx, src); err == nil {
			defer file.Close()
			src = file
		}
	}
	if err != nil {
		return nil, fail(t.room, view, "an error", "%v", err)
	}
	r, failed = ask(ctx, src, q, t.room, t.judge, view)
	if failed != nil {
		return r, t.unlessMissed(failed, how)
	}
	if how == rebuilt {
		failed = t.checkMarksAreUsed(ctx, src, q, r, view)
	}
	// The judge has ruled on disjoint replicas, and on a parent that had yet to come at --until, or lies in a gap after a page.
	if failed == nil && t.want == agreement && (len(view.Expired)+len(view.Gaps) == 0 || view.States != nil) && r.Outcome != report.Agree &&
		r.Reason != "disjoint" && (r.Reason != "earlier" || view.Until.IsZero()) && (r.Culprit == nil || r.Culprit.Kind != report.Skipped) {
		failed = fail(t.room, view, "a healthy room doesn't agree", "%s", answer(r))
		failed.Miss = r.Outcome == report.Refused
	}
	return r, failed
}

// checkMarksAreUsed demands that a query rests on as much of the sweeper's work as one with the sweeper's own build.
func (t *trial) checkMarksAreUsed(ctx context.Context, src source.Source, q verdict.Query, got *report.Report, view truth.View) *failure {
	q.Reducer = otherBuild{Reducer: q.Reducer}
	own, err := verdict.Bisect(ctx, src, q)
	if err != nil {
		return fail(t.room, view, "an error", "%v", err)
	}
	if got.Background != own.Background {
		return fail(t.room, view, "another build doesn't use the marks", "%+v, not %+v", got.Background, own.Background)
	}
	return nil
}

// askEach demands one answer in all of some circumstances, and returns it.
func (t *trial) askEach(ctx context.Context, view truth.View, ways ...circumstance) (first *report.Report, _ *failure) {
	for _, how := range ways {
		report, failed := t.ask(ctx, view, how)
		if failed != nil {
			return nil, failed
		}
		if first = cmp.Or(first, report); answer(report) != answer(first) {
			failed = t.twoAnswers(view, ways[0], first, how, report)
			failed.ways = []circumstance{ways[0], how}
			return nil, failed
		}
	}
	return first, nil
}

// twoAnswers is the failure of a question that gets both. If both are refusals, it is only a miss.
func (t *trial) twoAnswers(view truth.View, one circumstance, first *report.Report, other circumstance, second *report.Report) *failure {
	failed := fail(t.room, view, "another answer "+string(other), "\n%s: %s %s\n%s: %s %s", one, answer(first), first.Detail, other, answer(second), second.Detail)
	if first.Outcome == report.Refused && second.Outcome == report.Refused {
		failed.Class, failed.Miss = "another refusal "+string(other), true
	}
	return failed
}

// examine asks about all of a room, and then about parts of it.
func (t *trial) examine(ctx context.Context) *failure {
	if !t.enact() {
		return noRoom
	}
	report, failed := t.askEach(ctx, t.whole, oracle, pick(t.plan, unswept, exhaustive), reordered, pick(t.plan, swept, rebuilt, misswept), pick(t.plan, following, forgetful), halfSwept, exported)
	if failed != nil || t.gaps {
		return failed
	}
	if failed := t.examinePadded(ctx, report); failed != nil {
		return failed
	}
	if _, failed := t.askEach(ctx, t.narrowed(), oracle, unswept, pick(t.plan, swept, following, halfSwept)); failed != nil {
		return failed
	}
	if view, found := t.paged(); found {
		if _, failed := t.askEach(ctx, view, pick(t.plan, oracle, unswept), pick(t.plan, swept, following, halfSwept)); failed != nil {
			return failed
		}
	}
	// A sweeper's splits outlive their records, so it may know more of a room whose start is lost.
	view := pick(t.plan, t.retained, t.retained, t.pastAGap)()
	if _, failed := t.askEach(ctx, view, oracle, unswept); failed != nil {
		return failed
	}
	_, failed = t.ask(ctx, view, pick(t.plan, swept, following, halfSwept, forgetful))
	return failed
}

// examinePadded spreads the room out with events that do nothing. That moves only positions,
// the events that a replica is behind by, and those that the reducer is tried on.
func (t *trial) examinePadded(ctx context.Context, want *report.Report) (failed *failure) {
	if t.style.Whole > 0 || t.Events > 1000 { // with one key, no event is without a use of it
		return nil
	}
	defer func() {
		if failed != nil {
			failed.ways = []circumstance{oracle, padded}
		}
	}()
	spread := *t
	style := t.style
	if style.Pad = 1; t.Events < 100 && len(t.Lives) < 3 && t.IntN(16) == 0 {
		style.Pad = 40
	}
	spread.room = sim.Enact(t.story, style)
	spread.judge = truth.NewJudge(spread.room)
	got, failed := spread.ask(ctx, t.whole, pick(t.plan, unswept, following))
	// A replica gets the padding of an event that it skipped, and so shares that with another. The judge has ruled on both rooms.
	if failed != nil || got.Reason == "reducer" || want.Reason == "reducer" || want.Reason == "disjoint" && got.Outcome == report.Agree && padsASkip(spread.room) {
		return failed
	}
	same := got.Outcome == want.Outcome && naming(got.Culprit) == naming(want.Culprit) && naming(got.Lasting) == naming(want.Lasting)
	if want.Suspect != nil && got.Culprit != nil { // the padding's own hashes may prove how a log began
		same = naming(got.Culprit) == naming(cmp.Or(want.Lead, want.Suspect))
	}
	if !same {
		failed = fail(t.room, t.whole, "another answer with padding", "\nwithout: %s\nwith %d: %s", answer(want), style.Pad, answer(got))
		failed.Miss = got.Outcome == report.Refused // of other records, so it contradicts nothing
	}
	return failed
}

// padsASkip reports whether some log has the padding of an event, and not the event.
func padsASkip(room *sim.Reality) bool {
	return slices.ContainsFunc(room.Replicas, func(replica string) bool {
		log := room.Log(replica)
		return slices.ContainsFunc(log, func(filler history.Record) bool {
			return strings.HasPrefix(filler.ID.Origin, "~") &&
				!slices.ContainsFunc(log, func(r history.Record) bool { return strings.HasPrefix(filler.ID.Origin, fmt.Sprint("~", r.ID, "~")) })
		})
	})
}

// shuffled returns some replicas, or else all, in any order.
func (t *trial) shuffled(replicas []string) []string {
	if replicas = slices.Clone(replicas); len(replicas) == 0 {
		replicas = slices.Clone(t.room.Replicas)
	}
	t.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	return replicas
}

// narrowed picks some of the replicas, and bounds by position or by time.
func (t *trial) narrowed() (view truth.View) {
	view.Replicas = t.shuffled(nil)
	// With no "from", a restore may rightly be said to continue another lineage than it really did, and so rest on other logs.
	if t.style.From || len(t.Lives) == 0 {
		view.Replicas = view.Replicas[:2+t.IntN(len(view.Replicas)-1)]
	}
	replica, byTime := pick(t.plan, view.Replicas...), t.IntN(4) == 0
	log, places := t.room.Log(replica), make([]int, 2)
	faults := slices.DeleteFunc(slices.Clone(t.room.Moments[replica]), func(m *sim.Moment) bool { return m.Fault == "" })
	for i := range places {
		if places[i] = t.IntN(len(log)); len(faults) > 0 && t.IntN(2) == 0 { // at a fault, or next to it
			places[i] = min(len(log)-1, max(0, int(pick(t.plan, faults...).After)+t.IntN(3)-1))
		}
	}
	if slices.Sort(places); byTime && log[places[0]].Time > log[places[1]].Time { // a jumbled log keeps its records' times
		slices.Reverse(places)
	}
	for i, bound := range []*verdict.Bound{&view.Since, &view.Until} {
		switch r := log[places[i]]; {
		case t.IntN(2) == 0:
		case byTime:
			bound.Time = time.Unix(0, r.Time)
		default:
			bound.Replica, bound.Pos = replica, r.Pos
		}
	}
	return view
}

// paged picks two replicas' states, often at about the same time, and may lose a record that led to neither.
func (t *trial) paged() (view truth.View, found bool) {
	if !t.style.From && len(t.Lives) > 0 { // as in narrowed
		return view, false
	}
	return t.anyPage()
}

// anyPage is paged for any room.
func (t *trial) anyPage() (view truth.View, found bool) {
	share, needed := t.Float64(), map[*sim.Moment]bool{}
	for _, replica := range t.shuffled(nil)[:2] {
		events := slices.DeleteFunc(t.room.Log(replica), func(r history.Record) bool { return r.Kind != history.Event })
		if share = pick(t.plan, share, share, t.Float64()); len(events) == 0 {
			return view, false
		}
		state := history.Place{Replica: replica, Pos: events[int(share*float64(len(events)))].Pos}
		view.States = append(view.States, state)
		for m := t.room.At(state); m != nil; m = m.Prev {
			needed[m] = true
		}
	}
	replica := pick(t.plan, t.room.Replicas...)
	size := len(t.room.Log(replica))
	if pos := history.Pos(1 + t.IntN(size)); t.IntN(2) == 0 && int(pos) < size && !needed[t.room.At(history.Place{Replica: replica, Pos: pos})] {
		view.Gaps = []source.Range{{Replica: replica, From: pos, To: pos}}
	}
	return view, true
}

// retained drops about the same share of each log.
func (t *trial) retained() truth.View {
	view, share := truth.View{Expired: map[string]history.Pos{}}, t.Float64()*0.7
	for _, replica := range t.room.Replicas {
		view.Expired[replica] = history.Pos((share + t.Float64()*0.1) * float64(len(t.room.Log(replica))))
	}
	return view
}

// pastAGap cuts a gap early in one log, which has expired or lies before --since.
func (t *trial) pastAGap() truth.View {
	replica := slices.MaxFunc(t.shuffled(nil)[:2], func(x, y string) int { return len(t.room.Log(x)) - len(t.room.Log(y)) })
	size := len(t.room.Log(replica))
	if size < 16 {
		return t.retained()
	}
	from := 1 + t.IntN(size/4)
	to := from + t.IntN(size/8)
	view := truth.View{Gaps: []source.Range{{Replica: replica, From: history.Pos(from), To: history.Pos(to)}}}
	if t.IntN(2) == 0 {
		view.Since = verdict.Bound{Replica: replica, Pos: history.Pos(to + 1 + t.IntN(size/2))}
		return view
	}
	view.Expired = map[string]history.Pos{}
	for _, replica := range t.room.Replicas {
		view.Expired[replica] = history.Pos(len(t.room.Log(replica)) * 2 / 3)
	}
	return view
}

// eachSeed runs a check on the seeds that the flags ask for.
func (y *tally) eachSeed(t *testing.T, name string, check func(seed uint64) *failure) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		y.each(t, *roomsFlag, func(i uint64) uint64 { return *firstFlag + i }, "-rooms 1 -first %d", check)
	})
}

func TestCampaign(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		all.eachSeed(t, s.testName(), func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle()
			return room.shrink(t.Context(), fmt.Sprint(s.testName(), "-", seed), room.examine(t.Context()))
		})
	}
}

// These rooms of the campaign once failed.
func TestPinnedSeeds(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a_bug_that_comes_back_after_restores":      {140, 1027, 51064, 780229},
		"a_cascade_that_stops_short":                {265, 1020, 1143, 10146, 20124},
		"a_fault_among_restarts":                    {251},
		"a_fault_and_a_run_that_is_delivered_again": {10467},
		"a_fault_in_a_whole_board":                  {2092, 20085},
		"a_fault_in_a_whole_state":                  {2083, 2192, 50183, 50830},
		"a_fault_on_a_board":                        {2017, 2114},
		"a_fleet_that_deploys":                      {126, 194, 2083, 2298, 51012},
		"a_merge_bug_on_a_board":                    {3572, 20016},
		"a_run_of_skipped_events":                   {100, 249, 1072, 30038, 43193},
		"a_shared_fault_and_another_on_its_key":     {2173, 2239, 5211},
		"a_shared_fault_inside_a_partition":         {750037},
		"a_snapshot_that_is_spoiled_on_the_way":     {169, 2164, 2273, 10093},
		"all_wrong_alike_then_a_split":              {1087},
		"bad_restore":                               {3046, 5120, 5296, 41049},
		"content_names_another_key":                 {3404},
		"gaps_among_lives":                          {9088},
		"healthy_in_any_order_at_all":               {110, 148, 177, 187, 209, 245, 40131},
		"last_event":                                {1100},
		"many_faults":                               {1153, 2184, 50174},
		"merge_bug_here_and_there":                  {2102, 2254, 20006},
		"one_bug_many_times":                        {3437, 11152, 43066, 1001194},
		"one_key_drifts_on_most_replicas":           {185, 201},
		"state_that_only_own_hashes_cover":          {1064, 2175, 20008, 50037},
		"three_faults_on_one_key":                   {43122},
		"two_builds":                                {157, 256, 1010, 11182, 20012, 40164},
		"two_errors_cancel":                         {20020},
		"very_hot_key_ragged":                       {3337, 42006},
		"parents_that_come_late_among_lives":        {7000022},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				if failed := newTrial(scenarioNamed(name), seed).anyStyle().examine(t.Context()); failed != nil && failed != noRoom {
					t.Fatal(failed.String())
				}
			})
		}
	}
}

// Where no replica applies events in causal order, no log's order ranks the splits.
func TestRankingWithNoOrderlyReplica(t *testing.T) {
	// In the first three a sweeper took a log that had skipped for a late one, and kept to that. In the rest all logs lack some origin's first event.
	rankWithNoOrderlyReplica(t, 20**roomsFlag, 1607, 2666, 7200, 240, 389, 3182, 3672, 8316)
}

func rankWithNoOrderlyReplica(t *testing.T, rooms uint64, pinned ...uint64) {
	s := scenario{"every replica skips or jumbles", anything, func(p *plan) {
		p.small()
		p.Repeats, p.CheckEvery = 0, 0
		p.edit = func(story sim.Story) {
			for i := range story {
				story[i].Acts = pick(p, p.skipRun, p.jumble)(story[i].Acts)
			}
		}
	}}
	nth := func(i uint64) uint64 {
		if i < uint64(len(pinned)) {
			return pinned[i]
		}
		return *firstFlag + i - uint64(len(pinned))
	}
	y := newTally(t)
	y.each(t, rooms+uint64(len(pinned)), nth, "-rooms 1 -first %d", func(seed uint64) *failure {
		room := newTrial(s, seed).anyStyle()
		for _, story := range []sim.Story{room.story, room.story.Opened(nil)} {
			if room.story = story; !room.enact() {
				return noRoom
			}
			if _, failed := room.askEach(t.Context(), room.whole, oracle, unswept, reordered, following); failed != nil {
				return room.shrink(t.Context(), fmt.Sprint("ranking-", seed), failed)
			}
		}
		return nil
	})
}

// These rooms turned up only in long runs. Each is recorded in every way that a restore can be.
func TestPinnedRooms(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a_merge_bug_among_lives":                   {16391, 9001794},
		"a_fault_among_lives_in_a_small_room":       {9000500},
		"a_bug_that_comes_back_after_restores":      {9001496, 96312, 96356, 105600, 123801, 6000738},
		"inside_a_partition":                        {9002077},
		"merge_bug_on_a_key_that_takes_every_write": {9002029},
		"content_names_another_key":                 {9001380},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				for _, style := range []sim.Style{{}, {From: true}, {From: true, Checked: true}} {
					room := newTrial(scenarioNamed(name), seed)
					room.style.From, room.style.Checked = style.From, style.Checked
					if failed := room.examine(t.Context()); failed != nil {
						t.Fatal(failed.String())
					}
				}
			})
		}
	}
}

func scenarioNamed(name string) scenario {
	return scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.testName() == name })]
}

// Records arrive and expire by their times, and each query finds the replicas in mid-flight.
func TestAHealthyBusyRoomAgreesThroughoutExpiry(t *testing.T) {
	const rounds, kept = 16, 5
	all := newTally(t)
	for name, shape := range map[string]func(*plan){
		"steady":     func(*plan) {},
		"on_a_board": func(p *plan) { p.style.Product, p.Rate = sim.Board{}, 200 },
		"deploying": func(p *plan) {
			for range 6 {
				p.Lives = append(p.Lives, sim.Life{Kind: sim.Restart, Event: p.event(), Replica: p.IntN(p.Replicas)})
			}
		},
	} {
		s := scenario{name, agreement, func(p *plan) { p.Rate, p.Lag, p.Events = 661, nil, 1000; shape(p) }}
		all.eachSeed(t, name, func(seed uint64) *failure {
			room := newTrial(s, seed).anyStyle()
			room.enact()
			src, sweeps := &memory.Source{Interval: max(16, room.interval%1024)}, room.IntN(2) == 0
			sweeper, sent := visit.NewSweeper(src, src, room.room.Reducer), map[string]int{}
			for round := 1; round <= rounds+1; round++ {
				view := truth.View{Expired: map[string]history.Pos{}}
				for _, replica := range room.room.Replicas {
					log := room.room.Log(replica)
					upTo := func(round int) int {
						moment := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(room.during(room.Events) * time.Duration(round) / rounds)
						at, _ := slices.BinarySearchFunc(log, moment.UnixNano(), func(r history.Record, at int64) int { return cmp.Compare(r.Time, at) })
						return at
					}
					if end := upTo(round); end > sent[replica] {
						expect.Check(src.Append(roomName, replica, log[sent[replica]:end]...))
						src.SetTail(roomName, replica, map[bool]source.Tail{true: source.Closed, false: source.Live}[end == len(log)])
						sent[replica] = end
					}
					if sent[replica] > 0 {
						view.Expired[replica] = history.Pos(upTo(round - kept))
					}
				}
				if expire(src, view); sweeps {
					expect.Check(sweep(t.Context(), sweeper))
				}
				if got := expect.Must(verdict.Bisect(t.Context(), src, query(room.room, view))); got.Outcome != report.Agree {
					return fail(room.room, view, "a healthy room doesn't agree", "round %d, swept %v: %s (%s)", round, sweeps, answer(got), got.Detail)
				}
			}
			return nil
		})
	}
}
