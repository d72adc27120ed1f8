package cli

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestAnExportKeepsWhatARangeBeforeAGapRestsOn(t *testing.T) {
	for name, end := range map[string]string{"gap": "y61~ y62 check", "dead recorder": "y61-62 silent"} {
		t.Run(name, func(t *testing.T) {
			newShell(t, newCounters("a: x1-2 y1-20 z1-20 y21-40 check y41-62 \n b: x1-2 z1-20 y1-35 drift y36-40 check y41-60 "+end)).expect(`
				bisect r --since a:50 --until a:70 => 1 b's state drifted
				export r --since a:50 => 0
				bisect r --until a:70 => 1 b's state drifted`)
		})
	}
}

func TestAnExportOfWholeStatesKeepsTheirLastSnapshot(t *testing.T) {
	story := Must(sim.Tell(sim.Config{Replicas: 3, Events: 200, Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 190, Replicas: []int{1}, Key: "own"}}}))
	r := &boundedRoom{Reality: sim.Enact(story, sim.Style{Whole: 100}), t: t}
	whole := r.write(r.load(map[string][]history.Record{"a": r.Log("a"), "b": r.Log("b"), "c": r.Log("c")}))
	headline := func(file string) string {
		_, out, _ := r.run(file, "bisect", "r", "--since", "a:170")
		return strings.SplitN(out, "\n", 2)[0]
	}
	s := &shell{t, whole} // its reducer isn't the room's
	s.expect("export r --since a:170 => 0")
	part := s.file
	Equal(t, "the source blames b", strings.Contains(headline(whole), "b misapplied"), true)
	Equal(t, "the headline", headline(part), headline(whole))
	code, _, notes := r.run(part, "replay", "r", "a")
	Equal(t, "replay: "+notes, code, 0)
}

func TestAnExportKeepsTheSnapshotThatBroughtTheRestOfItsCut(t *testing.T) {
	newShell(t, newCounters("b: x1-2 z1 y1-20 \n a: x1-2 y1-9 from=b:12 y10-20")).expect(`
		state r a --at b:3 => 0 "key":"z"
		export r --until b:3 => 0
		state r a --at b:3 => 0 "key":"z"`)
}

var printedHash = regexp.MustCompile(`"hash":"\w+"\}\n`)

func TestReplayGivesTheSameHashesWithoutALogsStart(t *testing.T) {
	hashes := func(s *shell, command string) (int, []string) {
		code, output := s.run(command)
		return code, printedHash.FindAllString(output, -1)
	}
	for script, refused := range map[string]bool{
		"x1-20 drift y1 check y2":                 false,
		"x1-3_ x4-20 check x21-23 drift check y1": false,
		"x1-3_ x4-23 y1 check y2":                 true, // only its first records tell that from a drift
	} {
		const command = "replay r a --since a:20"
		_, all := hashes(newShell(t, newCounters("a: "+script)), "replay r a")
		_, want := hashes(newShell(t, newCounters("a: "+script)), command)
		Equal(t, script+", from its start", want, all[len(all)-len(want):])
		code, got := hashes(newShell(t, newCounters("a: "+script+" expire=10")), command)
		if refused {
			Equal(t, script+", exit code", code, 3)
			want = want[:min(len(got), len(want))]
		}
		Equal(t, script, got, want)
	}
}

func TestAnExportOfClosedLogsRefusesATimeAfterIt(t *testing.T) {
	later := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	newShell(t, newCounters("a: x1-5 \n b: x1-5")).expect(`
		export r => 0
		bisect r --until T90 => 0
		bisect r --until ` + later + ` => 3 unflushed
		export r --until T90 => 0
		bisect r => 0
		bisect r --since T91 --until T99 => 3 unflushed
		diff r a b --at T99 => 3`)
}

