package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/table"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestARegistryTellsTwinPastsApart(t *testing.T) {
	for name, twins := range twinPasts {
		for hides, truth := range map[bool]string{false: twins.without, true: twins.with} {
			t.Run(fmt.Sprint(name, ", hidden: ", hides), func(t *testing.T) {
				withProduct(t, func(p *product) {
					home, away := p.host("home"), p.host("away")
					twins.play(p, home, away, func(happen func()) {
						if time.Sleep(2 * time.Second); hides {
							happen()
						}
						time.Sleep(2 * time.Second)
					})
					time.Sleep(15 * time.Second)
					want, asked := "refused", time.Now()
					if !hides {
						want = truth
					}
					Equal(p.T, "during the cut", p.bare(), want)
					if took := time.Since(asked); !hides && took > 100*time.Millisecond {
						p.Errorf("the answer took %v", took)
					}
					Equal(p.T, "an export", p.ask(p.exported(), verdict.Query{}), want)
					p.bringBack(away)
					Equal(p.T, "after it", p.bare(), truth)
					Equal(p.T, "rows that are left", p.table.Len(), 0)
				})
			})
		}
	}
}

// hideSplit has b go wrong on a server that is cut off, in a room that is closed as far as the nodes know.
func (p *product) hideSplit(home, away *recorder.Recorder) {
	twinPasts["a closed room"].play(p, home, away, func(happen func()) { happen() })
	time.Sleep(15 * time.Second)
}

// hideNothing is its twin.
func (p *product) hideNothing(home *recorder.Recorder) {
	twinPasts["a closed room"].play(p, home, nil, func(func()) {})
	time.Sleep(15 * time.Second)
}

func (p *product) expectBare(when, want string) {
	p.Helper()
	Equal(p.T, when, p.bare(), want)
}

func TestASilentServerNamesItsRoomByARow(t *testing.T) {
	withProduct(t, func(p *product) {
		p.hideSplit(p.host("home"), p.host("away"))
		time.Sleep(15 * time.Second)
		gone := Must(p.reader.FindGone(p.soon(), protocol.MaxLag))
		Equal(p.T, "the silent logs", [2]protocol.LogID(gone.LogIDs()), [2]protocol.LogID{{Room: "r", Replica: "a"}, {Room: "r", Replica: "b"}})
		Equal(p.T, "their recorder", p.reader.Names(p.soon(), gone.Logs)[gone.Logs[0].Session], "away")
	})
}

func TestARegistryThatCantBeReadProvesNothing(t *testing.T) {
	faults := map[string]func(*product, *recorder.Recorder){
		"down":              func(p *product, _ *recorder.Recorder) { p.table.Set(0, true) },
		"frozen":            func(p *product, _ *recorder.Recorder) { p.table.Set(time.Hour, false) },
		"no recorder lives": func(p *product, home *recorder.Recorder) { Check(home.Close(p.soon())) },
		"made anew": func(p *product, _ *recorder.Recorder) {
			p.table.Recreate()
			p.host("newer")
		},
		"it has a strange row": func(p *product, _ *recorder.Recorder) { Must(p.table.Add(p.soon(), recorder.Row{Room: "r", ID: "02"})) },
		"only another can be read": func(p *product, home *recorder.Recorder) {
			Check(home.Close(p.soon()))
			p.hostWith(recorder.Options{Name: "another product", Registry: table.New()})
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			withProduct(t, func(p *product) {
				home := p.hostWith(recorder.Options{Name: "home", Registry: p.table, OnWarning: func(error) {}})
				p.host("away")
				p.hideNothing(home)
				p.expectBare("while it is sound", "agree")
				fault(p, home)
				p.expectBare("then", "refused")
				Equal(p.T, "an export", p.ask(p.exported(), verdict.Query{}), "refused")
			})
		})
	}
}

func TestOneRecorderThatCantReadTheRegistryIsPassedOver(t *testing.T) {
	withProduct(t, func(p *product) {
		home, stuck := p.host("home"), &lagging{Table: p.table}
		p.host("away")
		p.hostWith(recorder.Options{Name: "stuck", Registry: stuck})
		p.hideNothing(home)
		stuck.lists.Store(int64(time.Hour))
		for range 6 {
			p.expectBare("the answer", "agree")
		}
	})
}

// lagging is one server's way to the table, on which lists take some time before they are made.
type lagging struct {
	*table.Table
	lists atomic.Int64
}

func (l *lagging) List(ctx context.Context, room string) (string, []recorder.Row, error) {
	if err := wait.For(ctx, time.Duration(l.lists.Load())); err != nil {
		return "", nil, err
	}
	return l.Table.List(ctx, room)
}

