package cli

import "testing"

func TestExhaustiveReplaysEventsThatAReplicaLacks(t *testing.T) {
	for _, room := range []string{
		"a: x1-10 check \n b: x1-100 \n a2: from=a:11 x11-100", // a handover
		"a: x1-10 \n b: x1-100 \n c: x1-100",
	} {
		newShell(t, newCounters(room)).expect(`bisect r --exhaustive --verbose => 0 compared 100 events, replayed 100 events`)
	}
}
