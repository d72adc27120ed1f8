package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// closeRoom leaves a healthy room that is closed, and returns its snapshot.
func (p *product) closeRoom(home *recorder.Recorder) stored {
	a, b := p.load(home, "a", firstStored), p.load(home, "b", firstStored)
	a.unload()
	defer time.Sleep(15 * time.Second)
	return b.unload()
}

func TestTheNodesRememberARegistryThatNoServerIsLeftToRead(t *testing.T) {
	for _, restart := range []bool{false, true} {
		withProduct(t, func(p *product) {
			home := p.host("home")
			snapshot := p.closeRoom(home)
			Check(home.Close(p.soon()))
			if restart {
				time.Sleep(time.Hour / 2) // by when they have forgotten that server
				p.kill(p.names()...)
				p.start(p.names()...)
				p.awaitReady(p.names()...)
			}
			p.cut("away", "*")
			away := p.host("away")
			p.load(away, "a", snapshot).apply(2, 0)
			p.load(away, "b", snapshot).apply(2, 50)
			p.expectBare("at once", "refused")
			time.Sleep(15 * time.Second)
			p.says(p.reportOf(p.reader), "no server can read the registry")
			Equal(p.T, "an export", p.ask(p.exported(), verdict.Query{}), "refused")
			p.bringBack(away)
			p.expectBare("after the cut", "misapplied u:2 on b")
		})
	}
}

// It may have the row of a server that the nodes have never heard.
func TestADeadRegistryRefusesAtOnceThoughAllAreHeard(t *testing.T) {
	withProduct(t, func(p *product) {
		p.closeRoom(p.hostWith(recorder.Options{Name: "home", Registry: p.table, OnWarning: func(error) {}}))
		p.table.Set(time.Hour, false)
		p.takesUnder(2100*time.Millisecond, "the first answer", func() { p.expectBare("the first answer", "refused") })
		for range 5 {
			time.Sleep(3 * time.Second)
			p.takesUnder(200*time.Millisecond, "a later one", func() { p.expectBare("a later answer", "refused") })
		}
		p.table.Set(0, false)
		time.Sleep(5 * time.Second)
		p.expectBare("once it is back", "agree")
	})
}

func TestASealGivesARegistryUpUntilItIsUsedAgain(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		p.closeRoom(home)
		Check(home.Close(p.soon()))
		p.hostWith(recorder.Options{Name: "with none"})
		time.Sleep(15 * time.Second)
		p.expectBare("once it is turned off", "refused")
		p.sealGone(p.reader)
		time.Sleep(15 * time.Second)
		p.expectBare("after the seal", "agree")
		Check(p.host("next").Close(p.soon()))
		p.expectBare("after another server has come and gone", "refused")
	})
}

// A failover may have lost the row of a server that no node has heard, so it takes a seal to give the old generation up.
func TestRunningServersTakeUpANewGeneration(t *testing.T) {
	withProduct(t, func(p *product) {
		home, away := p.quietHost("home"), p.quietHost("away")
		snapshot := p.closeRoom(home)
		p.table.Recreate()
		time.Sleep(30 * time.Second)
		p.expectBare("after the failover", "refused")
		p.sealGone(p.reader)
		p.cutOnceSettled()
		time.Sleep(15 * time.Second)
		p.expectBare("beside a silent server, which holds nothing", "agree")
		p.load(away, "a", snapshot).apply(2, 0)
		p.load(away, "b", snapshot).apply(2, 50)
		p.expectBare("once it has loaded the room by its rows", "refused")
		p.bringBack(away)
		p.expectBare("after the cut", "misapplied u:2 on b")
	})
}

func (p *product) quietHost(name string) *recorder.Recorder {
	return p.hostWith(recorder.Options{Name: name, Registry: p.table, OnWarning: func(error) {}})
}

func TestADeadServerBearsOnNoOtherRoomAfterManyCleanRestarts(t *testing.T) {
	withProduct(t, func(p *product) {
		home, away := p.quietHost("home"), p.quietHost("away")
		p.closeRoom(home)
		p.cutOnceSettled()
		crash(away)
		for range 100 {
			p.table.Restart()
		}
		time.Sleep(30 * time.Second)
		p.expectBare("afterwards", "agree")
	})
}

func TestAGenerationThatIsContinuedNeedsNoSeal(t *testing.T) {
	for hides, want := range map[bool]string{false: "agree", true: "refused"} {
		withProduct(t, func(p *product) {
			home, away := p.quietHost("home"), p.quietHost("away")
			snapshot := p.closeRoom(home)
			if p.cutOnceSettled(); hides {
				p.load(away, "b", snapshot).apply(2, 50)
			}
			p.table.Restart()
			time.Sleep(15 * time.Second)
			p.expectBare("beside a silent server of the old generation", want)
			p.bringBack(away)
			time.Sleep(15 * time.Second)
			Equal(p.T, "those that are waited for", len(Must(p.reader.Absent(p.soon(), protocol.MaxLag))), 0)
			lists := p.table.Lists.Load()
			p.bare()
			Equal(p.T, "a question reads the registry once at most", p.table.Lists.Load()-lists <= 1, true)
		})
	}
}

