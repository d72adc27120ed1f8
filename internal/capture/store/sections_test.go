package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestRefusalsAreCountedThroughAllSections(t *testing.T) {
	s := openOn(t, vfs.NewMem())
	a, b, notA := packtest.NewLog("r", "a", 1, 9), packtest.NewLog("q", "b", 2, 9), packtest.NewLog("r", "a", 3, 9)
	put(t, s, a.Run(1, 1, 9))
	bundle := packtest.Bundle(packtest.Pack(b.Run(1, 1, 3), b.Run(1, 4, 6)), packtest.Pack(b.Run(1, 7, 9), notA.Run(1, 1, 9)))
	Equal(t, "refusals", Must(s.Append(t.Context(), bundle)), []Refusal{{Index: 3, Err: ErrConflict}})
	wantWhole(t, s, a, 1)
	wantWhole(t, s, b, 1)
}

func TestASectionWithABrokenChainFailsTheCallAndNoLaterStart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, a, b := openOn(t, fs), packtest.NewLog("r", "a", 1, 9), packtest.NewLog("q", "b", 2, 9)
	broken := a.Run(1, 1, 9)
	broken.Chain[0]++
	_, err := s.Append(t.Context(), packtest.Bundle(packtest.Pack(broken), packtest.Pack(b.Run(1, 1, 4))))
	Equal(t, "it fails for its chain", errors.Is(err, pack.ErrChain), true)
	Must(s.Append(t.Context(), packtest.Bundle(packtest.Pack(a.Run(1, 1, 9)), packtest.Pack(b.Run(1, 1, 9)))))

	s = openOn(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	wantWhole(t, s, a, 1)
	wantWhole(t, s, b, 1)
}
