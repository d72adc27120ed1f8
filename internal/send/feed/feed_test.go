package feed

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// The tests of whole inputs run the command, in package cli.

// likes returns a log's lines at some positions.
func likes(from, to int) string {
	var text strings.Builder
	for n := from; n <= to; n++ {
		before := fmt.Sprintf(`{"count":%d}`, n-1)
		if n == 1 {
			before = "null"
		}
		fmt.Fprintf(&text, `{"room":"r","replica":"a","pos":%d,"id":"a:%[1]d","parents":[],"payload":{"key":"k","n":1,"op":"add"},"before":{"k":%s},"after":{"k":{"count":%[1]d}}}`+"\n", n, before)
	}
	return text.String()
}

func TestAFailedFolderGetsNoGrace(t *testing.T) {
	ctx, fail := context.WithCancelCause(t.Context())
	reading, stop := outlast(ctx, time.Hour)
	defer stop()
	fail(ErrDestinationFailed)
	select {
	case <-reading.Done():
	case <-time.After(30 * time.Second):
		t.Error("record goes on reading")
	}
}

func TestARepeatDoesNotClearADoubt(t *testing.T) {
	writer := Must(folder.OpenWriter(t.Context(), t.TempDir()))
	rec := Must(hook.Open(uplink.Single(writer.ID(), writer), recorder.Options{Spool: t.TempDir()}))
	defer rec.Close(t.Context())
	f := &feeder{acks: new(ackPrinter), live: true, warn: func(error) {}, rec: rec, turn: make(chan struct{}, 1), logs: map[logName]*fedLog{}}
	f.in = newInput(io.MultiReader(strings.NewReader(likes(1, 5)+"{\n"), readerFunc(func() {
		Check(f.stopDoubted(t.Context(), false))
	}), strings.NewReader(likes(5, 5))))
	Check(f.run())
	Check(f.stopDoubted(t.Context(), false))
	Equal(t, "the log is stopped", f.logs[logName{"r", "a"}].log == nil, true)
}

// readerFunc is an empty input that tells when it is reached.
type readerFunc func()

func (f readerFunc) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestALineThatWaitedForRecordToStartKeepsItsAge(t *testing.T) {
	var now unix.Timespec
	Equal(t, "the clock's error", unix.ClockGettime(unix.CLOCK_MONOTONIC, &now), nil)
	for _, c := range []struct {
		what, kind, millis string
		ago                time.Duration
		aged               bool
	}{
		{"the machine's clock", "monotonic", "", 5 * time.Second, true},
		{"a clock of the host's own", "", "", 5 * time.Second, false},
		{"one that comes with the time", "", fmt.Sprint(time.Now().UnixMilli() - 5001), 5 * time.Second, true},
		{"another machine's clock", "monotonic", "", time.Hour, false},
	} {
		spawn := time.Duration(now.Nano()) - c.ago
		d := dialogue{zero: hostZero(spawn, c.kind, c.millis)}
		Equal(t, "aged by "+c.what, d.age(spawn) >= c.ago, c.aged)
	}
}
