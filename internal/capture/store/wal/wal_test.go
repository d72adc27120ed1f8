package wal

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

func entryOf(commit uint64) []byte { return bytes.Repeat([]byte{byte(commit)}, 100+int(commit%3)*50) }

// Equal sizes put whole old frames right after the new ones, and the others cut through them.
func TestFilesThatAreWrittenOverReplayOnlyTheirNewCommits(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	l, _, err := Open(fs, "wal", 0, nil)
	Check(err)
	defer l.Close()
	l.fileBytes = 1000
	trimmed, spared := uint64(1), false
	for commit := uint64(1); commit <= 200; commit++ {
		Check(l.Append(7, entryOf(commit)))
		if commit%10 == 0 && commit > 20 {
			trimmed = commit - 20
			Check(l.Trim(trimmed))
		}
		spared = spared || strings.Contains(strings.Join(Must(fs.List("wal")), " "), spareSuffix)
		next := trimmed
		crashed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
		recovered, lost, err := Open(crashed, "wal", trimmed, func(commit uint64, kind byte, entry []byte) error {
			Equal(t, "entry", []any{commit, kind, entry}, []any{next, byte(7), entryOf(next)})
			next++
			return nil
		})
		Check(err)
		Equal(t, "replayed, counted and lost", []uint64{next - 1, recovered.Commits(), lost}, []uint64{commit, commit, 0})
		Check(recovered.Close())
	}
	Equal(t, "kept spares while busy", spared, true)
	Check(l.Trim(201))
	Equal(t, "files once quiet", Must(fs.List("wal")), []string{"00000000000000000201.wal"})
	Equal(t, "size once quiet", l.Size(), int64(0))
}
