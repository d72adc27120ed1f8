package upgrade

import (
	"syscall"
	"testing"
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

// The new nodes open every section. The old ones go on lodging, and the old recorder on sending bundles.
func TestAClusterThatUsesBundlesUpgrades(t *testing.T) {
	f := startFleetOf(t, levelTwo, nil)
	f.admin(f.old, 0, "", "set", "--bundles")
	for _, name := range []string{"n1", "n2", "n3"} {
		f.awaitSaving()
		f.restart(name, syscall.SIGKILL, f.now)
		f.askBoth()
	}
	f.admin(f.now, 0, "at level 4", "upgrade")
	f.awaitSaving()
	f.readBack()
}
