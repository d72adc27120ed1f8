package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer/kv"
)

// likes returns history lines in which replica a counts from one position to another.
func likes(from, to int) string {
	var text strings.Builder
	for n := from; n <= to; n++ {
		before := fmt.Sprintf(`{"count":%d}`, n-1)
		if n == 1 {
			before = "null"
		}
		fmt.Fprintf(&text, `{"room":"r","replica":"a","pos":%d,"id":"a:%[1]d","parents":[],"payload":{"key":"k","n":1,"op":"add"},"before":{"k":%s},"after":{"k":{"count":%[1]d}}}`+"\n", n, before)
	}
	return text.String()
}

// capture is a folder that commands are run on.
type capture struct {
	*testing.T
	dir string
}

// run returns what a command printed, after checking its exit code and that it mentioned something.
func (c capture) run(input string, wantCode int, mention string, args ...string) string {
	c.Helper()
	var stdout, stderr strings.Builder
	file := filepath.Join(c.TempDir(), "input")
	Check(os.WriteFile(file, []byte(input), 0o600))
	stdin := Must(os.Open(file))
	defer stdin.Close()
	app := App{Stdin: stdin, Stdout: &stdout, Stderr: &stderr, Reducer: kv.Reducer{}}
	code := app.Run(c.Context(), append(args, "--local", c.dir))
	if all := stdout.String() + stderr.String(); code != wantCode || !strings.Contains(all, mention) {
		c.Fatalf("%v: exit %d, want %d and %q in:\n%.1000s", args, code, wantCode, mention, all)
	}
	return stdout.String()
}

// holds checks what is saved, less the fields that cat adds.
func (c capture) holds(room, replica, want string) {
	c.Helper()
	added := regexp.MustCompile(`(?m),"hash":"\w+"(,"captured":"[^"]+")?}$`)
	if got := added.ReplaceAllString(c.run("", 0, "", "cat", room, replica), "}"); got != want {
		c.Fatalf("cat printed:\n%.1000s\nwant:\n%.1000s", got, want)
	}
}

func TestRecordContinuesAndRepeats(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(likes(1, 10), 0, `{"room":"r","replica":"a","saved":10}`, "record")
	c.run(likes(3, 7), 0, `"saved":7}`, "record")
	c.run(likes(8, 12)+likes(11, 13), 0, `"saved":13}`, "record")
	c.run("\n"+likes(4, 4)+strings.Replace(likes(5, 20), `"n":1`, `"n":2`, 1), 2, `line 3: room "r", replica "a", position 5: it is already saved with other content`, "record")
	c.holds("r", "a", likes(1, 13))
	c.run("", 0, "closed", "replicas", "r")

	c.run(likes(20, 21), 0, `"saved":21}`, "record")
	c.run("", 3, "14-19", "cat", "r", "a")
	c.run(likes(14, 19), 0, `"saved":19}`, "record") // which lies between two runs
	c.holds("r", "a", likes(1, 21))
	c.run(likes(22, 22)+likes(30, 30), 0, `"saved":30}`, "record")
	c.run(likes(31, 31)+likes(25, 25), 2, "line 2: "+`room "r", replica "a", position 25: it lies in a gap`, "record")
	c.run(likes(25, 29), 0, `"saved":29}`, "record") // inside a run
	c.run(likes(23, 24), 0, `"saved":24}`, "record")
	c.holds("r", "a", likes(1, 31))
}

func TestRecordKeepsWhatCameBeforeABadLine(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(likes(1, 3)+"{\n"+likes(4, 5), 2, "line 4: the JSON ends early", "record")
	c.holds("r", "a", likes(1, 3))
	// The replica applied more than was captured, so only a bounded question has an answer.
	c.run(strings.ReplaceAll(likes(1, 3), `"replica":"a"`, `"replica":"b"`)+"{\n", 2, "logs stay unclosed", "record")
	c.run("", 3, "unflushed", "bisect", "r", "--json")
	c.run("", 3, "unflushed", "bisect", "r", "--json", "--until", "a:3") // b's bad line may be a repeat
	c.run("", 0, "agree", "bisect", "r", "--json", "--until", "a:2")
	c.run(likes(1, 5)+strings.ReplaceAll(likes(1, 5), `"replica":"a"`, `"replica":"b"`), 0, `"saved":5`, "record")
	c.run("", 0, "agree", "bisect", "r", "--json")
}

