package sweep

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/format/source"
)

func TestALedgerWithAFiringAlertAsLevelOneStoredIt(t *testing.T)  { checkLedgerOfSet(t, "v8") }
func TestALedgerWithAFiringAlertAsLevelFourStoredIt(t *testing.T) { checkLedgerOfSet(t, "v11") }

func checkLedgerOfSet(t *testing.T, set string) {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS("../../lab/acceptance/testdata/"+set+"/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	stored := map[string]source.Mark{"doc/" + ledgerKey: Must(s.Mark("doc", ledgerKey))}

	l := ledger{room: "doc", entries: map[Incident]*entry{}}
	Check(l.load(t.Context(), fakeMarks{w: &world{marks: stored}}))
	alerts := l.alerts()
	Equal(t, "alerts to repeat", len(alerts), 1)
	Equal(t, "its event and replica", []string{alerts[0].ID, alerts[0].Replica}, []string{"u1:140", "b"})
	Equal(t, "it was posted", l.entries[alerts[0].Incident].Announced, true)
}