// The row is there when the read begins, and has gone when it takes effect. Only a head from after that has the run.
func TestARowThatGoesDuringItsReadIsFoundOnTheNodes(t *testing.T) {
	withProduct(t, func(p *product) {
		slow := &lagging{Table: p.table}
		home, away := p.hostWith(recorder.Options{Name: "home", Registry: slow}), p.host("away")
		p.hideNothing(home)
		open := p.open(away, "c")
		slow.lists.Store(int64(1500 * time.Millisecond))
		time.Sleep(time.Minute)
		Equal(p.T, "rows", p.table.Len(), 1)
		outcome := make(chan error)
		go func() { outcome <- p.reader.Muster(p.soon(), "r", source.Now) }()
		time.Sleep(10 * time.Millisecond)
		for p.heal(); p.table.Len() > 0; {
			time.Sleep(time.Millisecond)
		}
		p.cut("away", "*")
		(&tenure{Log: open}).restore(firstStored)
		Equal(p.T, "the muster", source.SilenceOf(<-outcome), source.SomeSilent)
	})
}

// Nothing points to c, so with no registry this is an agreement. Nor has c's server been silent for long enough to be watched.
func TestAnUnlistedNewcomerIsFoundByARowAtOnce(t *testing.T) {
	withProduct(t, func(p *product) {
		home, away := p.host("home"), p.host("away")
		p.load(home, "a", firstStored).apply(2, 0)
		p.load(home, "b", firstStored).apply(2, 0)
		time.Sleep(15 * time.Second)
		p.cut("away", "*")
		p.load(away, "c", firstStored).apply(2, 50)
		p.expectBare("during the cut", "refused")
		p.bringBack(away)
		p.expectBare("after it", "misapplied u:2 on c")
	})
}

func TestARegistryIsTurnedOnAndOffInARollingDeploy(t *testing.T) {
	withProduct(t, func(p *product) {
		home, old := p.host("home"), p.hostWith(recorder.Options{Name: "away"})
		p.hideNothing(home)
		p.expectBare("beside a silent server with none", "refused")
		for _, registry := range []recorder.Registry{p.table, nil} {
			p.bringBack(old)
			Check(old.Close(p.soon()))
			old = p.hostWith(recorder.Options{Name: "away", Registry: registry})
			p.cutOnceSettled()
			p.kill(p.names()...) // the roll's file has the promise
			p.start(p.names()...)
			p.awaitReady(p.names()...)
			time.Sleep(15 * time.Second)
			p.expectBare(fmt.Sprint("with a registry: ", registry != nil), map[bool]string{true: "agree", false: "refused"}[registry != nil])
		}
	})
}

func TestTracesOutrankTheRegistry(t *testing.T) {
	withProduct(t, func(p *product) {
		p.members = []string{"a", "b", "c"}
		home := p.host("home")
		p.cut("away", "*")
		away := p.hostWith(recorder.Options{Name: "away"}) // which no node has heard, and has no registry
		c := p.load(away, "c", firstStored)
		c.apply(2, 9)
		c.apply(3, 0)
		p.host("stranger")
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		a.apply(2, 0)
		b.apply(2, 0)
		time.Sleep(5 * time.Second)
		p.cut("stranger", "*")
		time.Sleep(15 * time.Second)
		p.expectBare("while a and b agree", "refused")
		a.apply(3, 0)
		b.apply(3, 50)
		p.expectBare("once b has erred", "refused")
		p.bringBack(away)
		p.expectBare("after the cut", "misapplied u:2 on c")
	})
}

func TestALoadFailsIfNeitherTheRegistryNorTheNodesTakeIt(t *testing.T) {
	withProduct(t, func(p *product) {
		home, away := p.host("home"), p.host("away")
		p.table.Set(0, true)
		p.hideNothing(home) // the nodes alone will do
		log, err := away.Log("r", "b", p.members...)
		Equal(p.T, fmt.Sprint(err), log == nil && errors.Is(err, recorder.ErrUnregistered) && errors.Is(err, table.ErrDown), true)
		p.table.Set(0, false)
		p.expectBare("during the cut", "agree")
		p.bringBack(away)
		p.expectBare("after it", "agree")
	})
}

func TestARowInAnotherGenerationDoesntCount(t *testing.T) {
	withProduct(t, func(p *product) {
		var warned atomic.Bool
		away := p.hostWith(recorder.Options{Name: "away", Registry: p.table, OnWarning: func(err error) { warned.Store(errors.Is(err, recorder.ErrOtherGeneration)) }})
		p.cutOnceSettled()
		p.table.Recreate()
		_, err := away.Log("r", "b")
		Equal(p.T, fmt.Sprint(err), errors.Is(err, recorder.ErrOtherGeneration) && warned.Load(), true)
	})
}

