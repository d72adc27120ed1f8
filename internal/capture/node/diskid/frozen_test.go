package diskid

import (
	"os"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
)

func wearOfLevelFour(t *testing.T) *Wear {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS("../../../lab/acceptance/testdata/v11/unconfirmed/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	t.Cleanup(func() { Check(s.Close()) })
	return &Wear{store: s, now: time.Now}
}

func dayOf(micros int64) string { return time.UnixMicro(micros).UTC().Format(time.DateOnly) }

func TestTheFoundingAsLevelFourStoredIt(t *testing.T) {
	w := wearOfLevelFour(t)
	Check(w.loadFounding())
	Equal(t, "its day, and whether it is only proposed", []any{dayOf(w.founding.At), w.founding.Proposed}, []any{"2027-01-10", false})
}

func TestAnUnconfirmedRestartAsLevelFourStoredIt(t *testing.T) {
	w := wearOfLevelFour(t)
	Check(w.beginRestart(nil))
	Equal(t, "the peers that it awaits, and its day", []any{len(w.restart.earlier), dayOf(w.restart.earlier["node-3"].Through)}, []any{1, "2027-01-10"})
}
