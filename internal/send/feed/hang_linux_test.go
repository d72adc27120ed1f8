package feed

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// isPartialAfterAHang kills a process that records a pipe, with a line unread after some others, once it has hung for some time.
func isPartialAfterAHang(t *testing.T, earlier string, hang time.Duration) bool {
	const spoolIn = "FEED_TEST_SPOOL_IN"
	if dir := os.Getenv(spoolIn); dir != "" {
		w := Writer{Lines: os.Stdin, Replies: io.Discard, OnError: func(error) {}, OnWarning: func(error) {}, OnNote: func(string) {}}
		Check(Run(t.Context(), uplink.Single("cluster", outOfReach{}), recorder.Options{Spool: dir, WaitWhenFull: true}, w))
	}
	dir := t.TempDir()
	record := exec.CommandContext(t.Context(), Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	record.Env = append(os.Environ(), spoolIn+"="+dir)
	lines := Must(record.StdinPipe())
	Check(record.Start())
	Must(io.WriteString(lines, earlier+likes(1, 5000))) // more than a pipe holds
	Check(record.Process.Signal(syscall.SIGSTOP))
	go func() { _, _ = io.WriteString(lines, `{"room":"unread","replica":"a","members":["a"]}`+"\n") }() // the pipe may be full
	time.Sleep(hang)
	Check(record.Process.Kill())
	_ = record.Wait() // it was killed
	successor := Must(spool.Create(dir, "cluster", 1<<20))
	<-successor.Named()
	orphan := Must(spool.Adopt(dir, "cluster"))[0]
	defer func() { Check(orphan.Close()); Check(successor.Close()) }()
	return orphan.Partial()
}

func TestASpoolWhoseOwnerHungBeforeItWasKilledAnswersForNobody(t *testing.T) {
	Equal(t, "whether it may lack a run", isPartialAfterAHang(t, "", 3*time.Second), true)
}

func TestASpoolWhoseWriterGivesNoPositionsAnswersForNobodyAfterAKill(t *testing.T) {
	Equal(t, "whether it may lack a run", isPartialAfterAHang(t, fmt.Sprintf(restoreOfRoom, "r"), 0), true)
}

func TestSoDoesOneWhoseWriterWentOnAfterACheck(t *testing.T) {
	const check = `{"room":"r","replica":"a","check":{"cut":{},"state":{}}}` + "\n"
	Equal(t, "whether it may lack a run", isPartialAfterAHang(t, check, 0), true)
}

func TestOpenBugASpoolWhoseOwnerWasKilledOverAnUnreadLineAnswersForNobody(t *testing.T) {
	OpenBug(t, "killed-record-is-excused-over-its-unread-pipe")
	Equal(t, "whether it may lack a run", isPartialAfterAHang(t, "", 100*time.Millisecond), true)
}
