package upgrade

import (
	"fmt"
	"strings"
	"testing"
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

func TestDecimalsThatAnOlderRecorderRoundedAreNoSplit(t *testing.T) {
	t.Parallel()
	s, old, now := site{t, t.TempDir()}, build(t, levelTwo), build(t, "")
	record := func(r release, code int, lines []string) {
		t.Helper()
		cmd := s.command(r, "splitpoint", "record", "--complete")
		cmd.Stdin = strings.NewReader(strings.Join(lines, ""))
		if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code {
			t.Fatalf("record exits %d, want %d:\n%s", cmd.ProcessState.ExitCode(), code, out)
		}
	}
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
	record(old, 0, starts)
	record(now, 0, append(beside, rests...))
	record(now, 0, wholes)
	record(old, 0, wholes)
	for _, room := range rooms {
		s.run(now, 0, "bisect", room)
	}
	s.run(now, 0, "export", "r-false2", "--out", "mixed")
	s.run(now, 0, "bisect", "r-false2", "--local", "mixed")

	for name, c := range map[string]struct {
		recorder release
		code     int
	}{"old": {old, 0}, "new": {now, 1}} {
		record(c.recorder, 0, append(totals(name, "a", exactTotal, false), totals(name, "b", roundedTotal, false)...))
		record(c.recorder, 2*c.code, totals(name, "a", roundedTotal, false))
		s.run(now, c.code, "bisect", name, "--exhaustive")
		s.run(c.recorder, 0, "export", name, "--out", name)
		s.run(now, c.code, "bisect", name, "--local", name, "--exhaustive")
	}
	s.run(now, 0, "replay", "old", "a")
}
