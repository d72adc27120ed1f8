package main

import (
	"fmt"
	"strings"
	"testing"
	"testing/fstest"
)

func file(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }

// soundRun has a node that takes two cores of its machine's three, and two shards of 250,000 records a second.
func soundRun() fstest.MapFS {
	const load = `{"Elapsed": 2000000000, "Records": 500000}`
	run := fstest.MapFS{
		"0/first-half.json": file(`{"Elapsed": 1000000000, "MachineCPU": 3000000000, "Used": {"Nodes": {"Processes": 1, "CPU": 2000000000}}}`),
		"1/load.json":       file(load),
		"1/splits.json":     file(`{"splits": [{"room": "fleet-a"}]}`),
		"2/load.json":       file(load),
	}
	for i := range 3 {
		run[fmt.Sprint(i, "/machine.json")], run[fmt.Sprint(i, "/offer.exit")] = file(`{"Of": 3}`), file("0\n")
	}
	return run
}

func TestARecordCostsTheNodesCPUOverAllShardsRate(t *testing.T) {
	var out strings.Builder
	if err := summarize(soundRun(), &out); err != nil || !strings.Contains(out.String(), "4.0 / 6.0") {
		t.Errorf("%v\n%s", err, &out)
	}
}

func TestARunFailsUnlessEveryMachineEndedWell(t *testing.T) {
	for want, spoil := range map[string]func(fstest.MapFS){
		"after the measuring":   func(run fstest.MapFS) { run["2/load.json"] = file(`{"Began": "2027-01-01T00:00:00Z"}`) },
		"2 has not ended":       func(run fstest.MapFS) { delete(run, "2/offer.exit") },
		"results of 2 machines": func(run fstest.MapFS) { delete(run, "2/machine.json") },
		"2: logs have gaps": func(run fstest.MapFS) {
			run["2/offer.exit"], run["2/offer.log"] = file("2\n"), file("1 s\nlogs have gaps\n")
		},
		`in the healthy room "r"`: func(run fstest.MapFS) { run["1/splits.json"] = file(`{"splits": [{"room": "r"}]}`) },
	} {
		run := soundRun()
		spoil(run)
		if err := summarize(run, new(strings.Builder)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
