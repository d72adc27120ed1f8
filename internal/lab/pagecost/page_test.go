package pagecost_test

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/objects"
)

// A form is a way to ask about a page.
type form struct {
	name string
	ask  func(context.Context, source.Source, *room, verdict.Query) *report.Report
}

var forms = []form{
	{"hashes", func(ctx context.Context, src source.Source, r *room, q verdict.Query) *report.Report {
		search := inspect.AlertQuery{Room: name}
		for i, c := range r.replicas[:2] {
			search.Hashes[i] = c.name + "=" + cmp.Or(c.ownHash(), c.hash.String())
		}
		return Must(inspect.AnswerPage(ctx, src, search, q)).Report
	}},
	{"live", func(ctx context.Context, src source.Source, _ *room, q verdict.Query) *report.Report {
		return Must(verdict.BisectLive(ctx, src, q))
	}},
	{"bare", func(ctx context.Context, src source.Source, _ *room, q verdict.Query) *report.Report {
		return Must(verdict.Bisect(ctx, src, q))
	}},
}

// metered notes what a question reads.
type metered struct {
	source.Source
	mu   sync.Mutex
	read map[string]history.Positions
}

func (m *metered) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	m.mu.Lock()
	for _, r := range ranges {
		m.read[r.Replica] = slices.Clone(m.read[r.Replica]).Add(r.From, r.To)
	}
	m.mu.Unlock()
	return m.Source.Read(ctx, room, ranges)
}

// page asks in some form, and demands that the split which hasn't healed is of a fault's kind.
func (r *room) page(t testing.TB, how form, f fault) *metered {
	t.Helper()
	src := &metered{Source: r.Source, read: map[string]history.Positions{}}
	got := how.ask(t.Context(), src, r, verdict.Query{Room: name, Reducer: objects.Reducer})
	if c := cmp.Or(got.Lasting, got.Culprit); c == nil || string(c.Kind) != f.kind || c.Healed == report.Healed {
		t.Fatalf("%s, asked %s: got %s", f.name, how.name, Must(json.Marshal(got)))
	}
	src.mu.Lock() // reads on a guess may still begin
	defer src.mu.Unlock()
	return &metered{read: maps.Clone(src.read)}
}

func (r *room) sweep(ctx context.Context) {
	s := visit.NewSweeper(r, r, objects.Reducer)
	s.Pace = r.pace
	for more := true; more; {
		swept := Must(s.Sweep(ctx, name))
		more = swept.Behind || swept.Again && swept.Due.IsZero()
	}
}

// A quiet past has so many events, and its middle lies a margin from either end.
const quietEvents, margin = 20_000, 8_500

// liveQuietly gives a young room such a past, and sweeps it.
func (r *room) liveQuietly(ctx context.Context) {
	r.pace = 1024 // so that its logs are long enough for an index
	r.run(quietEvents)
	r.sweep(ctx)
}

// wantNoQuietRead pages, and fails if that reads the middle of the quiet past.
func (r *room) wantNoQuietRead(t *testing.T, how form, f fault, when string) {
	t.Helper()
	quiet := history.Between(margin, quietEvents-margin)
	for replica, read := range r.page(t, how, f).read {
		if len(quiet.Without(quiet.Without(read))) > 0 {
			t.Errorf("%s, asked %s, %s: it read %v of %s", f.name, how.name, when, read, replica)
		}
	}
}

func faultNamed(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

// Each fault comes past the last mark, is swept, and is healed by a resync. So the later ones have a past of healed splits and moves.
func TestAPageReadsNothingOfAQuietPast(t *testing.T) {
	keyedAnd := func(last string) []fault { return append(slices.Clone(faults[:keyedFaults]), faultNamed(last)) }
	for kind, c := range map[string]struct {
		habits
		faults []fault
	}{
		"hashes":  {habits{}, keyedAnd("cold bad load")},
		"lists":   {habits{listsStates: true, ownHashes: true, keepsNames: true}, keyedAnd("unrecorded drift")},
		"no from": {habits{listsStates: true, keepsNames: true, omitsFrom: true}, []fault{faultNamed("bad load")}},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newRoom(c.habits, 1, history.DefaultInterval)
			r.liveQuietly(t.Context())
			for key, f := range c.faults {
				r.run(50)
				f.plant(r, key)
				r.run(600) // past a skip's grace
				r.wantNoQuietRead(t, forms[0], f, "past the last mark")
				r.wantNoQuietRead(t, forms[1+key%2], f, "past the last mark")
				r.sweep(t.Context())
				r.wantNoQuietRead(t, forms[2-key%2], f, "once swept")
				r.resync()
				r.move(2)
			}
		})
	}
}

func TestOpenBugAnOldSplitThatOnlyAHashShowedCostsALaterPageNothing(t *testing.T) {
	OpenBug(t, "some-odd-splits-take-a-full-pass")
	r := newRoom(habits{}, 1, history.DefaultInterval)
	r.run(2 * checkEvery)
	faultNamed("cold drift").plant(r, 0)
	r.run(10)
	r.resync()
	r.liveQuietly(t.Context())
	faults[0].plant(r, 0)
	r.run(10)
	r.wantNoQuietRead(t, forms[2], faults[0], "after an old drift")
}
