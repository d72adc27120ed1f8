package bench

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func logsOf(big BigRoom) ([][]history.Record, *sim.Truth) {
	logs, truth, err := sim.Generate(expect.Must(big.config(time.Unix(1e9, 0))))
	expect.Check(err)
	for _, log := range logs {
		for i := range log {
			log[i] = *big.product().record(&log[i])
		}
	}
	return logs, truth
}

func TestEachFeatureShowsInTheRecordsOnlyIfChosen(t *testing.T) {
	for _, feature := range Features() {
		logs, _ := logsOf(BigRoom{Name: "big", Shape: "healthy", Events: minRoomEvents, Replicas: 3, Seed: 1, With: []string{feature}})
		shown := map[string]bool{}
		for _, log := range logs[1:] { // the first has the shape's own repeat
			seen := map[history.ID]bool{}
			for _, r := range log {
				for name, shows := range map[string]bool{
					"batches":    bytes.Contains(r.Payload, []byte(`"op":"batch"`)),
					"repeats":    r.Kind == history.Event && seen[r.ID],
					"checks":     r.Kind == history.Check && len(r.Extra.Cut) == 0 && r.Pos > 2, // every log has a first, and a snapshot's has a cut
					"moves":      r.Kind == history.Restore,
					"own-hashes": r.Extra != nil && r.Extra.OwnHash != "",
					stateKeys:    slices.ContainsFunc(r.Changes, func(c history.Change) bool { return !bytes.Contains(r.Payload, []byte(c.Key)) }),
					bigValues:    slices.ContainsFunc(r.Changes, func(c history.Change) bool { return len(c.After) >= objects.SmallestValue }),
				} {
					shown[name] = shown[name] || shows
				}
				seen[r.ID] = true
			}
		}
		for _, name := range Features() {
			if shown[name] != (name == feature) {
				t.Errorf("with %s, %s shows: %v", feature, name, shown[name])
			}
		}
	}
}

func TestTruthHoldsWithFeatures(t *testing.T) {
	t.Parallel()
	for _, with := range strings.Fields(*truthFeatures) {
		for seed := range *truthSeeds {
			t.Run(fmt.Sprint(with, seed), func(t *testing.T) {
				t.Parallel()
				big := BigRoom{Name: "big", Shape: "faults", Events: *truthEvents, Replicas: 3 + int(seed%3), Seed: seed, With: strings.Split(with, ",")}
				var r reducer.Reducer = kv.Reducer{}
				if big.Reducer() != "" {
					r = Documents
				}
				logs, truth := logsOf(big)
				askAboutRanges(t, truth, logs, r, seed, 10)
			})
		}
	}
}
