package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
)

// Debugger runs splitpoint's commands, in a new process each time.
type Debugger struct {
	Program     []string
	Source      []string // the flags that name it
	BisectFlags []string
	Limit       time.Duration // for one process; none if zero

	reducerFlags []string
}

// call is a command whose answer is known.
type call struct {
	args []string
	exit int
	// read checks the output as it comes, since a whole log's doesn't fit in memory. Without it the output is a report.
	read func(io.Reader) error
	// judge checks the rest, once the clock has stopped.
	judge func(context.Context, Debugger, *answer) error
}

// answer is what one process said, and what it took from start to exit.
type answer struct {
	args   []string
	report struct {
		report.Report
		Alert inspect.Alert `json:"alert"`
	}
	stderr  string
	elapsed time.Duration
	miss    error // nil if it was right
}

// mostLate is how many questions of one kind may pass the limit before the rest are given up.
const mostLate = 3

var errLate = errors.New("no answer within the time limit")

func (d Debugger) answer(ctx context.Context, c call) answer {
	a := answer{args: c.args}
	a.miss = d.run(ctx, c, &a)
	if a.miss == nil && c.judge != nil {
		a.miss = c.judge(ctx, d, &a)
	}
	return a
}

func (d Debugger) run(ctx context.Context, c call, a *answer) error {
	if d.Limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, d.Limit, errLate)
		defer cancel()
	}
	args := slices.Concat(d.Program[1:], c.args, d.Source, d.reducerFlags)
	if c.args[0] == "bisect" {
		args = append(args, d.BisectFlags...)
	}
	if c.read == nil {
		c.read = func(r io.Reader) error { return json.NewDecoder(r).Decode(&a.report) }
	}
	output, stdout := io.Pipe()
	checked := make(chan error, 1)
	go func() {
		checked <- c.read(output)
		_ = ignoreOutput(output) // the process must be able to finish
	}()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, d.Program[0], args...)
	cmd.Stdout, cmd.Stderr = stdout, &stderr
	start := time.Now()
	runErr := cmd.Run()
	a.elapsed, a.stderr = time.Since(start), string(bytes.TrimSpace(stderr.Bytes()))
	readErr := errors.Join(stdout.Close(), <-checked)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case cmd.ProcessState == nil:
		return runErr
	case cmd.ProcessState.ExitCode() != c.exit:
		return fmt.Errorf("want exit status %d, got %v: %s%s%s", c.exit, cmd.ProcessState, describe(a.report.Culprit), a.report.Detail, a.stderr)
	default:
		return readErr
	}
}

func ignoreOutput(r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return err
}

// call asks bisect the question.
func (q *question) call() call {
	return call{
		args:  append([]string{"bisect", "--json"}, q.args...),
		exit:  map[string]int{groupSplit: 1, groupEarlier: 3}[q.group()],
		judge: func(_ context.Context, _ Debugger, a *answer) error { return q.judge(&a.report.Report) },
	}
}
