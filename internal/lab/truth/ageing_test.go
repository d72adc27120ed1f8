package truth_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/truth"
)

// A sweep after expiry redacts the marks, and later sweeps and queries go on from those.
func TestRoomsThatAreSweptAsTheyExpire(t *testing.T) {
	all := newTally(t)
	for _, s := range scenarios {
		all.eachSeed(t, s.testName(), func(seed uint64) *failure { return newTrial(s, seed).anyStyle().examineAgeing(t.Context()) })
	}
}

// ageing is a room whose records arrive, expire and are swept in rounds.
type ageing struct {
	*trial
	src     *memory.Source
	sweeper *visit.Sweeper
	sent    map[string]int
	expired map[string]history.Pos
}

// examineAgeing judges answers and listings from the last arrival until a round's worth is left.
func (t *trial) examineAgeing(ctx context.Context) (failed *failure) {
	const rounds = 8
	if t.Events > 1000 || !t.enact() || t.gaps {
		return noRoom
	}
	a := &ageing{trial: t, src: &memory.Source{Interval: min(t.interval, 8)}, sent: map[string]int{}, expired: map[string]history.Pos{}}
	kept := 2 + t.IntN(3)
	for round := 1; round < rounds+kept; round++ {
		if round <= rounds {
			expect.Check(t.grow(a.src, truth.View{}, a.sent, round, rounds))
		}
		if len(a.sent) == 0 {
			continue
		}
		a.expireShare(float64(max(0, round-kept)) / rounds)
		if round >= rounds {
			failed = worse(failed, a.examineAnswers(ctx, fmt.Sprint("before sweep ", round)))
		}
		if a.sweeper == nil || t.IntN(4) == 0 {
			a.sweeper = t.newSweeper(a.src)
		}
		listing := expect.Must(listingOf(ctx, a.sweeper))
		if round >= rounds {
			view := truth.View{Expired: maps.Clone(a.expired)}
			report := expect.Must(verdict.Bisect(ctx, a.src, query(t.room, view)))
			failed = worse(failed, a.examineAnswers(ctx, fmt.Sprint("after sweep ", round)))
			failed = worse(failed, t.checkListing(listing, report, view))
		}
	}
	return failed
}

func (a *ageing) expireShare(share float64) {
	for replica := range a.sent {
		a.expired[replica] = history.Pos(share * float64(len(a.room.Log(replica))))
	}
	expire(a.src, truth.View{Expired: a.expired})
}

// examineAnswers asks about all that is retained, about a part, and about a page.
func (a *ageing) examineAnswers(ctx context.Context, when string) (failed *failure) {
	views := []truth.View{{}, a.narrowed()}
	if page, found := a.paged(); found {
		views = append(views, truth.View{States: page.States})
	}
	for _, view := range views {
		if !a.retains(view) {
			continue
		}
		view.Expired = maps.Clone(a.expired)
		report, wrong := ask(ctx, a.src, query(a.room, view), a.room, a.judge, view)
		if wrong != nil && wrong.Miss && report.Reason == source.Expired && a.lostSince(view.Since, report.Missing) {
			continue
		}
		failed = worse(failed, wrong)
	}
	if failed != nil {
		failed.Detail += "\nasked " + when
	}
	return failed
}

// lostSince reports whether each range that is named has an event that --since asks about. The judge doesn't know that.
func (a *ageing) lostSince(since verdict.Bound, named []report.Missing) bool {
	if since.Replica == "" || len(named) == 0 {
		return false
	}
	earlier := map[history.ID]bool{}
	for m := a.room.At(history.Place{Replica: since.Replica, Pos: since.Pos}).Prev; m != nil; m = m.Prev {
		if m.Record != nil {
			earlier[m.Record.ID] = true
		}
	}
	isAskedAbout := func(r history.Record) bool { return r.Kind == history.Event && !earlier[r.ID] }
	return !slices.ContainsFunc(named, func(m report.Missing) bool {
		hasExpired := m.To != nil && *m.To <= a.expired[m.Replica]
		return !hasExpired || !slices.ContainsFunc(a.room.Log(m.Replica)[m.From-1:*m.To], isAskedAbout)
	})
}

