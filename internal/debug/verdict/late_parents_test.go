package verdict_test

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// loads has a replica restore what another held at a record, which must be as it stands now or a copy of then.
func (a *actor) loads(from actor, pos int) object {
	a.state, a.cut, a.heads = maps.Clone(from.state), maps.Clone(from.cut), slices.Clone(from.heads)
	fields := a.log("restore", "state")
	fields["from"] = object{"replica": from.name, "pos": pos}
	return fields
}

func (a *actor) frozen() actor {
	then := *a
	then.state, then.cut, then.heads = maps.Clone(a.state), maps.Clone(a.cut), slices.Clone(a.heads)
	return then
}

func TestAParentThatComesAfterARollbackIsNoSkip(t *testing.T) {
	for comes, want := range map[bool]string{true: "agree", false: "skipped a:1 on b [k] healed; lasting skipped a:1 on b [k]"} {
		p, a, b := newPlay()
		run(5, "k+1", a, b)
		saved := b.frozen()
		parent, child := a.make("k+1"), a.make("j+1")
		b.apply(child)
		if b.loads(saved, 5); comes {
			b.apply(parent)
		}
		b.apply(child)
		run(5, "n+1", a, b)
		p.want(t, want)
		Equal(t, "until the hole", ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: at("b:6")}).Outcome == report.Agree, comes)
	}
}

func TestASkipLastsInACopyThoughItsSourceRollsBack(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(5, "k+1", a, b)
	saved := b.frozen()
	parent, child := a.make("k+1"), a.make("j+1")
	b.apply(child)
	run(40, "n+1", a, b)
	c.loads(*b, len(b.records))["except"] = [][]string{{"a:1", "a:1"}}
	b.loads(saved, 5)
	b.apply(parent, child)
	p.want(t, "skipped a:1 on c [k]")
}

func TestAParentThatComesAfterAMoveIsNoSkip(t *testing.T) {
	for _, payloads := range [][2]string{{"k<1", "k<2"}, {"k+1", "k+2"}} {
		for _, except := range []bool{true, false} {
			p, a, b := newPlay()
			run(5, "n+1", a, b)
			parent, child := a.make("%s", payloads[0]), a.make("%s", payloads[1])
			b.apply(child)
			heir := p.cast("b2")
			if restore := heir.loads(*b, 6); except {
				restore["except"] = [][]string{{"a:1", "a:1"}}
			}
			heir.apply(parent)
			run(5, "n+1", a, heir)
			if p.want(t, "agree"); except {
				p.want(t, "agree", verdict.Query{Replicas: []string{"a", "b"}})
			}
		}
	}
}

// The restore's cut is a plain version vector, which claims the parent.
func TestABoundMakesNoSkipOfAParentThatARestartClaims(t *testing.T) {
	for _, payload := range []string{"k<1", "j+1"} {
		for _, comes := range []bool{true, false} {
			p, a, b := newPlay()
			run(5, "n+1", a, b)
			parent, child := a.make("%s", payload), a.make("k<2")
			b.apply(child)
			if b.loads(*b, 6); comes {
				b.apply(parent)
			}
			run(5, "n+1", a, b)
			r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: at("b:6")})
			Equal(t, gist(r)+" is agreement", r.Outcome == report.Agree, comes)
		}
	}
}

// growing lets a test add records whenever a query asks for a fresh head.
type growing struct {
	*memory.Source
	grow func()
}

func (g growing) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	g.grow()
	return g.Source.FreshHead(ctx, room, replicas)
}

// goOnSteadily dates all records so far, and has both replicas apply an event each second for some time.
func goOnSteadily(a, b *actor, from time.Time, span time.Duration) {
	for _, line := range slices.Concat(a.records, b.records) {
		line["time"] = from
	}
	for passed := time.Second; passed <= span; passed += time.Second {
		b.apply(a.make("j+1"))
		a.records[len(a.records)-1]["time"], b.records[len(b.records)-1]["time"] = from, from.Add(passed)
	}
}

