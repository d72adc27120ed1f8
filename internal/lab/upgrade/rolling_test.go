package upgrade

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
)

var plantedVerdict = fmt.Sprint("split b misapplied u:", plantedAt)

func TestRollingUpgrade(t *testing.T) { rollWithEverything(t, levelZero) }

func TestRollingUpgradeFromLevelThree(t *testing.T) { rollWithEverything(t, levelThree) }

// rollWithEverything has spools, sweepers, steps back and faults too.
func rollWithEverything(t *testing.T, founder string) {
	f := startFleetOf(t, founder, func(f *fleet) {
		f.fillSpool(build(t, founder), "old-spool").kill()
		server := f.fillSpool(f.now, "new-spool")
		f.awaitSpoolFile("new-spool") // an older recorder can miss a spool that has none, while other recorders start on the machine
		server.kill()
	})
	stranger := f.start(f.old, "stranger")
	stranger.do("count elsewhere a 1 5", "flush 120")
	sweeper := f.startSweeper(f.old)
	f.awaitListed(f.old, foundersRoom)

	if founder == levelZero {
		f.admin(f.now, 2, "admin upgrade", "issue", "x.json", "--role", "reader", "--prefix", "acme/")
	}
	f.rollNodes()
	for _, r := range []release{f.now, f.old, f.now} {
		sweeper.stop(syscall.SIGTERM)
		sweeper = f.startSweeper(r)
		f.awaitListed(r, foundersRoom)
	}
	f.awaitStatus(fmt.Sprintf("level %d, and every node is ready", f.level))
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.awaitStatus("the cluster is at level 4\nrecorders of an older release: 2\n")
	f.askBoth()
	f.admin(f.old, 2, "older than the cluster", "set", "--retention", "10d")
	f.tryToGoBack("n3")

	f.continueSpool(f.now, "old-spool")
	f.continueSpool(f.old, "new-spool")
	f.awaitListed(f.now, foundersRoom)

	// A page, while a node is dead and a server that never had the room is frozen.
	f.nodes["n2"].stop(syscall.SIGKILL)
	Check(stranger.cmd.Process.Signal(syscall.SIGSTOP))
	f.awaitStatus("open logs whose recorders are silent: 1.")
	f.awaitSaving()
	for _, room := range []string{planted, foundersRoom} {
		hash := func(replica string) string { return f.cat(f.now, room, replica, "--until", replica+":20")[19].Hash }
		Equal(t, room, f.verdict(f.now, room), plantedVerdict)
		Equal(t, room+", by two hashes", f.verdict(f.now, room, "--hash", "a="+hash("a"), "--hash", "b="+hash("b")), plantedVerdict)
	}
	f.admin(f.now, 0, "at level 4", "upgrade")

	Check(stranger.cmd.Process.Signal(syscall.SIGCONT))
	stranger.do("count elsewhere a 6 10", "stop 120")
	f.awaitStatus("recorders of an older release: 1\n")
	f.readBack()
}

// rollNodes brings every node to the new program, with a step back and kills.
func (f *fleet) rollNodes() {
	f.askBoth()
	f.restart("n1", syscall.SIGTERM, f.now)
	f.askBoth()
	f.admin(f.now, 0, "192h", "set", "--retention", "8d")
	f.restart("n1", syscall.SIGKILL, f.old) // which has to replay the new program's log
	f.askBoth()
	f.restart("n1", syscall.SIGKILL, f.now)
	f.restart("n2", syscall.SIGTERM, f.now)
	f.askBoth()
	f.awaitStatus(fmt.Sprintf("level %d; nodes that are ready for `admin upgrade`: 2 of 3", f.level))
	f.admin(f.now, 2, "node n3 is still running an older release", "upgrade")
	f.nodes["n3"].stop(syscall.SIGTERM)
	f.admin(f.now, 2, "node n3 is unreachable", "upgrade")
	f.startNodes(f.now, "n3")
	f.awaitWhole()
	f.admin(f.old, 0, "216h", "set", "--retention", "9d")
	f.restart("n2", syscall.SIGTERM, f.old) // which has to read the new program's blocks and index
	f.run(f.old, 0, "verify")
	f.restart("n2", syscall.SIGTERM, f.now)
}

// tryToGoBack runs the old program on a node of an upgraded cluster, with less and less in its folder to stop it.
func (f *fleet) tryToGoBack(name string) {
	f.nodes[name].stop(syscall.SIGKILL)
	Check(shell(f.dir, `rm c/$1/vote.json`, name))
	f.spawnNode(f.old, name).awaitExit(2, "its index has version [7]")
	f.startNodes(f.now, name)
	f.awaitWhole()

	f.nodes[name].stop(syscall.SIGTERM)
	Check(shell(f.dir, `rm -r c/$1/vote.json c/$1/data*`, name))
	emptied := f.spawnNode(f.old, name)
	f.awaitStatus("node " + name + " is unreachable: it runs an older release")
	f.awaitSaving()
	f.askBoth()
	emptied.stop(syscall.SIGTERM)
	Equal(f.T, "the old node got ready", emptied.isReady(), false)
	f.startNodes(f.now, name)
	f.awaitWhole()
}

