package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/recorder"
)

// Each room has another wrong server, and its runs open in another way: by riders, or through a coordinator.
func TestSplitsSaysWhatAllTheWrongReplicasShare(t *testing.T) {
	t.Parallel()
	s := startRolloutSite(t)
	servers := map[string]history.Tags{"a": {"arch": "amd64"}, "b": {"arch": "arm64", "rack": "1"}, "c": {"arch": "arm64", "rack": "2"}}
	rooms := map[string]struct {
		wrong string
		pos   history.Pos
	}{"automatic": {"b", 0}, "numbered": {"c", 1}}
	for replica, tags := range servers {
		rec := Must(recorder.Open(recorder.Options{Cluster: s.File, Spool: t.TempDir(), Tags: tags}))
		for room, r := range rooms {
			votes := map[string]int{"a": 1, r.wrong: 2}[replica]
			if votes == 0 {
				continue
			}
			log := Must(rec.Log(room, replica, "a", r.wrong))
			Check(log.Append(&recorder.Event{
				Pos: r.pos, ID: history.ID{Origin: "x", Seq: 1}, Payload: []byte(`{"card":"c","n":1}`), Build: "v1",
				Changes: []history.Change{{Key: "cards", After: fmt.Appendf(nil, `{"c":{"votes":%d}}`, votes)}},
			}))
			if Check(rec.Flush(t.Context())); room == "numbered" { // after the nodes have the first list
				Check(log.SetTags(history.Tags{"rack": "", "pod": replica}))
			}
		}
		Check(rec.Close(t.Context()))
	}
	tagsOf := func(args string) string {
		var report struct {
			Culprit struct{ Tags json.RawMessage }
		}
		var tags map[string]map[string]string
		Check(json.Unmarshal([]byte(s.run(args+" --json", "", 1)), &report))
		Check(json.Unmarshal(report.Culprit.Tags, &tags))
		return fmt.Sprint(tags)
	}
	Equal(t, "tags", tagsOf("bisect automatic"), "map[arch:map[a:amd64 b:arm64] rack:map[b:1]]")
	Equal(t, "tags", tagsOf("bisect numbered"), "map[arch:map[a:amd64 c:arm64] pod:map[a:a c:c]]")
	export := filepath.Join(t.TempDir(), "export")
	s.run("export numbered --out "+export, "", 0)
	Equal(t, "an export's", tagsOf("bisect numbered --local "+export), tagsOf("bisect numbered"))

	shared := regexp.MustCompile(`ALL THE WRONG REPLICAS SHARE.*\narch=arm64 +2 +misapplied`)
	var listed []byte
	for began := time.Now(); !shared.Match(listed); Check(wait.For(t.Context(), 200*time.Millisecond)) {
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("splits printed\n%s", listed)
		}
		listed, _ = s.command("splits").Output() // it fails until a sweeper has checked in
	}
}

func TestARefusalNamesTheServerThatLeftItsLogOpen(t *testing.T) {
	t.Parallel()
	s := startRolloutSite(t)
	for replica, end := range map[string]func(*recorder.Recorder, context.Context) error{"a": (*recorder.Recorder).Close, "b": (*recorder.Recorder).Stop} {
		rec := Must(recorder.Open(recorder.Options{Cluster: s.File, Spool: t.TempDir(), Tags: history.Tags{"host": "web-" + replica}}))
		Check(Must(rec.Log("r", replica, "a", "b")).Append(&recorder.Event{ID: history.ID{Origin: "x", Seq: 1}, Payload: []byte(`{}`)}))
		Check(end(rec, t.Context()))
	}
	if text := s.run("bisect r", "", 3); !strings.Contains(text, "(unflushed)\n  It waits for server web-b,") {
		t.Errorf("bisect printed\n%s", text)
	}
}
