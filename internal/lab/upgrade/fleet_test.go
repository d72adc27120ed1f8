package upgrade

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
)

// patience bounds each wait for something that must come. It is only reached in a failure.
const patience = 3 * time.Minute

// fleet is three nodes in three zones that some release has set up and v0.5 or v0.6 runs, under the load of an old and a new recorder.
type fleet struct {
	site
	old, now release
	level    int // of its map at first
	nodes    map[string]*daemon
	writers  []*writer
}

func startFleet(t *testing.T, beforeNodes func(*fleet)) *fleet {
	return startFleetOf(t, levelZero, beforeNodes)
}

func startFleetOf(t *testing.T, founder string, beforeNodes func(*fleet)) *fleet {
	t.Parallel()
	level := slices.Index(releases, founder)
	old := releases[max(level, int(cluster.OldestLevel))]
	f := &fleet{site: site{t, t.TempDir()}, level: level, old: build(t, old), now: build(t, ""), nodes: map[string]*daemon{}}
	args := []string{"init", "--dir", "c"}
	for i, addr := range Must(launch.FreeAddrs(3)) {
		args = append(args, fmt.Sprintf("n%d=%s@zone%[1]d", i+1, addr))
	}
	f.run(build(t, founder), 0, args...)
	if beforeNodes != nil {
		beforeNodes(f)
	}
	nodes := []string{"n1", "n2", "n3"}
	f.startNodes(build(t, founder), nodes...)
	f.recordWhole(build(t, founder), foundersRoom)
	if founder != old {
		for _, name := range nodes {
			f.nodes[name].stop(syscall.SIGTERM)
		}
		f.startNodes(f.old, nodes...)
	}
	f.writers = []*writer{f.startWriter(f.old, "a"), f.startWriter(f.now, "b")}
	f.awaitSaving()
	return f
}

// await polls until check has no complaint.
func (s site) await(check func() (complaint string)) {
	s.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		complaint := check()
		if complaint == "" {
			return
		}
		if time.Since(began) > patience {
			s.Fatal(complaint)
		}
	}
}

// daemon is a command that runs until it is stopped.
type daemon struct {
	site
	cmd   *exec.Cmd
	log   string // has all its output that nobody reads
	ended chan struct{}
}

func (s site) spawn(cmd *exec.Cmd) *daemon {
	log := Must(os.CreateTemp(s.dir, "log-"))
	defer log.Close()
	cmd.Stderr = log
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	d := &daemon{s, cmd, log.Name(), make(chan struct{})}
	Check(cmd.Start())
	go func() {
		_ = cmd.Wait() // ProcessState tells it
		close(d.ended)
	}()
	s.Cleanup(func() {
		<-d.ended
		if said := d.said(); s.Failed() {
			s.Logf("%q said:\n%s", cmd.Args, said[max(len(said)-2000, 0):])
		}
	})
	return d
}

func (d *daemon) said() string { return string(Must(os.ReadFile(d.log))) }

func (d *daemon) awaitReady() {
	d.Helper()
	d.await(func() string {
		select {
		case <-d.ended:
			d.Fatalf("%q has ended", d.cmd.Args)
		default:
		}
		if !d.isReady() {
			return fmt.Sprintf("%q isn't ready", d.cmd.Args)
		}
		return ""
	})
}

func (d *daemon) isReady() bool { return strings.Contains("\n"+d.said(), "\nready") }

func (d *daemon) stop(how syscall.Signal) {
	Check(d.cmd.Process.Signal(how))
	<-d.ended
}

// awaitExit wants an exit code, and some words in the output.
func (d *daemon) awaitExit(code int, words string) {
	d.Helper()
	select {
	case <-d.ended:
	case <-time.After(patience):
		d.Fatalf("%q doesn't end", d.cmd.Args)
	}
	if d.cmd.ProcessState.ExitCode() != code || !strings.Contains(d.said(), words) {
		d.Fatalf("%q ends with %v, want %d and %q", d.cmd.Args, d.cmd.ProcessState, code, words)
	}
}

func (f *fleet) spawnNode(r release, name string) *daemon {
	f.nodes[name] = f.spawn(f.command(r, "splitpoint", "node", "--dir", "c/"+name))
	return f.nodes[name]
}