func TestACaseHoldsAnOrderSplitAcrossAMove(t *testing.T) {
	put := func(replica, origin, before string, pos int) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,"id":"%s:1","payload":{"op":"put","key":"k","value":%[3]q,"ts":1},"before":{"k":%s},"after":{"k":%s}}`,
			replica, pos, origin, before, putValue(origin))
	}
	src := &memory.Source{}
	for _, line := range []string{
		put("a", "a", "null", 1), put("a", "b", putValue("a"), 2), put("b", "b", "null", 1),
		`{"room":"r","replica":"c","pos":1,"restore":{"from":{"replica":"b","pos":1},"cut":{"b":1},"state":{"k":` + putValue("b") + `}}}`, put("c", "a", putValue("b"), 2),
	} {
		parsed := Must(new(lines.Parser).Parse([]byte(line)))
		Check(src.Append("r", parsed.Replica, parsed.Record))
	}
	s, saved := newShell(t, src), t.TempDir()+"/case"
	s.expect("bisect r --case " + saved + " => 1 different orders")
	s.file = saved
	s.expect("bisect => 1 different orders")
}

func putValue(origin string) string {
	return fmt.Sprintf(`{"id":"%s:1","ts":1,"value":%[1]q}`, origin)
}

func TestAnExportReachesBackToAReplicaThatIsBehindItsBound(t *testing.T) {
	newShell(t, newCounters("a: x1-60 \n b: x1-20")).expect(`
		export r --since a:50 => 0
		bisect r => 0 agree.*x:21`)
}

func TestReplayGivesCatsHashesOnALateLogThatOpensWithACheck(t *testing.T) {
	s := newShell(t, newCounters("a: y1-3_ x1-5_ check x6-8 y4"))
	_, replayed := s.run("replay r a")
	_, recorded := s.run("cat r a")
	Equal(t, "the hashes", printedHash.FindAllString(replayed, -1), printedHash.FindAllString(recorded, -1))
}

func TestAnExportThatEndsInTheFutureStillBeginsAtItsBound(t *testing.T) {
	s := &shell{t, t.TempDir() + "/part"}
	since, until := source.Bound{Time: time.Unix(50, 0)}, source.Bound{Time: time.Now().Add(time.Hour)}
	Must(archive.Export(t.Context(), s.file, newCounters("a: x1-60 live \n b: x1-60 live"), archive.Request{Room: "r", Since: since, Until: until, Reducer: kv.Reducer{}}))
	s.expect(`
		cat r a --since T50 --until T51 => 0
		cat r a --since a:1 --until a:2 => 3 expired`)
}

func TestAnExportKeepsWhatTellsASkipFromALateParent(t *testing.T) {
	for rest, want := range map[string]string{
		"x2~ x9-12":                  "3 skipped event x:2 or applied it late",
		"x9-12 silent":               "3 skipped event x:2 or applied it late",
		"x9-12":                      "1 skipped event x:2",
		"x9-12 check x13-16 x2 x17 ": "0 agree",
	} {
		newShell(t, newCounters("a: x1-17 \n b: x1 x3-8 "+rest)).expect(fmt.Sprintf(`
			bisect r --until a:4 => %s
			export r --until a:4 => 0
			bisect r => %[1]s`, want))
	}
}

func TestDiffShowsADriftThatAnEventFoundBeforeACheck(t *testing.T) {
	const a = "a: x1-2 y1-8 z1 x3 hash y9 expire=4 \n"
	newShell(t, newCounters(a+"b: x1-2 y1-8 z1 drift x3 hash y9 expire=4")).expect(`
		diff r a b --key x => 1 key x.*"count":10
		diff r b a --key z => 0
		diff r a b => 1 key x
		state r b --key x => 3 outside the reducer`)
	for _, again := range []string{"drift", "drift=z"} {
		newShell(t, newCounters(a+"b: x1-2 y1-8 z1 drift x3 "+again+" hash y9 expire=4")).expect(`
			diff r a b --key x => 3 ^[^{]*outside the reducer
			diff r a b --key z => 3 ^[^{]*outside the reducer`)
	}
}

func TestAnExportAnswersItsOwnRangeBesideAClosedLogAndASlowClock(t *testing.T) {
	newShell(t, newCounters("m: x1-10 \n a: x1-10 x11-60@100 \n b: x1-10 x11-60@60 \n c: from=m:10 x11-60@100")).expect(`
		export r --since T110 --until a:40 => 0
		bisect r => 0`)
}

func TestSinceOnALateLogPassesExpiredEventsThatItNeverHeardOf(t *testing.T) {
	newShell(t, newCounters("a: z1_ x1-2_ x3-20 \n b: z1 x1-14 x15! x16-20 expire=4")).expect(`bisect r --since a:9 => 1 misapplied event x:15`)
}
