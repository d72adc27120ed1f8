package verdict_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// preludeMeter counts the bytes of the preludes' entries that are read.
type preludeMeter struct {
	source.Source
	bytes atomic.Int64
}

func (m *preludeMeter) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	mark, err := m.Source.Mark(ctx, room, key, atLeast)
	if strings.HasPrefix(key, "k/") {
		m.bytes.Add(int64(len(mark.Value)))
	}
	return mark, err
}

func TestUnsweptRecordsCostTheSameHoweverManyKeysTheRoomHas(t *testing.T) {
	t.Parallel()
	bytesRead := func(keys int) int64 {
		p, a, b := newPlay()
		a.secretly("stored+1")
		b.secretly("stored+1")
		for first := 0; first < keys; first += 50 {
			var payload strings.Builder
			for key := range 50 {
				fmt.Fprintf(&payload, "k%d=1 ", first+key)
			}
			run(1, payload.String(), a, b)
		}
		run(2100, "n+1", a, b)
		src, q := p.capture(), verdict.Query{Reducer: p.reducer()}
		sweep(t, visit.NewSweeper(src, src, p.reducer()))
		grow := func(payload string) {
			past := len(a.records)
			run(1, payload, a, b)
			p.captureMore(src, past)
		}
		for i := range 10 {
			grow(fmt.Sprintf("k%d+1", i*keys/10))
		}
		meter := &preludeMeter{Source: src}
		Equal(t, "keys that the logs wrote", doubts(ask(t, meter, q)), "agree")
		grow("stored+1")
		Equal(t, "one that they didn't", doubts(ask(t, src, q)), "earlier")
		return meter.bytes.Load()
	}
	if few, many := bytesRead(10_000), bytesRead(40_000); many > few*3/2 {
		t.Errorf("it read %d bytes of 40,000 keys, and %d of 10,000", many, few)
	}
}

func TestAHealingThatTheStatesProveNeedsNoProofOfAStart(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	run(60, "n+1", a, b)
	b.botch(a.make("x=1"), "x=2")
	run(1, "x=3", a, b)
	b.botch(a.make("y=1"), "y=2")
	run(3000, "n+1", a, b)
	b.secretly("cold=1")
	run(1, "cold+1", a, b)
	src, swept := p.capture(), len(a.records)
	p.sweep(t, src)
	run(10, "n+1", a, b)
	p.captureMore(src, swept)
	meter := &preludeMeter{Source: src}
	r := ask(t, meter, verdict.Query{Reducer: p.reducer()})
	Equal(t, "the culprit's healing", r.Culprit.Healed, report.Healed)
	Equal(t, "the lasting split's keys", r.Lasting.Keys, []string{"y"})
	Equal(t, "bytes read of the preludes", meter.bytes.Load(), int64(0))
}
