package feed

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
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
	count uint64 // the lines in the file
	logs  map[logName]*heldLog
	seed  maphash.Seed
}

// heldLog is a log whose lines are held, as it will stand after them.
type heldLog struct {
	fedLog
	run, records uint64 // its run's tag and length, which a snapshot's place is told by
}

// tagAt returns the tag of a run that a held line opens.
func (h *heldLines) tagAt(number uint64) uint64 {
	return protocol.NewTag(maphash.Comparable(h.seed, number), canon.Printed)
}

// takeOrHold holds a log's lines from its first that has no position.
func (f *feeder) takeOrHold(line *lines.Line, number uint64) error {
	if line.Opens || line.GivesUp {
		return &lines.Error{Line: number, Cause: errors.New(`an "open" line is for live input`)}
	}
	h, name := &f.held, logName{line.Room, line.Replica}
	if line.End && line.Room == "" && h.any.Load() {
		for _, l := range h.logs {
			if l.hasRecords() {
				*l = heldLog{}
			}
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
		fed := f.find(name)
		if l = (&heldLog{fedLog: fedLog{last: fed.last}}); fed.log != nil {
			l.run = fed.log.LastCounted().Run
		}
		h.logs[name.clone()] = l
	}
	l.run = cmp.Or(l.run, h.tagAt(number))
	if err := l.rehearse(line); err != nil {
		return &lines.Error{Line: number, Cause: err}
	}
	if line.Snapshot && line.Automatic() {
		f.acks.addPlace(line.Room, history.Counted{Replica: line.Replica, Run: l.run, Number: l.records}, number)
	}
	h.add(f.in.Text(), number)
	return nil
}

// rehearse returns the error that taking a line would.
func (l *heldLog) rehearse(line *lines.Line) error {
	if line.End {
		*l = heldLog{}
	}
	if !line.TakesPosition() {
		return nil
	}
	if l.mixes(line) {
		return errMixedPositions
	}
	l.automatic, l.last, l.records = line.Automatic(), line.Record.Pos, l.records+1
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
	held := lines.NewReader(f.held.file)
	held.ReadAs(f.in.Reader)
	return f.each(held, func(line *lines.Line, number uint64) error {
		hook.TagNextRun(f.rec, f.held.tagAt(number))
		return f.take(line, number)
	})
}

func (h *heldLines) open() error {
	if h.any.Load() {
		return nil
	}
	file, err := createUnnamed("splitpoint-input-")
	if err != nil {
		return err
	}
	h.file, h.out, h.logs, h.seed = file, bufio.NewWriter(file), map[logName]*heldLog{}, maphash.MakeSeed()
	h.any.Store(true)
	return nil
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
