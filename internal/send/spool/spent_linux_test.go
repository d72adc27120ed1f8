package spool

import (
	"testing"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAClosedSpoolStaysWholeIfItsHeirIsKilledAfterSendingIt(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Setxattr(dir, "user.other", []byte("x"), 0); err != nil {
		t.Skipf("the file system has no attributes: %v", err)
	}
	s := Must(Create(dir, "here", 1<<20))
	<-s.Named()
	Must(s.NewQueue([]byte("log")))
	Check(s.Close())
	first := Must(Adopt(dir, "here"))[0]
	first.Queues[0].Remove()
	first.scribe.finish()
	Check(first.release()) // as a kill would
	second := Must(Adopt(dir, "here"))[0]
	Equal(t, "it may lack a run", second.Partial(), false)
	Check(second.Close())
}

func TestAFolderRemembersItsLastSpentSpools(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Setxattr(dir, "user.other", []byte("x"), 0); err != nil {
		t.Skipf("the file system has no attributes: %v", err)
	}
	create := func() *Spool {
		s := Must(Create(dir, "here", 1<<20))
		<-s.Named()
		return s
	}
	var spent []uint64
	for range mostSpent + 3 {
		s := create()
		spent = append(spent, s.ID())
		Check(s.Close())
	}
	unsent := create()
	Must(unsent.NewQueue([]byte("log")))
	Check(unsent.Close())
	s := create()
	defer func() { Check(s.Close()) }()
	Equal(t, "spent", s.Spent(), spent[3:])
	orphan := Must(Adopt(dir, "here"))[0]
	orphan.Queues[0].Remove()
	Check(orphan.Close())
	Equal(t, "with one that another has sent", s.Spent(), append(spent[4:], unsent.ID()))
}
