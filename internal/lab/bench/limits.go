package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/debug/report"
)

// Limits measures recording, reading and judging rooms that are each large in one dimension.
type Limits struct {
	Program string
	Dir     string   // a room that is already here is not recorded again
	Rooms   []string // all, if empty
	Scale   float64  // of each room's size
	// A reader that passes one of these is killed, and fails the run. The recorder has ten times as long.
	Time   time.Duration
	Memory int64
}

// Run measures each room, healthy and with one fault.
func (l Limits) Run(ctx context.Context, out Output) error {
	for _, name := range l.Rooms {
		if !slices.Contains(HardRooms(), name) {
			return fmt.Errorf("there is no room %q, only %s", name, strings.Join(HardRooms(), ", "))
		}
	}
	var missed []string
	for _, room := range hardRooms {
		if len(l.Rooms) > 0 && !slices.Contains(l.Rooms, room.name) {
			continue
		}
		room.size = max(int(l.Scale*float64(room.size)), 1)
		out.heading("%s: "+room.what, room.name, room.size)
		for _, health := range []string{"healthy", "faulty"} {
			costs, err := l.measure(ctx, room, health)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if out.figure(health, "%s", strings.Join(costs, "; ")); err != nil {
				out.figure("MISS", "%v", err)
				missed = append(missed, room.name+", "+health)
			}
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("missed: %s", strings.Join(missed, "; "))
	}
	return nil
}

func (l Limits) measure(ctx context.Context, room hardRoom, health string) (costs []string, err error) {
	folder := filepath.Join(l.Dir, fmt.Sprintf("%s-%d-%s", room.name, room.size, health))
	run := func(limit time.Duration, stdin io.Reader, stdout io.Writer, args ...string) error {
		cost, err := l.capped(ctx, limit, stdin, stdout, append(args, "--local", folder))
		costs = append(costs, args[0]+" "+cost)
		return err
	}
	truth := folder + ".json" // written last, so that it vouches for the folder
	if _, err := os.Stat(truth); err != nil {
		if err := os.RemoveAll(folder); err != nil {
			return nil, err
		}
		reader, writer := io.Pipe()
		defer reader.Close()
		s := &script{out: bufio.NewWriterSize(writer, 1<<20), faulty: health == "faulty", stride: 1, tops: map[string]uint64{}}
		s.want.Outcome = report.Agree
		go func() {
			room.write(s, room.size)
			writer.CloseWithError(s.out.Flush())
		}()
		if err := run(10*l.Time, reader, nil, "record", "--complete", "--spool-mib", "128"); err != nil {
			return costs, err
		}
		text, err := json.Marshal(s.want)
		if err = cmp.Or(err, os.WriteFile(truth, text, 0o600)); err != nil {
			return costs, err
		}
	}
	var answer bytes.Buffer
	if err := errors.Join(run(l.Time, nil, nil, "cat", scriptRoom, "r0"), run(l.Time, nil, &answer, "bisect", scriptRoom, "--json")); err != nil {
		return costs, err
	}
	var got report.Report
	var want expectation
	text, err := os.ReadFile(truth)
	if err = cmp.Or(err, json.Unmarshal(text, &want), json.Unmarshal(answer.Bytes(), &got)); want.AnyBehind {
		got.Behind = nil
	}
	if err == nil && gist(&got) != gist(&want.Report) {
		err = fmt.Errorf("want %s, got %.500s %s", gist(&want.Report), gist(&got), got.Detail)
	}
	return costs, err
}

// gist is the part of a report that a script knows.
func gist(r *report.Report) string {
	text := strings.TrimSpace(fmt.Sprint(r.Outcome, " ", r.Reason))
	for _, c := range []*report.Culprit{r.Culprit, r.Lasting} {
		if c != nil {
			text += fmt.Sprintf(", %s %v on %q", c.Kind, c.ID, c.Replica)
		}
	}
	for _, b := range r.Behind {
		text += fmt.Sprintf(", %s lacks %d from %s", b.Replica, b.Events, b.First)
	}
	return text
}

// capped runs the program, and says what that took. Its peak memory is polled,
// since what the kernel reports at a child's exit starts from its parent's.
func (l Limits) capped(ctx context.Context, limit time.Duration, stdin io.Reader, stdout io.Writer, args []string) (cost string, err error) {
	ctx, kill := context.WithCancelCause(ctx)
	defer kill(nil)
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, l.Program, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = stdin, stdout, &stderr, time.Second
	start := time.Now()
	if err := cmd.Start(); err != nil {
		return "", err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for peak := int64(0); ; {
		select {
		case err = <-ended:
			if code := cmd.ProcessState.ExitCode(); code == 1 || code == 3 { // a split or a refusal
				err = nil
			} else if err != nil {
				err = fmt.Errorf("%s: %w %.300s", args[0], cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(stderr.Bytes()))
			}
			return fmt.Sprintf("%.2f s, %d MB", time.Since(start).Seconds(), peak/1e6), err
		case <-time.After(2 * time.Millisecond):
		}
		if peak = max(peak, usageOf([]int{cmd.Process.Pid}).PeakMemory); peak > l.Memory {
			kill(errors.New("killed at the cap on memory"))
		} else if time.Since(start) > limit {
			kill(errors.New("killed at the cap on time"))
		}
	}
}
