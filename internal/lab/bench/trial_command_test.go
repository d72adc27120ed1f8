package bench_test

import (
	"strings"
	"testing"
)

func TestPacksMadeAheadAreSavedThroughAFault(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "pause", "restart"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			runBench(t, []string{"load", "--ahead", "1s", "--fault", fault, "--fault-at", "100ms"}, "all as sent", "no split")
		})
	}
}

func TestRecordersSaveTheFleetsValuesAsSent(t *testing.T) {
	t.Parallel()
	runBench(t, []string{"load", "--payloads", "json", "--json"}, "all as sent", `"BytesAtRest":`)
}

func TestARoomLargerThanOneReadIsReadBack(t *testing.T) {
	output := program(t, "bench", "load", "--payloads", "json", "--rooms", "1", "--senders", "4", "--rate", "4000", "--ahead", "1s",
		"--warm-up", "0s", "--duration", "3s", "--sweepers", "0", "--dir", t.TempDir())
	if !strings.Contains(output, "all as sent") {
		t.Error(output)
	}
}
