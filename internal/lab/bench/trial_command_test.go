package bench_test

import "testing"

func TestPacksMadeAheadAreSavedThroughAFault(t *testing.T) {
	for _, fault := range []string{"kill", "pause", "restart"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			runBench(t, []string{"load", "--ahead", "1s", "--fault", fault, "--fault-at", "100ms"}, "all as sent", "no split")
		})
	}
}

func TestRecordersSaveTheFleetsValuesAsSent(t *testing.T) {
	runBench(t, []string{"load", "--payloads", "json", "--json"}, "all as sent", `"BytesAtRest":`)
}
