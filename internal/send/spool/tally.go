package spool

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
)

// Tally is a file that a recorder shares with a host in another process. It outlives a kill of both, as the
// segment does, and shows whether a log's opening was still on its way. It has two numbers of 16 decimal digits, and a token in hex:
//
//	| the last line that opens a log, which the host writes | the last line that is in the spool | the spool |
//
// A host whose recorder died tells the next one of all that it missed, and copies the dead one's token into the new tally.
type Tally struct {
	file   *os.File
	former string // the path of that one's tally, if any
	retold uint64 // the line by which the host has told of all
	relief sync.Once
}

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
	t, own := &Tally{file: file}, s.segment.token
	if text, _ := io.ReadAll(file); len(text) == 2*tallyDigits+2*len(own) {
		var former token
		_, badToken := hex.Decode(former[:], text[2*tallyDigits:])
		if t.retold, err = strconv.ParseUint(string(text[:tallyDigits]), 10, 64); err == nil && badToken == nil {
			t.former = former.tallyPath()
		}
	}
	_, _ = file.WriteAt(hex.AppendEncode(nil, own[:]), 2*tallyDigits) // or else no successor relieves it
	_ = os.Rename(path, own.tallyPath())                              // or else it serves only us
	return t
}

// Relieve ends the former tally. Call it once this one counts in its place: the nodes know of us, or the spool has what was retold.
func (t *Tally) Relieve() {
	if t != nil && t.former != "" {
		t.relief.Do(func() { _ = os.Remove(t.former) }) // an adopter may have been quicker
	}
}

// Take notes that the lines up to one are in the spool.
func (t *Tally) Take(line uint64) {
	if t == nil {
		return
	}
	_, _ = t.file.WriteAt(fmt.Appendf(nil, "%0*d", tallyDigits, line), tallyDigits) // a lower number errs on the safe side
	if line >= t.retold {
		t.Relieve()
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
	return (&Tally{file: file}).Short()
}