func TestAServerThatNoNodeHasHeardIsKnownByItsRows(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		p.cut("away", "*")
		away := p.host("away")
		p.hideSplit(home, away)
		p.expectBare("during the cut", "refused")
		p.bringBack(away)
		p.expectBare("after it", "misapplied u:3 on b")
	})
}

func TestANewServersRowCountsAtOnce(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 400 * time.Millisecond} { // which a muster overtakes
			withProduct(t, func(p *product) {
				if isLarge {
					p.crowd()
				}
				home := p.host("home")
				p.cut("away", "*")
				away := p.host("away")
				a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
				a.apply(2, 0)
				a.unload()
				last := b.unload()
				time.Sleep(15 * time.Second)
				p.load(away, "b", last).apply(2, 50)
				p.table.Set(delay, false)
				p.expectBare("during the cut", "refused")
				p.bringBack(away)
				p.expectBare("after it", "misapplied u:2 on b")
			})
		}
	}
}

func TestAKillAfterARowCostsNothingOnceTheSpoolIsSent(t *testing.T) {
	withProduct(t, func(p *product) {
		options := recorder.Options{Name: "away", Registry: p.table, Spool: p.TempDir()}
		home, away := p.host("home"), p.hostWith(options)
		p.hideSplit(home, away)
		crash(away)
		p.heal()
		Check(p.hostWith(options).Close(p.soon()))
		Equal(p.T, "rows that are left", p.table.Len(), 0)
		p.host("stranger")
		time.Sleep(5 * time.Second)
		p.cut("stranger", "*")
		time.Sleep(15 * time.Second)
		p.expectBare("the answer", "misapplied u:3 on b")
	})
}

func TestARunThatCameWholeOutOfASpoolIsNotHeldByItsRegisteredHeir(t *testing.T) {
	withProduct(t, func(p *product) {
		options := recorder.Options{Name: "away", Registry: p.table, Spool: p.TempDir()}
		home, killed := p.host("home"), p.hostWith(options)
		snapshot := p.load(killed, "b", firstStored).snapshot()
		crash(killed)
		p.hostWith(options)
		time.Sleep(15 * time.Second)
		for _, replica := range p.members {
			p.load(home, replica, snapshot).unload()
		}
		p.cutOnceSettled()
		time.Sleep(15 * time.Second)
		p.expectBare("the answer", "agree")
	})
}

func TestARunThatItsHeirHasOvertakenIsHeldByNoSilentServer(t *testing.T) {
	withProduct(t, func(p *product) {
		options := recorder.Options{Name: "record", Registry: p.table, Spool: p.TempDir(), CatchUp: func(context.Context) error { return nil }}
		applyUpTo := func(last int) *recorder.Recorder {
			server := p.hostWith(options)
			for _, replica := range p.members {
				for n := 1; n <= last; n++ {
					addOneAt(p.open(server, replica), history.Pos(n), n, n)
				}
			}
			p.flush(server)
			return server
		}
		p.host("home")
		p.host("away")
		crash(applyUpTo(10))
		Check(applyUpTo(20).Close(p.soon()))
		time.Sleep(15 * time.Second)
		p.expectBare("while all are heard", "agree")
		p.cutOnceSettled()
		time.Sleep(15 * time.Second)
		p.expectBare("beside a silent server that never had the room", "agree")
	})
}

// A run that begins in a gap may be closed, and its records given to a new one. In between, a row or the new one's claim tells of them.
func TestARunThatIsPlacedAnewHasARowOrAClaimFirst(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		withProduct(t, func(p *product) {
			p.record("r", 1, 10, "x")
			p.record("r", 21, 30, "x")
			second := p.hostWith(recorder.Options{Name: "second", Registry: unkempt{p.table}, OnWarning: func(error) {}})
			p.table.Set(0, isDown)
			give(second, "r", 5, 30, "x")
			for range 5000 {
				time.Sleep(time.Millisecond)
				isOpen := slices.ContainsFunc(Must(p.reader.Logs(p.soon(), "r"))[0].Runs, func(r *succession.Run) bool { return !r.Closed })
				Equal(p.T, "something tells of the run", isOpen || p.table.Len() > 0, true)
			}
			Check(second.Close(p.soon()))
			p.expect("r", "x1-30 closed")
			Equal(p.T, "it got a row", p.table.Len() == 1, !isDown)
		})
	}
}

