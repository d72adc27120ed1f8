package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAHostIsAskedForACheckOfALogWhoseEventsAnEarlierRecordTook(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(likes(1, 1)+asB.Replace(likes(1, 1)), 0, "saved", "record")
	t.Setenv("SPLITPOINT_HOST_CLOCK", "1")
	stdin, host, err := os.Pipe()
	Check(err)
	notices, stdout := io.Pipe()
	app, done := App{Stdin: stdin, Stdout: stdout, Stderr: io.Discard}, make(chan int)
	go func() { done <- app.Run(t.Context(), []string{"record", "--local", c.dir}) }()
	defer func() { _, _ = host.Close(), notices.Close(); <-done }()
	check := func(pos, count int) {
		fmt.Fprintf(host, `{"room":"r","replica":"b","pos":%d,"check":{"state":{"k":{"count":%d}}}}`+"\n", pos, count)
	}
	check(2, 1)
	saved, noteSaved := context.WithCancel(t.Context())
	defer noteSaved()
	go func() {
		for lines, pos := bufio.NewScanner(notices), 3; lines.Scan(); {
			switch line := lines.Text(); {
			case strings.Contains(line, "question"):
				fmt.Fprintln(host, strings.Replace(line, "question", "answer", 1))
			case strings.Contains(line, `"check"`):
				check(pos, 7)
				pos++
			case strings.Contains(line, "saved"):
				noteSaved()
			}
		}
	}()
	<-saved.Done()
	c.run("", 1, "drift", "bisect", "r")
}
