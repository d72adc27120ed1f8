package upgrade

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// beforeLevels are the releases before cfadaba, which speak another protocol.
var beforeLevels = []string{"fb16ec3", "34e9928"}

func TestUpgradeWithAllStopped(t *testing.T) {
	t.Parallel()
	for _, commit := range beforeLevels {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old := build(t, commit)
			s, now := site{t, t.TempDir()}, build(t, "")
			s.upgradeCluster(old, now)
			s.upgradeFolder(old, now)
		})
	}
}

// upgradeCluster has replica b apply 30 events in each room while the upgrade goes on. Replica a has them from before.
func (s site) upgradeCluster(old, now release) {
	rooms := []string{"open", "killed", "moving", "sealed", "sealed-by-number"}
	down := s.up(old)
	first, second, dead := s.start(old, "first"), s.start(old, "second"), s.start(old, "dead")
	for _, room := range rooms {
		first.do("count "+room+" a 1 30", "close "+room+" a")
	}
	first.do("count open b 1 10", "count moving b 1 10", "close moving b", "flush 120")
	second.do("number killed b 1 10", "flush 120")
	dead.do("count sealed b 1 10", "number sealed-by-number b 1 10", "flush 120")
	down()
	dead.do("count sealed b 11 20", "close sealed b", "number sealed-by-number b 11 20")
	dead.kill()
	down = s.up(old)
	s.run(old, 0, "seal", "sealed", "b", "--server", "--cluster", "c/admin.json")

	down()
	first.do("count open b 11 20", "count moving b 11 20", "close moving b")
	time.Sleep(2 * time.Second) // the first release's records are dated to the millisecond, by a clock that nobody has checked
	second.do("number killed b 11 20", "count moving b 21 30", "close moving b")
	first.leave()
	second.kill()

	down = s.up(now)
	first = s.start(now, "first")
	first.do("count open b 21 30", "flush 120")
	second = s.start(now, "second")
	second.do("number killed b 21 30", "stop 120")
	dead = s.start(now, "dead")
	dead.do("count sealed b 21 30", "number sealed-by-number b 21 30", "stop 120")
	first.do("stop 120")

	s.expectWhole(now, rooms...)
	s.run(now, 0, "status", "--wait")
	s.run(now, 0, "verify")
	down()
	s.run(old, 2, "node", "--dir", "c/node-1") // which would throw away what only its log holds
}

// expectWhole wants the rooms to agree, and replica b's 30 events in their order.
func (s site) expectWhole(now release, rooms ...string) {
	s.Helper()
	var want []string
	for n := range 30 {
		want = append(want, fmt.Sprintf(`"id":"u:%d"`, n+1))
	}
	for _, room := range rooms {
		Equal(s.T, "the events in "+room, regexp.MustCompile(`"id":"u:\d+"`).FindAllString(s.run(now, 0, "cat", room, "b"), -1), want)
		s.run(now, 0, "bisect", room)
	}
}

// A recorder that is left running only spools, so a new one's run can come before its own.
func TestAnOldRecorderThatIsLeftRunningSpoolsRunsThatKeepTheirPlace(t *testing.T) {
	t.Parallel()
	for _, commit := range append([]string{levelZero, levelOne}, beforeLevels...) {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			old := build(t, commit)
			s, now := site{t, t.TempDir()}, build(t, "")
			down := s.up(old)
			first, second := s.start(old, "first"), s.start(old, "second")
			first.do("count open a 1 30", "close open a", "count moving a 1 30", "close moving a", "count killed a 1 30", "close killed a")
			first.do("count open b 1 10", "count moving b 1 10", "close moving b", "flush 120")
			second.do("number killed b 1 10", "flush 120")
			down()
			s.up(now)
			first.do("count open b 11 20")
			second.do("number killed b 11 20")

			first.leave()
			first = s.start(now, "first")
			first.do("count open b 21 30", "count moving b 11 20", "close moving b", "flush 120")
			time.Sleep(2 * time.Second) // the first release's records are dated by a clock that nobody has checked
			second.do("count moving b 21 30", "close moving b")
			second.kill()
			s.start(now, "second").do("number killed b 21 30", "stop 120")
			first.do("stop 120")
			s.expectWhole(now, "open", "killed", "moving")
			s.run(now, 0, "admin", "upgrade", "--cluster", "c/admin.json")
			s.expectWhole(now, "open", "killed", "moving")
		})
	}
}

func (s site) upgradeFolder(old, now release) {
	s.run(old, 0, "sim", "--local", "folder", "--room", "old", "--events", "100")
	s.run(now, 0, "sim", "--local", "folder", "--room", "new", "--events", "100")
	if out := s.run(old, 2, "sim", "--local", "folder", "--room", "back", "--events", "100"); !strings.Contains(out, "later version") {
		s.Errorf("the old program says of the folder: %s", out)
	}
	s.run(now, 0, "bisect", "old", "--local", "folder")
	s.run(now, 0, "bisect", "new", "--local", "folder")
}

func TestAnOldSpoolAfterEmptyRunsIsStillRounded(t *testing.T) {
	t.Parallel()
	old := build(t, "fb16ec3")
	s, now := site{t, t.TempDir()}, build(t, "")
	line := func(replica string) string {
		const long = "12345678901234567890123"
		return `{"room":"r","replica":"` + replica + `","pos":1,"id":"u:1","payload":{"op":"set","key":"k","ts":1,"value":` + long +
			`},"before":{"k":null},"after":{"k":{"id":"u:1","ts":1,"value":` + long + "}}}\n"
	}
	record := func(r release, spool, input string, args ...string) *exec.Cmd {
		cmd := s.command(r, "splitpoint", append([]string{"record", "--spool", spool}, args...)...)
		cmd.Stdin = strings.NewReader(input)
		return cmd
	}
	s.up(old)()
	spooling := record(old, "old", "")
	spooling.Stdin = nil
	in := Must(spooling.StdinPipe())
	Check(spooling.Start())
	Must(io.WriteString(in, line("b")))
	for began := time.Now(); shell(s.dir, `grep -rq '"op":"set"' old`) != nil; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("the old recorder spools nothing")
		}
	}
	time.Sleep(time.Second) // for the rest of that entry
	Check(spooling.Process.Kill())
	_ = spooling.Wait() // it tells of the kill
	s.up(now)
	Check(record(now, "new", line("a"), "--complete").Run())
	for range 3 {
		Check(record(now, "new", `{"room":"r","replica":"b","members":["a","b"]}`+"\n", "--complete").Run())
	}
	Check(record(now, "old", "", "--complete").Run())
	Check(record(now, "new", `{"room":"r","replica":"b","end":true}`+"\n", "--complete").Run())
	s.run(now, 0, "bisect", "r")
}

// After a kill the log is whole, and after Stop it lacks its last events.
func TestTheFirstReleaseSpoolsAKillAndAMissedEventAlike(t *testing.T) {
	t.Parallel()
	s, old := site{t, t.TempDir()}, build(t, "fb16ec3")
	s.up(old)()
	server := s.start(old, "spool")
	server.do("count r a 1 3")
	spooled := func() []byte { return Must(os.ReadFile(Must(filepath.Glob(filepath.Join(s.dir, "spool/*.spool")))[0])) }
	killed := spooled() // its memory is that file
	server.ask("miss 1")
	Check(server.cmd.Wait())
	Equal(t, "it has the events", bytes.Count(killed, []byte(`"op":"add"`)) > 0, true)
	Equal(t, "the spools are equal", bytes.Equal(killed, spooled()), true)
}
