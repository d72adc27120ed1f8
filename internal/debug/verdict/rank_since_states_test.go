package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// A refusal for what lies before the range is true, and the same with marks and without.

func TestAnOverwrittenSplitOnABusyKeyRefusesNoLaterRange(t *testing.T) {
	for want, payload := range map[string]func(int) string{
		"agree":   func(i int) string { return fmt.Sprint("n<", 10*i) },
		"earlier": func(i int) string { return map[bool]string{false: "n+1", true: "n<9999"}[i >= 198] },
	} {
		p, a, b := newPlay()
		exchange(a, b, 100, payload, func(round int, d deed) bool {
			if round == 3 {
				b.botch(d, "n+7")
			}
			return round == 3
		})
		p.want(t, want, verdict.Query{Since: at("a:150")})
	}
}

// wantAfterExpiry sweeps a room, lets some of each log expire, and asks with the marks and without.
func (p *play) wantAfterExpiry(t *testing.T, want string, expired ...history.Pos) {
	t.Helper()
	src := p.capture()
	p.sweep(t, src)
	for i, pos := range expired {
		Equal(t, "expired", src.Expire(room, p.actors[i].name, pos), pos)
	}
	for _, exhaustive := range []bool{false, true} {
		report := ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: exhaustive})
		Equal(t, fmt.Sprint("with exhaustive ", exhaustive), gist(report), want)
	}
}

func TestMarksChangeNoAnswerAtTheEdgeOfRetention(t *testing.T) {
	t.Run("one lacks events that have expired", func(t *testing.T) {
		p, a, b := newPlay()
		run(16, "n+1", a, b)
		run(20, "n+1", a)
		b.make("own+1")
		p.wantAfterExpiry(t, "expired", 32, 16)
	})
	t.Run("a split healed where only one has its records", func(t *testing.T) {
		p, a, b := newPlay()
		run(16, "n+1", a, b)
		wrong := b.make("title=1")
		b.records, b.state["title"] = b.records[:16], nil
		b.botch(wrong, "title=7")
		a.apply(wrong, b.make("title=2"))
		run(20, "n+1", a, b)
		p.wantAfterExpiry(t, "agree", 16, 32)
	})
}

// With no marks, the first two rooms leave the same records and the same hashes.
func TestADriftThatHasExpiredIsRefusedUntilACheck(t *testing.T) {
	for _, c := range []struct {
		name, fault, want string
		checks            bool
	}{
		{"it healed", "drift", "expired", false},
		{"a split lasts on a cold key", "misapplied", "expired", false},
		{"it healed, and checks say so", "drift", "agree", true},
		{"a split lasts, and checks say so", "misapplied", "expired", true},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, a, b := newPlay()
			run(1, "k=1", a, b)
			if d := a.make("k=2"); c.fault == "drift" {
				b.secretly("k=9")
				b.apply(d)
			} else {
				b.botch(d, "k=7")
			}
			if run(40, "n+1", a, b); c.checks {
				a.log("check", "hash")
				b.log("check", "hash")
			}
			src := p.capture()
			src.Expire(room, "a", 16)
			src.Expire(room, "b", 16)
			report := ask(t, src, verdict.Query{Reducer: p.reducer()})
			if gist(report) != c.want || !c.checks && !strings.Contains(report.Detail, "a check on each settles it") {
				t.Errorf("%s: %s", gist(report), report.Detail)
			}
		})
	}
}
