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
	mu      sync.Mutex
	read    map[string]history.Positions
	records int
}

func (m *metered) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	m.mu.Lock()
	for _, r := range ranges {
		m.read[r.Replica], m.records = m.read[r.Replica].Add(r.From, r.To), m.records+int(r.To+1-r.From)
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
	return &metered{read: maps.Clone(src.read), records: src.records}
}

func (r *room) sweep(ctx context.Context) {
	s := visit.NewSweeper(r, r, objects.Reducer)
	s.Pace = r.pace
	for more := true; more; {
		swept := Must(s.Sweep(ctx, name))
		more = swept.Behind || swept.Again && swept.Due.IsZero()
	}
}

// Each fault comes past the last mark, is swept, and is healed by a resync. So the later ones have a past of healed splits and moves.
func TestAPageReadsNothingOfAQuietPast(t *testing.T) {
	const past, margin = 20_000, 8_500
	last := map[string]int{"hashes": 1, "lists": 2} // a split that no key shows takes the full pass once it is old
	for kind, h := range map[string]habits{"hashes": {}, "lists": {listsStates: true, ownHashes: true, keepsNames: true}} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newRoom(h, 1, history.DefaultInterval)
			r.pace = 1024 // so that its logs are long enough for an index
			r.run(past)
			r.sweep(t.Context())
			for key, f := range append(slices.Clone(faults[:keyedFaults]), faults[keyedFaults+last[kind]]) {
				r.run(50)
				f.plant(r, key)
				r.run(600) // past a skip's grace
				ask := func(how form, when string) {
					for replica, read := range r.page(t, how, f).read {
						if quiet := history.Between(margin, past-margin); len(quiet.Without(quiet.Without(read))) > 0 {
							t.Errorf("%s, asked %s, %s: it read %v of %s", f.name, how.name, when, read, replica)
						}
					}
				}
				ask(forms[0], "past the last mark")
				ask(forms[1+key%2], "past the last mark")
				r.sweep(t.Context())
				ask(forms[2-key%2], "once swept")
				r.resync()
				r.move(2)
			}
		})
	}
}
