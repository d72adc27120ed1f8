package acceptance

import (
	"os"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
)

func inEachSetOfLevelOne(t *testing.T, check func(t *testing.T, set string)) {
	for _, name := range []string{"v8-early", "v8", "v9", "v10", "v11"} {
		t.Run(name, func(t *testing.T) { check(t, "testdata/"+name) })
	}
}

func TestTheLodgedSectionsOfTheFirstVersion(t *testing.T) {
	checkLodgedSections(t, "testdata/v8")
	checkLodgedSections(t, "testdata/v9")
	checkLodgedSections(t, "testdata/v10")
	checkLodgedSections(t, "testdata/v11")
}

func checkLodgedSections(t *testing.T, set string) {
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		dir := t.TempDir()
		Check(os.CopyFS(dir, os.DirFS(set+"/lodged/"+name)))
		s := Must(store.Open(store.Options{Dir: dir}))
		Check(s.Flush(t.Context())) // or a draft and a copied block may both show a record
		Equal(t, name+": records", countVerified(s, "doc"), 40)
		Check(s.Close())
	}
}

func TestAMapWithTheSettingsOfEachLevel(t *testing.T) {
	checkSettings(t, "testdata/v8", 1)
	checkSettings(t, "testdata/v9", 2)
	checkSettings(t, "testdata/v10", 3)
	checkSettings(t, "testdata/v11", 4)
}

func checkSettings(t *testing.T, set string, level cluster.Level) {
	m := Must(cluster.Load(set + "/lodged/reader.json")).Map
	Equal(t, "level", m.Level, level)
	Equal(t, "bundles", m.Bundles, level < 3)
	Equal(t, "seal, heal and keep", []time.Duration{m.SealAfter, m.HealAfter, m.KeepCases}, []time.Duration{15 * time.Minute, time.Hour, 30 * 24 * time.Hour})
	alice := m.Credentials[slices.IndexFunc(m.Credentials, func(c cluster.Credential) bool { return c.Name == "alice" })]
	Equal(t, "a credential's prefix", string(alice.Prefix), "acme/")
	Equal(t, "its life", alice.Expires.Sub(alice.Issued).Round(time.Minute), 8*time.Hour)
}
