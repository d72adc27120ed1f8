package store

import (
	"reflect"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

func TestAMergeComparesEveryPartOfAnExtra(t *testing.T) {
	full := history.Extra{
		Build: "b", OwnHash: "h", Whole: true, Snapshot: []byte("1"), Cut: []byte{1}, State: history.StateHash{Lo: 1},
		Listed: true, From: history.Place{Pos: 1}, Taken: history.Counted{Run: 1},
	}
	for i := range reflect.TypeOf(full).NumField() {
		other := full
		reflect.ValueOf(&other).Elem().Field(i).SetZero()
		Equal(t, "the same without "+reflect.TypeOf(full).Field(i).Name, sameExtra(&full, &other), false)
	}
	Equal(t, "the same as a copy", sameExtra(&full, new(full)), true)
}
