package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// A muster waits half a second for a server that has only just stopped.
func TestAServerWithNoRegistryIsAskedByItself(t *testing.T) {
	for _, bystanders := range []int{1, 40} {
		for stopped, want := range map[string]string{"bystander 0": "agree", "away": "refused"} {
			t.Run(fmt.Sprint(bystanders, " others, and ", stopped, " stops"), func(t *testing.T) {
				withProduct(t, func(p *product) {
					for i := range bystanders {
						p.host(fmt.Sprint("bystander ", i))
					}
					home := p.host("home")
					p.hostWith(recorder.Options{Name: "away"})
					p.load(home, "a", firstStored).unload()
					p.load(home, "b", firstStored).unload()
					time.Sleep(15 * time.Second)
					p.cut(stopped, "*")
					asked := time.Now()
					p.expectBare("the answer", want)
					if took := time.Since(asked); want == "agree" && took > 100*time.Millisecond {
						p.Errorf("it took %v", took)
					}
				})
			})
		}
	}
}

func TestASilentRegisteredServerMayGoOnPastASeal(t *testing.T) {
	for wentOn, truth := range map[bool]string{false: "agree", true: "misapplied u:2 on b"} {
		withProduct(t, func(p *product) {
			p.members = nil
			home := p.host("home")
			a, c, b := p.load(home, "a", firstStored), p.load(home, "c", firstStored), p.load(p.host("away"), "b", firstStored)
			p.cutOnceSettled()
			time.Sleep(time.Minute)
			Check(p.reader.SealGone(p.soon(), Must(p.reader.FindGone(p.soon(), protocol.MaxLag)), func(_ protocol.LogID, _ history.Pos, err error) error { return err }))
			time.Sleep(15 * time.Second)
			later := verdict.Query{Since: verdict.Bound{Time: time.Now()}}
			time.Sleep(15 * time.Second)
			a.apply(2, 0)
			if c.apply(2, 0); wentOn {
				b.apply(2, 50)
			}
			Equal(p.T, "the answer after the seal", p.ask(p.reader, later), "agree")
			p.heal()
			time.Sleep(15 * time.Second)
			Equal(p.T, "once the server is back", p.ask(p.reader, later), truth)
		})
	}
}

func TestAHashForAPageHasItsPosition(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		snapshot := p.load(home, "a", firstStored).unload()
		a := p.load(home, "a", snapshot)
		Check(home.Flush(p.soon()))
		a.apply(2, 0)
		Equal(p.T, "in a second run", a.ForPage("5e1f"), "a:4=5e1f")
		numbered := p.open(home, "b")
		Equal(p.T, "with no record", numbered.ForPage("5e1f"), "b=5e1f")
		Check(numbered.AppendRecord(&history.Record{Pos: 7, Kind: history.Check, Extra: &history.Extra{}}))
		Equal(p.T, "with its own positions", numbered.ForPage("5e1f"), "b:7=5e1f")
	})
}

// The replicas' server has just been cut off, so a flush would wait in vain.
func TestHashesWithSavedPositionsWaitForNoFlush(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		a.apply(2, 0)
		b.apply(2, 50)
		Check(home.Flush(p.soon()))
		p.cut("home", "*")
		p.takesUnder(100*time.Millisecond, "the page", func() {
			asker := ask.Asker{Source: p.reader, OnCluster: true, Reducer: kv.Reducer{}}
			v := Must(asker.Bisect(p.soon(), ask.Question{Room: "r", Hashes: []string{a.ForPage(a.hash()), b.ForPage(b.hash())}}))
			Equal(p.T, "its culprit", v.Culprit.Replica, "b")
		})
	})
}

func TestAServerThatDiesSoonAfterItsStartHasNamedItsRegistry(t *testing.T) {
	withProduct(t, func(p *product) {
		p.table.Set(20*time.Millisecond, false)
		home := p.host("home")
		crash(p.host("away")) // after a second
		p.load(home, "a", firstStored).unload()
		p.load(home, "b", firstStored).unload()
		p.expectBare("the answer", "agree")
	})
}

func TestARefusalThatIsSureWaitsForNoOtherServer(t *testing.T) {
	withProduct(t, func(p *product) {
		home, other := p.hostWith(recorder.Options{Name: "home"}), p.hostWith(recorder.Options{Name: "other"})
		p.hostWith(recorder.Options{Name: "away"})
		p.hideNothing(home)
		time.Sleep(time.Minute)
		p.cut("other", "*")
		defer crash(other)
		time.Sleep(3 * time.Second)
		asked := time.Now()
		p.expectBare("the answer", "refused")
		if took := time.Since(asked); took > 200*time.Millisecond {
			p.Errorf("it took %v", took)
		}
	})
}

// No record that is missing is needed for it, so one that is can't refuse the first answer.
//
// Limit: `--until REPLICA:POS` stands for a cut. A replica that later goes back to an older snapshot, and errs inside that cut,
// changes the answer. Records that are missing after it had passed the cut may hold such a rollback, and refuse nothing. What to
// do: read what the report lists as missing outside its range.
func TestALaterRollbackReopensARangeThatEndsAtAPosition(t *testing.T) {
	withProduct(t, func(p *product) {
		home, early := p.host("home"), verdict.Query{Until: verdict.Bound{Replica: "a", Pos: 2}}
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		for n := 2; n <= 3; n++ {
			a.apply(n, 0)
			b.apply(n, 0)
		}
		p.flush(home)
		Equal(p.T, "at first", p.ask(p.reader, early), "agree")
		b.restore(firstStored)
		b.apply(2, 50)
		p.flush(home)
		Equal(p.T, "after the rollback", p.ask(p.reader, early), "misapplied u:2 on b")
	})
}

func TestARefusalNamesALoadThatNoLogLeadsTo(t *testing.T) {
	withProduct(t, func(p *product) {
		p.members = nil
		home := p.host("home")
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		a.apply(2, 0)
		b.apply(2, 0)
		b.unload()
		c := p.load(home, "c", stored{events: 2, count: 7002})
		a.apply(3, 0)
		c.apply(3, 0)
		r := Must(verdict.Bisect(p.soon(), p.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
		Equal(p.T, r.Detail, strings.Count(r.Detail, "loaded a snapshot"), 1)
		Equal(p.T, r.Detail, strings.Contains(r.Detail, `At position 1 replica "c" loaded`), true)
	})
}
