package acceptance

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

const levelFour = "testdata/v11/"

// openCopy opens a copy of a node's data, without some of its files.
func openCopy(t *testing.T, data string, lost ...string) *store.Store {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS(data)))
	for _, name := range lost {
		Check(os.RemoveAll(filepath.Join(dir, name)))
	}
	s := Must(store.Open(store.Options{Dir: dir}))
	t.Cleanup(func() { Check(s.Close()) })
	return s
}

func TestAStubOfLevelFour(t *testing.T) {
	stub, isStub, err := openCopy(t, levelFour+"expired/data").Stub("stub")
	Check(err)
	Equal(t, "it is a stub", isStub, true)
	floors := map[string]history.Pos{}
	for _, c := range stub.Claims {
		Equal(t, "its run is closed", Must(protocol.DecodeClaim(c.Value)).Closed, true)
		for _, floor := range stub.Floors[c.RunID] {
			floors[c.Replica] = max(floors[c.Replica], floor.Pos)
		}
	}
	Equal(t, "each log's floor", floors, map[string]history.Pos{"a": 31, "b": 30})
}

func TestTheTraceOfARunThatLevelFourRefusedAsExpired(t *testing.T) {
	var follow []bool
	for _, run := range Must(openCopy(t, levelFour+"expired/data").Room("omitted")).Logs[0].Runs {
		claim := Must(protocol.DecodeClaim(run.Claim))
		follow = append(follow, claim.FollowsAnOmission())
	}
	Equal(t, "the first and the last run have it", []bool{follow[0], follow[len(follow)-1]}, []bool{true, false})
}

func TestTheMapsOfLevelFour(t *testing.T) {
	m := Must(cluster.Load(levelFour + "expired/reader.json")).Map
	Equal(t, "the retention, and the one before", []time.Duration{m.Retention, m.Lengthened.From}, []time.Duration{7 * 24 * time.Hour, 4 * time.Second})
	Equal(t, "what had expired when it was lengthened", m.RetainedSince(m.Lengthened.At.Add(time.Hour)).Sub(m.Lengthened.At), -4*time.Second)
	Equal(t, "that was", m.Lengthened.At.Year(), 2027)

	var drained []string
	for _, node := range Must(cluster.Load(levelFour + "drained/reader.json")).Map.Nodes {
		if node.Drained && node.State == cluster.Leaving {
			drained = append(drained, node.Name)
		}
	}
	Equal(t, "the drained nodes", drained, []string{"node-4"})
}

func TestACrowdedRoomsChangesStandInPlaceOfItsBase(t *testing.T) {
	s := openCopy(t, levelFour+"crowded/data")
	logs := Must(s.Room("crowded")).Logs
	Equal(t, "logs and records", []int{len(logs), countVerified(s, "crowded")}, []int{70, 73})
	for _, log := range logs {
		claim, end := Must(protocol.DecodeClaim(log.Runs[0].Claim)), history.Pos(1)
		if log.Replica <= "pod-12" {
			end = 2
		}
		Equal(t, log.Replica+": its runs, and whether and where they closed", []any{len(log.Runs), claim.Closed, claim.End}, []any{1, true, end})
	}
}

func TestAMergedShortBlockOfLevelFourStandsAlone(t *testing.T) {
	for _, lost := range [][]string{nil, {index.Folder}} {
		s := openCopy(t, levelFour+"hurried/data", lost...)
		Equal(t, "records", countVerified(s, "hurried"), 60)
		run := Must(s.Room("hurried")).Logs[0].Runs[0]
		stored := Must(s.ReadAsStored("hurried", []store.Want{{Replica: "a", Epoch: run.Epoch, From: 21, To: 60}}, math.MaxInt))
		opened := Must(block.Open(stored[0].Data))
		Equal(t, "the later blocks, and whether they are short", []any{len(stored), opened.IsShort()}, []any{1, true})
		batch := Must(opened.Batch())
		var lacking short.LookBack
		lacking.Need(batch, batch.Spans[0].Records)
		Equal(t, "its first position, and whether it has all its values", []any{batch.Spans[0].First, lacking.Done()}, []any{history.Pos(21), true})
	}
}

func TestAnExportAndACaseOfLevelFour(t *testing.T) {
	export := Must(archive.Open(t.Context(), levelFour+"expired/omitted.split", nil))
	defer export.Close()
	lengthened := Must(cluster.Load(levelFour + "expired/reader.json")).Map.Lengthened
	Equal(t, "since when records were retained", Must(export.Head(t.Context(), "omitted")).Retained.Sub(lengthened.At), -lengthened.From)

	Check(casefile.Decode(t.Context(), Must(os.ReadFile(levelFour+"marked/meant.case")), func(c *casefile.Case) error {
		Equal(t, "the case's expectations", len(c.Meant), 1)
		Equal(t, "its build and path", []string{c.Meant[0].Build, c.Meant[0].Path}, []string{"v2", "k.edited"})
		Equal(t, "it ends in", c.Meant[0].Until.Year(), 2027)
		return nil
	}))
}
