package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestAnExcerptHasTheRunsThatChanged(t *testing.T) {
	bubble(t, func(t *testing.T) {
		s := openOn(t, vfs.NewMem())
		var logs []*packtest.Log
		for i := range 100 {
			logs = append(logs, packtest.NewLog("r", fmt.Sprintf("pod%02d", i), 1, 10))
			put(t, s, logs[i].Run(1, 1, 2))
		}
		placesAfter := func(change func()) []uint64 {
			_, since, _ := s.Changed(Cursor{})
			change()
			x := Must(s.RunsSince(new(RoomMemory), "r", since))
			Equal(t, "digest", x.Digest, Must(s.Room("r")).Digest())
			return x.Places
		}
		for pos := history.Pos(3); pos < 6; pos++ { // by their tips, and after a hole
			Equal(t, "runs that grew", placesAfter(func() { put(t, s, logs[7].Run(1, pos, pos), logs[50].Run(1, 2*pos, 2*pos)) }), []uint64{7, 50})
		}
		Equal(t, "after nothing", placesAfter(func() {}), []uint64{})
		for name, change := range map[string]func(){
			"a claim":   func() { Check(s.Claim([]Claim{{idOf(logs[3], 1), []byte("x")}})) },
			"an import": func() { Check(s.Import([]Block{blockOf(logs[4], 1, 3, 5)})) },
			"a floor":   func() { Check(s.Expire("r", Floors{idOf(logs[5], 1): {logs[5].After[1]}})) },
		} {
			Equal(t, "after "+name, placesAfter(change), []uint64(nil))
		}
	})
}
