package upgrade

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

const levelZero, levelOne, levelTwo, levelThree = "cfadaba", "eaa506e6", "98968dba", "b9afdfe7"

// releases has the one that began each level.
var releases = []string{levelZero, levelOne, levelTwo, levelThree}

func TestRollingUpgradeFromLevelOne(t *testing.T) { rollFrom(t, levelOne) }

func TestRollingUpgradeFromLevelTwo(t *testing.T) { rollFrom(t, levelTwo) }

func rollFrom(t *testing.T, commit string) {
	f := startFleetOf(t, commit, nil)
	f.restart("n1", syscall.SIGTERM, f.now)
	f.askBoth()
	f.admin(f.now, 0, "192h", "set", "--retention", "8d")
	f.restart("n1", syscall.SIGKILL, f.old)
	f.run(f.old, 0, "verify")
	for _, name := range []string{"n1", "n2", "n3"} {
		f.restart(name, syscall.SIGTERM, f.now)
	}
	f.admin(f.old, 0, "216h", "set", "--retention", "9d")
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.admin(f.old, 2, "older than the cluster", "set", "--retention", "10d")
	f.nodes["n2"].stop(syscall.SIGKILL)
	f.awaitSaving()
	f.askBoth()
	f.readBack()
}

func TestAnUpgradeBeginsBesideADeadNode(t *testing.T) {
	f := startFleetOf(t, levelOne, nil)
	f.nodes["n3"].stop(syscall.SIGKILL)
	for _, name := range []string{"n1", "n2"} {
		f.awaitSaving()
		f.nodes[name].stop(syscall.SIGTERM)
		f.startNodes(f.now, name)
	}
	f.awaitSaving()
	f.askBoth()
	f.readBack()
}

// The old recorder has a file whose map still has bundles when it starts again.
func TestAClusterThatUsesBundlesUpgradesOnceThoseAreOff(t *testing.T) {
	f := startFleetOf(t, levelTwo, nil)
	f.admin(f.old, 0, "", "set", "--bundles")
	f.awaitSaving()
	f.admin(f.old, 0, "", "issue", "bundling.json", "--role", "recorder")
	f.admin(f.old, 0, "", "set", "--bundles=false")
	for _, name := range []string{"n1", "n2", "n3"} {
		f.restart(name, syscall.SIGKILL, f.now)
	}
	f.askBoth()
	f.record(f.old, 0, []string{eventLine("late", "a", 1)}, "--cluster", "bundling.json")
	Equal(t, "what it recorded", len(f.cat(f.now, "late", "a")), 1)
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.awaitSaving()
	f.readBack()
}

// The nodes are killed with bundles in their logs, which only one of them may have opened.
func TestAClusterThatKeepsItsBundlesUpgradesWithAllStopped(t *testing.T) {
	f := startFleetOf(t, levelTwo, nil)
	f.admin(f.old, 0, "", "set", "--bundles")
	f.awaitSaving()
	f.awaitSaving()
	nodes, old := []string{"n1", "n2", "n3"}, f.writers[0]
	for _, name := range nodes {
		f.nodes[name].stop(syscall.SIGKILL)
	}
	f.startNodes(f.now, nodes[:2]...)
	f.await(func() string {
		if !strings.Contains(old.said(), "no longer serve: upgrade it") {
			return "the recorder isn't told"
		}
		return ""
	})
	old.stop(syscall.SIGKILL)
	for _, room := range rooms {
		_, saved := old.progress(room)
		Equal(t, "the records of "+room, len(f.cat(f.now, room, "a", "--until", fmt.Sprint("a:", saved))), saved)
	}
}
