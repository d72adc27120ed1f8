package upgrade

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// roomOn returns a room that has two given nodes among its candidates.
func roomOn(m *cluster.Map, one, other string) string {
	for i := 0; ; i++ {
		room := fmt.Sprint("room", i)
		candidates := cluster.Names(protocol.Candidates(m, cluster.PartitionOf(room)))
		if slices.Contains(candidates, one) && slices.Contains(candidates, other) {
			return room
		}
	}
}

func TestAnOldRecorderClosesNoLogInOneZoneAlone(t *testing.T) {
	f, nodes := startZones(t)
	f.admin(f.now, 0, "at level 3", "upgrade")
	zone, others := nodes[:2], nodes[2:]
	room := roomOn(f.connectAdmin().Map(), zone[0], zone[1])
	cmd := f.command(f.old, "splitpoint", "record", "--spool", "a")
	in := Must(cmd.StdinPipe())
	recorder := f.spawn(cmd)
	Must(io.WriteString(in, eventLine(room, "a", 1)))
	f.await(func() string {
		if !strings.Contains(recorder.said(), `"saved":1`) {
			return "the record isn't saved"
		}
		return ""
	})

	for _, name := range others {
		f.nodes[name].stop(syscall.SIGKILL)
	}
	Must(io.WriteString(in, `{"end":true}`+"\n"))
	Check(in.Close())
	select {
	case <-recorder.ended:
		t.Fatalf("with one zone the recorder ends with %v", cmd.ProcessState)
	case <-time.After(10 * time.Second):
	}

	f.startNodes(f.now, others...)
	recorder.awaitExit(0, "")
	for _, name := range zone {
		f.nodes[name].stop(syscall.SIGKILL)
		Check(os.RemoveAll(filepath.Join(f.dir, "c", name, "data")))
	}
	f.startNodes(f.now, zone...)
	f.awaitWhole()
	Equal(t, "the log's tail", Must(f.connectAdmin().Head(t.Context(), room)).Logs[0].Tail, source.Closed)
}
