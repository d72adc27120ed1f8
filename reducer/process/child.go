package process

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/reducer"
)

const (
	maxAnswerBytes = 4 * history.MaxRecordBytes // room for escapes and white space
	pipeBytes      = 64 << 10
	stderrKept     = 2048
	exitGrace      = time.Second // for a command that has closed its pipes to exit
)

// child is one running copy of the command, used by one goroutine at a time.
type child struct {
	cmd           *exec.Cmd
	kill          context.CancelFunc
	timeout       time.Duration
	stdin, stdout *os.File // not exec's own pipes, which promise no deadlines
	answers       *bufio.Reader
	partial       []byte // the start of a line
	stderr        tail
	started       time.Time
	asked, spent  bool          // spent: its input is closed
	afterClosing  time.Duration // what its answer took from then on
	strayed       bool          // it has written a line too many
	isOwn         bool          // as in Options
	holds         bool          // its last answer said that it can hold states
}

func start(ctx context.Context, options Options) (*child, error) {
	theirStdin, stdin, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirStdin.Close()
	stdout, theirStdout, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, stdin.Close())
	}
	defer theirStdout.Close()

	c := &child{isOwn: options.Own, timeout: options.Timeout, started: time.Now(), stdin: stdin, stdout: stdout, answers: bufio.NewReaderSize(stdout, pipeBytes)}
	ctx, c.kill = context.WithCancel(ctx)
	c.cmd = exec.CommandContext(ctx, "/bin/sh", "-c", options.Command)
	c.cmd.Stdin, c.cmd.Stdout, c.cmd.Stderr = theirStdin, theirStdout, &c.stderr
	c.cmd.Env = append(os.Environ(), "PYTHONUNBUFFERED=1") // a plain print then needs no flush
	// The command gets its own process group, so that a kill reaches past the shell.
	c.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	c.cmd.Cancel = func() error { return syscall.Kill(-c.cmd.Process.Pid, syscall.SIGKILL) }
	c.cmd.WaitDelay = exitGrace
	if err := c.cmd.Start(); err != nil {
		c.kill()
		return nil, errors.Join(err, stdin.Close(), stdout.Close())
	}
	return c, nil
}

// reapIfDead is for a copy that has no request. It reports whether that has ended with nothing more to say, as when it is killed for its memory.
func (c *child) reapIfDead() bool {
	output := []unix.PollFd{{Events: unix.POLLIN}}
	raw, err := c.stdout.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { // if it can't be told, the next request will
			output[0].Fd = int32(fd)
			_, _ = unix.Poll(output, 0)
		})
	}
	isDead := output[0].Revents == unix.POLLHUP && c.answers.Buffered() == 0
	if isDead {
		_ = c.wait(0) // its answers stand, however it ended
	}
	return isDead
}

// apply has one request answered. After any error but a rejection the command is gone.
func (c *child) apply(request []byte, keys []history.Change, asked reach, wait patience) error {
	answer, err := c.ask(request, wait)
	if err == nil {
		err = c.readAnswer(answer, keys, asked)
	}
	if err != nil && !errors.Is(err, reducer.ErrRejected) {
		return c.abort(err)
	}
	if c.spent {
		return cmp.Or(c.finish(), err)
	}
	return err
}

// ask sends a request and returns the answer. If none comes for a while it closes
// the command's input, which makes any command flush.
func (c *child) ask(request []byte, wait patience) ([]byte, error) {
	c.asked = true
	deadline := time.Now().Add(wait.total)
	if err := c.stdin.SetWriteDeadline(deadline); err != nil {
		return nil, err
	}
	if _, err := c.stdin.Write(request); err != nil {
		return nil, err
	}
	answer, err := c.readLine(time.Now().Add(wait.open))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.endInput()
		closed := time.Now()
		answer, err = c.readLine(deadline)
		c.afterClosing = time.Since(closed)
	}
	if err != nil {
		return nil, err
	}
	return answer, c.checkIsLast(answer)
}