func (f *fleet) startNodes(r release, names ...string) {
	f.Helper()
	for _, name := range names {
		f.spawnNode(r, name)
	}
	for _, name := range names {
		f.nodes[name].awaitReady()
	}
}

// restart is one step of an upgrade. Both recorders must go on saving while the node is down.
func (f *fleet) restart(name string, how syscall.Signal, r release) {
	f.Helper()
	f.nodes[name].stop(how)
	f.awaitSaving()
	f.startNodes(r, name)
	f.awaitWhole()
}

func (f *fleet) awaitWhole() {
	f.Helper()
	f.run(f.now, 0, "status", "--wait", "--timeout", patience.String())
}

// admin wants an exit code, and some words in the output.
func (f *fleet) admin(r release, code int, words string, args ...string) {
	f.Helper()
	if out := f.run(r, code, append([]string{"admin"}, append(args, "--cluster", "c/admin.json")...)...); !strings.Contains(out, words) {
		f.Fatalf("admin %q doesn't say %q:\n%s", args, words, out)
	}
}

func (f *fleet) awaitStatus(words string) {
	f.Helper()
	f.await(func() string {
		out, _ := f.command(f.now, "splitpoint", "status").CombinedOutput() // it exits 3 with a node down
		if !strings.Contains(string(out), words) {
			return fmt.Sprintf("status doesn't say %q:\n%s", words, out)
		}
		return ""
	})
}

// connectAdmin is for a test that has to act in the middle of a change.
func (f *fleet) connectAdmin() *client.Client {
	c := Must(client.Load(filepath.Join(f.dir, "c/admin.json")))
	f.Cleanup(func() { c.Close() })
	return c
}

// verdict returns "agree" or the culprit. It asks again after a refusal that a stalled machine can cause, and after no other answer.
func (f *fleet) verdict(r release, args ...string) string {
	f.Helper()
	var report struct {
		Outcome, Reason string
		Culprit         struct{ Replica, Kind, ID string }
	}
	f.await(func() string {
		var notes strings.Builder
		cmd := f.command(r, "splitpoint", append([]string{"bisect", "--json"}, args...)...)
		cmd.Stderr = &notes
		out, _ := cmd.Output() // the outcome tells the exit code
		report.Reason = ""
		if err := json.Unmarshal(out, &report); err != nil {
			f.Fatalf("bisect %q gives no report: %s", args, &notes)
		}
		if report.Reason == "unflushed" || report.Reason == "unavailable" {
			f.Logf("bisect %q is refused as %s", args, report.Reason)
			return string(out)
		}
		return ""
	})
	c := report.Culprit
	return strings.Join(strings.Fields(fmt.Sprintln(report.Outcome, report.Reason, c.Replica, c.Kind, c.ID)), " ")
}

// In the rooms with this prefix, replica b adds one too many at the event u:plantedAt.
const planted, plantedAt = "planted", 7

// foundersRoom is stored by the release that has set the cluster up.
const foundersRoom = planted + "-and-closed"

// Each room gets half the events of the one before.
var rooms = [...]string{"busy", planted, "r2", "r3", "r4", "r5", "r6", "r7"}

func countAt(room, replica string, pos int) int {
	if strings.HasPrefix(room, planted) && replica == "b" && pos >= plantedAt {
		return pos + 1
	}
	return pos
}

func eventLine(room, replica string, pos int) string {
	before := "null"
	if pos > 1 {
		before = fmt.Sprintf(`{"count":%d}`, countAt(room, replica, pos-1))
	}
	return fmt.Sprintf(`{"room":%q,"replica":%q,"pos":%d,"id":"u:%[3]d","payload":{"op":"add","key":"k","n":1},"before":{"k":%s},"after":{"k":{"count":%d}}}`+"\n",
		room, replica, pos, before, countAt(room, replica, pos))
}

// writer gives a live `record` up to 1,000 events a second, as one replica of all the rooms.
type writer struct {
	*daemon
	replica string

	mu           sync.Mutex
	given, saved map[string]int
	ending       bool
}

