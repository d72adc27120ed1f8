package silence_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/silence"
	"example.com/splitpoint/internal/format/source"
)

// The rules that give an answer its suspicions are tested on whole clusters, in package node.

func TestSuspicionsDemandTheWidestCallAndNameEachReplicaOnce(t *testing.T) {
	all := silence.Suspicions{
		{Place: scope.UnflushedFrom("b", 9), Refusing: source.SomeSilent, Reach: source.LastRun},
		{Place: scope.UnflushedFrom("b", 4), Refusing: silence.OnlyListed, Reach: source.Lately},
		{Place: scope.UnflushedFrom("a", 7), Refusing: silence.OnlyListed, Reach: source.Now},
		{Refusing: source.SomeSilent}, // of a replica that has no log
	}
	reach, refusing := all.Demands()
	Equal(t, "the reach", reach, source.Now)
	Equal(t, "the least that refuses", refusing, source.SomeSilent)
	for level, want := range map[source.Silence][]source.Missing{
		source.AllHeard:    nil,
		source.SomeSilent:  {all[0].Place},
		silence.OnlyListed: {all[2].Place, all[1].Place},
	} {
		Equal(t, fmt.Sprint("the places at level ", level), fmt.Sprint(all.Places(level)), fmt.Sprint(want))
	}
}
