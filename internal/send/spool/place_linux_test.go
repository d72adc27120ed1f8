package spool

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAPlaceTellsFoldersApart(t *testing.T) {
	placeIn := func(dir string) Place {
		s := Must(Create(dir, "here", 1<<20))
		defer func() { Check(s.Close()) }()
		<-s.Named()
		return s.Place()
	}
	dir := t.TempDir()
	first, other := placeIn(dir), placeIn(t.TempDir())
	Equal(t, "the same folder", placeIn(dir), first)
	Equal(t, "another folder", other.Folder != first.Folder, true)
	Equal(t, "in the same namespace", other.Mounts == first.Mounts && first.Mounts != 0, true)
}
