package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestALineThatWaitedForRecordToStartKeepsItsAge(t *testing.T) {
	var now unix.Timespec
	Equal(t, "the clock's error", unix.ClockGettime(unix.CLOCK_MONOTONIC, &now), nil)
	for _, c := range []struct {
		what, kind, millis string
		ago                time.Duration
		aged               bool
	}{
		{"the machine's clock", "monotonic", "", 5 * time.Second, true},
		{"a clock of the host's own", "", "", 5 * time.Second, false},
		{"one that comes with the time", "", fmt.Sprint(time.Now().UnixMilli() - 5001), 5 * time.Second, true},
		{"another machine's clock", "monotonic", "", time.Hour, false},
	} {
		spawn := time.Duration(now.Nano()) - c.ago
		d := dialogue{zero: hostZero(spawn, c.kind, c.millis)}
		Equal(t, "aged by "+c.what, d.age(spawn) >= c.ago, c.aged)
	}
}

func TestAHostIsAskedForACheckOfALogWhoseEventsAnEarlierRecordTook(t *testing.T) {
	c := capture{t, t.TempDir()}
	c.run(likes(1, 1)+asB.Replace(likes(1, 1)), 0, "saved", "record")
	t.Setenv(envHostClock, "1")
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
