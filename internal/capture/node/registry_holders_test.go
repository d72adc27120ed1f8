package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

// killAndOvertake has a `record` that gives its own positions die, and its heir go further and close the logs.
func (p *product) killAndOvertake(isCutOff bool) {
	options := recorder.Options{Name: "record", Registry: p.table, Spool: p.TempDir(), CatchUp: func(context.Context) error { return nil }}
	applyUpTo := func(server *recorder.Recorder, last int) *recorder.Recorder {
		for _, replica := range p.members {
			for n := 1; n <= last; n++ {
				addOneAt(p.open(server, replica), history.Pos(n), n, n)
			}
		}
		return server
	}
	first := p.hostWith(options)
	if isCutOff {
		p.cut("record", "*")
		crash(applyUpTo(first, 10))
		p.heal()
	} else {
		p.flush(applyUpTo(first, 10))
		crash(first)
	}
	Check(applyUpTo(p.hostWith(options), 20).Close(p.soon()))
	time.Sleep(15 * time.Second)
	p.expectBare("while all are heard", "agree")
	p.cutOnceSettled()
	time.Sleep(15 * time.Second)
	p.expectBare("beside a silent server that never had the room", "agree")
}

func TestAKilledRunIsHeldByNoSilentServerThatHasChangedSessions(t *testing.T) {
	withProduct(t, func(p *product) {
		p.host("home")
		p.host("away")
		for _, name := range p.names()[:2] { // after which each recorder begins a new session
			p.awaitWhole()
			p.kill(name)
			p.hosts[name].fs = vfs.NewCrashableMem()
			p.start(name)
			p.awaitReady(name)
		}
		time.Sleep(15 * time.Second)
		p.killAndOvertake(false)
	})
}

func TestNorByOneThatOnlyItsRowsTellOf(t *testing.T) {
	withProduct(t, func(p *product) {
		p.host("home")
		p.cut("stranger", "*")
		Must(p.host("stranger").Log("other", "a"))
		p.killAndOvertake(false)
	})
}

func TestOpenBugNorIsOneWhoseOpeningCameOutOfASpool(t *testing.T) {
	OpenBug(t, "killed-record-costs-its-rooms-the-registry")
	withProduct(t, func(p *product) {
		p.host("home")
		p.host("away")
		p.killAndOvertake(true)
	})
}

func TestAnUnconfirmedRestartHasLostNoOpeningOfAServerThatBeganLater(t *testing.T) {
	for beganLater, want := range map[bool]string{true: "agree", false: "refused"} {
		withProduct(t, func(p *product) {
			p.awaitWhole()
			if !beganLater {
				p.host("away")
			}
			p.kill(p.names()...)
			p.start(p.names()[:2]...)
			p.awaitReady(p.names()[:2]...)
			time.Sleep(15 * time.Second)
			if beganLater {
				p.host("away")
			}
			home := p.host("home")
			for _, replica := range p.members {
				log := p.open(home, replica)
				addOne(log, 1, 1)
				Check(log.Close())
			}
			p.cutOnceSettled()
			time.Sleep(15 * time.Second)
			p.expectBare(fmt.Sprint("beside a silent server that began later: ", beganLater), want)
		})
	}
}

// Its last rows may be among the lost ones, so its note stays.
func TestOneSealTakesADeadServerWhoseGenerationHasGivenWay(t *testing.T) {
	withProduct(t, func(p *product) {
		p.table.Restart()
		home, away := p.quietHost("home"), p.quietHost("away")
		p.closeRoom(home)
		crash(away)
		p.table.FailOver()
		time.Sleep(30 * time.Second)
		Equal(p.T, "why the seal spares it", Must(p.reader.FindGone(p.soon(), protocol.MaxLag)).Spared(), nil)
		p.sealGone(p.reader)
		time.Sleep(15 * time.Second)
		p.expectBare("after one seal", "agree")
		p.says(p.reportOf(p.reader), `"away"`)
	})
}

func TestARestoreThatOnlyAnUnheardRunExplainsNamesItsPlaceAndServer(t *testing.T) {
	withProduct(t, func(p *product) {
		home, away := p.hostWith(recorder.Options{Name: "home"}), p.hostWith(recorder.Options{Name: "away"})
		a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
		p.cutOnceSettled()
		a = p.load(away, "a", a.unload())
		a.apply(2, 0)
		a.apply(3, 0)
		b.apply(2, 0)
		moved := a.unload()
		p.load(home, "a", stored{events: moved.events, count: moved.count})
		time.Sleep(15 * time.Second)
		answer := p.reportOf(p.reader)
		Equal(p.T, answer.Detail, fmt.Sprint(answer.Reason, " ", len(answer.Missing)), "unflushed 1")
		p.says(answer, `"away"`)
	})
}

// asTheLastRelease names a table by its first generation alone.
type asTheLastRelease struct {
	recorder.Registry
	name string
}

func (r asTheLastRelease) List(ctx context.Context, room string) (string, []recorder.Row, error) {
	_, rows, err := r.Registry.List(ctx, room)
	return r.name, rows, err
}

func (r asTheLastRelease) Add(ctx context.Context, row recorder.Row) (string, error) {
	_, err := r.Registry.Add(ctx, row)
	return r.name, err
}

func TestOpenBugACanaryThatEndsLeavesTheOlderFleetItsAnswers(t *testing.T) {
	OpenBug(t, "stopped-canary-silences-the-registry")
	withProduct(t, func(p *product) {
		old := asTheLastRelease{p.table, p.table.Generation()}
		p.table.Restart()
		p.closeRoom(p.hostWith(recorder.Options{Name: "home", Registry: old}))
		p.expectBare("before the canary", "agree")
		Check(p.host("canary").Close(p.soon()))
		time.Sleep(15 * time.Second)
		p.expectBare("after it", "agree")
	})
}

// The nodes see the same as in the last test.
func TestAnOlderFleetHidesNoRowThatIsLostAfterACanary(t *testing.T) {
	withProduct(t, func(p *product) {
		old := asTheLastRelease{p.table, p.table.Generation()}
		p.table.Restart()
		snapshot := p.closeRoom(p.hostWith(recorder.Options{Name: "home", Registry: old}))
		canary := p.host("canary")
		time.Sleep(5 * time.Second)
		Check(canary.Close(p.soon()))
		p.cut("away", "*")
		away := p.quietHost("away")
		p.load(away, "a", snapshot).apply(2, 0)
		p.load(away, "b", snapshot).apply(2, 50)
		p.table.FailOver()
		crash(away)
		time.Sleep(15 * time.Second)
		p.expectBare("after the failover", "refused")
	})
}
