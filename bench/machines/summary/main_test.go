package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/internal/lab/sampler"
)

func file(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }

func jsonFile(value any) *fstest.MapFile { return &fstest.MapFile{Data: Must(json.Marshal(value))} }

func second(n int) time.Time { return time.Unix(1e9+int64(n), 0) }

// shard sends 250,000 records a second for 8 s, of which 2% wait 90 ms, and drains for some more. Its page comes late in the day.
func shard(drain int) *day.Shard {
	s := &day.Shard{Options: day.ShardOptions{Options: day.Options{Surge: 1}, Shards: 2, Begin: second(0)}}
	s.Options.Duration = 8 * time.Second
	s.Course.Stages = []bench.Stage{{Name: bench.DrainStage, From: second(8), To: second(8 + drain)}}
	for i := range 8 {
		s.Course.Acks = append(s.Course.Acks, bench.AckSecond{From: second(i), Waits: map[int64]int64{10: 245_000, 90: 5000}})
	}
	s.Outcomes = []fleet.Outcome{{Form: "bare", Grade: fleet.Right, Asked: second(6), Took: time.Duration(drain) * 40 * time.Millisecond}}
	return s
}

// soundRun has a node that takes two cores of its machine's four until it stops at 6 s, and two senders.
func soundRun() fstest.MapFS {
	machine := sampler.Sample{Of: sampler.Machine, From: second(0), To: second(8), Rates: map[string]float64{"cpu/user": 3, "cpu/idle": 1, "ours/node": 2}}
	node := sampler.Sample{Of: "node-0", From: second(0), To: second(6), Rates: map[string]float64{sampler.ProcessCPU: 2}}
	run := fstest.MapFS{
		"0/timeline.jsonl": file(string(jsonFile(machine).Data) + "\n" + string(jsonFile(node).Data)),
		"0/events.txt":     file("1000000004.0 node down\n"),
		"1/shard.json":     jsonFile(shard(3)),
		"2/shard.json":     jsonFile(shard(1)),
	}
	for i, role := range []string{"node", "sender", "sender"} {
		run[fmt.Sprint(i, "/machine.json")] = file(fmt.Sprintf(`{"Of": 3, "Index": %d, "Role": %q}`, i, role))
		run[fmt.Sprint(i, "/offer.exit")] = file("0\n")
	}
	return run
}

func TestAllMachinesFiguresAreCutIntoPhases(t *testing.T) {
	var out strings.Builder
	Check(summarize(soundRun(), &out))
	for _, want := range []string{
		"max in ms calm storm node down seconds 2 2 4 ",
		"acknowledgements 10 / 90 / 90 10 / 90 / 90 10 / 90 / 90 pages - - 40 / 120 / 120 ",
		"µs a record, with all its copies 4.0 4.0 2.0 ",
		"splitpoint's node 50.0 50.0 50.0 the busiest machine 75 ",
		"drain 1.0 3.0 3.0 0 0 sender 1 ",
	} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("want %q in\n%s", want, &out)
		}
	}
}

func TestARunFailsUnlessEveryMachineEndedWell(t *testing.T) {
	wrong := shard(1)
	wrong.Outcomes[0].Grade = fleet.Wrong
	for want, spoil := range map[string]func(fstest.MapFS){
		"2 has not ended":       func(run fstest.MapFS) { delete(run, "2/offer.exit") },
		"results of 2 machines": func(run fstest.MapFS) { delete(run, "0/machine.json") },
		"results of 1 shards":   func(run fstest.MapFS) { run["2/shard.json"] = file("") },
		"were wrong":            func(run fstest.MapFS) { run["2/shard.json"] = jsonFile(wrong) },
		"2: logs have gaps": func(run fstest.MapFS) {
			run["2/offer.exit"], run["2/offer.log"] = file("2\n"), file("1 s\nlogs have gaps\n")
		},
	} {
		run := soundRun()
		spoil(run)
		if err := summarize(run, new(strings.Builder)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
