package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// restoreOfRoom is the format of a line with no position.
const restoreOfRoom = `{"room":%q,"replica":"a","restore":{"cut":{},"state":{}}}` + "\n"

// outOfReach is a node that answers nothing.
type outOfReach struct{}

func (outOfReach) Close() error { return nil }

func (outOfReach) Call(context.Context, wire.Method, []byte) ([]byte, error) {
	return nil, errors.New("out of reach")
}

func TestASpoolThatLeftLinesInThePipeAnswersForNobody(t *testing.T) {
	for lines, isPartial := range map[int]bool{2000: false, 40_000: true} {
		reading, writing, err := os.Pipe()
		Check(err)
		ctx, stop := context.WithCancelCause(t.Context())
		dir, ended := t.TempDir(), make(chan error)
		go func() {
			w := Writer{Lines: reading, Replies: io.Discard, OnError: func(error) {}, OnWarning: func(error) {}, OnNote: func(string) {}}
			ended <- Run(ctx, uplink.Single("cluster", outOfReach{}), recorder.Options{Spool: dir, SpoolBytes: 1 << 20, WaitWhenFull: true}, w)
		}()
		text, taken := likes(1, lines), 0
		for hasStalled := false; !hasStalled; { // once it has taken more than the spool holds, only a full one stalls it for long
			Check(writing.SetWriteDeadline(time.Now().Add(time.Second)))
			n, err := io.WriteString(writing, text[taken:])
			taken += n
			hasStalled = err == nil || n == 0 && taken > 1<<20
		}
		stop(ErrDestinationFailed)
		Equal(t, "whether it says that it was stopped", <-ended != nil, true)
		orphan := Must(spool.Adopt(dir, "cluster"))[0]
		Equal(t, "whether it may lack a run", orphan.Partial(), isPartial)
		Check(orphan.Close())
		Check(writing.Close())
	}
}

func TestARunThatBeginsWhileRecordStopsLeavesItsSpoolPartial(t *testing.T) {
	for lateRoom, isPartial := range map[string]bool{"open": false, "new": true} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			reading, writing := io.Pipe()
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() {
				w := Writer{Lines: reading, Replies: io.Discard, OnError: func(error) {}, OnWarning: func(error) {}, OnNote: func(string) {}}
				_ = Run(ctx, uplink.Single("cluster", outOfReach{}), recorder.Options{Spool: dir, WaitWhenFull: true}, w) // it is interrupted
			})
			Must(fmt.Fprintf(writing, restoreOfRoom, "open"))
			synctest.Wait()
			stop()
			time.Sleep(savingGrace / 2)
			Must(fmt.Fprintf(writing, restoreOfRoom+restoreOfRoom, "open", lateRoom))
			running.Wait()
			Check(writing.Close())
		})
		orphan := Must(spool.Adopt(dir, "cluster"))[0]
		Equal(t, "whether it may lack a run, after a line of the room "+lateRoom, orphan.Partial(), isPartial)
		Check(orphan.Close())
	}
}

func TestARecordThatIsStoppedWhileItsReaderHangsLeavesItsSpoolPartial(t *testing.T) {
	reading, writing, err := os.Pipe()
	Check(err)
	ctx, stop := context.WithCancelCause(t.Context())
	dir, released := t.TempDir(), make(chan struct{})
	hang := func(error) {
		time.Sleep(spool.LongestStall + 100*time.Millisecond)
		stop(ErrDestinationFailed)
		<-released
	}
	Must(io.WriteString(writing, likes(1, 1)+"a bad line\n"))
	w := Writer{Lines: reading, Replies: io.Discard, OnError: hang, OnWarning: func(error) {}, OnNote: func(string) {}}
	_ = Run(ctx, uplink.Single("cluster", outOfReach{}), recorder.Options{Spool: dir, WaitWhenFull: true}, w) // it is interrupted
	close(released)
	orphan := Must(spool.Adopt(dir, "cluster"))[0]
	Equal(t, "whether it may lack a run", orphan.Partial(), true)
	Check(errors.Join(orphan.Close(), writing.Close()))
}