func (f *fleet) startWriter(r release, replica string) *writer {
	w := &writer{replica: replica, given: map[string]int{}, saved: map[string]int{}}
	cmd := f.command(r, "splitpoint", "record", "--spool", replica)
	in := Must(cmd.StdinPipe())
	acks, out, err := os.Pipe()
	Check(err)
	defer out.Close()
	cmd.Stdout = out
	w.daemon = f.spawn(cmd)
	go w.write(in)
	go w.read(acks)
	return w
}

func (w *writer) write(in io.WriteCloser) {
	defer in.Close()
	for n := uint(1); ; n++ {
		room := rooms[min(bits.TrailingZeros(n), len(rooms)-1)]
		w.mu.Lock()
		line, ending := `{"end":true}`+"\n", w.ending
		if !ending {
			w.given[room]++
			line = eventLine(room, w.replica, w.given[room])
		}
		w.mu.Unlock()
		if _, err := io.WriteString(in, line); err != nil || ending {
			return
		}
		if n >= 1<<len(rooms) && n%10 == 0 { // every room has events from the start
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (w *writer) read(acks io.ReadCloser) {
	defer acks.Close()
	for lines := bufio.NewScanner(acks); lines.Scan(); {
		var ack struct {
			Room  string
			Saved int
		}
		Check(json.Unmarshal(lines.Bytes(), &ack))
		w.mu.Lock()
		w.saved[ack.Room] = ack.Saved
		w.mu.Unlock()
	}
}

func (w *writer) progress(room string) (given, saved int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.given[room], w.saved[room]
}

// awaitSaved waits until each room is saved as far as it has been given by now, and so many events further.
func (w *writer) awaitSaved(further int) {
	w.Helper()
	var wanted [len(rooms)]int
	for i, room := range rooms {
		given, _ := w.progress(room)
		wanted[i] = given + further
	}
	w.await(func() string {
		for i, room := range rooms {
			if _, saved := w.progress(room); saved < wanted[i] {
				return fmt.Sprintf("replica %s has saved room %s up to %d, and not %d", w.replica, room, saved, wanted[i])
			}
		}
		return ""
	})
}

// awaitSaving shows that both recorders can save to every room, with the nodes as they are.
func (f *fleet) awaitSaving() {
	f.Helper()
	for _, w := range f.writers {
		w.awaitSaved(1)
	}
}

type catLine struct {
	Pos      int
	ID, Hash string
	After    struct{ K struct{ Count int } }
}

func (f *fleet) cat(r release, args ...string) (records []catLine) {
	f.Helper()
	var notes strings.Builder
	cmd := f.command(r, "splitpoint", append([]string{"cat"}, args...)...)
	cmd.Stderr = &notes
	out, err := cmd.Output()
	if err != nil {
		f.Fatalf("cat %q: %v\n%s", args, err, &notes)
	}
	for line := range strings.Lines(string(out)) {
		records = append(records, catLine{})
		Check(json.Unmarshal([]byte(line), &records[len(records)-1]))
	}
	return records
}

// readBack ends the load, all of which must be acknowledged, and wants every record as it was given.
func (f *fleet) readBack() {
	f.Helper()
	for _, w := range f.writers {
		w.mu.Lock()
		w.ending = true
		w.mu.Unlock()
		w.awaitExit(0, "")
		w.awaitSaved(0)
	}
	total := 0
	for _, w := range f.writers {
		for _, room := range rooms {
			_, saved := w.progress(room)
			records := f.cat(f.now, room, w.replica)
			Equal(f.T, "the records of "+room+" on "+w.replica, len(records), saved)
			for i, r := range records {
				if r.Pos != i+1 || r.ID != fmt.Sprint("u:", i+1) || r.After.K.Count != countAt(room, w.replica, i+1) {
					f.Fatalf("record %d of %s on %s is %+v", i+1, room, w.replica, r)
				}
			}
			total += saved
		}
	}
	for _, replica := range []string{"a", "b"} {
		Equal(f.T, "the founder's records on "+replica, len(f.cat(f.now, foundersRoom, replica)), 30)
	}
	f.Logf("read back %d records", total)
}
