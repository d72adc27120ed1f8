package spool

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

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

func TestASpoolIsPartialIfItsOwnerDiedLongAfterItsLastRead(t *testing.T) {
	const ownerIn, readAgo = "SPOOL_TEST_OWNER_IN", "SPOOL_TEST_READ_AGO"
	if dir := os.Getenv(ownerIn); dir != "" {
		s := Must(Create(dir, "here", 1<<20))
		<-s.Named()
		s.SetLastRead(time.Now().Add(-Must(time.ParseDuration(os.Getenv(readAgo)))))
		unix.Exit(0)
	}
	for ago, isPartial := range map[string]bool{"2s": true, "-1m": false} {
		dir := t.TempDir()
		owner := exec.CommandContext(t.Context(), Must(os.Executable()), "-test.run=^"+t.Name()+"$")
		owner.Env = append(os.Environ(), ownerIn+"="+dir, readAgo+"="+ago)
		Check(owner.Run())
		successor := Must(Create(dir, "here", 1<<20)) // which looks into the segment before it is adopted
		<-successor.Named()
		orphan := Must(Adopt(dir, "here"))[0]
		Equal(t, "whether it may lack a run, after "+ago, orphan.Partial(), isPartial)
		Check(errors.Join(orphan.Close(), successor.Close()))
	}
}

func TestALookThatOutlastsTheOwnerHidesNoHang(t *testing.T) {
	const ownerIn = "SPOOL_TEST_OWNER_IN"
	if dir := os.Getenv(ownerIn); dir != "" {
		s := Must(Create(dir, "here", 1<<20))
		<-s.Named()
		s.SetLastRead(time.Now().Add(-time.Minute))
		Must(os.Stdout.Write(s.segment.token[:]))
		_, _ = os.Stdin.Read(make([]byte, 1))
		unix.Exit(0)
	}
	dir := t.TempDir()
	owner := exec.CommandContext(t.Context(), Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	owner.Env = append(os.Environ(), ownerIn+"="+dir)
	in, out := Must(owner.StdinPipe()), Must(owner.StdoutPipe())
	Check(owner.Start())
	var owned token
	Must(io.ReadFull(out, owned[:]))
	look := Must(attach(Must(unix.SysvShmGet(owned.key(), 0, 0))))
	Check(errors.Join(in.Close(), owner.Wait(), detachShared(look)))
	orphan := Must(Adopt(dir, "here"))[0]
	Equal(t, "whether it may lack a run", orphan.Partial(), true)
	Check(orphan.Close())
}
