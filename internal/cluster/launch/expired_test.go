package launch_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/squeeze"
)

func TestOnlyTheKeptCaseHasTheContentOfARoomThatHasWhollyExpired(t *testing.T) {
	t.Parallel()
	const room, key = "gone", "the-secret-key"
	dir := t.TempDir()
	c := start(t, launch.Options{Dir: dir, Sweepers: 1, Retention: patience})
	set := func(args ...string) {
		run(t, 0, "", append([]string{"admin", "set", "--cluster", filepath.Join(dir, "admin.json")}, args...)...)
	}
	connections := wire.NewClient(cluster.NewView(Must(cluster.Load(c.File))), wire.ClientOptions{})
	defer connections.Close()
	nodes := client.New(connections)
	awaitKeyInMarks := func(what string, want bool) {
		eventually(t, what, func() bool {
			book, err := nodes.Mark(t.Context(), room, "head", 0)
			has := len(book.Value) > 0 && bytes.Contains(Must(squeeze.Expand(nil, book.Value[1:], 1<<20)), []byte(key))
			return err == nil && has == want
		})
	}

	set("--keep-cases", "1d")
	run(t, 0, strings.ReplaceAll(splitRoom(room), `"k"`, `"`+key+`"`), "record", "--complete", "--cluster", c.File)
	eventually(t, "the case is kept", func() bool {
		splits := survey(t, c, room).Splits
		return len(splits) == 1 && splits[0].Kept.HasCase()
	})
	awaitKeyInMarks("the marks have the key", true)

	set("--retention", "2s", "--delete-older")
	c.Nodes[0].Kill()
	awaitKeyInMarks("the marks have lost the key", false)

	output := func(args ...string) string {
		text, _ := command(t, args...).Output() // a split exits 1, and a refusal 3
		return string(text)
	}
	wantText(t, output("bisect", room, "--cluster", c.File), "(expired)")
	Equal(t, "a log with no records has a time", strings.Contains(output("replicas", room, "--cluster", c.File), "1970"), false)

	const headline = "split: replica b misapplied event a:5"
	caseFile := filepath.Join(t.TempDir(), "case")
	report := output("bisect", room, "--incident", "a:5", "--case", caseFile, "--html", caseFile+".html", "--cluster", c.File)
	wantText(t, report, headline)
	wantText(t, report, "from the case that the nodes keep")
	wantText(t, output("bisect", "--local", caseFile), headline)
}

func TestAKeptIncidentHidesNoGapWhileItsRecordsAreRetained(t *testing.T) {
	t.Parallel()
	const room = "fresh"
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 1})
	run(t, 0, splitRoom(room), "record", "--complete", "--cluster", c.File)
	eventually(t, "the incident is kept", func() bool {
		splits := survey(t, c, room).Splits
		return len(splits) == 1 && splits[0].Kept != nil
	})
	run(t, 0, `{"room":"fresh","replica":"c","members":["a","b","c","uncaptured"]}`+"\n"+events(room, "c", 1), "record", "--complete", "--cluster", c.File)

	get := browse(t, "--cluster", c.File)
	const missing = `"missing":[{"replica":"uncaptured","from":1,"to":null}]`
	wantText(t, get("api/v1/bisect?room=fresh"), `"reason":"gap"`)
	wantText(t, get("api/v1/bisect?room=fresh"), missing)

	// The incident is proved from the records, in the whole range around it. What was kept knows nothing of the gap.
	wantText(t, get("api/v1/bisect?room=fresh&incident=a:5"), `"outcome":"split","narrowed":`)
	wantText(t, get("api/v1/bisect?room=fresh&incident=a:5"), missing)
}
