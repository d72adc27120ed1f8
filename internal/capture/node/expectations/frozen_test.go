package expectations

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAnExpectationAsLevelThreeStoredIt(t *testing.T) { checkExpectationOfSet(t, "v10") }
func TestAnExpectationAsLevelFourStoredIt(t *testing.T)  { checkExpectationOfSet(t, "v11") }

func checkExpectationOfSet(t *testing.T, set string) {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS("../../../lab/acceptance/testdata/"+set+"/short/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	stored := Must(meta.Load[protocol.Expectations](s, meta.Expectations))
	Equal(t, "expectations", len(stored), 1)
	Equal(t, "its build and path", []string{stored[0].Build, stored[0].Path}, []string{"v3", "cards.*.edited"})
	Equal(t, "it has an end, and stands", stored[0].Until > 0 && !stored[0].Withdrawn, true)
}
