package recorder_test

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

var mounts = flag.Bool("mounts", false, "also test on file systems of the test's own, which takes root and mkfs.btrfs")

// recordThrough records while its spool's disk is harmed, and collects garbage, which
// waits for any thread that is stuck in a page fault. It must save every record.
func recordThrough(t *testing.T, dir string, harm func()) {
	rec := Must(hook.Open(uplink.Single("sink", new(sink)), recorder.Options{Spool: dir}))
	log := Must(rec.Log("before", "a"))
	Check(log.Append(event(1)))
	Check(rec.Flush(t.Context()))
	harm()
	for _, log := range []*recorder.Log{log, Must(rec.Log("after", "a"))} {
		for n := 2; n <= 20_000; n++ {
			if Check(log.Append(event(n))); n%2000 == 0 {
				runtime.GC()
			}
		}
		Check(rec.Flush(t.Context()))
		Equal(t, "saved", int(log.Saved()), 20_000)
	}
	t.Cleanup(func() { Check(rec.Close(context.Background())) })
}

// A file that has lost its blocks is what any user can make of a failing disk.
func TestTheHostOutlivesItsSpoolFile(t *testing.T) {
	dir := t.TempDir()
	recordThrough(t, dir, func() { Check(os.Truncate(Must(filepath.Glob(dir + "/*.spool"))[0], 0)) })
}

func command(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, output)
	}
}

// mountBtrfs makes a copy-on-write file system in a file.
func mountBtrfs(t *testing.T) string {
	if !*mounts {
		t.Skip("it needs -mounts")
	}
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	command(t, "truncate", "--size", "128M", image)
	command(t, "mkfs.btrfs", image)
	command(t, "mount", "-o", "loop", image, dir)
	t.Cleanup(func() { command(t, "umount", "--lazy", dir) })
	return dir
}

func TestTheHostOutlivesAFullDisk(t *testing.T) {
	dir := mountBtrfs(t)
	recordThrough(t, dir, func() {
		// After a snapshot, even writing over a block takes a new one.
		command(t, "btrfs", "subvolume", "snapshot", dir, dir+"/snapshot")
		command(t, "sh", "-c", `for size in 1M 4K 4K; do dd if=/dev/zero of="$0/filler" bs=$size oflag=append conv=notrunc; sync -f "$0"; done`, dir)
	})
	recordThrough(t, dir, func() {}) // a server that starts now
}

// freeze stops a file system for 5 s. The function that it returns waits for the thaw, and must be called before that.
func freeze(t *testing.T, dir string) (thaw func()) {
	// Another process thaws it, since this one may be stuck whole.
	thawer := exec.Command("sh", "-c", `sleep 5; fsfreeze --unfreeze "$0"`, dir)
	command(t, "fsfreeze", "--freeze", dir)
	frozen := time.Now()
	Check(thawer.Start())
	return func() {
		early := time.Since(frozen) < 5*time.Second
		Check(thawer.Wait())
		Equal(t, "it was done before the thaw", early, true)
	}
}

func TestTheHostDoesNotWaitForAFrozenDisk(t *testing.T) {
	dir := mountBtrfs(t)
	var thaw func()
	recordThrough(t, dir, func() { thaw = freeze(t, dir) })
	thaw()
}

func TestTheHostClosesItsRecorderOnAFrozenDisk(t *testing.T) {
	dir := mountBtrfs(t)
	rec := Must(hook.Open(uplink.Single("sink", new(sink)), recorder.Options{Spool: dir}))
	log := Must(rec.Log("r", "a"))
	thaw := freeze(t, dir)
	Check(log.Append(event(1)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := rec.Close(ctx)
	thaw()
	Equal(t, "it tells of the deadline", errors.Is(err, context.DeadlineExceeded), true)
	Equal(t, "saved", int(log.Saved()), 1)
	for len(Must(filepath.Glob(dir+"/*.spool"))) > 0 { // it is deleted after the thaw
		time.Sleep(10 * time.Millisecond)
	}
}

// The server is this test again, in a process of its own.
func TestTheHostStartsAndIsKilledOnAFrozenDisk(t *testing.T) {
	const variable = "SPLITPOINT_TEST_SPOOL"
	if dir := os.Getenv(variable); dir != "" {
		log := Must(Must(hook.Open(newModel(3), recorder.Options{Spool: dir})).Log("r", "a"))
		for n := 1; n <= 20_000; n++ {
			Check(log.Append(event(n)))
		}
		os.Stdout.WriteString("\n")
		time.Sleep(time.Minute)
	}
	dir := mountBtrfs(t)
	thaw := freeze(t, dir)
	server := exec.Command(os.Args[0], "-test.run", t.Name())
	server.Env = append(os.Environ(), variable+"="+dir+"/spool")
	appended := Must(server.StdoutPipe())
	Check(server.Start())
	Must(appended.Read(make([]byte, 1)))
	Check(server.Process.Kill())
	nodes := newModel(3)
	rec := Must(hook.Open(nodes, recorder.Options{Spool: dir + "/spool"}))
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		Equal(t, "a flush tells of its deadline", errors.Is(rec.Flush(ctx), context.DeadlineExceeded), true)
		cancel()
	}
	thaw()
	Check(rec.Close(t.Context()))
	_ = server.Wait()
	(&world{T: t, model: nodes}).expect("r", "1-20000 closed")
}

func TestTheHostSavesWhileItsDiskIsFrozenFromTheStart(t *testing.T) {
	dir, nodes := mountBtrfs(t), newModel(3)
	dead := Must(hook.Open(frozen{nodes, nil}, recorder.Options{Spool: dir}))
	Check(Must(dead.Log("r", "a")).Append(event(1)))
	crash(dead)
	thaw := freeze(t, dir)
	rec := Must(hook.Open(nodes, recorder.Options{Spool: dir}))
	log := Must(rec.Log("r", "a"))
	for Check(log.Append(event(2))); log.Saved() < 2; {
		time.Sleep(10 * time.Millisecond)
	}
	thaw()
	Check(rec.Close(t.Context()))
	(&world{T: t, model: nodes}).expect("r", "1-2 closed")
}
