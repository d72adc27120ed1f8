package spool

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// Tally is a file that a recorder shares with a host in another process. It outlives a kill of both, as the
// segment does, and shows whether a log's opening was still on its way. It has two numbers of 16 decimal digits:
//
//	| the last line that opens a log, which the host writes | the last line that is in the spool |
type Tally struct{ file *os.File }

const tallyDigits = 16

func (t token) tallyPath() string {
	dir := os.TempDir()
	if runtime.GOOS == "linux" {
		dir = "/dev/shm"
	}
	return filepath.Join(dir, fmt.Sprintf("splitpoint-tally-%x", t))
}

// TakeTally gives the host's file a name by which an adopter finds it. It returns nil if there is none.
func (s *Spool) TakeTally(path string) *Tally {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	_ = os.Rename(path, s.segment.token.tallyPath()) // or else it serves only us
	return &Tally{file}
}

// Take notes that the lines up to one are in the spool.
func (t *Tally) Take(line uint64) {
	if t != nil {
		_, _ = t.file.WriteAt(fmt.Appendf(nil, "%0*d", tallyDigits, line), tallyDigits) // a lower number errs on the safe side
	}
}

// Short reports whether the spool may lack an opening, as it may with no tally.
func (t *Tally) Short() bool {
	if t == nil {
		return true
	}
	var both [2 * tallyDigits]byte
	_, err := t.file.ReadAt(both[:], 0)
	return err != nil || bytes.Compare(both[:tallyDigits], both[tallyDigits:]) > 0
}

// Close leaves the file, which goes with the segment.
func (t *Tally) Close() {
	if t != nil {
		t.file.Close()
	}
}

// hasShortTally is false for an owner that had no such host.
func (g *segment) hasShortTally() bool {
	file, err := os.Open(g.token.tallyPath())
	if err != nil {
		return false
	}
	defer file.Close()
	return (&Tally{file}).Short()
}