func TestALoadOutsideThePrefixLeavesNoRow(t *testing.T) {
	withProduct(t, func(p *product) {
		p.closeRoom(p.host("home"))
		other := p.tenant("other/")
		_, _ = other.Log("r", "c") // which may have been denied already
		time.Sleep(15 * time.Second)
		_ = other.Close(p.soon())
		time.Sleep(15 * time.Second)
		Equal(p.T, "rows", p.table.Len(), 0)
		p.expectBare("the room", "agree")
	})
}

func TestASealMakesAGapOfARow(t *testing.T) {
	for _, past := range []string{"a closed room", "a reload", "a first load", "a move"} {
		for _, down := range []bool{false, true} {
			t.Run(fmt.Sprint(past, ", sealed while the registry is down: ", down), func(t *testing.T) {
				withProduct(t, func(p *product) {
					home, away := p.host("home"), p.host("away")
					twinPasts[past].play(p, home, away, func(happen func()) {
						time.Sleep(2 * time.Second)
						happen()
						time.Sleep(2 * time.Second)
					})
					time.Sleep(15 * time.Second)
					p.table.Set(0, down)
					p.sealGone(p.reader)
					for _, src := range []source.Source{p.reader, p.exported()} {
						answer := p.reportOf(src)
						Equal(p.T, answer.Detail, fmt.Sprint(answer.Outcome, " ", answer.Reason), "refused gap")
					}
					p.bringBack(away)
					time.Sleep(15 * time.Second)
					p.expectBare("once it is back after all", twinPasts[past].with)
				})
			})
		}
	}
}

func TestASealedServerWithNoRowBearsOnNoOtherRoom(t *testing.T) {
	withProduct(t, func(p *product) {
		twins := twinPasts["a bad load"]
		twins.play(p, p.host("home"), p.host("away"), func(func()) { time.Sleep(2 * time.Second) })
		time.Sleep(15 * time.Second)
		p.sealGone(p.reader)
		time.Sleep(5 * time.Second)
		p.expectBare("the answer", twins.without)
	})
}

// It takes no registry, but was found with one. b's second load is an earlier drift, unless c made that snapshot in its gap.
func TestAnUnnamedReplicasGapHidesNoEarlierBadLoad(t *testing.T) {
	withProduct(t, func(p *product) {
		p.members = nil
		home, away := p.hostWith(recorder.Options{Name: "home"}), p.hostWith(recorder.Options{Name: "away"})
		a, b, c := p.load(home, "a", firstStored), p.load(home, "b", firstStored), &tenure{Log: p.open(away, "c")}
		p.cutOnceSettled()
		c.restore(firstStored)
		a.apply(2, 400)
		b.apply(2, 0)
		c.apply(2, 0)
		snapshot := c.unload()
		time.Sleep(2 * time.Second)
		p.load(home, "c", snapshot).unload()
		b.unload()
		time.Sleep(2 * time.Second)
		p.load(home, "b", stored{events: 1, count: 7001}).apply(2, 0)
		time.Sleep(15 * time.Second)
		named := verdict.Query{Replicas: []string{"a", "b"}}
		Equal(p.T, "during the cut", p.ask(p.reader, named), "refused")
		p.bringBack(away)
		named.Room, named.Reducer = "r", kv.Reducer{}
		after := Must(verdict.Bisect(p.soon(), p.reader, named)) // or some replica made it before the room was loaded
		Equal(p.T, "after it", fmt.Sprintln(after.Reason, after.Suspect.Kind, after.Suspect.ShownAt()), "undecided drift {b 4}\n")
	})
}

// unkempt is one server's way to the table, on which no row is removed.
type unkempt struct{ *table.Table }

func (unkempt) Remove(context.Context, []recorder.Row) error { return nil }

// In a busy fleet hundreds of rows a second outlast their openings by a moment.
func TestARowThatOutlastsItsOpeningCostsNoPoll(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.hostWith(recorder.Options{Name: "home", Registry: unkempt{p.table}})
		time.Sleep(15 * time.Second)
		p.cut("home", "*") // so that it writes a row
		a := p.load(home, "a", firstStored)
		p.heal()
		a.apply(2, 0)
		Check(home.Flush(p.soon()))
		time.Sleep(10 * time.Millisecond) // for the last call of the opening's own poll
		heads := p.work(protocol.Head.Method).Calls
		time.Sleep(15 * time.Second)
		Equal(p.T, "rows", p.table.Len(), 1)
		Equal(p.T, "calls for heads", int(p.work(protocol.Head.Method).Calls-heads), 0)
	})
}
