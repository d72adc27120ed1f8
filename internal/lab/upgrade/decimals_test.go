package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// No printer gives the first for a double. The second is that double's shortest decimal.
const exactTotal, roundedTotal = "12345678901234.567", "12345678901234.566"

// totals returns a log that sets a key to a decimal, checks its state, and adds to the key's count. If swapped, it adds first.
func totals(room, replica, total string, swapped bool) (lines []string) {
	set := fmt.Sprintf(`"id":"u:1","payload":{"op":"set","key":"k","ts":1,"value":%s}`, exactTotal)
	add, value := `"id":"v:1","payload":{"op":"add","key":"k","n":1}`, fmt.Sprintf(`"id":"u:1","ts":1,"value":%s`, total)
	first, second, origin, between := set, add, "u", value
	if swapped {
		first, second, origin, between = add, set, "v", `"count":1`
	}
	for i, record := range []string{
		fmt.Sprintf(`%s,"before":{"k":null},"after":{"k":{%s}}`, first, between),
		fmt.Sprintf(`"check":{"cut":{%q:1},"state":{"k":{%s}}}`, origin, between),
		fmt.Sprintf(`%s,"before":{"k":{%s}},"after":{"k":{"count":1,%s}}`, second, between, value),
		fmt.Sprintf(`"check":{"cut":{"u":1,"v":1},"state":{"k":{"count":1,%s}}}`, value),
	} {
		lines = append(lines, fmt.Sprintf(`{"room":%q,"replica":%q,"pos":%d,"time":"2026-03-01T02:00:00Z",%s}`+"\n", room, replica, i+1, record))
	}
	return lines
}

func (s site) record(r release, code int, lines []string, flags ...string) {
	s.Helper()
	cmd := s.command(r, "splitpoint", append([]string{"record", "--complete"}, flags...)...)
	cmd.Stdin = strings.NewReader(strings.Join(lines, ""))
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code {
		s.Fatalf("record exits %d, want %d:\n%s", cmd.ProcessState.ExitCode(), code, out)
	}
}

func TestOlderNodesTakeADecimalAgainFromANewRecorder(t *testing.T) {
	t.Parallel()
	s, old, now := site{t, t.TempDir()}, build(t, levelTwo), build(t, "")
	s.up(old)
	lines := totals("r", "a", exactTotal, false)
	s.record(old, 0, lines[:1])
	s.record(now, 0, lines[:3])
	s.record(now, 0, lines)
	Equal(t, "the saved records", strings.Count(s.run(now, 0, "cat", "r", "a"), `"room"`), len(lines))
	s.record(now, 2, totals("r", "a", "12345678901235.567", false))
}

// openWith records a room whose replicas each open with a total: b by a new recorder, and a and c by an old one.
func openWith(t *testing.T, totalOfB string) (site, release) {
	s, old, now := site{t, t.TempDir()}, build(t, levelTwo), build(t, "")
	log := func(replica, total string) []string {
		return []string{
			fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{"total":{"value":%s}}}}`+"\n", replica, total),
			fmt.Sprintf(`{"room":"r","replica":%q,"pos":2,"id":"u:1","payload":{"op":"add","key":"k","n":1},"before":{"k":null},"after":{"k":{"count":1}}}`+"\n", replica),
		}
	}
	s.up(now)
	s.record(old, 0, append(log("a", exactTotal), log("c", exactTotal)...))
	s.record(now, 0, log("b", totalOfB))
	return s, now
}

func TestSnapshotsThatDifferOnlyByAnOlderRoundingAreNoSplit(t *testing.T) {
	t.Parallel()
	s, now := openWith(t, exactTotal)
	s.run(now, 0, "bisect", "r")
	s, now = openWith(t, "12345678901235.567")
	s.run(now, 1, "bisect", "r")
}

func TestDecimalsThatAnOlderRecorderRoundedAreNoSplit(t *testing.T) {
	t.Parallel()
	s, old, now := site{t, t.TempDir()}, build(t, levelTwo), build(t, "")
	s.up(now)

	// Each of b's logs changes its recorder after so many lines, and is then given whole to both.
	var rooms, beside, starts, rests, wholes []string
	for _, swapped := range []bool{false, true} {
		for cut := range 5 {
			room := fmt.Sprintf("r-%t%d", swapped, cut)
			b := totals(room, "b", exactTotal, swapped)
			rooms, beside = append(rooms, room), append(beside, totals(room, "a", exactTotal, !swapped)...)
			starts, rests, wholes = append(starts, b[:cut]...), append(rests, b[cut:]...), append(wholes, b...)
		}
	}
	s.record(old, 0, starts)
	s.record(now, 0, append(beside, rests...))
	s.record(now, 0, wholes)
	s.record(old, 0, wholes)
	for _, room := range rooms {
		s.run(now, 0, "bisect", room)
	}
	s.run(now, 0, "export", "r-false2", "--out", "mixed")
	s.run(now, 0, "bisect", "r-false2", "--local", "mixed")

	for name, c := range map[string]struct {
		recorder release
		code     int
	}{"old": {old, 0}, "new": {now, 3}} {
		s.record(c.recorder, 0, append(totals(name, "a", exactTotal, false), totals(name, "b", roundedTotal, false)...))
		s.record(c.recorder, min(c.code, 2), totals(name, "a", roundedTotal, false))
		s.run(now, c.code, "bisect", name, "--exhaustive")
		s.run(c.recorder, 0, "export", name, "--out", name)
		s.run(now, c.code, "bisect", name, "--local", name, "--exhaustive")
	}
	s.record(now, 0, append(totals("exact", "a", exactTotal, false), totals("exact", "b", roundedTotal, false)...), "--exact-decimals")
	s.run(now, 1, "bisect", "exact", "--exhaustive")
	s.run(now, 0, "export", "exact", "--out", "exact")
	s.run(now, 1, "bisect", "exact", "--local", "exact", "--exhaustive")
	s.run(now, 0, "replay", "old", "a")
}

func TestAnOlderRunHidesNoLastDigitBetweenNewerOnes(t *testing.T) {
	t.Parallel()
	s, old, now := site{t, t.TempDir()}, build(t, levelTwo), build(t, "")
	s.record(old, 0, totals("r", "a", exactTotal, false), "--local", "d")
	s.record(now, 0, append(totals("r", "b", exactTotal, false), totals("r", "c", roundedTotal, false)...), "--local", "d")
	s.run(now, 3, "bisect", "r", "--local", "d")
}

func TestTheLastReleaseSendsASpoolsExactDecimalsUnrounded(t *testing.T) {
	t.Parallel()
	const long = "0.10000000000000001" // as a double of 0.1 is printed
	s, old, now := site{t, t.TempDir()}, build(t, levelThree), build(t, "")
	s.up(old)()
	rec := Must(recorder.Open(recorder.Options{Cluster: filepath.Join(s.dir, "c/cluster.json"), Spool: filepath.Join(s.dir, "left"), ExactDecimals: true}))
	l := Must(rec.Log("r", "a"))
	Check(l.Restore(&recorder.State{Values: map[string][]byte{"k": []byte(long)}}))
	Check(l.Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(long), Changes: []history.Change{{Key: "k", Before: []byte(long)}}}))
	ended, end := context.WithCancel(t.Context())
	end()
	Equal(t, "it is saved with no node up", rec.Close(ended) == nil, false)

	s.up(old)
	s.record(old, 0, nil, "--spool", "left")
	Equal(t, "the numbers that are whole", strings.Count(s.run(now, 0, "cat", "r", "a"), long), 3)
}
