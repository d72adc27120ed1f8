package protocol_test

import (
	"slices"
	"testing"

	"example.com/splitpoint/internal/cluster/protocol"
)

func FuzzNames(f *testing.F) {
	f.Add([]byte(protocol.PackNames([]string{"", "doc", "\xff"})))
	f.Add([]byte{3, 'a'})
	f.Fuzz(func(t *testing.T, packed []byte) {
		rooms := protocol.Names(packed).List()
		if again := protocol.PackNames(rooms).List(); !slices.Equal(again, rooms) {
			t.Errorf("%q came back as %q", rooms, again)
		}
	})
}
