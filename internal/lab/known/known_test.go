package known

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

var findsFlag = flag.String("finds", "", "run the open bugs' scripts, from this folder")

const project = "../../.."

func TestTheReadmeHasEachIssue(t *testing.T) {
	_, section, _ := strings.Cut(string(Must(os.ReadFile(project+"/README.md"))), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, issue := range open {
		if !strings.Contains(section, "\n- **"+issue.line+".** ") {
			t.Errorf("the README's known issues lack %q", issue.line)
		}
		for _, name := range issue.tested {
			Must(os.Stat(filepath.Join(project, "journal/bugs", name+".md")))
		}
	}
	if lines := strings.Count(section, "\n- **"); lines != len(open) {
		t.Errorf("the README has %d known issues, and the table %d", lines, len(open))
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
	for _, issue := range open {
		for _, find := range issue.finds {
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
