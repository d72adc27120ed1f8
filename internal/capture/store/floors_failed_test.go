package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestAStoreWhoseDiskHasFailedAdoptsNoFloor(t *testing.T) {
	s, l := openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 10)
	put(t, s, l.Run(1, 1, 10))
	s.Fail(syscall.EIO)
	err := s.Expire(l.Room, Floors{idOf(l, 1): {l.After[5]}})
	Equal(t, "refused, and the floor", []any{errors.Is(err, syscall.EIO), holdingOf(s, l, 1).Expired}, []any{true, history.Pos(0)})
}

func TestAFloorThatCannotBeReadGivesNoOtherHash(t *testing.T) {
	s, peer, l := openOn(t, vfs.NewMem()), openOn(t, vfs.NewMem()), packtest.NewLog("r", "a", 1, 10)
	put(t, peer, l.Run(1, 1, 10))
	Check(s.Expire(l.Room, Floors{idOf(l, 1): {l.After[5], l.After[9]}}))
	Check(s.index.Write(func(batch index.Batch) { batch.Delete(appendPos(runPrefix(index.FloorKeys, idOf(l, 1)), 9)) }))
	Check(s.Import(everything(peer, l, 1)))
	extent := holdingOf(s, l, 1).Extents[0]
	Equal(t, "the extent", []any{extent.From, extent.Prev}, []any{history.Pos(10), history.ChainHash{}})
}
