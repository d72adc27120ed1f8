package cli

import (
	"bufio"
	"bytes"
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
	order   []*recorder.Log
	pending map[*recorder.Log]history.Pos
}

func startAcks(out io.Writer) *ackPrinter {
	a := &ackPrinter{wake: make(chan struct{}, 1), done: make(chan error), pending: map[*recorder.Log]history.Pos{}}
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
	if a.pending[log] == 0 {
		a.order = append(a.order, log)
	}
	a.pending[log] = pos
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// print leaves any error in out, which keeps it.
func (a *ackPrinter) print(out *bufio.Writer) {
	a.mu.Lock()
	order, pending := a.order, a.pending
	a.order, a.pending = nil, map[*recorder.Log]history.Pos{}
	a.mu.Unlock()
	var line []byte
	var escaped bytes.Buffer
	for _, log := range order {
		line = canon.AppendText(append(line[:0], `{"room":`...), log.Room())
		line = canon.AppendText(append(line, `,"replica":`...), log.Replica())
		line = append(strconv.AppendUint(append(line, `,"saved":`...), uint64(pending[log]), 10), "}\n"...)
		escaped.Reset()
		if _ = render.WriteLine(&escaped, line); escaped.Len() > out.Available() {
			_ = out.Flush() // whole lines only, in case we are killed or share the pipe
		}
		_, _ = out.Write(escaped.Bytes())
	}
	_ = out.Flush()
}

// close prints what is left. Nothing may be added afterwards.
func (a *ackPrinter) close() error {
	close(a.wake)
	return <-a.done
}
