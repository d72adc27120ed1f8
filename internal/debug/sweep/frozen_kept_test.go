package sweep

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
)

func TestARefutedIncidentAsLevelFourKeptIt(t *testing.T) {
	const folder = "../../lab/acceptance/testdata/v11/refuted/"
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS(folder+"data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	labels := s.Keepsakes().Labels(protocol.BucketOf("alike"))
	Equal(t, "keepsakes", len(labels), 1)
	kept := Must(DecodeKept([]protocol.Keepsake{Must(s.Keepsakes().Get(labels[0].KeepsakeID))}, Must(cluster.Load(folder+"reader.json")).Map))[0]
	Equal(t, "its kind and replica, and whether it was no split", []any{kept.Kind, kept.Replica, kept.wasNoSplit()}, []any{report.Drift, "b", true})
}
