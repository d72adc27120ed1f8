package truth_test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/truth"
)

// pacedEvents is the longest room that is asked at every pace. Rounds of one event are slow.
const pacedEvents = 300

// askAtEveryPace demands the oracle's answer wherever rounds end, unswept and then swept.
func (t *trial) askAtEveryPace(ctx context.Context, view truth.View, src *memory.Source) *failure {
	q := query(t.room, view)
	q.Oracle = true
	want := expect.Must(verdict.Bisect(ctx, src, q))
	compare := func(src source.Source, how circumstance, pace uint64) *failure {
		q.Oracle, q.Pace = false, pace
		got := expect.Must(verdict.Bisect(ctx, inBlocks(src, pace), q))
		if answer(got) == answer(want) {
			return nil
		}
		failed := t.twoAnswers(view, oracle, want, how, got)
		failed.ways = []circumstance{oracle, how}
		return failed
	}
	for _, pace := range []uint64{1, 2, 5, 13} {
		if failed := compare(src, unswept, pace); failed != nil {
			return failed
		}
	}
	switch {
	case view.Late || view.Merged:
		expect.Check(sweep(ctx, t.newSweeper(src)))
		return compare(src, swept, t.anyPace())
	case len(view.Expired) == 0:
		return compare(expect.Must(t.capture(ctx, view, following)), following, t.anyPace())
	}
	return nil // a sweeper's splits outlive their records
}

func (t *trial) paceView(ctx context.Context, view truth.View) *failure {
	rounded := view
	rounded.Expired = maps.Clone(view.Expired)
	return t.askAtEveryPace(ctx, view, expect.Must(t.capture(ctx, rounded, unswept)))
}

var pacedAspects = map[string]aspect{
	"whole":    func(t *trial, ctx context.Context) *failure { return t.paceView(ctx, t.whole) },
	"narrowed": func(t *trial, ctx context.Context) *failure { return t.paceView(ctx, t.narrowed()) },
	"retained": func(t *trial, ctx context.Context) *failure {
		return t.paceView(ctx, pick(t.plan, t.retained, t.pastAGap)())
	},
	"late": func(t *trial, ctx context.Context) *failure {
		view := t.lateView()
		view.Unplaced = t.IntN(4) == 0
		return t.askAtEveryPace(ctx, view, expect.Must(t.captureLate(view)).Source).asked(begunLate)
	},
	"merged": func(t *trial, ctx context.Context) *failure {
		m, found := t.anyMerge()
		if !found {
			return noRoom
		}
		view := truth.View{Gaps: []source.Range{source.Range(m)}, Merged: true}
		return t.askAtEveryPace(ctx, view, expect.Must(t.captureMerged(m))).asked(merging)
	},
}

func TestEveryPaceGivesOneAnswer(t *testing.T) {
	for name, examine := range pacedAspects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := newTally(t)
			for _, s := range scenarios {
				all.eachSeed(t, s.testName(), func(seed uint64) *failure {
					return onAFakeClock(t, func(ctx context.Context) *failure {
						if newPlan(s, seed).Events > pacedEvents {
							return noRoom
						}
						room := newRoom(s, seed)
						return room.shrink(ctx, fmt.Sprint("paces-", name, "-", s.testName(), "-", seed), enacted(examine)(room, ctx))
					})
				})
			}
		})
	}
}
