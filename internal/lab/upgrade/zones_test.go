package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// startZones runs this release on six nodes in three zones that cfadaba has set up.
func startZones(t *testing.T) (*fleet, []string) {
	t.Parallel()
	f := &fleet{site: site{t, t.TempDir()}, old: build(t, levelTwo), now: build(t, ""), nodes: map[string]*daemon{}}
	nodes, args := []string{"a1", "a2", "b1", "b2", "c1", "c2"}, []string{"init", "--dir", "c"}
	for i, addr := range Must(launch.FreeAddrs(len(nodes))) {
		args = append(args, fmt.Sprintf("%s=%s@%s", nodes[i], addr, nodes[i][:1]))
	}
	f.run(build(t, levelZero), 0, args...)
	for _, name := range nodes {
		f.spawnNode(f.now, name)
	}
	f.awaitStatus("run `admin begin`")
	f.await(func() string { // until all listen
		if out, err := f.command(f.now, "splitpoint", "admin", "begin", "--cluster", "c/admin.json").CombinedOutput(); err != nil {
			return fmt.Sprintf("%v: %s", err, out)
		}
		return ""
	})
	for _, name := range nodes {
		f.nodes[name].awaitReady()
	}
	return f, nodes
}

// An upgraded cluster of six nodes loses two zones for a while, and then the third for good, with the recorders.
func TestNoRecorderSavesInOneZoneAlone(t *testing.T) {
	f, nodes := startZones(t)
	kill := func(names ...string) {
		for _, name := range names {
			f.nodes[name].stop(syscall.SIGKILL)
		}
	}
	f.writers = []*writer{f.startWriter(f.old, "a"), f.startWriter(f.now, "b")}
	f.awaitSaving()
	f.admin(f.now, 0, "at level 4", "upgrade")

	kill("b1", "c1") // two homes of some rooms, which then need a spare
	f.awaitSaving()
	f.startNodes(f.now, "b1")
	kill("c2")
	f.awaitSaving()

	kill("b1", "b2")
	given := map[[2]string]int{}
	f.eachLog(func(w *writer, room string) { given[[2]string{w.replica, room}], _ = w.progress(room) })
	time.Sleep(10 * time.Second) // with most nodes down, recorders turn to spares after four
	for _, w := range f.writers {
		w.stop(syscall.SIGKILL)
	}
	for _, name := range nodes[:2] {
		kill(name)
		Check(os.RemoveAll(filepath.Join(f.dir, "c", name, "data")))
	}
	f.startNodes(f.now, nodes...)
	f.awaitWhole()
	f.eachLog(func(w *writer, room string) {
		_, saved := w.progress(room)
		if last := given[[2]string{w.replica, room}]; saved > last {
			t.Errorf("one zone has acknowledged positions %d-%d of %s on %s", last+1, saved, room, w.replica)
			return
		}
		Equal(t, "the records of "+room+" on "+w.replica, len(f.cat(f.now, room, w.replica, "--until", fmt.Sprint(w.replica, ":", saved))), saved)
	})
}

func TestAnUpgradeWaitsForAZoneThatDiesAfterTheVote(t *testing.T) {
	f, nodes := startZones(t)
	Check(f.upgradeWhileGoingBack()) // the vote alone
	for _, name := range nodes[:2] {
		f.nodes[name].stop(syscall.SIGKILL)
	}
	upgrade := f.spawn(f.command(f.now, "splitpoint", "admin", "upgrade", "--cluster", "c/admin.json"))
	f.await(func() string {
		if !strings.Contains(upgrade.said(), "at level 4") {
			return "the upgrade doesn't give the level"
		}
		return ""
	})
	f.startNodes(f.now, nodes[:2]...)
	upgrade.awaitExit(0, "yet to take the level")
	Equal(t, "a record may lie in one zone alone", f.connectAdmin().Map().Unspread, false)
}

func (f *fleet) eachLog(visit func(w *writer, room string)) {
	for _, w := range f.writers {
		for _, room := range rooms {
			visit(w, room)
		}
	}
}