func TestRecordTakesLargePayloads(t *testing.T) {
	c := capture{t, t.TempDir()}
	line := strings.Replace(likes(1, 1), `"op":"add"`, `"op":"add","pad":"`+strings.Repeat("é", 1<<20)+`"`, 1)
	c.run(line+likes(2, 2), 0, `"saved":2}`, "record")
	c.holds("r", "a", line+likes(2, 2))
}

func TestRecordTakesTheManualsLinesAndWhatCatPrints(t *testing.T) {
	manual, err := os.ReadFile("../../docs/recording.md")
	if err != nil {
		t.Fatal(err)
	}
	first, second := capture{t, t.TempDir()}, capture{t, t.TempDir()}
	first.run(strings.Join(regexp.MustCompile(`(?m)^\{"(room|end)".*\n`).FindAllString(string(manual), -1), ""), 0, `{"room":"r1","replica":"b","saved":3}`, "record")
	for _, room := range []string{"r1", "doc"} {
		printed := first.run("", 0, `"pos":1`, "cat", room, "b")
		first.run(printed, 0, `"saved"`, "record")
		second.run(printed, 0, `"saved"`, "record")
		stamps := regexp.MustCompile(`"captured":"[^"]+"`)
		if again := second.run("", 0, "", "cat", room, "b"); stamps.ReplaceAllString(again, "") != stamps.ReplaceAllString(printed, "") {
			t.Errorf("%s became %s", printed, again)
		}
	}
}

// TestRecordAcknowledgesEarlyAndSurvivesAKill runs `record` in a child process,
// which sends one batch and then keeps what it reads in the spool.
func TestRecordAcknowledgesEarlyAndSurvivesAKill(t *testing.T) {
	const folderVariable = "SPLITPOINT_TEST_RECORD_TO"
	if dir := os.Getenv(folderVariable); dir != "" {
		app := App{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
		os.Exit(app.Run(context.Background(), []string{"record", "--local", dir, "--flush-interval", "1h"}))
	}
	c := capture{t, t.TempDir()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), folderVariable+"="+c.dir)
	stdin, _ := child.StdinPipe()
	stdout, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(stdin, likes(1, 1))
	ack, _ := bufio.NewReader(stdout).ReadString('\n')
	// Once more blank lines are written than any buffer holds, the lines before them are accepted.
	_, _ = io.WriteString(stdin, likes(2, 100)+strings.Repeat("\n", 4<<20))
	cancel()
	if _ = child.Wait(); ack != `{"room":"r","replica":"a","saved":1}`+"\n" {
		t.Fatalf("the first acknowledgement is %q", ack)
	}
	c.holds("r", "a", likes(1, 1))
	c.run(likes(101, 102), 0, `"saved":102}`, "record")
	c.holds("r", "a", likes(1, 102))
}

func TestReplayKeepsARestoredKeyThatIsNamedLikeAWholeState(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(`{"room":"r","replica":"a","pos":1,"restore":{"cut":{},"state":{"*":{"count":5}}}}
{"room":"r","replica":"a","pos":2,"id":"a:1","payload":{"op":"add","key":"*","n":1},"before":{"*":{"count":5}},"after":{"*":{"count":6}}}
`, 0, "saved", "record")
	hashes := func(command string) []string {
		return regexp.MustCompile(`"hash":"\w+"`).FindAllString(c.run("", 0, "hash", command, "r", "a"), -1)
	}
	Equal(t, "the hashes", hashes("replay"), slices.Compact(hashes("cat")))
}
