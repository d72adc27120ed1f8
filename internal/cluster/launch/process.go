package launch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

// stopGrace is how long a process gets between SIGTERM and SIGKILL.
const stopGrace = 10 * time.Second

// Process is a node or a sweeper, through all its restarts. It is safe for concurrent use.
type Process struct {
	Name  string
	Dir   string // its log is the file "log" in here
	Cores string // if set before it starts, taskset keeps it on these

	args    []string
	options *Options

	mu   sync.Mutex
	life *life // the latest
}

// NewProcess returns one that runs any command which prints "ready", in no cluster. It is not yet started.
func NewProcess(dir string, command ...string) *Process {
	return &Process{Name: filepath.Base(dir), Dir: dir, options: &Options{Program: command}}
}

// life is one run of a Process.
type life struct {
	process *os.Process
	ready   chan struct{}
	ended   chan struct{}
	err     error // says how it ended
}

// Start starts the process unless it runs, and doesn't wait for it to be ready.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil && !closed(p.life.ended) {
		return nil
	}
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	argv := slices.Concat(p.options.Program, p.args)
	if p.Cores != "" {
		argv = append([]string{"taskset", "--cpu-list", p.Cores}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), WebhookVariable+"="+p.options.Webhook)
	cmd.Stderr = log
	if !p.options.Outlive {
		cmd.SysProcAttr = tiedToParent()
	}
	l := &life{ready: make(chan struct{}), ended: make(chan struct{})}
	cmd.Stdout, cmd.WaitDelay = l, time.Second // a child of the process may keep the pipe open
	started := make(chan error)
	go func() {
		// A process is tied to the thread that starts it, so that one must last.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		if started <- err; err != nil {
			return
		}
		_ = cmd.Wait() // ProcessState tells it
		l.err = fmt.Errorf("%s ended (%s); the last line of %s is: %s", p.Name, cmd.ProcessState, p.logPath(), lastLine(p.logPath()))
		close(l.ended)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	l.process, p.life = cmd.Process, l
	return nil
}

// Write takes the process's standard output, which has each line in one piece.
func (l *life) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		if bytes.HasPrefix(line, []byte("ready")) && !closed(l.ready) {
			close(l.ready)
		}
	}
	return len(lines), nil
}

func (p *Process) logPath() string { return filepath.Join(p.Dir, "log") }

func lastLine(path string) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	_, _ = f.Seek(-1024, io.SeekEnd) // fails on a shorter file, which is then read whole
	tail, _ := io.ReadAll(f)
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// latest stands in an ended life for a process that never started.
func (p *Process) latest() *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		l := &life{ended: make(chan struct{}), err: fmt.Errorf("%s never started", p.Name)}
		close(l.ended)
		return l
	}
	return p.life
}

// WaitReady returns once the process has printed "ready", or with the reason why it ended first.
func (p *Process) WaitReady(ctx context.Context) error {
	l := p.latest()
	select {
	case <-l.ready:
		return nil
	case <-l.ended:
		return l.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Wait returns once the process has ended, with an error that says how.
func (p *Process) Wait() error {
	l := p.latest()
	<-l.ended
	return l.err
}

// Pid returns the id of the running process, or 0.
func (p *Process) Pid() int {
	if l := p.latest(); !closed(l.ended) {
		return l.process.Pid
	}
	return 0
}

func (l *life) signal(s syscall.Signal) {
	if !closed(l.ended) {
		_ = l.process.Signal(s) // fails only if it has just ended
	}
}

// Pause freezes the process, with SIGSTOP.
func (p *Process) Pause() { p.latest().signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.latest().signal(syscall.SIGCONT) }

// Kill crashes the process, with SIGKILL, and returns once it is gone.
func (p *Process) Kill() {
	l := p.latest()
	l.signal(syscall.SIGKILL)
	<-l.ended
}

// Stop asks the process to end, kills it if it doesn't, and returns once it is gone.
func (p *Process) Stop() {
	l := p.latest()
	l.signal(syscall.SIGTERM)
	l.signal(syscall.SIGCONT)
	impatience := time.AfterFunc(stopGrace, func() { l.signal(syscall.SIGKILL) })
	defer impatience.Stop()
	<-l.ended
}

// Restart kills the process if it runs, starts it again and waits until it is ready.
func (p *Process) Restart(ctx context.Context) error {
	p.Kill()
	if err := p.Start(); err != nil {
		return err
	}
	return p.WaitReady(ctx)
}
