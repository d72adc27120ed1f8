package marks

import (
	"context"
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/format/source"
)

type storedMarks struct {
	source.Source
	store *store.Store
}

func (s storedMarks) Mark(_ context.Context, room, key string, _ uint64) (source.Mark, error) {
	return s.store.Mark(room, key)
}

func TestMarksByTheRulesOfAnEarlierReleaseAreNotUsed(t *testing.T) {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS("../../lab/acceptance/testdata/v8/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	Equal(t, "the room has marks", Must(s.Mark("doc", headKey)).Version > 0, true)
	Equal(t, "they are used", Must(Load(t.Context(), storedMarks{store: s}, "doc", nil)).Head != nil, false)
}
