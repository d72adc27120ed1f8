package launch_test

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/membership"
)

func TestASetThatWaitedDoesNotShortenARetentionThatWasRaisedMeanwhile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, admin := start(t, launch.Options{Dir: dir}), filepath.Join(dir, "admin.json")
	c.Nodes[2].Kill()
	waiting := command(t, "admin", "set", "--copies", "2", "--retention", "10d", "--cluster", admin)
	complaints := bufio.NewReader(Must(waiting.StderrPipe()))
	Check(waiting.Start())
	wantText(t, Must(complaints.ReadString('\n')), "waiting")
	run(t, 0, "", "admin", "set", "--retention", "90d", "--cluster", admin)
	Check(c.Nodes[2].Restart(t.Context()))
	said := string(Must(io.ReadAll(complaints)))
	_ = waiting.Wait()
	wantText(t, said, "add --delete-older")
	wantText(t, run(t, 0, "", "admin", "set", "--cluster", admin), "2160h")
}

// The first try is stopped while it waits, and its map is then put in force, as another admin does with a vote that it finds.
func TestAnInterruptedAddIsFinishedByRunningItAgain(t *testing.T) {
	t.Parallel()
	dir, addr := t.TempDir(), Must(launch.FreeAddrs(1))[0]
	c, admin := start(t, launch.Options{Dir: dir}), filepath.Join(dir, "admin.json")
	c.Nodes[2].Kill()
	first := command(t, "admin", "add", "node-4="+addr, "--cluster", admin)
	complaints := bufio.NewReader(Must(first.StderrPipe()))
	Check(first.Start())
	wantText(t, Must(complaints.ReadString('\n')), "waiting")
	Check(first.Process.Signal(os.Interrupt))
	_ = first.Wait()
	issued := Must(cluster.Load(filepath.Join(dir, "node-4", "pending.json")))
	other := Must(client.Load(admin))
	defer other.Close()
	_, _ = membership.Change(context.Background(), other.Wire(), membership.Add(cluster.Node{Name: "node-4", Addr: addr, Credential: issued.ID}))

	run(t, 0, "", "admin", "add", "node-4="+addr, "--cluster", admin) // though no majority of the new map is up
	c.Nodes = append(c.Nodes, c.Node("node-4"))
	Check(c.Nodes[3].Start())
	Check(c.Nodes[2].Restart(t.Context()))
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	wantText(t, run(t, 2, "", "admin", "add", "node-4="+addr, "--cluster", admin), "already has")

	run(t, 0, "", "admin", "remove", "node-4", "--cluster", admin)
	wantText(t, c.Nodes[3].Wait().Error(), "exit status 0")
	run(t, 0, "", "node", "--dir", c.Nodes[3].Dir) // and so at every later start
}

func TestVerifyNamesTheRoomsOfAFolderWhoseCatalogIsDamaged(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "folder")
	run(t, 0, events("r", "a", 10), "record", "--local", folder)
	Check(os.Remove(filepath.Join(folder, "status")))
	verify := command(t, "verify", "--local", folder)
	out, _ := verify.Output()
	Equal(t, "exit code", verify.ProcessState.ExitCode(), 3)
	wantText(t, string(out), "room r:")
}

func TestAMistypedAddressOfTheSecondNodeIsMendedByReplace(t *testing.T) {
	t.Parallel()
	dir, addrs := t.TempDir(), Must(launch.FreeAddrs(2))
	mistyped, meant := addrs[0], addrs[1]
	c, admin := start(t, launch.Options{Dir: dir, Nodes: 1}), filepath.Join(dir, "admin.json")
	run(t, 0, events("before", "a", 10), "record", "--complete", "--cluster", c.File)
	run(t, 0, "", "admin", "add", "node-2="+mistyped, "--cluster", admin)
	wantText(t, run(t, 2, "", "admin", "replace", "node-2="+meant, "--cluster", admin), "majority") // it runs nowhere

	second := c.Node("node-2")
	running := serve(t, "node", "--dir", second.Dir, "--listen", meant)
	wantText(t, run(t, 0, "", "admin", "replace", "node-2="+meant, "--cluster", admin), "only its address")
	run(t, 0, events("after", "a", 10), "record", "--complete", "--cluster", c.File)

	terminate(t, running)
	c.Nodes = append(c.Nodes, second)
	Check(second.Restart(t.Context())) // at the map's address
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	c.Nodes[0].Kill()
	wantSaved(t, c.File, "before", 10)
	wantSaved(t, c.File, "after", 10)
}

func TestAReaderThatWasStoppedDuringACallAsksAgain(t *testing.T) {
	t.Parallel()
	c := start(t, launch.Options{Dir: t.TempDir()})
	run(t, 0, splitRoom("doc"), "record", "--cluster", c.File)
	for _, node := range c.Nodes {
		node.Pause()
	}
	readers := map[*exec.Cmd]int{command(t, "bisect", "doc", "--cluster", c.File): 1, command(t, "rooms", "--cluster", c.File): 0}
	for reader := range readers {
		reader.Stdout = t.Output()
		Check(reader.Start())
	}
	time.Sleep(time.Second)
	for reader := range readers {
		Check(reader.Process.Signal(syscall.SIGSTOP))
	}
	for _, node := range c.Nodes {
		node.Resume()
	}
	time.Sleep(9 * time.Second)
	for reader := range readers {
		Check(reader.Process.Signal(syscall.SIGCONT))
	}
	for reader, code := range readers {
		_ = reader.Wait()
		Equal(t, "the exit code of "+reader.Args[1], reader.ProcessState.ExitCode(), code)
	}
}
