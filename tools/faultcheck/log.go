package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const logFormat = 3

// entry is a line of the log, which is gzipped JSON lines. The first has only
// Format, and each other has one of the fields after Replica.
type entry struct {
	Format  int       `json:"format,omitempty"`
	At      time.Time `json:"at"` // just after it happened
	Room    string    `json:"room,omitempty"`
	Replica string    `json:"replica,omitempty"`

	Truth     *truth   `json:"truth,omitempty"`
	Sent      *line    `json:"sent,omitempty"`
	Saved     uint64   `json:"saved,omitempty"`
	Answer    *answer  `json:"answer,omitempty"`
	Listing   *listing `json:"listing,omitempty"`
	Failure   string   `json:"failure,omitempty"`    // of a recorder
	Killed    bool     `json:"killed,omitempty"`     // is the room's recorder, just after this entry
	SpoolSent bool     `json:"spool_sent,omitempty"` // of the one that was killed
}

// answer is a command and what it gave.
type answer struct {
	Command string    `json:"command"`
	Form    string    `json:"form,omitempty"`  // of bisect, unless it is the plain one
	Until   uint64    `json:"until,omitempty"` // a position of the entry's replica
	Final   bool      `json:"final,omitempty"` // asked after all writing had ended
	Began   time.Time `json:"began"`
	Exit    int       `json:"exit"`
	Stderr  string    `json:"stderr,omitempty"`
	Rows    []row     `json:"rows,omitempty"`   // cat and replay
	Report  *report   `json:"report,omitempty"` // bisect and compare
	State   string    `json:"state,omitempty"`  // the hash of what rebuild printed
}

// The other forms of bisect. With one fault in a room, each must give the room's own verdict.
const (
	ofRunning = "--live"
	ofExport  = "export"
)

// row is a line that cat or replay printed.
type row struct {
	Pos     uint64 `json:"pos"`
	ID      string `json:"id"`
	Hash    string `json:"hash"`
	Content uint64 `json:"content"` // line.digest
}

type report struct {
	Outcome string    `json:"outcome"`
	Culprit *culprit  `json:"culprit,omitempty"`
	First   string    `json:"first,omitempty"` // compare's
	Reason  string    `json:"reason,omitempty"`
	Detail  string    `json:"detail,omitempty"`
	Missing []missing `json:"missing,omitempty"`
}

type culprit struct {
	ID      string `json:"id"`
	Kind    string `json:"kind"`
	Replica string `json:"replica,omitempty"`
	With    string `json:"with,omitempty"`
	Healed  bool   `json:"healed"`
}

// missing is an inclusive range. To is zero where the end is unknown.
type missing struct {
	Replica string `json:"replica"`
	From    uint64 `json:"from"`
	To      uint64 `json:"to"`
}

// logWriter is safe for concurrent use, and reports its first error on close.
type logWriter struct {
	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

func createLog(path string) (*logWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	w := &logWriter{file: file}
	w.zip, w.err = gzip.NewWriterLevel(file, gzip.BestSpeed)
	w.add(entry{Format: logFormat})
	return w, nil
}

func (w *logWriter) add(e entry) {
	e.At = time.Now()
	text, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(text, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

func (w *logWriter) close() error { return errors.Join(w.err, w.zip.Close(), w.file.Close()) }

func readLog(path string) ([]entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var entries []entry
	for decoder := json.NewDecoder(zip); ; {
		var e entry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(entries)+1, err)
		}
		entries = append(entries, e)
	}
	if len(entries) == 0 || entries[0].Format != logFormat {
		return nil, fmt.Errorf("%s is not a log of format %d", path, logFormat)
	}
	return entries[1:], nil
}