func TestAQueryWaitsForAParentThatIsOnItsWay(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		age, idle, takes, waits time.Duration // the hole's age by its own log, which has been idle since
		want                    string
	}{
		"it comes":          {0, 0, time.Second, time.Second, "agree"},
		"it never comes":    {4 * time.Second, 0, never, 7 * time.Second, "skipped a:1 on b [k]"}, // any one second may be a step of the clock
		"the hole is old":   {time.Minute, 0, never, 0, "skipped a:1 on b [k]"},
		"it only looks old": {0, time.Minute, never, 10 * time.Second, "skipped a:1 on b [k]"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, a, b := newPlay()
				began := time.Now()
				run(5, "k+1", a, b)
				parent := a.make("k+1")
				b.apply(a.make("j+1"), a.make("j+1"))
				goOnSteadily(a, b, began.Add(-c.age-c.idle), c.age)
				logged := len(b.records)
				a.records[5]["time"] = began.Add(time.Hour) // a peer's fast clock keeps no hole young
				src := p.capture()
				src.SetTail(room, "a", source.Live)
				src.SetTail(room, "b", source.Live)
				report := Must(verdict.Bisect(t.Context(), growing{src, func() {
					if time.Since(began) >= c.takes && len(b.records) == logged {
						b.apply(parent)
						a.records = nil
						p.captureMore(src, logged)
						src.SetTail(room, "b", source.Live)
					}
				}}, verdict.Query{Room: room, Reducer: p.reducer()}))
				Equal(t, "the answer", gist(report), c.want)
				Equal(t, "the wait", time.Since(began), c.waits)
			})
		})
	}
}

// madeAt is an export of live logs.
type madeAt struct {
	*memory.Source
	moment time.Time
}

func (m madeAt) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := m.Source.Head(ctx, room)
	head.Window = &source.Window{Through: m.moment}
	return head, err
}

// The file is made an hour later by the debugger's clock, which says nothing of b's.
func TestAnExportThatEndsInAYoungHoleNamesNoSkip(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Second: "unflushed", time.Minute: "skipped a:1 on b [k]"} {
		p, a, b := newPlay()
		run(5, "k+1", a, b)
		a.make("k+1")
		b.apply(a.make("j+1"), a.make("j+1"))
		logged := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
		goOnSteadily(a, b, logged, age)
		src := p.capture()
		src.SetTail(room, "a", source.Excerpt)
		src.SetTail(room, "b", source.Excerpt)
		report := Must(verdict.Bisect(t.Context(), madeAt{src, logged.Add(time.Hour)}, verdict.Query{Room: room, Reducer: p.reducer()}))
		Equal(t, "the answer", gist(report), want)
	}
}

// The parent is overwritten, so the heir's state and cut are also those of a replica that has it.
func TestAMoveWithNoFromThatFitsAnotherReplicaMakesNoSkip(t *testing.T) {
	p, a, b := newPlay()
	run(5, "n+1", a, b)
	parent, child := a.make("k<1"), a.make("k<2")
	b.apply(child)
	heir := p.cast("b2")
	delete(heir.loads(*b, 6), "from")
	heir.apply(parent)
	run(5, "n+1", a, heir)
	p.want(t, "agree")
}

// awaiting is a live room in which the replicas' clocks are some time slow, and b's parent comes a second from now.
func awaiting(slowA, slowB time.Duration) (*play, source.Source) {
	p, a, b := newPlay()
	began := time.Now()
	run(5, "k+1", a, b)
	parent := a.make("k+1")
	b.apply(a.make("j+1"), a.make("j+1"))
	for _, line := range a.records {
		line["time"] = began.Add(-slowA)
	}
	for _, line := range b.records {
		line["time"] = began.Add(-slowB)
	}
	src := p.capture()
	src.SetTail(room, "a", source.Live)
	src.SetTail(room, "b", source.Live)
	return p, growing{src, func() {
		if time.Since(began) >= time.Second && len(b.records) == 7 {
			b.apply(parent)
			a.records = nil
			p.captureMore(src, 7)
			src.SetTail(room, "b", source.Live)
		}
	}}
}

