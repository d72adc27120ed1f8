package acceptance

import (
	"os"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/reducer/kv"
)

// It opens the store alone, since a node would drop the fixture's incidents once they are 90 days old.
func TestTheKeptIncidentsOfTheFirstVersion(t *testing.T) { inEachSetOfLevelOne(t, checkKeptIncidents) }

func checkKeptIncidents(t *testing.T, set string) {
	m, dir := Must(cluster.Load(set+"/kept/reader.json")).Map, t.TempDir()
	Equal(t, "cases are kept for", m.KeepCases, 30*24*time.Hour)
	Check(os.CopyFS(dir, os.DirFS(set+"/kept/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	for _, kind := range []string{"misapplied", "order", "content", "duplicate", "skipped", "drift"} {
		byIsCase := map[bool]protocol.Keepsake{}
		for _, label := range s.Keepsakes().Labels(protocol.BucketOf(kind)) {
			if label.Room == kind {
				byIsCase[label.IsCase] = Must(s.Keepsakes().Get(label.KeepsakeID))
			}
		}
		kept := Must(sweep.DecodeKept([]protocol.Keepsake{byIsCase[false]}, m))[0]
		Equal(t, "its room, kind and second replica", []any{kept.Room, string(kept.Kind), kept.Kept.Replicas[1]}, []any{kind, kind, "b"})
		Check(casefile.Decode(t.Context(), byIsCase[true].Value, func(c *casefile.Case) error {
			report, _, err := c.Recheck(t.Context(), kv.Reducer{})
			Check(err)
			Equal(t, kind+": the case proves the incident", kept.Name().Fits(report.Culprit), true)
			Equal(t, kind+": the time", report.Culprit.Time.UnixNano(), kept.Shown)
			return nil
		}))
	}
}
