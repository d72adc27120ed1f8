package recorder_test

import (
	"context"
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// timekeepers tell the time, and do nothing else.
type timekeepers struct{ *model }

func (k timekeepers) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if _, err := k.model.Call(ctx, node, protocol.Vouch.Method, body); err != nil || method != protocol.Vouch.Method {
		return nil, wire.ErrUnreachable
	}
	return protocol.Encode(protocol.VouchReply{Received: time.Now().UnixNano(), Answered: time.Now().UnixNano(), Token: protocol.Token{Life: 1}}), nil
}

func TestTheSpoolKeepsWhatARecorderHasLearntOfItsClock(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		began, slow := time.Now(), func() time.Time { return time.Now().Add(-time.Hour) }
		w.set(down, w.Map().Nodes...)
		rec := Must(hook.Open(timekeepers{w.model}, recorder.Options{Spool: w.spool, Now: slow}))
		w.must(errors.Join(w.write(rec, "r", 1, 1).Close(), w.write(rec, "r", 2, 2).Close()))
		time.Sleep(time.Second)
		w.set(healthy, w.Map().Nodes...)
		time.Sleep(time.Second)
		crash(rec)
		w.sendSpool()
		w.expect("r", "1-2 closed")
		for epoch := range w.log("r").runs {
			if epoch < protocol.EpochAt(began.Add(-time.Second)) {
				w.Errorf("a run has the epoch %d, which is by its host's clock", epoch)
			}
		}
	})
}
