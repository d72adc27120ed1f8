package marks

import (
	"os"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// released has the version of the marks that each release writes.
var released = map[string]int{"v0.5": 14, "v0.6": 14}

// Marks, and a sweeper's place in the feeds, hold the outcomes of most rules in debug. A change to one may show in a room
// in thousands, which no sample of rooms would catch. So no release uses those of the one before, whatever it has changed.
func TestEachReleaseHasAVersionOfItsOwn(t *testing.T) {
	releases := regexp.MustCompile(`(?m)^## (v\d\S*|Unreleased)`).FindAllSubmatch(Must(os.ReadFile("../../../CHANGELOG.md")), 2)
	previous := string(releases[1][1])
	if version, isKnown := released[previous]; !isKnown {
		t.Errorf("add the version that %s writes to the table", previous)
	} else if Version <= version {
		t.Errorf("%s writes version %d too: raise formatVersion, or what its sweepers found and overlooked outlives the upgrade", previous, version)
	}
}
