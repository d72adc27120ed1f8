package known

import (
	"bytes"
	"context"
	"flag"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

var findsFlag = flag.String("finds", "", "run the open bugs' scripts, from this folder")

const project = "../../.."

var (
	markedOpen = regexp.MustCompile(`[oO]penBug\((?:t, )?"([^"]+)"`)
	linkedBug  = regexp.MustCompile(`journal/bugs/([^)]+)\.md`)
)

func namesIn(path string, pattern *regexp.Regexp) (names []string) {
	for _, match := range pattern.FindAllSubmatch(Must(os.ReadFile(path)), -1) {
		names = append(names, string(match[1]))
	}
	return names
}

func TestTheKnownIssuesAreTheBugsWithAFailingTest(t *testing.T) {
	shown := slices.AppendSeq(slices.Clone(measured), maps.Keys(scripts))
	Check(filepath.WalkDir(project, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.ts") {
			shown = append(shown, namesIn(path, markedOpen)...)
		}
		return err
	}))
	listed := namesIn(project+"/docs/known-issues.md", linkedBug)
	for _, name := range shown {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/known-issues.md lacks %s", name)
		}
	}
	for _, name := range listed {
		if Must(os.Stat(filepath.Join(project, "journal/bugs", name+".md"))); !slices.Contains(shown, name) {
			t.Errorf("docs/known-issues.md lists %s, which has no test that is expected to fail", name)
		}
	}
}

// TestExpectedFailures skips each bug that shows or can't be tried, and passes one that doesn't show.
func TestExpectedFailures(t *testing.T) {
	program := filepath.Join(t.TempDir(), "splitpoint")
	if *findsFlag != "" {
		if said, err := exec.Command("go", "build", "-o", program, project+"/cmd/splitpoint").CombinedOutput(); err != nil {
			t.Skipf("not run: %v\n%s", err, said)
		}
	}
	for _, find := range scripts {
		t.Run(find, func(t *testing.T) {
			switch code, said := reproduce(t, script(t, find), program); {
			case code == 0:
				t.Logf("no longer shows, at least in this run:\n%s", said)
			case code == 1 && !bytes.Contains(said, []byte("Traceback (most recent call last)")): // Python's own failures exit 1 too
				t.Skipf("expected to fail, and did:\n%s", said)
			default:
				t.Skipf("not run to its end: exit %d\n%s", code, said)
			}
		})
	}
}

func script(t *testing.T, find string) string {
	if *findsFlag == "" {
		t.Skip("not run: it needs -finds")
	}
	path, err := exec.LookPath(filepath.Join(*findsFlag, find, "repro"))
	if err != nil {
		t.Skip("not run:", err)
	}
	return Must(filepath.Abs(path))
}

func reproduce(t *testing.T, script, program string) (code int, said []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
	defer cancel()
	log := Must(os.Create(filepath.Join(t.TempDir(), "log"))) // a stray child would hold a pipe open
	defer log.Close()
	cmd := exec.CommandContext(ctx, script, Must(filepath.Abs(project)))
	cmd.Dir, cmd.Stdout, cmd.Stderr = filepath.Dir(script), log, log
	cmd.Env = append(cmd.Environ(), "SPLITPOINT="+program, "PYTHONDONTWRITEBYTECODE=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Skip("not run:", err)
	}
	return cmd.ProcessState.ExitCode(), Must(os.ReadFile(log.Name()))
}
