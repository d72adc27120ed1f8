package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAnAgreementSaysWhereEachReplicaLastCheckedItsState(t *testing.T) {
	newShell(t, newCounters("a: x1-2 check x3 hash x4-6 \n b: x1-6 \n c: x1-6 check \n d: from=a:3 x3-6")).expect(`
		bisect r => 0 a at position 5, of 8.\s+Replica b has none in positions 1-6.\s+Replica c at position 7, where its range ends.\s+Replica d at position 1, of 5.
		bisect r --until a:4 --json => 0 "last_checks":\[{"replica":"a","pos":3,"unchecked":\[4,4\]},{"replica":"b","pos":null,"unchecked":\[1,3\]}`)
	newShell(t, newCounters("a: x1 check x2-900 \n b: x1-900")).expect("bisect r => 0 a at position 2, of 901.")
	newShell(t, newCounters("a: x1 check x2-9 expire=4 \n b: x1-9")).expect("bisect r => 0 a has none in positions 5-10.")
}

func TestAfterExpiryAReportSaysWhereItsRangeBegins(t *testing.T) {
	newShell(t, newCounters("a: x1-8 y1-4 x9-20 expire=8 \n b: y1-2 x1-8 y3-4 x9-17 x18! x19-20 expire=2")).expect(`
		bisect r => 1 Where the range begins.*a by position 10 and b by position 10
		bisect r --until a:15 --json => 0 "begins":\[{"replica":"a","pos":10},{"replica":"b","pos":10}\]`)
	for room, command := range map[string]string{"a: x1-20 \n b: x1-20": "bisect r", "a: x1-20 expire=4 \n b: x1-20": "bisect r --since a:15"} {
		_, text := newShell(t, newCounters(room)).run(command)
		Equal(t, "retention is said to bound "+command, strings.Contains(text, "Where the range begins"), false)
	}
}

func TestEachRefusalSaysWhatSettlesItAndGivesCommandsThatRun(t *testing.T) {
	for room, reason := range map[string]string{
		"a: x1-9 \n b: x1-4 x5~ x6-9":                              "gap",
		"a: x1-9 \n b: x1-5 silent":                                "unflushed",
		"a: x1-20 expire=10 \n b: x1-4 x5! x6-20 expire=10":        "expired",
		"a: x1-3_ x4-9 \n b: x1-5_ x6-9":                           "earlier",
		"a: x1-3 \n b: y1-3":                                       "disjoint",
		"a: x1-4 \n b: x1 x3 \n c: x1 x3 \n d: load=b:2/x:2 x2 x4": "undecided",
	} {
		s := newShell(t, newCounters(room))
		s.expect(`bisect r => 3 \(` + reason + `\)\n.*To settle it: `)
		var report struct{ Next []struct{ Command string } }
		_, line := s.run("bisect r --json")
		Check(json.Unmarshal([]byte(line), &report))
		Equal(t, reason+" has a next command", len(report.Next) > 0, true)
		for _, step := range report.Next {
			command := strings.NewReplacer("splitpoint ", "", " --local "+s.file, "").Replace(step.Command)
			if code, output := s.run(command); code == 2 {
				t.Errorf("after %s, %s fails: %s", reason, command, output)
			}
		}
	}
}

func TestOwnHashesThatDifferOnACheckAreToldAsSuch(t *testing.T) {
	check := `{"room":"r","replica":"a","pos":2,"check":{"state":{"k":{"count":1}}},"own_hash":"view-1"}` + "\n"
	newShell(t, roomOf(likes(1, 1)+check+asB.Replace(likes(1, 1)+strings.Replace(check, "view-1", "view-2", 1)))).expect(`
		bisect r => 1 own hashes differ.*own hash on a +view-1.*own hash on b +view-2.*splitpoint cat r b .* --since b:1 --until b:2
		bisect r --json => 1 "cause":"own_hash".*"own_hashes":\["view-1","view-2"\]
		cat r b --since b:1 --until b:2 => 0 view-2`)
}

func TestThePageDrawsADriftsWindows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page.html")
	newShell(t, newCounters("a: x1-30 \n b: x1-2 check x3-20 y1-2 drift check x21-30")).expect("bisect r --html " + path + " => 1")
	for _, label := range []string{">drifted between positions 21 and 24<", ">or, if events are recorded on a copy, between positions 3 and 24<"} {
		Equal(t, label, strings.Contains(string(Must(os.ReadFile(path))), label), true)
	}
}

func TestACaseKeepsBothReadings(t *testing.T) {
	for room, c := range map[string]struct{ command, headline string }{
		"a: x1-9 \n b: x1-8 x9! \n c: x1-8 x9!": {"bisect r", "b misapplied event x:9, or the reducer is wrong on it"},
	} {
		saved := &shell{t, filepath.Join(t.TempDir(), "case")}
		newShell(t, newCounters(room)).expect(c.command + " --case " + saved.file + " => 1 " + c.headline)
		saved.expect("bisect => 1 " + c.headline)
	}
}
