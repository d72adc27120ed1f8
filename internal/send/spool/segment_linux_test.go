package spool

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

// Every recorder that starts attaches each nameless segment to read its label, and on a busy machine that takes long.
func TestANamelessOrphanIsFoundWhileAnotherProcessLooksIntoIt(t *testing.T) {
	const ownerIn = "SPOOL_TEST_OWNER_IN"
	if dir := os.Getenv(ownerIn); dir != "" {
		s := Must(createIn(dir, func(string) error { select {} }, "here", 1<<20))
		Check(Must(s.NewQueue([]byte("label"))).Append(numbered(0)))
		Must(os.Stdout.WriteString(filepath.Base(s.path)))
		unix.Exit(0)
	}
	dir := t.TempDir()
	owner := exec.CommandContext(t.Context(), Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	owner.Env = append(os.Environ(), ownerIn+"="+dir)
	look := Must(attachShared(tokenOf(string(Must(owner.Output())))))
	defer func() { Check(detachShared(look)) }()

	successor := Must(Create(dir, "here", 1<<20))
	<-successor.Named()
	orphans := Must(Adopt(dir, "here"))
	if len(orphans) != 1 {
		t.Fatalf("%d orphans, want 1", len(orphans))
	}
	Equal(t, "entries", len(numbers(t, orphans[0].Queues[0].Queue)), 1)
	orphans[0].Queues[0].Remove()
	Check(errors.Join(orphans[0].Close(), successor.Close()))
}
