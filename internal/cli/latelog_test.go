package cli

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestALateLogWhoseFirstEventHasNoParentsIsNotTakenForWhole(t *testing.T) {
	for _, peer := range []string{"a: w1 y1 z1 y2", "a: w1_ y1_ z1 y2"} {
		s := newShell(t, newCounters(peer+" \n b: w1_ y1_ z1 y2"))
		_, replayed := s.run("replay r b")
		_, recorded := s.run("cat r b")
		Equal(t, "the hashes", printedHash.FindAllString(replayed, -1), printedHash.FindAllString(recorded, -1))
		s.expect(`state r b => 3 began in a running room`)
	}
}

func TestALogThatSkippedAFirstEventStillGivesItsState(t *testing.T) {
	s := newShell(t, newCounters("a: z1 y1 y2 \n b: z1 y2"))
	s.expect(`state r b => 0`)
}
