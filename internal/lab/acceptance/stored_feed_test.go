package acceptance

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestTheStoredFeedAndSweepersPlaceOfTheFirstVersion(t *testing.T) {
	inEachSetOfLevelOne(t, checkFeedAndPlace)
}

func checkFeedAndPlace(t *testing.T, set string) {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS(set+"/feed/data")))
	s := Must(store.Open(store.Options{Dir: dir}))
	defer s.Close()
	var kept []struct{ Place protocol.SweptPlace }
	Check(protocol.Decode(Must(s.Meta("swept")), &kept))
	var owed []string
	for _, one := range kept { // of each of two sweepers
		owed = append(owed, one.Place.Owed.List()...)
		changed, _, complete := s.Changed(store.Cursor{Life: one.Place.Cursor.Life, Serial: one.Place.Cursor.Serial})
		Equal(t, "rooms changed since", []any{changed, complete}, []any{[]string{"unswept"}, true})
	}
	Equal(t, "rooms owed", owed, []string{"split"})
}
