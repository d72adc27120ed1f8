package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

const endOfAllLogs = `{"end":true}` + "\n"

// unplaced is likes with no positions.
func unplaced(from, to int) string {
	return regexp.MustCompile(`"pos":\d+,`).ReplaceAllString(likes(from, to), "")
}

func onReplica(name, lines string) string {
	return strings.ReplaceAll(lines, `"replica":"a"`, `"replica":"`+name+`"`)
}

func TestARestartedWriterWithNoPositionsKeepsItsSecondRun(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.pipe(unplaced(1, 5) + endOfAllLogs)
	printed := c.pipe("\n" + unplaced(6, 7) + endOfAllLogs + unplaced(8, 8) + endOfAllLogs)
	Equal(t, "the last acknowledgement in "+printed, strings.HasSuffix(printed, `{"room":"r","replica":"a","saved":8,"line":5}`+"\n"), true)
	c.holds("r", "a", likes(1, 8))

	c.pipe(unplaced(9, 9)) // and its writer dies
	c.pipe(unplaced(10, 10) + endOfAllLogs)
	c.run("", 3, `"pos":11,"id":"a:10"`, "cat", "r", "a")
}

func TestALostLineWithNoPositionIsAGap(t *testing.T) {
	for lost, codeOfOthers := range map[string]int{
		"{\n": 3,
		`{"room":"r","replica":"a","id":7}` + "\n":     0,
		`{"room":"r","replica":"a","gap":true}` + "\n": 0,
		likes(3, 3): 0,
	} {
		for _, rest := range []string{"", unplaced(4, 4)} {
			c := capture{t, t.TempDir()}
			c.pipe(unplaced(1, 2) + onReplica("early", unplaced(1, 1)) + onReplica("numbered", likes(1, 1)) + lost +
				rest + onReplica("late", unplaced(1, 1)) + onReplica("numbered", likes(2, 2)) + endOfAllLogs)
			c.run("", 3, "gap", "cat", "r", "a")
			c.run("", codeOfOthers, "a:1", "cat", "r", "early")
			c.run("", codeOfOthers, "a:1", "cat", "r", "late")
			c.run("", 0, "a:2", "cat", "r", "numbered")
		}
	}
}

func TestABadFirstLineWithNoPositionIsAGap(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.pipe(`{"room":"r","replica":"a","id":7}` + "\n" + unplaced(2, 2) + endOfAllLogs)
	c.run("", 3, `"pos":3,"id":"a:2"`, "cat", "r", "a") // the run that was stopped in doubt takes a position too
}

func TestAMendedCompleteInputSavesNoLineTwice(t *testing.T) {
	numbered := onReplica("b", likes(1, 1))
	for _, bad := range []string{
		"{\n",
		likes(3, 3),
		strings.Replace(numbered, `"n":1`, `"n":2`, 1),
		strings.Replace(unplaced(3, 3), `"id"`, `"own_hash":"\ud800","id"`, 1),
	} {
		c := capture{t, t.TempDir()}
		c.run(numbered+unplaced(1, 2)+bad, 2, "line 4", "record")
		c.run(numbered+unplaced(1, 2)+endOfAllLogs+unplaced(3, 3), 0, `"saved":3,"line":5`, "record")
		c.holds("r", "a", likes(1, 3))
	}
}

func TestARestoreNamesASnapshotThatHasNoPosition(t *testing.T) {
	const state = `"cut":{"a":3},"state":{"k":{"count":3}}}}` + "\n"
	c := capture{t, t.TempDir()}
	c.pipe(unplaced(1, 2) + endOfAllLogs)
	printed := c.pipe(unplaced(3, 3) + `{"room":"r","replica":"a","check":{"snapshot":true,` + state + endOfAllLogs)
	from := regexp.MustCompile(`"from":{.*?}`).FindString(printed)
	c.pipe(`{"room":"r","replica":"b","restore":{` + from + "," + state + endOfAllLogs)
	c.run("", 0, `"from":{"replica":"a","pos":4}`, "cat", "r", "b")
}

func TestACompleteInputIsToldItsSnapshotsPlacesWhileItIsOpen(t *testing.T) {
	const members, end = `{"room":"r","replica":"a","members":["a","b"]}` + "\n", `{"room":"r","replica":"a","end":true}` + "\n"
	c := capture{t, t.TempDir()}
	stdin, input := io.Pipe()
	output, stdout, err := os.Pipe()
	Check(errors.Join(err, output.SetReadDeadline(time.Now().Add(time.Minute))))
	defer func() { _, _ = output.Close(), stdout.Close() }()
	app, done := App{Stdin: stdin, Stdout: stdout, Stderr: io.Discard}, make(chan int)
	go func() { done <- app.Run(t.Context(), []string{"record", "--complete", "--local", c.dir}) }()
	printed := bufio.NewReader(output)
	for i, before := range []string{members, "", end, endOfAllLogs, end + members + endOfAllLogs} {
		state := fmt.Sprintf(`"cut":{"a":%d},"state":{"k":{"count":%[1]d}}}}`+"\n", i+1)
		Must(io.WriteString(input, before+unplaced(i+1, i+1)+`{"room":"r","replica":"a","check":{"snapshot":true,`+state))
		from := regexp.MustCompile(`"from":{.*?}`).FindString(Must(printed.ReadString('\n')))
		Must(io.WriteString(input, `{"room":"r","replica":"b","restore":{`+from+","+state))
	}
	Check(input.Close())
	Equal(t, "record's exit code", <-done, 0)
	for pos := 2; pos <= 10; pos += 2 {
		c.run("", 0, fmt.Sprintf(`"from":{"replica":"a","pos":%d}`, pos), "cat", "r", "b")
	}
}
