package judge_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/script"
)

// TestTranscripts runs the files in testdata, and with -rewrite regenerates their outputs.
//
// The command "judge" takes a room in the words of package script, and prints the splits in its whole logs.
// The judge must find the same when it is given one match at a time.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			expect.Equal(t, d.Pos+": the command", d.Cmd, "judge")
			room := script.NewRoom(d.Input)
			whole := splits(t, room, pass.Options{Oracle: true, Pace: pass.DefaultPace})
			for _, pace := range []uint64{1, 2, pass.DefaultPace} {
				if got := splits(t, room, pass.Options{Pace: pace}); got != whole {
					d.Fatalf(t, "whole logs give\n%sbut rounds of %d give\n%s", whole, pace, got)
				}
			}
			return whole
		})
	})
}

// splits has a pass turn a room's records into the judge's steps.
func splits(t *testing.T, room *script.Room, options pass.Options) string {
	forest := room.Forest(t.Context())
	options.Origins, options.Replayer = room.Origins, replay.New(script.Calculator)
	options.Hints, options.Patience = new(pass.Hints), pass.DefaultPace
	options.Forest = func() (*lineage.Forest, error) { return forest, nil }
	p := pass.New(pass.NewState(room.Origins), options)
	expect.Check(p.Bind(forest))
	for more := true; more; {
		more = expect.Must(p.Round(0))
	}
	expect.Must(p.Finish())
	return script.Incidents(p.Closed)
}
