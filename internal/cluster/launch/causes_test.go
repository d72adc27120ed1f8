package launch_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
)

// sortedInPlace has replica b, on build v2, sort a user's cards between a check and the next event.
func sortedInPlace(room, user string) string {
	var lines strings.Builder
	for _, r := range []struct{ name, build, cards string }{{"a", "v1", "[3,1,2]"}, {"b", "v2", "[1,2,3]"}} {
		head := fmt.Sprintf(`{"room":%q,"replica":%q,"reducer":%q,`, room, r.name, r.build)
		held := func(cards string) string { return fmt.Sprintf(`"value":{%q:%s},"ts":1,"id":"u:1"`, user, cards) }
		fmt.Fprintf(&lines, `%s"id":"u:1","payload":{"op":"set","key":"cards","value":{%q:[3,1,2]},"ts":1},"before":{"cards":null},"after":{"cards":{%s}}}`+"\n", head, user, held("[3,1,2]"))
		fmt.Fprintf(&lines, `%s"check":{"state":{"cards":{%s}}}}`+"\n", head, held("[3,1,2]"))
		fmt.Fprintf(&lines, `%s"id":"u:2","payload":{"op":"add","key":"cards","n":1},"before":{"cards":{%[2]s}},"after":{"cards":{%[2]s,"count":1}}}`+"\n", head, held(r.cards))
	}
	return lines.String()
}

func TestASortInPlaceIsOneCauseWhosePathsAreMaskedAndExpire(t *testing.T) {
	t.Parallel()
	const rooms, shape = 26, "cards.value.* (reordered)"
	dir := t.TempDir()
	c := start(t, launch.Options{Dir: dir, Sweepers: 1, Retention: patience})
	var lines strings.Builder
	for i := range rooms {
		lines.WriteString(sortedInPlace(fmt.Sprint("board-", i), fmt.Sprintf("user%d@example.com", i)))
	}
	run(t, 0, lines.String(), "record", "--complete", "--cluster", c.File)
	var all sweep.Summary
	awaitNone := func(what string, is func(sweep.Finding) bool) {
		eventually(t, "no incident is "+what, func() bool {
			all = survey(t, c)
			return len(all.Splits) == rooms && !slices.ContainsFunc(all.Splits, is)
		})
	}

	awaitNone("unkept", func(f sweep.Finding) bool { return f.Kept == nil })
	Equal(t, "the causes", []any{len(all.Groups), all.Groups[0].BuildsText(), all.Groups[0].Paths}, []any{1, "v2 against v1", []string{shape}})
	open, masked := browse(t, "--cluster", c.File), browse(t, "--cluster", c.File, "--mask-values")
	wantText(t, open(""), shape)
	for _, want := range []string{"cards.value.user3@example.com (reordered)", "a ran v1 and b ran v2", "position 2"} {
		wantText(t, open("bisect?room=board-3"), want)
	}
	for _, address := range []string{"", "api/v1/incidents", "bisect?room=board-3", "api/v1/bisect?room=board-3"} {
		answer := masked(address)
		wantText(t, answer, "(reordered)")
		Equal(t, "a user shows at "+address, strings.Contains(answer, "@example.com"), false)
	}

	run(t, 0, "", "admin", "set", "--retention", "2s", "--delete-older", "--cluster", filepath.Join(dir, "admin.json"))
	awaitNone("listed by a sweeper", func(f sweep.Finding) bool { return !f.IsPast() })
	past := all.Splits[0]
	Equal(t, "the past causes", fmt.Sprintln(len(all.Groups), past.Build, past.LastSoundCheck.Pos), "1 v2 2\n")
	Equal(t, "a path outlives its records", strings.Contains(open("api/v1/incidents")+open(past.Call().Address()), "cards.value"), false)
	refusal, _ := command(t, "bisect", past.Room, "--incident", past.Name().String(), "--cluster", c.File).CombinedOutput() // it exits 3
	wantText(t, string(refusal), "only its facts")
}
