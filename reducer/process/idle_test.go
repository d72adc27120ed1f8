package process

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// killAndAwait returns once a copy has closed its pipes.
func killAndAwait(c *child) {
	expect.Check(syscall.Kill(-c.cmd.Process.Pid, syscall.SIGKILL))
	expect.Check(c.stdout.SetReadDeadline(time.Time{}))
	_, _ = c.answers.Peek(1) // which ends with its output
}

func TestACopyThatDiedWhileIdleFailsNoRequest(t *testing.T) {
	r := New(t.Context(), Options{Command: `while read -r l; do echo "{\"after\":{\"k\":$$},\"holds\":true}"; done`})
	pid := func() int {
		keys := []history.Change{{Key: "k"}}
		expect.Check(r.Apply(reducer.Event{Payload: []byte("1")}, keys))
		return expect.Must(strconv.Atoi(string(keys[0].After)))
	}
	first := pid()
	killAndAwait(r.idle[0])
	expect.Equal(t, "whether the same copy answers", pid() == first, false)

	expect.Must(r.Load("", []byte("1"))).Close()
	killAndAwait(r.keepers[0].child)
	expect.Must(r.Load("", []byte("1"))).Close()
	expect.Check(r.Close())
}
