package lineage_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/lab/script"
)

// TestTranscripts runs the files in testdata, and with -rewrite regenerates their outputs. The commands are:
//
//	grow               takes a room in the words of package script, and prints how each life began
//	lineage at=P       prints the records that led to a place
//	left key=K at=P    prints a key's value just after a place, and the record that left it
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		ctx := t.Context()
		var forest *lineage.Forest
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "grow":
				forest = script.NewRoom(d.Input).Forest(ctx)
				return lives(forest)
			case "lineage":
				return records(forest, place(t, d))
			case "left":
				var key string
				d.ScanArgs(t, "key", &key)
				return left(t, forest, key, place(t, d))
			}
			d.Fatalf(t, "unknown command %q", d.Cmd)
			return ""
		})
	})
}

func place(t *testing.T, d *datadriven.TestData) history.Place {
	var text string
	d.ScanArgs(t, "at", &text)
	replica, pos, _ := strings.Cut(text, ":")
	return history.Place{Replica: replica, Pos: history.Pos(expect.Must(strconv.Atoi(pos)))}
}

func lives(forest *lineage.Forest) (text string) {
	for _, life := range forest.Lives {
		text += fmt.Sprintf("%s-%d %s\n", script.Places(life.Place(life.FirstRecord())), life.End, start(life))
	}
	return text
}

func start(life *lineage.Life) string {
	switch from := script.Places(life.From); {
	case life.Restarts():
		return "restarts from " + from
	case life.Guessed:
		return "is guessed to continue " + from
	case life.Source != nil:
		return "continues " + from
	case life.Attached:
		return "began in a running room"
	case life.FollowsGap():
		return "follows a gap"
	case life.Start == timeline.Born:
		return "began empty"
	}
	return "has no known source"
}

func records(forest *lineage.Forest, through history.Place) string {
	var places []history.Place
	for e, err := range forest.Between(history.Place{}, through) {
		expect.Check(err)
		places = append(places, history.Place{Replica: e.Log.Replica, Pos: e.Pos})
	}
	return script.Places(places...)
}

func left(t *testing.T, forest *lineage.Forest, key string, at history.Place) string {
	value := expect.Must(forest.Left(key, at))
	switch {
	case !value.Known:
		return "unknown"
	case value.Hash == lineage.Hash(key, nil):
		return "absent"
	}
	held := lineage.After(expect.Must(forest.Entry(value.At)), key)
	expect.Equal(t, "the value's hash", value.Hash, lineage.Hash(key, held))
	return fmt.Sprintf("%s, from %s", held, script.Places(value.At))
}
