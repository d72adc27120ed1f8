package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// pipe gives record some live input, and returns all that it printed.
func (c capture) pipe(input string) string {
	var printed strings.Builder
	app := App{Stdin: strings.NewReader(input), Stdout: &printed, Stderr: io.Discard}
	app.Run(c.Context(), []string{"record", "--local", c.dir})
	return printed.String()
}

func TestLiveInputThatMayHaveLostALineReopensAClosedLog(t *testing.T) {
	const endOfA = `{"room":"r","replica":"a","end":true}` + "\n"
	for input, want := range map[string]string{
		likes(5, 5) + strings.Replace(likes(1, 1), `"r"`, `""`, 1):        "closed",
		`{"room":"r","replica":"a","members":["a"]}` + "\n" + likes(5, 5): "silent",
		"{\n" + endOfA:                                "silent",
		likes(6, 6) + endOfA + "{\n" + endOfA:         "silent",
		"{\n" + likes(6, 6) + endOfA + endOfA:         "closed",
		"{\n" + likes(6, 6) + endOfA + "{\n" + endOfA: "silent",
		likes(5, 5):                          "closed",
		likes(5, 5) + "{\n":                  "silent",
		"{\n" + likes(5, 5):                  "silent",
		"{\n" + likes(4, 5) + `{"end":true}`: "silent",
		"{\n" + likes(4, 6) + `{"end":true}`: "closed",
		`{"room":"r","replica":"a"}` + "\n" + likes(5, 5) + `{"room":"r","replica":"a","end":true}`: "silent",
		`{"room":"r","replica":"a","members":["a"]}` + "\n":                                         "silent",
		`{"room":"r","replica":"a","members":["a"]}` + "\n" + `{"end":true}`:                        "closed",
	} {
		c := capture{t, t.TempDir()}
		c.run(likes(1, 5), 0, "saved", "record")
		c.pipe(input)
		c.run("", 0, want, "replicas", "r")
	}
}

func TestALogThatOneEndLineLeavesOpenIsNotClosedByTheNext(t *testing.T) {
	const (
		end     = `{"room":"r","replica":"a","end":true}` + "\n"
		torn    = `{"room":"r","replica":"a","po` + "\n"
		members = `{"room":"r","replica":"a","members":["a"]}` + "\n"
		restore = `{"room":"r","replica":"a","pos":6,"restore":{"cut":{},"state":{}}}` + "\n"
	)
	conflict := strings.Replace(likes(5, 5), `"n":1`, `"n":2`, 1)
	for input, want := range map[string]string{
		"{\n" + likes(5, 5) + end + end:                          "silent",
		"{\n" + likes(5, 5) + end + end + end:                    "silent",
		torn + likes(5, 5) + end + end:                           "silent",
		"{\n" + likes(5, 5) + `{"end":true}` + "\n" + end:        "silent",
		"{\n" + likes(5, 5) + end + likes(5, 5) + `{"end":true}`: "silent",
		"{\n" + likes(5, 5) + end + members + end:                "silent",
		conflict + end + end:                                     "silent",
		"{\n" + likes(5, 5) + end + likes(6, 6) + end + end:      "closed",
		"{\n" + likes(6, 6) + end + members + end:                "closed",
		"{\n" + likes(6, 6) + end + likes(6, 6) + end:            "closed",
		conflict + end + restore + end + end:                     "closed",
	} {
		t.Run("", func(t *testing.T) {
			t.Log(input)
			c := capture{t, t.TempDir()}
			c.run(likes(1, 5), 0, "saved", "record")
			c.pipe(input)
			c.run("", 0, want, "replicas", "r")
		})
	}
}

func TestOnlyAPositionPastTheSavedOnesEndsTheDoubtOfATornLine(t *testing.T) {
	const end = `{"room":"r","replica":"a","end":true}` + "\n"
	for name, torn := range map[string]string{
		"it names its log":              `{"room":"r","replica":"a","po` + "\n",
		"it names its log, which ends":  `{"room":"r","replica":"a","po` + "\n" + end,
		"it names no log":               `{"ro` + "\n",
		"it names no log, and one ends": `{"ro` + "\n" + end,
	} {
		for last, tail := range map[int]string{5: "silent", 6: "closed"} {
			t.Run(name+"/"+tail, func(t *testing.T) {
				c := capture{t, t.TempDir()}
				c.run(likes(1, 5), 0, "saved", "record")
				c.pipe(likes(4, 4) + torn + likes(5, last) + end)
				c.run("", 0, tail, "replicas", "r")
			})
		}
	}
}

