package lineage_test

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/lab/script"
)

func TestALinkThatWasStoredBehindAGapIsDroppedOnceItsRecordIsBack(t *testing.T) {
	for name, room := range map[string][2]string{
		"an event, behind another gap": {
			"a: a:1 x=1 lost, a:2 x=2, a:3 x=3 lost, a:4 x=4",
			"a: a:1 x=1 lost, a:2 x=2, a:3 x=3, a:4 x=4",
		},
		"a restore": {
			"a: a:1 x=1, a:2 x=2\nb: restore a:2 lost, b:1 x=3",
			"a: a:1 x=1, a:2 x=2\nb: restore a:2, b:1 x=3",
		},
	} {
		t.Run(name, func(t *testing.T) {
			stored := script.NewRoom(room[0]).Forest(t.Context()).Links()
			want := script.NewRoom(room[1]).Forest(t.Context())
			got := expect.Must(lineage.Grow(script.NewRoom(room[1]).Forest(t.Context()).Room, stored, 1))
			expect.Equal(t, "links", got.Links(), want.Links())
		})
	}
}