// checkIsLast fails if more has come after an answer.
func (c *child) checkIsLast(answer []byte) error {
	more, _ := c.answers.Peek(c.answers.Buffered())
	if len(bytes.TrimSpace(more)) == 0 {
		return nil
	}
	c.strayed = true
	return private.Hide("it wrote more than one line", fmt.Errorf("%.200q, then %.200q", answer, more))
}

// readLine returns the next line that isn't blank. It can go on after a missed deadline.
func (c *child) readLine(deadline time.Time) ([]byte, error) {
	for len(c.partial) <= maxAnswerBytes {
		if buffered, _ := c.answers.Peek(c.answers.Buffered()); bytes.IndexByte(buffered, '\n') < 0 { // in a batch, seldom
			if err := c.stdout.SetReadDeadline(deadline); err != nil {
				return nil, err
			}
		}
		chunk, err := c.answers.ReadSlice('\n')
		c.partial = append(c.partial, chunk...)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		line := bytes.TrimSpace(c.partial)
		c.partial = nil
		if len(line) > 0 {
			return line, nil
		}
		if err != nil {
			return nil, err
		}
		if time.Now().After(deadline) {
			return nil, os.ErrDeadlineExceeded
		}
	}
	return nil, fmt.Errorf("its answer is longer than %d bytes", maxAnswerBytes)
}

func (c *child) endInput() {
	c.spent = true
	c.stdin.Close()
}

// finish ends the input, and checks that the command has no more to say, and doesn't fail as it exits.
func (c *child) finish() error {
	if !c.asked {
		_ = c.wait(0) // a spare has told us nothing, so how it ends doesn't matter
		return nil
	}
	c.endInput()
	extra, err := c.readLine(time.Now().Add(c.timeout))
	switch {
	case err == nil:
		return c.abort(private.Hide("it wrote more lines than it was asked for", fmt.Errorf("%.200q", extra)))
	case errors.Is(err, os.ErrDeadlineExceeded):
		_ = c.wait(0) // its answers stand, and a runtime may hang on its way out
		return nil
	case !errors.Is(err, io.EOF):
		return c.abort(err)
	}
	if err := c.wait(c.timeout); err != nil {
		return c.withStderr(fmt.Errorf("it ended with %w", err))
	}
	return nil
}

// abort stops the command, and explains the failure that was seen.
func (c *child) abort(seen error) error {
	if errors.Is(seen, io.EOF) || errors.Is(seen, syscall.EPIPE) {
		_ = c.wait(exitGrace)
		return c.withStderr(fmt.Errorf("it ended without an answer (%v)", c.cmd.ProcessState))
	}
	_ = c.wait(0)
	if errors.Is(seen, os.ErrDeadlineExceeded) {
		seen = fmt.Errorf("it gave no answer within %v", c.timeout)
	}
	return c.withStderr(seen)
}

// withStderr adds the end of the command's standard error to what is private in a failure.
func (c *child) withStderr(err error) error {
	var said []error
	if hidden, ok := errors.AsType[*private.Error](err); ok {
		said = append(said, hidden.Cause)
	}
	if text := bytes.TrimSpace(c.stderr.kept); len(text) > 0 {
		said = append(said, fmt.Errorf("its standard error ends:\n%s", text))
	}
	return &private.Error{Summary: err.Error(), Cause: errors.Join(said...)}
}

// wait reaps the command, killing it if it is still there after grace.
func (c *child) wait(grace time.Duration) error {
	defer c.kill()
	defer c.stdout.Close()
	defer c.stdin.Close()
	defer time.AfterFunc(grace, c.kill).Stop()
	if err := c.cmd.Wait(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil // it exited cleanly, and only its standard error was slow to end
}

// tail keeps the end of what a command writes to standard error.
type tail struct{ kept []byte }

func (t *tail) Write(p []byte) (int, error) {
	t.kept = append(t.kept, p...)
	t.kept = t.kept[max(0, len(t.kept)-stderrKept):]
	return len(p), nil
}