// askBoth puts a healthy room and a split one to the old debugger and the new.
func (f *fleet) askBoth() {
	f.Helper()
	for name, r := range map[string]release{"old": f.old, "new": f.now} {
		Equal(f.T, "the "+name+" verdicts", []string{f.verdict(r, "busy"), f.verdict(r, planted)}, []string{"agree", plantedVerdict})
	}
}

func (f *fleet) recordWhole(r release, room string) {
	var lines strings.Builder
	for pos := 1; pos <= 30; pos++ {
		lines.WriteString(eventLine(room, "a", pos) + eventLine(room, "b", pos))
	}
	cmd := f.command(r, "splitpoint", "record", "--complete")
	cmd.Stdin = strings.NewReader(lines.String())
	f.spawn(cmd).awaitExit(0, "")
}

// fillSpool is for when no node is up. The spool's folder is named for its room.
func (f *fleet) fillSpool(r release, room string) *server {
	started := f.start(r, room)
	started.do("count " + room + " a 1 20")
	return started
}

// awaitSpoolFile waits only where a recorder has taken over a second to make its file, and has begun without.
func (f *fleet) awaitSpoolFile(folder string) {
	f.Helper()
	f.await(func() string {
		if len(Must(filepath.Glob(filepath.Join(f.dir, folder, "*.spool")))) == 0 {
			return folder + " has no spool file"
		}
		return ""
	})
}

func (f *fleet) continueSpool(r release, room string) {
	f.Helper()
	f.start(r, room).do("count "+room+" a 21 30", "stop 120")
	Equal(f.T, "the records of "+room, len(f.cat(f.now, room, "a", "--until", "a:30")), 30)
}

func (f *fleet) startSweeper(r release) *daemon {
	sweeper := f.spawn(f.command(r, "splitpoint", "sweeper", "--cluster", "c/sweeper.json"))
	sweeper.awaitReady()
	return sweeper
}

func (f *fleet) awaitListed(r release, room string) {
	f.Helper()
	f.await(func() string {
		out, _ := f.command(r, "splitpoint", "splits").CombinedOutput() // it exits 1 if there are any
		if !strings.Contains(string(out), room) {
			return fmt.Sprintf("%s isn't listed:\n%s", room, out)
		}
		return ""
	})
}

func startRolledFleet(t *testing.T) *fleet {
	f := startFleet(t, nil)
	for _, name := range []string{"n1", "n2", "n3"} {
		f.restart(name, syscall.SIGTERM, f.now)
	}
	return f
}

// upgradeWhileGoingBack is `admin upgrade` with nodes that return to the old program between its check and its vote.
func (f *fleet) upgradeWhileGoingBack(names ...string) error {
	_, err := membership.Change(f.Context(), f.connectAdmin().Wire(), func(next *cluster.Map) error {
		for _, name := range names {
			f.restart(name, syscall.SIGTERM, f.old)
		}
		next.Level = cluster.TopLevel
		return nil
	})
	return err
}

func TestANodeThatGoesBackBeforeTheVoteCountsAsDown(t *testing.T) {
	f := startRolledFleet(t)
	Check(f.upgradeWhileGoingBack("n1"))
	f.awaitStatus("node n1 is unreachable: it runs an older release")
	f.admin(f.now, 0, "yet to take the level: node n1", "upgrade")
	f.awaitSaving()
	f.askBoth()
	f.restart("n1", syscall.SIGKILL, f.now)
	f.nodes["n2"].stop(syscall.SIGKILL)
	f.readBack()
}

func TestMostNodesThatGoBackBeforeTheVoteStopTheUpgrade(t *testing.T) {
	f := startRolledFleet(t)
	Equal(t, "it lacks a majority", errors.Is(f.upgradeWhileGoingBack("n1", "n2"), membership.ErrNoMajority), true)
	f.awaitStatus("the cluster is at level 0")
	f.awaitWhole()
	f.restart("n1", syscall.SIGTERM, f.now)
	f.restart("n2", syscall.SIGTERM, f.now)
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.awaitSaving()
	f.readBack()
}

// The admin may have signed the map. An old one that completed it would sign another of the same version, with its own level.
func TestOnlyThisReleaseFinishesAnInterruptedUpgrade(t *testing.T) {
	f := startRolledFleet(t)
	admin, killed := f.connectAdmin().Wire(), errors.New("killed before any node had the map")
	admin.View().Persist(func(*cluster.Map) error { return killed })
	_, err := membership.Admin{Nodes: admin}.Upgrade(t.Context())
	Equal(t, "the upgrade", err, killed)
	f.awaitStatus("the cluster is at level 0")

	f.admin(f.old, 2, "format 5", "set", "--retention", "9d")
	f.awaitSaving()
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.restart("n1", syscall.SIGKILL, f.now)
	f.readBack()
}

func TestTheFirstNodeIsUpgradedBesideADeadOne(t *testing.T) {
	f := startFleet(t, nil)
	f.awaitWhole()
	f.nodes["n3"].stop(syscall.SIGKILL)
	f.nodes["n1"].stop(syscall.SIGTERM)
	f.startNodes(f.now, "n1")
	f.awaitSaving()
}
