package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
)

func TestOpenBugASplitInTheWritersBufferIsNoAgreement(t *testing.T) {
	OpenBug(t, "agree-while-the-split-waits-in-the-writers-buffer")
	c := capture{t, t.TempDir()}
	c.run(likes(1, 5), 0, "saved", "record")
	stdin, pipe, err := os.Pipe()
	Check(err)
	acks, stdout := io.Pipe()
	app, done := App{Stdin: stdin, Stdout: stdout, Stderr: io.Discard}, make(chan int)
	go func() { done <- app.Run(t.Context(), []string{"record", "--local", c.dir}) }()
	defer func() { _, _ = pipe.Close(), acks.Close(); <-done }()
	buffer := bufio.NewWriter(pipe)
	Must(buffer.WriteString(asB.Replace(likes(1, 4))))
	Check(buffer.Flush())
	Must(bufio.NewReader(acks).ReadString('\n'))
	Must(buffer.WriteString(strings.Replace(asB.Replace(likes(5, 5)), `"count":5`, `"count":99`, 1)))
	c.run("", 3, "unflushed", "bisect", "r", "--json")
}

func TestOpenBugDecimalsThatRoundToOneDoubleDiffer(t *testing.T) {
	OpenBug(t, "decimals-that-round-to-one-double-agree")
	room := new(memory.Source)
	for replica, total := range map[string]string{"a": "12345678901234.567", "b": "12345678901234.566"} {
		line := fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"check":{"cut":{},"state":{"total":%s}}}`, replica, total)
		Check(room.Append("r", replica, Must(new(lines.Parser).Parse([]byte(line))).Record))
	}
	newShell(t, room).expect("bisect r => 1")
}

func TestOpenBugABrokenLineOfAClosedLogThatNoLaterLineNames(t *testing.T) {
	OpenBug(t, "end-after-a-broken-line-leaves-a-log-closed")
	c := capture{t, t.TempDir()}
	c.run(likes(1, 5), 0, "saved", "record")
	c.pipe(likes(6, 6)[:1] + "\n" + `{"end":true}`)
	c.run("", 0, "silent", "replicas", "r")
}
