package recorder_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// allBusy has a queue on every node. A pack waits in one, and an opening in several.
type allBusy struct {
	*model
	openings atomic.Int64
}

func (b *allBusy) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	const queue = 100 * time.Millisecond
	switch method {
	case protocol.Append:
		_ = wait.For(ctx, queue)
	case protocol.Open.Method:
		b.openings.Add(1)
		_ = wait.For(ctx, 4*queue)
	}
	return b.model.Call(ctx, node, method, body)
}

func TestASecondCoordinatorIsNotAskedWhilePacksShowItToBeAsBusy(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		nodes := &allBusy{model: w.model}
		rec := Must(hook.Open(nodes, recorder.Options{Spool: w.spool}))
		defer crash(rec)
		w.write(rec, "first", 1, 1)
		Check(rec.Flush(w.Context()))
		nodes.openings.Store(0)
		w.write(rec, "second", 1, 1)
		Check(rec.Flush(w.Context()))
		Equal(w.T, "the calls for one opening", int(nodes.openings.Load()), 1)
	})
}
