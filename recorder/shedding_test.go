package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// shedsAll has every node ask that all rooms wait.
type shedsAll struct{ *model }

func (s shedsAll) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	all := protocol.Shedding{Partitions: cluster.Partitions}
	encoded, err := s.model.Call(ctx, node, method, body)
	switch {
	case err != nil:
	case method == protocol.Vouch.Method:
		var reply protocol.VouchReply
		Check(protocol.Decode(encoded, &reply))
		reply.Shedding = all
		return protocol.Encode(reply), nil
	case method == protocol.Append:
		var reply protocol.AppendReply
		Check(protocol.Decode(encoded, &reply))
		reply.Shedding = all
		return protocol.Encode(reply), nil
	}
	return encoded, err
}

func TestShedLogsWaitOnlyWhileThatCostsTheHostNothing(t *testing.T) {
	for name, c := range map[string]struct {
		input   pump.Input
		options recorder.Options
		then    func(*world, *recorder.Recorder)
		isSaved bool
	}{
		"as a rule":                  {},
		"a host that waits for room": {options: recorder.Options{WaitWhenFull: true}, isSaved: true},
		"record on a pipe":           {input: pump.Live, options: recorder.Options{WaitWhenFull: true}},
		"record on a file":           {input: pump.Complete, options: recorder.Options{WaitWhenFull: true}, isSaved: true},
		"many logs that end": {isSaved: true, then: func(w *world, rec *recorder.Recorder) {
			hook.LimitEndedRuns(rec, 20)
			for room := range 40 {
				w.must(w.write(rec, fmt.Sprint("brief-", room), 1, 1).Close())
				time.Sleep(2 * time.Second)
			}
		}},
		"a flush": {then: func(w *world, rec *recorder.Recorder) { Check(rec.Flush(w.soon())) }, isSaved: true},
		"a spool that fills": {options: recorder.Options{SpoolBytes: 2 << 20}, isSaved: true, then: func(w *world, rec *recorder.Recorder) {
			for n := 2; n < 40_000; n += 200 { // more than it holds
				w.write(rec, "r", n, n+199)
				time.Sleep(time.Second)
			}
		}},
	} {
		inWorld(t, 3, func(w *world) {
			c.options.Spool = w.spool
			rec := Must(hook.OpenFor(c.input, shedsAll{w.model}, c.options))
			defer crash(rec)
			time.Sleep(time.Second)
			log := w.write(rec, "r", 1, 1)
			if c.then != nil {
				c.then(w, rec)
			}
			time.Sleep(time.Minute)
			Equal(w.T, name+": saved", log.Saved() > 0, c.isSaved)
			Equal(w.T, name+": lost", rec.Stats().Lost, uint64(0))
		})
	}
}

// slowToHearLeave has a recorder's last call wait in a queue, as when a whole fleet stops.
type slowToHearLeave struct {
	*model
	queue time.Duration
	heard atomic.Int64
}

func (s *slowToHearLeave) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	var request protocol.VouchRequest
	if method == protocol.Vouch.Method && protocol.Decode(body, &request) == nil && request.Leaving {
		if err := wait.For(ctx, s.queue); err != nil {
			return nil, err
		}
		defer s.heard.Add(1)
	}
	return s.model.Call(ctx, node, method, body)
}

func TestARecorderWaitsForBusyNodesToHearItLeave(t *testing.T) {
	for queue, isHeard := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		inWorld(t, 3, func(w *world) {
			var warning error
			nodes := &slowToHearLeave{model: w.model, queue: queue}
			rec := Must(hook.Open(nodes, recorder.Options{Spool: w.spool, OnWarning: func(err error) { warning = err }}))
			w.write(rec, "r", 1, 1)
			Check(rec.Close(w.soon()))
			Equal(w.T, "enough nodes have heard", nodes.heard.Load() >= 2, isHeard)
			Equal(w.T, "it warns", errors.Is(warning, uplink.ErrLeftUnheard), !isHeard)
		})
	}
}
