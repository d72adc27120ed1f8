package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// The marks remember what a long search has found in a key. That holds only for the lineage that was searched.

const longSearch = 4200

// withExpiredLog adds a replica that has long left, so that a query can't check the marks by a full pass.
func withExpiredLog(p *play, members ...string) *memory.Source {
	p.cast("z").log("restore", "state")
	src := p.capture()
	src.Expire(room, "z", history.MaxPos)
	src.SetMembers(room, members...)
	return src
}

func TestAKeysValueIsSoughtAgainOnceRetentionBeginsEarlier(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(3, "cold+1", a, b)
	run(20, "k+1", a, b)
	b.secretly("cold+7")
	run(longSearch, "k+1", a, b)
	run(1, "cold+1", a, b)
	run(50, "k+1", a, b)
	c := &changing{Source: p.capture()}
	c.Expire(room, "a", 17)
	c.Expire(room, "b", 17)
	s := c.sweeper(p)
	sweep(t, s)
	c.becomes(t.Context(), p.capture(), 0)
	c.wantAsUnswept(t, p, s, verdict.Query{})
}

func TestAKeysValueIsSoughtAgainOnceASnapshotsSourceHasCome(t *testing.T) {
	p, a, b := newPlay()
	loader, d := p.cast("c"), p.cast("d")
	openEmpty(a, b, d)
	run(3, "cold+1", a, b, d)
	run(3, "k+1", a, b, d)
	a.log("check", "state")
	restore := loader.loads(*a, 8)
	delete(restore, "state")
	restore["hash"] = loader.hash()
	loader.secretly("cold+7")
	run(longSearch, "k+1", b, loader, d)
	run(1, "cold+1", b, loader, d)
	run(50, "k+1", b, loader, d)
	whole := withExpiredLog(p, "b", "c", "d")
	p.actors, a.records = p.actors[:4], a.records[:4]
	c := &changing{Source: withExpiredLog(p, "b", "c", "d")}
	c.SetTail(room, "a", source.Silent)
	s := c.sweeper(p)
	sweep(t, s)
	c.becomes(t.Context(), whole, 0)
	c.wantAsUnswept(t, p, s, verdict.Query{})
	Equal(t, "the replica at fault", ask(t, c, verdict.Query{Reducer: p.reducer()}).Culprit.Replica, "c")
}

func TestAKeysValueIsSoughtAgainOnceItsLogIsFoundToHaveBegunLate(t *testing.T) {
	p, a, b := newPlay()
	third := p.cast("c")
	openEmpty(a, third)
	run(3, "cold+1", a, b, third)
	beginCapture(b)
	run(longSearch, "k+1", a, b, third)
	run(1, "cold+1", a, b, third)
	run(50, "k+1", a, b, third)
	for _, replica := range p.actors {
		replica.log("check", "state")
	}
	c := &changing{Source: withExpiredLog(p, "a", "b", "c")}
	s := c.sweeper(p)
	sweep(t, s)
	c.wantAsUnswept(t, p, s, verdict.Query{})
}
