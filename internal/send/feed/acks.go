package feed

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/terminal"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/recorder"
)

// ackPrinter prints acknowledgements. While nobody reads them it keeps only
// each run's newest, so a host that writes all its lines first can't deadlock. Those of runs that have ended overflow to a file.
type ackPrinter struct {
	count atomic.Uint64
	inUse atomic.Int64 // about how many logs the input has open
	wake  chan struct{}
	done  chan error

	mu      sync.Mutex
	closed  bool
	order   []*recorder.Log
	pending map[*recorder.Log]ack
	earlier overflow          // acknowledgements that come before those
	notices [][]byte          // lines that tell of snapshots' places, and of losses
	checks  map[logName]bool  // that the host is to be asked for
	hashes  []toldHash        // whose positions are still to be told
	newest  map[string]uint64 // lines of one number, which says all that the earlier ones did
}

type ack struct {
	pos  history.Pos
	line uint64 // of the input, if the log has automatic positions
}

// mostNotices bounds the notices that wait to be read. No verdict rests on one.
const mostNotices = 1 << 16

// spareAcks is how many acknowledgements may keep runs alive that have ended.
const spareAcks = 4096

func startAcks(out io.Writer) *ackPrinter {
	a := &ackPrinter{wake: make(chan struct{}, 1), done: make(chan error), pending: map[*recorder.Log]ack{}, newest: map[string]uint64{}, checks: map[logName]bool{}}
	go func() {
		buffered := bufio.NewWriter(out)
		var err error
		for range a.wake {
			err = errors.Join(err, a.print(buffered))
		}
		a.done <- errors.Join(err, buffered.Flush())
	}()
	return a
}

func (a *ackPrinter) add(log *recorder.Log, pos history.Pos) {
	a.count.Add(1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pending[log].pos == 0 {
		a.order = append(a.order, log)
	}
	a.pending[log] = ack{pos, log.SavedTag()}
	// Most are then of runs that have ended, so the file grows with those, and not with time.
	if len(a.order) > spareAcks+2*int(a.inUse.Load()) {
		var lines bytes.Buffer
		for _, log := range a.order {
			_ = terminal.WriteLine(&lines, a.pending[log].appendLine(nil, log))
		}
		a.earlier.add(lines.Bytes())
		a.order, a.pending = nil, map[*recorder.Log]ack{}
	}
	a.wakeUp()
}

func (saved ack) appendLine(line []byte, log *recorder.Log) []byte {
	line = strconv.AppendUint(append(appendLogName(line, logName{log.Room(), log.Replica()}), `,"saved":`...), uint64(saved.pos), 10)
	if saved.line > 0 {
		line = strconv.AppendUint(append(line, `,"line":`...), saved.line, 10)
	}
	return append(line, "}\n"...)
}

// addPlace tells how a restore can name the check on a line.
func (a *ackPrinter) addPlace(room string, place history.Counted, number uint64) {
	if place.Number == 0 { // the replica has moved
		a.addNotice(fmt.Appendf(appendLogName(nil, logName{room, place.Replica}), `,"line":%d,"from":null}`+"\n", number))
		return
	}
	a.addNotice(fmt.Appendf(appendLogName(nil, logName{room, place.Replica}), `,"line":%d,"from":{"replica":%s,"run":"%x","number":%d}}`+"\n",
		number, canon.AppendText(nil, place.Replica), place.Run, place.Number))
}

func (a *ackPrinter) addNotice(line []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed && len(a.notices) < mostNotices {
		a.notices = append(a.notices, line)
		a.wakeUp()
	}
}

// askForCheck is printed with the next question, and before it.
func (a *ackPrinter) askForCheck(room, replica string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.checks[logName{room, replica}] = true
}

func (a *ackPrinter) setNewest(field string, n uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.newest[field] = n
		a.wakeUp()
	}
}

func appendLogName(line []byte, name logName) []byte {
	line = canon.AppendText(append(line, `{"room":`...), name.room)
	return canon.AppendText(append(line, `,"replica":`...), name.replica)
}

func (a *ackPrinter) wakeUp() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// print leaves any error of a write in out, which keeps it.
func (a *ackPrinter) print(out *bufio.Writer) error {
	placed := a.placeHashes() // first, so that each one's earlier notice is among those below
	a.mu.Lock()
	earlier, order, pending, notices := a.earlier, a.order, a.pending, append(a.notices, placed...)
	a.earlier, a.order, a.pending, a.notices = overflow{}, nil, map[*recorder.Log]ack{}, nil
	for name := range a.checks {
		notices = append(notices, append(appendLogName(nil, name), `,"check":true}`+"\n"...))
	}
	clear(a.checks)
	for field, n := range a.newest {
		notices = append(notices, fmt.Appendf(nil, "{%q:%d}\n", field, n))
	}
	clear(a.newest)
	a.mu.Unlock()
	var line []byte
	var escaped bytes.Buffer
	writeEscaped := func(line []byte) {
		if len(line) > out.Available() {
			_ = out.Flush() // whole lines only, in case we are killed or share the pipe
		}
		_, _ = out.Write(line)
	}
	write := func(line []byte) {
		escaped.Reset()
		_ = terminal.WriteLine(&escaped, line)
		writeEscaped(escaped.Bytes())
	}
	for _, notice := range notices {
		write(notice)
	}
	err := earlier.drain(writeEscaped)
	for _, log := range order {
		line = pending[log].appendLine(line[:0], log)
		write(line)
	}
	_ = out.Flush()
	return err
}

// close prints what is left. No acknowledgement may be added afterwards, and all else is dropped.
func (a *ackPrinter) close() error {
	a.mu.Lock()
	a.closed = true
	a.mu.Unlock()
	close(a.wake)
	return <-a.done
}
