package upgrade

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

const root = "../../.."

// release is a folder with the two programs, built from one version.
type release string

func (r release) program(name string) string { return filepath.Join(string(r), name) }

func shell(dir, script string, args ...string) error {
	cmd := exec.Command("bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, args...)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOWORK=off")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, out)
	}
	return nil
}

// builds has a folder for each version that some test has asked for.
var builds struct {
	dir  string
	once sync.Map // commit to func() error
}

func TestMain(m *testing.M) {
	builds.dir = Must(os.MkdirTemp("", "splitpoint-releases-"))
	defer os.RemoveAll(builds.dir)
	m.Run()
}

var errNotAtHand = errors.New("that release is not at hand")

// build builds a commit, or with none the working tree.
func build(t *testing.T, commit string) release {
	out := filepath.Join(builds.dir, cmp.Or(commit, "tree"))
	once, _ := builds.once.LoadOrStore(commit, sync.OnceValue(func() error { return compile(commit, out) }))
	err := once.(func() error)()
	if errors.Is(err, errNotAtHand) {
		t.Skip(err)
	}
	Check(err)
	return release(out)
}

func compile(commit, out string) error {
	source, server := root, "./internal/lab/upgrade/testdata/server"
	if commit == "" {
		statSources()
	} else {
		source = out + "-source"
		if err := shell(root, `mkdir "$2" && git archive "$1" | tar -x -C "$2" && cd "$2" && go list -deps ./cmd/splitpoint`, commit, source); err != nil {
			return fmt.Errorf("%w: %w", errNotAtHand, err)
		}
		Check(os.RemoveAll(filepath.Join(source, server)))
		Check(os.CopyFS(filepath.Join(source, server), os.DirFS("testdata/server")))
	}
	return shell(source, `go build -trimpath -buildvcs=false -o "$1/" ./cmd/splitpoint "$2"`, out, server)
}

// statSources tells the cache of `go test` that the result depends on the program, which the tests build but don't import.
func statSources() {
	Check(filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error {
		if entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, ".go") {
			_, _ = os.Stat(path)
		}
		return nil
	}))
}

// site is a folder with a cluster and the servers' spools.
type site struct {
	*testing.T
	dir string
}

func (s site) command(r release, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.Context(), r.program(program), args...)
	cmd.Dir = s.dir
	cmd.Cancel = func() error {
		_ = cmd.Process.Signal(syscall.SIGCONT) // it may be frozen
		return cmd.Process.Signal(syscall.SIGTERM)
	}
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+s.dir, "SPLITPOINT_CLUSTER=c/cluster.json", "SPLITPOINT_LOCAL=", "SPLITPOINT_WEBHOOK=")
	cmd.WaitDelay = time.Minute
	return cmd
}

// run wants an exit code, and returns all that was printed.
func (s site) run(r release, code int, args ...string) string {
	s.Helper()
	cmd := s.command(r, "splitpoint", args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		s.Fatalf("%q exits %d, want %d:\n%s", args, cmd.ProcessState.ExitCode(), code, out)
	}
	return string(out)
}

// up starts the nodes, and returns a function that kills the first and stops the others.
func (s site) up(r release) (down func()) {
	s.Helper()
	var notes bytes.Buffer
	cmd := s.command(r, "splitpoint", "up", "--dir", "c", "--no-sweeper")
	cmd.Stderr = &notes
	out := bufio.NewScanner(Must(cmd.StdoutPipe()))
	Check(cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() })
	for out.Scan() {
		if strings.HasPrefix(out.Text(), "ready") {
			return func() {
				pid := Must(strconv.Atoi(strings.TrimSpace(string(Must(os.ReadFile(filepath.Join(s.dir, "c/node-1/pid")))))))
				Check(syscall.Kill(pid, syscall.SIGKILL))
				Check(cmd.Cancel())
				_ = cmd.Wait() // it may tell of the kill
			}
		}
	}
	s.Fatalf("the nodes don't start: %v\n%s", cmd.Wait(), &notes)
	return nil
}

// server is a running testdata/server.
type server struct {
	site
	cmd *exec.Cmd
	in  io.Writer
	out *bufio.Scanner
}

func (s site) start(r release, spool string) *server {
	cmd := s.command(r, "server", "c/cluster.json", spool)
	cmd.Stderr = os.Stderr
	started := &server{s, cmd, Must(cmd.StdinPipe()), bufio.NewScanner(Must(cmd.StdoutPipe()))}
	Check(cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() })
	return started
}

func (s *server) ask(line string) string {
	Must(fmt.Fprintln(s.in, line))
	s.out.Scan()
	return s.out.Text()
}

func (s *server) do(lines ...string) {
	s.Helper()
	for _, line := range lines {
		if answer := s.ask(line); answer != "<nil>" {
			s.Fatalf("%s: %q", line, answer)
		}
	}
}

// leave stops a server that can't reach the nodes, so its records stay in its spool.
func (s *server) leave() {
	if answer := s.ask("stop 1"); answer == "<nil>" {
		s.Fatal("a recorder has saved with no node in reach")
	}
	Check(s.cmd.Wait())
}

func (s *server) kill() {
	Check(s.cmd.Process.Kill())
	_ = s.cmd.Wait() // it tells of the kill
}
