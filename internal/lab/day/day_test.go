package day_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cli/labcli"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/day"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/recorder"
)

// The benchmark starts nodes and debuggers from its own program, so the test binary stands in for it.
const asProgram = "SPLITPOINT_DAY_TEST_PROGRAM"

// agreeable, as that program's first word, has every bisect agree.
const agreeable = "agreeable"

func TestMain(m *testing.M) {
	switch {
	case os.Getenv(asProgram) == "":
		Check(os.Setenv(asProgram, "1"))
		os.Exit(m.Run())
	case os.Args[1] == agreeable && os.Args[2] == "bisect":
		fmt.Printf(`{"room":%q,"outcome":"agree"}`, os.Args[3])
	case os.Args[1] == agreeable:
		os.Args = slices.Delete(os.Args, 1, 2)
		fallthrough
	default:
		labcli.Main()
	}
}

// A tiny day has 120 rooms. Its patience is so long that no load on the machine changes what is asserted.
var tinyDay = strings.Fields("--scale 0.002 --rate 250000 --loads 1000 --sick 0 --warm-up 1s --duration 4s --patience 3m --node-cores 0")

func TestATinyDayIsGradedAndReadBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), os.Args[0], slices.Concat([]string{"bench", "day", "--json", "--dir", dir, "--spools", dir}, tinyDay)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	var f day.Figures
	if err != nil || json.Unmarshal(stdout, &f) != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	var phases []string
	for _, p := range f.Phases {
		phases = append(phases, p.Name)
	}
	Equal(t, "phases", phases, []string{"calm", "storm", "node down", "return"})
	if f.ReadBack.Records < 1000 || f.ReadBack.Err() != nil || !slices.ContainsFunc(f.Answers.Rows, func(r fleet.Row) bool { return r.Grades[fleet.Right] > 0 }) {
		t.Errorf("read back %+v\n%s", f.ReadBack, &stderr)
	}
	if _, summary, found := strings.Cut(stderr.String(), "The day at scale"); !found || len(summary) > 1800 {
		t.Errorf("the summary has %d bytes\n%s", len(summary), &stderr)
	}
	Equal(t, "left behind", len(Must(filepath.Glob(filepath.Join(dir, "*")))), 0)
}

func TestOldRoomsOutliveTheirPastAndAreGraded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := strings.Fields("--packed 0 --rate 50000 --old-rooms 2000 --age 0.002 --pages 3")
	cmd := exec.CommandContext(t.Context(), os.Args[0], slices.Concat([]string{"bench", "day", "--json", "--dir", dir, "--spools", dir}, tinyDay, old)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	var f day.Figures
	if err != nil || json.Unmarshal(stdout, &f) != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	const pastRecords = 3 * 4000 // of the busiest room alone
	if !f.PastSwept || f.ReadBack.Records < pastRecords || f.ReadBack.Err() != nil {
		t.Errorf("the past was swept: %v; read back %+v\n%s", f.PastSwept, f.ReadBack, &stderr)
	}
}

// forgetful has lost the last record of one log in each room.
type forgetful struct{ source.Source }

func (f forgetful) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := f.Source.Head(ctx, room)
	if head.Logs = slices.Clone(head.Logs); len(head.Logs) > 0 && head.Logs[0].End > 0 {
		head.Logs[0].End--
	}
	return head, err
}

func TestWrongAnswersAndLostRecordsFailTheDay(t *testing.T) {
	t.Parallel()
	var options day.Options
	flags := pflag.NewFlagSet("", pflag.PanicOnError)
	options.AddFlags(flags)
	Check(flags.Parse(tinyDay))
	options.Program, options.ExportMissedTo = []string{os.Args[0], agreeable}, t.TempDir()
	posts := Must(fleet.ListenForPosts("127.0.0.1:0"))
	defer posts.Close()
	running := Must(launch.Start(t.Context(), launch.Options{Dir: t.TempDir(), Sweepers: 1, Webhook: posts.URL, Program: []string{os.Args[0], "bench", "objects"}}))
	defer running.Stop()
	nodes := Must(client.Load(running.File))
	defer nodes.Close()
	cluster := Must(bench.NewCluster(recorder.Options{Cluster: running.File, Spool: t.TempDir()}, forgetful{nodes}))
	cluster.Nodes, cluster.Sweepers = running.Nodes, running.Sweepers

	f := Must(day.Run(t.Context(), options, Must(options.Layout(3)), cluster, posts, io.Discard))
	Equal(t, "held", f.Held, false)
	if err := f.Err(); err == nil || !strings.Contains(err.Error(), "were wrong") {
		t.Errorf("the day's error is %v", err)
	}
	if rooms := f.Fleet.PackedRooms + f.Fleet.RealRooms; f.ReadBack.Faults < rooms {
		t.Errorf("%d rooms have lost a record, and reading back found %+v", rooms, f.ReadBack)
	}
}