// retains reports whether each position that a view names is left.
func (a *ageing) retains(view truth.View) bool {
	places := []history.Place{{Replica: view.Since.Replica, Pos: view.Since.Pos}, {Replica: view.Until.Replica, Pos: view.Until.Pos}}
	for _, at := range append(places, view.States...) {
		if at.Replica != "" && at.Pos <= a.expired[at.Replica] {
			return false
		}
	}
	return view.Since.Time.IsZero() && view.Until.Time.IsZero()
}

// The stretch of a key that always has writes in flight never closes, and its first event stays in the marks.
func TestAHotKeyKeepsItsMarksThroughoutExpiry(t *testing.T) {
	newTally(t).eachSeed(t, "healthy", func(seed uint64) *failure {
		return examineBusyMarks(t.Context(), seed, func(p *plan) { p.Keys, p.Repeats, p.CheckEvery = 1, 0, 0 })
	})
}

func TestOpenBugAStretchThatOutlastsRetentionIsSweptAgainAndAgain(t *testing.T) {
	expect.OpenBug(t, "stretch-that-outlasts-retention-is-swept-again")
	all := newTally(t)
	for name, shape := range map[string]func(*plan){
		"batches": func(p *plan) { p.Keys, p.Batches, p.Replicas = 30, 0.2, 4 },
		"repeats": func(p *plan) { p.Keys, p.Batches, p.Replicas, p.Repeats = 5, 0, 3, 0.03 },
	} {
		all.eachSeed(t, name, func(seed uint64) *failure { return examineBusyMarks(t.Context(), seed, shape) })
	}
}

// examineBusyMarks demands that a sweeper never starts again from the edge of retention, and that queries use its work.
func examineBusyMarks(ctx context.Context, seed uint64, shape func(*plan)) *failure {
	const rounds, kept = 10, 4
	busy := scenario{"busy", anything, func(p *plan) { p.Rate, p.Lag, p.Events = 661, nil, 3000; shape(p) }}
	a := &ageing{trial: newTrial(busy, seed), src: &memory.Source{Interval: 16}, sent: map[string]int{}, expired: map[string]history.Pos{}}
	a.enact()
	period := a.during(a.Events) / rounds
	for round := 1; round < rounds; round++ {
		a.liveUntil(period*time.Duration(round), period*kept)
		if round == 1 || round > kept { // one that only follows the logs hears of expiry later
			a.sweeper = a.newSweeper(a.src)
			a.sweeper.Pace = 40
		}
		expect.Must(listingOf(ctx, a.sweeper))
		for _, lane := range expect.Must(marks.Load(ctx, a.src, roomName, nil)).Head.State.Lanes {
			if lane.Lost != nil {
				return fail(nil, truth.View{}, "the marks were lost", "in round %d", round)
			}
			for _, step := range lane.Steps {
				if step.Record != nil && step.Pos <= a.expired[step.Replica] {
					return fail(nil, truth.View{}, "the marks hold an expired record", "%s:%d", step.Replica, step.Pos)
				}
			}
		}
		r := expect.Must(verdict.Bisect(ctx, a.src, query(a.room, truth.View{})))
		if r.Background.Examined == 0 || r.Outcome != report.Agree {
			return fail(nil, truth.View{}, "no agreement from the marks", "in round %d: %s", round, answer(r))
		}
	}
	return nil
}

// liveUntil captures the records up to some time after the room's start, and expires those that are too old by then.
func (a *ageing) liveUntil(now, retention time.Duration) {
	start := a.room.Log(a.room.Replicas[0])[0].Time
	for _, replica := range a.room.Replicas {
		log := a.room.Log(replica)
		upTo := func(at time.Duration) int {
			return sort.Search(len(log), func(i int) bool { return log[i].Time > start+int64(at) })
		}
		if end := upTo(now); end > a.sent[replica] {
			expect.Check(a.src.Append(roomName, replica, log[a.sent[replica]:end]...))
			a.src.SetTail(roomName, replica, map[bool]source.Tail{true: source.Closed, false: source.Live}[end == len(log)])
			a.sent[replica] = end
		}
		if gone := upTo(now - retention); gone > 0 {
			a.expired[replica] = a.src.Expire(roomName, replica, history.Pos(gone))
		}
	}
}
