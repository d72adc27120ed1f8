package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/recorder"
)

// heldLines are the lines of a complete input that wait until all of it has proved sound. Such an input is mended
// and given again after an error, and a line with no position would then be saved twice.
//
// They wait in a file with no name. It has a blank line for each line that isn't held, so that numbers stay.
type heldLines struct {
	any   atomic.Bool // the file is open
	file  *os.File
	out   *bufio.Writer
	count uint64              // the lines in the file
	logs  map[logName]*fedLog // those whose lines are held, as they will stand after them
}

// takeOrHold holds a log's lines from its first that has no position.
func (f *feeder) takeOrHold(line *lines.Line, number uint64) error {
	h, name := &f.held, logName{line.Room, line.Replica}
	if line.End && line.Room == "" && h.any.Load() {
		for _, l := range h.logs {
			*l = fedLog{}
		}
		h.add(f.in.Text(), number)
	}
	l := h.logs[name]
	if l == nil && !line.Automatic() {
		return f.take(line, number)
	}
	if err := h.open(); err != nil {
		return fmt.Errorf("can't keep the input until it is checked: %w", err)
	}
	if l == nil {
		l = &fedLog{last: f.find(name).last}
		h.logs[name.clone()] = l
	}
	if err := l.rehearse(line); err != nil {
		return &lines.Error{Line: number, Cause: err}
	}
	h.add(f.in.Text(), number)
	return nil
}

// rehearse returns the error that taking a line would.
func (l *fedLog) rehearse(line *lines.Line) error {
	if line.End {
		*l = fedLog{}
	}
	if !line.TakesPosition() {
		return nil
	}
	if l.mixes(line) {
		return errMixedPositions
	}
	l.automatic, l.last = line.Automatic(), line.Record.Pos
	if line.Gap {
		return nil
	}
	return recorder.CheckRecord(&line.Record)
}

// release takes the held lines.
func (f *feeder) release() error {
	if err := f.held.out.Flush(); err != nil {
		return fmt.Errorf("can't keep the input until it is checked: %w", err)
	}
	if _, err := f.held.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return f.each(lines.NewReader(f.held.file), f.take)
}

func (h *heldLines) open() error {
	if h.any.Load() {
		return nil
	}
	file, err := os.CreateTemp("", "splitpoint-input-")
	if err != nil {
		return err
	}
	h.file, h.out, h.logs = file, bufio.NewWriter(file), map[logName]*fedLog{}
	h.any.Store(true)
	return os.Remove(file.Name())
}

// add leaves any error in out, which keeps it.
func (h *heldLines) add(text []byte, number uint64) {
	for h.count++; h.count < number; h.count++ {
		_ = h.out.WriteByte('\n')
	}
	_, _ = h.out.Write(text)
	_ = h.out.WriteByte('\n')
}

func (h *heldLines) discard() {
	if h.any.Load() {
		_ = h.file.Close()
	}
}