func TestAcknowledgementsEscapeControls(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(strings.ReplaceAll(likes(1, 1), `"r"`, "\"r\u009b\u202e\""), 0, `{"room":"r\u009b\u202e"`, "record")
}

func TestRecordOutlivesItsHost(t *testing.T) {
	const folderVariable = "SPLITPOINT_TEST_RECORD_TO"
	if dir := os.Getenv(folderVariable); dir != "" {
		app := App{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
		os.Exit(app.Run(context.Background(), []string{"record", "--local", dir, "--stop-grace", "10m"}))
	}
	for name, strike := range map[string]func(*os.Process, io.Closer) error{
		"its output is closed": func(_ *os.Process, stdout io.Closer) error { return stdout.Close() },
		"SIGQUIT":              func(p *os.Process, _ io.Closer) error { return p.Signal(syscall.SIGQUIT) },
	} {
		t.Run(name, func(t *testing.T) {
			c := capture{t, t.TempDir()}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestRecordOutlivesItsHost$")
			child.Env = append(os.Environ(), folderVariable+"="+c.dir)
			stdin, stdout := Must(child.StdinPipe()), Must(child.StdoutPipe())
			Check(child.Start())
			Must(io.WriteString(stdin, likes(1, 1)))
			Must(bufio.NewReader(stdout).ReadString('\n'))
			Check(strike(child.Process, stdout))
			_, _ = io.WriteString(stdin, likes(2, 100)+`{"end":true}`+"\n")
			_ = stdin.Close()
			if _ = child.Wait(); !child.ProcessState.Exited() {
				t.Errorf("it ended with %v", child.ProcessState)
			}
			c.holds("r", "a", likes(1, 100))
		})
	}
}

func TestRecordTellsOfLogsWithOnlyMembers(t *testing.T) {
	capture{t, t.TempDir()}.run(likes(1, 1)+`{"room":"r","replica":"b","members":["a","b"]}`+"\n", 0, "logs with only a members line", "record")
}

func TestATornLineThatNamesOnlyItsRoomLeavesThatOpen(t *testing.T) {
	for _, torn := range []string{`{"room":"r"`, `{"room":"r",`, `{"room":"r","replica":7}`, `{"room":"r","repl`} {
		for _, rest := range []string{"", likes(6, 6)} {
			c := capture{t, t.TempDir()}
			both := likes(1, 5) + asB.Replace(likes(1, 5))
			c.run(both+strings.ReplaceAll(both, `"r"`, `"other"`), 0, "saved", "record")
			c.pipe(torn + "\n" + rest + endOfAllLogs)
			c.run("", 3, "unflushed", "bisect", "r")
			c.run("", 0, "agree", "bisect", "other")
			c.pipe(`{"room":"r","replica":"(unnamed)","end":true}`)
			c.run("", 0, "agree", "bisect", "r")
		}
	}
}

func TestATornLineThatALogShowsToBeItsOwnCostsOnlyAGap(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.pipe(asB.Replace(likes(1, 5)) + likes(1, 3) + `{"room":"r",` + "\n" + likes(5, 5) + endOfAllLogs)
	c.run("", 3, "gap", "bisect", "r")
	c.run("", 2, "", "cat", "r", "(unnamed)")
}

func TestAWriterIsToldTheHashAndThePositionOfACheck(t *testing.T) {
	const check = `{"room":"r","replica":"a",%s"check":{"state":{"k":{"count":2}},"tell_hash":true}}` + "\n"
	hash := Must(recorder.HashState(maps.All(map[string][]byte{"k": []byte(`{"count":2}`)})))
	for _, pos := range []string{`"pos":3,`, ""} {
		c := capture{t, t.TempDir()}
		c.pipe(likes(1, 2) + `{"end":true}` + "\n")
		printed := c.pipe(fmt.Sprintf(check, pos))
		want := fmt.Sprintf(`{"room":"r","replica":"a","line":1,"hash":"%s"`, hash)
		Equal(t, printed, strings.HasPrefix(printed, want+"}\n") && strings.Contains(printed, want+`,"pos":3}`), true)
	}
}