// loseARowToACopy has a server that no node has heard go wrong, and then puts back a copy of the database from its last shutdown.
func (p *product) loseARowToACopy(isReadMeanwhile bool) {
	home := p.quietHost("home")
	snapshot := p.closeRoom(home)
	putBack := p.table.Restart()
	if isReadMeanwhile {
		time.Sleep(15 * time.Second)
	}
	Check(home.Close(p.soon()))
	p.cut("away", "*")
	away := p.quietHost("away")
	p.load(away, "a", snapshot).apply(2, 0)
	p.load(away, "b", snapshot).apply(2, 50)
	putBack()
	p.host("next")
	time.Sleep(15 * time.Second)
	p.expectBare("on the copy", "refused")
	p.bringBack(away)
	time.Sleep(15 * time.Second)
	p.sealGone(p.reader)
	p.expectBare("after the cut", "misapplied u:2 on b")
}

func TestTheNodesRememberAGenerationThatACopyLacks(t *testing.T) {
	withProduct(t, func(p *product) { p.loseARowToACopy(true) })
}

func TestOpenBugAndOneThatTheyNeverHeardOf(t *testing.T) {
	OpenBug(t, "registry-on-files-that-are-put-back-keeps-its-generation")
	withProduct(t, func(p *product) { p.loseARowToACopy(false) })
}

// tenant starts a server whose credential has a prefix.
func (p *product) tenant(prefix cluster.Prefix) *recorder.Recorder {
	config := Must(p.admin.Authority.IssueLimited("tenant", cluster.RoleRecorder, cluster.Limits{Prefix: prefix}, p.admin.Map))
	options := recorder.Options{Registry: p.table, Spool: p.TempDir(), OnError: func(error) {}}
	return Must(hook.Open(uplink.Cluster(config, p.dialer("tenant")), options))
}

func TestATenantsRegistryBearsOnlyOnItsOwnRooms(t *testing.T) {
	for prefix, want := range map[cluster.Prefix]string{"r": "refused", "other/": "agree"} {
		withProduct(t, func(p *product) {
			tenant := p.tenant(prefix)
			p.closeRoom(p.hostWith(recorder.Options{Name: "home"}))
			p.expectBare("while it can be read", "agree")
			Check(tenant.Close(p.soon()))
			time.Sleep(15 * time.Second)
			p.expectBare(fmt.Sprint("with no server left of ", prefix), want)
		})
	}
}

// Once a server is sealed its rows may be deleted, so by then the nodes must have their runs.
func TestAServerIsNotSealedBeforeItsRowsAreRead(t *testing.T) {
	for _, isGivenUp := range []bool{false, true} {
		withProduct(t, func(p *product) {
			home, away := p.host("home"), p.host("away")
			snapshot := p.closeRoom(home)
			Check(home.Close(p.soon()))
			p.cut("away", "*")
			p.load(away, "b", snapshot).apply(2, 50)
			crash(away)
			time.Sleep(15 * time.Second)
			Equal(p.T, "the seal says that it spares a server", Must(p.reader.FindGone(p.soon(), protocol.MaxLag)).Spared() != nil, true)
			p.sealGone(p.reader)
			p.expectBare("after a seal that has spared it", "refused")
			if !isGivenUp {
				p.host("next")
				time.Sleep(15 * time.Second)
			}
			p.sealGone(p.reader)
			Equal(p.T, "those that are waited for", len(Must(p.reader.Absent(p.soon(), 0))), 0)
			_, rows, err := p.table.List(p.soon(), "")
			Check(err)
			Check(p.table.Remove(p.soon(), rows))
			p.host("later")
			time.Sleep(15 * time.Second)
			if answer := p.reportOf(p.reader); isGivenUp {
				p.says(answer, `"away"`)
			} else {
				Equal(p.T, answer.Detail, fmt.Sprint(answer.Outcome, " ", answer.Reason), "refused gap")
			}
		})
	}
}

func TestARegistryThatIsGivenUpLeavesASkipInDoubtOnlyWhereNoOtherIsRead(t *testing.T) {
	for how, want := range map[string]string{"for a new generation": "skipped u:2 on b", "by another tenant": "skipped u:2 on b", "for good": "refused"} {
		withProduct(t, func(p *product) {
			tenant := p.tenant("other/")
			defer crash(tenant)
			options := recorder.Options{Name: "home", Registry: p.table, OnWarning: func(error) {}}
			if how == "by another tenant" {
				options.Registry = nil
			}
			home := p.hostWith(options)
			twinPasts["a brief skip"].play(p, home, nil, func(func()) {})
			time.Sleep(15 * time.Second)
			switch how {
			case "for a new generation":
				p.table.Recreate()
			case "by another tenant":
				Check(tenant.Close(p.soon()))
			default:
				p.table.Set(0, true)
			}
			time.Sleep(30 * time.Second)
			p.sealGone(p.reader)
			time.Sleep(15 * time.Second)
			p.expectBare("once it is given up "+how, want)
		})
	}
}

func TestATenantsRegistryLeavesNoRoomUnlistedOutsideItsPrefix(t *testing.T) {
	withProduct(t, func(p *product) {
		tenant := p.tenant("a/")
		time.Sleep(5 * time.Second)
		Check(tenant.Close(p.soon()))
		time.Sleep(15 * time.Second)
		for prefix, want := range map[string]bool{"": true, "a/": true, "a/b": true, "b/": false} {
			_, unlisted, err := p.reader.TakeCensus(p.soon(), prefix, time.Now())
			Check(err)
			Equal(p.T, fmt.Sprintf("rooms may be unlisted under %q", prefix), unlisted != nil, want)
		}
	})
}
