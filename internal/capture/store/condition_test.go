package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/format/pack/packtest"
)

// These are the two ways in which Pebble's fatal errors fail a store.
func TestAFailedStoreServesItsRecordsAndKeepsThem(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, errors.New("a broken invariant")} {
		bubble(t, func(t *testing.T) {
			fs, l := vfs.NewCrashableMem(), packtest.NewLog("r", "a", 1, 10)
			s := openOn(t, fs)
			put(t, s, l.Run(1, 1, 10))
			s.Fail(cause)
			wantWhole(t, s, l, 1)
			wantWhole(t, openOn(t, afterKill(fs)), l, 1)
		})
	}
}
