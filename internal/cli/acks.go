package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/recorder"
)

// ackPrinter prints acknowledgements. While nobody reads them it keeps only
// each log's newest, so a host that writes all its lines first can't deadlock.
type ackPrinter struct {
	count atomic.Uint64
	wake  chan struct{}
	done  chan error

	mu      sync.Mutex
	closed  bool
	order   []*recorder.Log
	pending map[*recorder.Log]ack
	places  [][]byte // lines that tell where snapshots were taken
}

type ack struct {
	pos  history.Pos
	line uint64 // of the input, if the log has automatic positions
}

// mostPlaces bounds the places that wait to be read. A snapshot can be restored without one.
const mostPlaces = 1 << 16

func startAcks(out io.Writer) *ackPrinter {
	a := &ackPrinter{wake: make(chan struct{}, 1), done: make(chan error), pending: map[*recorder.Log]ack{}}
	go func() {
		buffered := bufio.NewWriter(out)
		for range a.wake {
			a.print(buffered)
		}
		a.done <- buffered.Flush()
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
	a.wakeUp()
}

// addPlace tells how a restore can name the check that a log was just given.
func (a *ackPrinter) addPlace(log *recorder.Log, number uint64) {
	place := log.LastCounted()
	line := fmt.Appendf(appendLogName(nil, log), `,"line":%d,"from":{"replica":%s,"run":"%x","number":%d}}`+"\n",
		number, canon.AppendText(nil, place.Replica), place.Run, place.Number)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed && len(a.places) < mostPlaces {
		a.places = append(a.places, line)
		a.wakeUp()
	}
}

func appendLogName(line []byte, log *recorder.Log) []byte {
	line = canon.AppendText(append(line, `{"room":`...), log.Room())
	return canon.AppendText(append(line, `,"replica":`...), log.Replica())
}

func (a *ackPrinter) wakeUp() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// print leaves any error in out, which keeps it.
func (a *ackPrinter) print(out *bufio.Writer) {
	a.mu.Lock()
	order, pending, places := a.order, a.pending, a.places
	a.order, a.pending, a.places = nil, map[*recorder.Log]ack{}, nil
	a.mu.Unlock()
	var line []byte
	var escaped bytes.Buffer
	write := func(line []byte) {
		escaped.Reset()
		if _ = render.WriteLine(&escaped, line); escaped.Len() > out.Available() {
			_ = out.Flush() // whole lines only, in case we are killed or share the pipe
		}
		_, _ = out.Write(escaped.Bytes())
	}
	for _, place := range places {
		write(place)
	}
	for _, log := range order {
		saved := pending[log]
		line = strconv.AppendUint(append(appendLogName(line[:0], log), `,"saved":`...), uint64(saved.pos), 10)
		if saved.line > 0 {
			line = strconv.AppendUint(append(line, `,"line":`...), saved.line, 10)
		}
		line = append(line, "}\n"...)
		write(line)
	}
	_ = out.Flush()
}

// close prints what is left. Only places may be added afterwards, and are dropped.
func (a *ackPrinter) close() error {
	a.mu.Lock()
	a.closed = true
	a.mu.Unlock()
	close(a.wake)
	return <-a.done
}
