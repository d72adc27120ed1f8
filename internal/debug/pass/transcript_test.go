package pass_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/script"
	"example.com/splitpoint/reducer"
)

// TestTranscripts runs the files in testdata, and with -rewrite regenerates their outputs. The commands are:
//
//	start      takes a room in the words of package script, and binds a new pass to it.
//	           Its options are pace=N, patience=N, growing and replay-twins.
//	grow       takes more of the room, and binds the pass again
//	round      does a round, and prints where the pass stands
//	run        does rounds until there is no more to read, and prints the same
//	reload     goes on with a new pass, from the stored form of the state
//	restart    puts the pass before any record
//	hints      prints what wrong guesses have shown
//	evidence   prints the suspects and the exam
//	finish     ends the lanes, and prints the splits
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		ctx := t.Context()
		var s *session
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "start":
				options := pass.Options{Pace: pass.DefaultPace, Patience: pass.DefaultPace, Growing: d.HasArg("growing"), ReplayTwins: d.HasArg("replay-twins")}
				d.MaybeScanArgs(t, "pace", &options.Pace)
				d.MaybeScanArgs(t, "patience", &options.Patience)
				s = newSession(script.NewRoom(d.Input), script.Calculator, options)
				return s.bind(ctx)
			case "grow":
				s.room.Play(d.Input)
				return s.bind(ctx)
			case "round":
				_, err := s.Round(0)
				return s.standing(err)
			case "run":
				return s.standing(s.run())
			case "reload":
				var stored pass.Stored
				expect.Check(cbor.Unmarshal(expect.Must(cbor.Marshal(s.Store())), &stored))
				s.Pass = pass.New(expect.Must(stored.Load(s.room.Origins)), s.options)
				return s.bind(ctx)
			case "restart":
				s.Restart()
				return s.bind(ctx)
			case "hints":
				return s.hints()
			case "evidence":
				return s.evidence()
			case "finish":
				expect.Must(s.Finish())
				return script.Incidents(s.Closed)
			}
			d.Fatalf(t, "unknown command %q", d.Cmd)
			return ""
		})
	})
}

// session is a pass over a room, and the evidence that it has given.
type session struct {
	*pass.Pass
	options  pass.Options
	room     *script.Room
	forest   *lineage.Forest
	exam     replay.Exam
	suspects []history.Place // as they came
}

func newSession(room *script.Room, r reducer.Reducer, options pass.Options) *session {
	s := &session{room: room}
	options.Origins, options.Replayer, options.Hints = room.Origins, replay.New(r), new(pass.Hints)
	options.Forest = func() (*lineage.Forest, error) { return s.forest, nil }
	options.Evidence = &pass.Evidence{Reducer: r, Exam: &s.exam, Suspect: func(at history.Place) { s.suspects = append(s.suspects, at) }}
	s.Pass, s.options = pass.New(pass.NewState(room.Origins), options), options
	return s
}

func (s *session) bind(ctx context.Context) string {
	s.forest = s.room.Forest(ctx)
	if err := s.Bind(s.forest); err != nil {
		return err.Error()
	}
	return "ok"
}

func (s *session) run() (err error) {
	for more := true; more && err == nil; {
		more, err = s.Round(0)
	}
	return err
}

func (s *session) standing(err error) string {
	if err != nil {
		return err.Error()
	}
	waiting := "nothing waits"
	if s.Pending() > 0 {
		waiting = fmt.Sprintf("%d waiting, from %s", s.Pending(), script.Places(s.Oldest()...))
	}
	return fmt.Sprintf("lanes at %s; %s; %d examined, %d replayed", script.Places(s.Lanes()...), waiting, s.Examined, s.Replays())
}

func (s *session) hints() string {
	var lines []string
	h := s.Hints()
	for name, dots := range map[string]map[history.Dot]bool{"late": h.Late, "tying": h.Tying, "recorded": h.Recorded} {
		for dot := range dots {
			lines = append(lines, fmt.Sprint(name, " ", s.room.Origins.ID(dot)))
		}
	}
	for check := range h.Explained {
		lines = append(lines, "explained "+script.Places(check))
	}
	for pair := range h.Telling {
		lines = append(lines, script.Places(pair[1])+" tells on "+script.Places(pair[0]))
	}
	slices.Sort(lines)
	return fmt.Sprintf("%d: %s", h.Len(), strings.Join(lines, ", "))
}

func (s *session) evidence() string {
	var events []history.ID
	for _, call := range s.exam.Calls {
		events = append(events, call.Event.ID)
	}
	suspects := slices.Compact(slices.SortedFunc(slices.Values(s.suspects), judge.ComparePlaces))
	return fmt.Sprintf("suspects [%s]\nexam %v", script.Places(suspects...), events)
}