func TestNoWrongClockCutsShortTheWaitForALateParent(t *testing.T) {
	offsets := []time.Duration{-time.Hour, 0, time.Minute, time.Hour}
	for _, slowA := range offsets {
		for _, slowB := range offsets {
			synctest.Test(t, func(t *testing.T) {
				p, src := awaiting(slowA, slowB)
				report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
				Equal(t, fmt.Sprintf("with clocks %v and %v slow", slowA, slowB), gist(report), "agree")
			})
		}
	}
}

func TestAnExportWithABoundWaitsForAParentThatIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, src := awaiting(0, 0)
		path := filepath.Join(t.TempDir(), "part")
		Must(archive.Export(t.Context(), path, src, archive.Request{Room: room, Until: at("b:6"), Reducer: p.reducer()}))
		file := Must(archive.Open(t.Context(), path, nil))
		defer file.Close()
		Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), file, verdict.Query{Room: room, Reducer: p.reducer()}))), "agree")
	})
}

// Only b has k<1 on record, and only after it has moved. By then k<2 has overwritten it.
func TestAnExpiredParentThatIsOverwrittenBeforeAMoveLeavesNoDifference(t *testing.T) {
	for comes, want := range map[bool]report.Outcome{true: report.Agree, false: report.Refused} {
		p, a, b := newPlay()
		run(15, "n+1", a, b)
		parent, child := a.make("k<1"), a.make("j+1")
		b.apply(child)
		run(3, "n+1", a, b)
		run(1, "k<2", a, b)
		run(3, "n+1", a, b)
		heir := p.cast("b2")
		if heir.loads(*b, len(b.records))["except"] = [][]string{{"a:1", "a:1"}}; comes {
			heir.apply(parent)
		}
		run(5, "n+1", a, heir)
		src := p.capture()
		src.Expire(room, "a", 16)
		src.Expire(room, "b", 16)
		Equal(t, "the outcome", ask(t, src, verdict.Query{Reducer: p.reducer()}).Outcome, want)
	}
}

func TestASealKeepsASkipThatTheSweeperSawLast(t *testing.T) {
	for idle, want := range map[time.Duration]string{time.Minute: "skipped a:1 on b [k]", time.Second: "gap"} {
		synctest.Test(t, func(t *testing.T) {
			p, a, b := newPlay()
			c := p.cast("c")
			run(5, "k+1", a, b, c)
			parent, child := a.make("k+1"), a.make("j+1")
			b.apply(child)
			c.apply(parent, child)
			src := p.capture()
			sweeper := visit.NewSweeper(src, src, p.reducer())
			var swept visit.Swept
			for _, tail := range []source.Tail{source.Live, source.Live, source.Silent, source.Sealed, source.Sealed, source.Sealed} {
				src.SetTail(room, "b", tail)
				swept = Must(sweeper.Sweep(t.Context(), room))
				time.Sleep(idle)
			}
			Equal(t, "it is listed", len(swept.Splits) > 0, idle == time.Minute)
			Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))), want)
		})
	}
}

func TestASealedHoleRefusesOnlyRangesThatItsReplicaHasAPartIn(t *testing.T) {
	for name, c := range map[string]struct {
		members []string
		since   history.Pos
		want    string
	}{
		"after it has left":    {[]string{"a", "c"}, 10, "agree"},
		"with its last record": {[]string{"a", "c"}, 7, "gap"},
		"while it is a member": {[]string{"a", "b", "c"}, 10, "gap"},
	} {
		p, a, b := newPlay()
		other := p.cast("c")
		run(5, "k+1", a, b, other)
		parent, child := a.make("k+1"), a.make("j+1")
		b.apply(child)
		b.records[5]["time"] = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
		other.apply(parent, child)
		run(5, "n+1", a, other)
		src := p.capture()
		src.SetTail(room, "b", source.Sealed)
		report := ask(t, listing{src, c.members}, verdict.Query{Reducer: p.reducer(), Since: source.Bound{Replica: "a", Pos: c.since}})
		Equal(t, name, gist(report), c.want)
	}
}

// listing has the logs of some members list just those.
type listing struct {
	*memory.Source
	members []string
}

