package verdict_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// Marks go by positions. They change no answer when a late run moves those, or when a node that lags brings some back.

// changing is a room that is read first from one source, and then from another with the same marks.
type changing struct {
	*memory.Source
	epoch uint64 // of replica a
}

func (c *changing) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := c.Source.Head(ctx, room)
	head.Logs[0].Epoch = c.epoch
	return head, err
}

func (c *changing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return c.Head(ctx, room)
}

func (c *changing) becomes(ctx context.Context, next *memory.Source, epoch uint64) {
	Check(next.PutMarks(ctx, room, Must(marks.Copy(ctx, c.Source, room, 0))))
	c.Source, c.epoch = next, epoch
}

func (c *changing) sweeper(p *play) *visit.Sweeper {
	s := visit.NewSweeper(c, c, p.reducer())
	s.Pace = pace
	return s
}

// wantAsUnswept asks with the marks as they are, and after a visit, and compares that visit's listing with one that had no marks.
func (c *changing) wantAsUnswept(t *testing.T, p *play, s *visit.Sweeper, queries ...verdict.Query) {
	t.Helper()
	compare := func(when string) {
		for _, q := range queries {
			q.Reducer = p.reducer()
			got := answer(ask(t, c, q))
			q.Exhaustive = true
			Equal(t, fmt.Sprintf("the answer since %q until %q with the %s marks", q.Since, q.Until, when), got, answer(ask(t, c, q)))
		}
	}
	list := func(s *visit.Sweeper) (splits []string) {
		for _, split := range sweep(t, s).Splits {
			splits = append(splits, spell(split))
		}
		return splits
	}
	compare("earlier")
	listed := list(s)
	compare("later")
	c.DropMarks(room, func(source.Mark) bool { return true })
	Equal(t, "the listing", fmt.Sprint(listed), fmt.Sprint(list(c.sweeper(p))))
}

func TestMarksChangeNoAnswerOnceALateRunHasMovedTheLog(t *testing.T) {
	const before, late = 7, 13 // the records of a's first run, and of the one that comes late with a gap after it
	for _, isFaulty := range []bool{false, true} {
		for after := late - 2; after <= late+2; after++ {
			t.Run(fmt.Sprint("faulty=", isFaulty, "/after=", after), func(t *testing.T) {
				p, a, b := newPlay()
				a.log("restore", "state")
				b.log("restore", "state")
				run(before-2, "k+1", a, b)
				a.log("check", "state")
				a.log("restore", "state")
				if event := b.make("x+1"); isFaulty {
					a.botch(event, "x+7")
				} else {
					a.apply(event)
				}
				run(late-2, "k+1", a, b)
				a.records = append(a.records, nil)
				b.log("check", "state")
				a.loads(*b, len(b.records))
				run(after, "k+1", a, b)
				whole := p.capture()
				a.records = slices.Delete(a.records, before, before+late+1)
				c := &changing{Source: p.capture()}
				s := c.sweeper(p)
				sweep(t, s)
				c.becomes(t.Context(), whole, 1)
				c.wantAsUnswept(t, p, s, verdict.Query{}, verdict.Query{Until: at("a:20")})
			})
		}
	}
}

func TestMarksOutliveANewRunOfALogThatHasExpiredAsFarAsTheyGo(t *testing.T) {
	p, a, b := newPlay()
	run(64, "k+1", a, b)
	c := &changing{Source: p.capture()}
	sweep(t, c.sweeper(p))
	c.Expire(room, "a", 64)
	run(8, "k+1", a, b)
	p.captureMore(c.Source, 64)
	c.epoch++
	Equal(t, "the events that the marks spare", ask(t, c, verdict.Query{Reducer: p.reducer()}).Background.Examined > 0, true)
}

func TestMarksChangeNoAnswerOnceRetentionBeginsEarlier(t *testing.T) {
	const earlier, later = 32, 64
	for _, hadGap := range []bool{false, true} {
		for _, atFloor := range []string{"event", "check", "check with no cut", "restore", "spoiled restore"} {
			for _, isFaulty := range []bool{false, true} {
				t.Run(fmt.Sprint("gap=", hadGap, "/", atFloor, "/faulty=", isFaulty), func(t *testing.T) {
					p, a, b := newPlay()
					run(later-1, "k+1", a, b)
					if hadGap {
						a.records[5] = nil
					}
					switch atFloor {
					case "event":
						run(1, "k+1", a, b)
					case "check":
						a.log("check", "state")
					case "check with no cut":
						delete(a.log("check", "state"), "cut")
					case "spoiled restore":
						a.secretly("x=1")
						fallthrough
					default:
						a.log("restore", "state")["from"] = object{"replica": "b", "pos": later - 1}
					}
					run(10, "k+1", a, b)
					if isFaulty {
						a.botch(b.make("y+1"), "y+2")
					}
					run(10, "k+1", a, b)
					expiredThrough := func(pos history.Pos) *memory.Source {
						src := &memory.Source{Interval: 1, SpanSize: 64}
						p.captureMore(src, 0)
						Equal(t, "what has expired", src.Expire(room, "a", pos), pos)
						src.Expire(room, "b", pos-1)
						return src
					}
					c := &changing{Source: expiredThrough(later)}
					s := c.sweeper(p)
					sweep(t, s)
					c.becomes(t.Context(), expiredThrough(earlier), 0)
					c.wantAsUnswept(t, p, s, verdict.Query{}, verdict.Query{Since: at("a:66")})
				})
			}
		}
	}
}
