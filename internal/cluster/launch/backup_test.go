//go:build !race

// The race detector makes hundreds of megabytes too slow, and sees nothing between processes.

package launch_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// copyLive copies what it can of a folder whose files come and go.
func copyLive(from, to string) { _ = exec.Command("cp", "-Rp", from, to).Run() }

// underLoad records a room until the returned function is called, which says how many events it has.
func underLoad(t *testing.T, file, room string) (stop func() int) {
	recorder := command(t, "record", "--complete", "--cluster", file)
	var complaints bytes.Buffer
	recorder.Stderr = &complaints
	input := Must(recorder.StdinPipe())
	Check(recorder.Start())
	enough, written := make(chan struct{}), make(chan int, 1)
	go func() {
		defer input.Close()
		for pos := 1; t.Context().Err() == nil; pos++ {
			writeEvent(input, room, "a", pos, pos)
			select {
			case <-time.After(10 * time.Millisecond):
			case <-enough:
				written <- pos
				return
			}
		}
	}()
	return func() int {
		close(enough)
		if err := recorder.Wait(); err != nil {
			t.Fatalf("%v: %s", err, &complaints)
		}
		return <-written
	}
}

// recordBallast records so many megabytes that don't compress.
func recordBallast(t *testing.T, file string, megabytes int) {
	path := filepath.Join(t.TempDir(), "ballast")
	input := Must(os.Create(path))
	defer os.Remove(path)
	defer input.Close()
	lines, noise := bufio.NewWriter(input), rand.NewChaCha8([32]byte{})
	for pos := 1; pos <= megabytes; pos++ {
		fmt.Fprintf(lines, `{"room":"ballast","replica":"a","pos":%d,"id":"a:%[1]d","before":{},"after":{},"payload":"`, pos)
		Must(io.CopyN(base64.NewEncoder(base64.StdEncoding, lines), noise, 1<<20/3*3))
		fmt.Fprintln(lines, `"}`)
	}
	Check(lines.Flush())
	Must(input.Seek(0, io.SeekStart))
	recorder := command(t, "record", "--cluster", file)
	recorder.Stdin, recorder.Stderr = input, t.Output()
	Check(recorder.Run())
}

// Each backup has its blocks from before a room, and its index from after. The stores are too large to be scrubbed at the start.
func TestEveryNodeIsPutBackFromABackupTakenUnderLoad(t *testing.T) {
	t.Parallel()
	c, backups := start(t, launch.Options{Dir: t.TempDir()}), t.TempDir()
	backUp := func(parts ...string) {
		run(t, 0, "", "status", "--wait", "--cluster", c.File)
		run(t, 0, "", "verify", "--cluster", c.File) // which makes blocks of all
		for _, node := range c.Nodes {
			Check(os.MkdirAll(filepath.Join(backups, node.Name), 0o700))
			for _, part := range parts {
				copyLive(filepath.Join(node.Dir, "data", part), filepath.Join(backups, node.Name, part))
			}
		}
	}
	recordBallast(t, c.File, 270)
	stop := underLoad(t, c.File, "live")
	backUp("owner", "blocks")
	run(t, 0, events("between", "a", 500), "record", "--cluster", c.File)
	backUp("index", "wal")
	for _, node := range c.Nodes {
		node.Kill()
		Check(os.RemoveAll(filepath.Join(node.Dir, "data")))
		Check(os.Rename(filepath.Join(backups, node.Name), filepath.Join(node.Dir, "data")))
		Check(node.Restart(t.Context()))
		run(t, 0, "", "status", "--wait", "--cluster", c.File)
	}
	count := stop()
	wantSaved(t, c.File, "between", 500)
	wantSaved(t, c.File, "live", count)
	run(t, 0, "", "status", "--wait", "--cluster", c.File)
	run(t, 0, "", "verify", "--cluster", c.File)
}

// No peer that is up has heard from the node since the copy was made.
func TestAWholeFolderThatIsPutBackWaitsForEveryPeer(t *testing.T) {
	t.Parallel()
	for how, putBack := range map[string]func(backup, dir string){
		"in place of the folder": func(backup, dir string) {
			Check(os.RemoveAll(dir))
			copyLive(backup, dir)
		},
		"over the whole folder": func(backup, dir string) {
			for _, part := range []string{"blocks", "index", "wal"} { // or the restart's newer files would make up for it
				Check(os.RemoveAll(filepath.Join(dir, "data", part)))
			}
			Check(exec.Command("cp", "-a", backup+"/.", dir).Run())
		},
		"over the same inodes": func(backup, dir string) {
			for _, part := range []string{"blocks", "index", "wal"} {
				Check(os.RemoveAll(filepath.Join(dir, "data", part)))
				copyLive(filepath.Join(backup, "data", part), filepath.Join(dir, "data", part))
			}
			copyLive(filepath.Join(backup, "data.wear"), dir)
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c, backup := start(t, launch.Options{Dir: t.TempDir()}), filepath.Join(t.TempDir(), "backup")
			restored, holder, absent := c.Nodes[0], c.Nodes[1], c.Nodes[2]
			absent.Kill()
			restored.Kill()
			copyLive(restored.Dir, backup)
			Check(restored.Restart(t.Context()))
			run(t, 0, events("r", "a", 10), "record", "--cluster", c.File)
			holder.Kill()
			restored.Kill()
			putBack(backup, restored.Dir)
			Check(absent.Start())
			Check(restored.Start())
			eventually(t, "the node says that it is behind", func() bool {
				out, _ := command(t, "status", "--cluster", c.File).Output()
				return strings.Contains(string(out), restored.Name+": refilling")
			})
			run(t, 3, "", "cat", "r", "a", "--cluster", c.File)
			Check(holder.Restart(t.Context()))
			run(t, 0, "", "status", "--wait", "--cluster", c.File)
			holder.Kill()
			wantSaved(t, c.File, "r", 10)
		})
	}
}