func (s listing) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, log := range head.Logs {
		if slices.Contains(s.members, log.Replica) {
			head.Logs[i].Members = s.members
		}
	}
	head.Members = s.members
	return head, err
}

func (s listing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

// In an idle log an old hole has the records of a young one, and these queries have no marks that tell them apart.
func TestAnOldSkipStaysOneAfterASealAndAFailover(t *testing.T) {
	p, a, b := newPlay()
	run(5, "k+1", a, b)
	a.make("k+1")
	b.apply(a.make("j+1"))
	b.records[5]["time"] = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	b.loads(*a, len(a.records))
	run(5, "n+1", a, b)
	if r := ask(t, sealedAfter{p.capture(), []history.Pos{6}}, verdict.Query{Reducer: p.reducer(), Exhaustive: true}); r.Outcome == report.Agree {
		t.Error("the replicas agree")
	}
}

func TestAPageListsAParentThatArrivesWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, src := awaiting(0, 0)
		states := []history.Place{{Replica: "a", Pos: 8}, {Replica: "b", Pos: 7}}
		report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer(), States: states}))
		Equal(t, "the answer", gist(report), "agree")
		if len(report.Behind) != 1 || report.Behind[0].Replica != "b" || report.Behind[0].First.String() != "a:1" {
			t.Errorf("behind: %+v", report.Behind)
		}
	})
}

// listedBy is a source in which some replicas run, and list another that has closed.
type listedBy struct {
	withRoll
	running []string
	closed  string
}

func (s listedBy) Head(ctx context.Context, room string) (source.Head, error) {
	return s.listing(s.withRoll.Head(ctx, room))
}

func (s listedBy) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	return s.listing(s.withRoll.FreshHead(ctx, room, replicas))
}

func (s listedBy) listing(head source.Head, err error) (source.Head, error) {
	head.Members = slices.Sorted(slices.Values(append(slices.Clone(s.running), s.closed)))
	for i := range head.Logs {
		if l := &head.Logs[i]; slices.Contains(s.running, l.Replica) {
			l.Tail, l.Running, l.Given, l.Members = source.Live, true, time.Now(), head.Members
		}
	}
	return head, err
}

func TestAMemberThatIsBetweenServersInAYoungHoleIsNotBlamed(t *testing.T) {
	for name, payloads := range map[string][2]string{"overwritten": {"k<1", "k<2"}, "lasting": {"k+1", "j+1"}} {
		for _, last := range []string{"b", "b2"} {
			t.Run(name+" on "+last, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					p, a, b := newPlay()
					b.log("restore", "state")
					run(5, "n+1", a, b)
					a.make("%s", payloads[0])
					if b.apply(a.make("%s", payloads[1])); last != b.name {
						p.cast(last).loads(*b, 7)["except"] = [][]string{{"a:1", "a:1"}}
					}
					src := listedBy{withRoll{p.capture(), nil}, []string{"a"}, last}
					Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))), "unflushed")
				})
			})
		}
	}
}

func TestAParentThatComesToOneHolderOfAHoleConvictsNoOtherThatIsBetweenServers(t *testing.T) {
	for closed, running := range map[string]string{"b": "c", "c": "b"} {
		t.Run(closed+" is closed", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, a, b := newPlay()
				openEmpty(a, b)
				run(5, "n+1", a, b)
				parent := a.make("k+1")
				b.apply(a.make("j+1"))
				c := p.cast("c")
				c.loads(*b, 7)["except"] = [][]string{{"a:1", "a:1"}}
				src, began, waiting := p.capture(), time.Now(), map[string]*actor{"b": b, "c": c}[running]
				logged := len(waiting.records)
				grow := func() {
					if time.Since(began) >= time.Second && len(waiting.records) == logged {
						waiting.apply(parent)
						for _, other := range []*actor{a, b, c} {
							if other != waiting {
								other.records = nil
							}
						}
						p.captureMore(src, logged)
					}
				}
				listed := listedBy{withRoll{growing{src, grow}, nil}, []string{"a", running}, closed}
				Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), listed, verdict.Query{Room: room, Reducer: p.reducer()}))), "unflushed")
			})
		})
	}
}
