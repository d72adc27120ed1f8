package node_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// queuedPacks holds a recorder's packs up, as a long queue would, and lets its other calls through.
type queuedPacks struct {
	uplink.Destination
	isHeld atomic.Bool
}

func (q *queuedPacks) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	for method == protocol.Append && q.isHeld.Load() {
		if err := wait.For(ctx, 50*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return q.Destination.Call(ctx, node, method, body)
}

func (r *rig) queuedRecorder(name string) (*recorder.Recorder, *queuedPacks) {
	config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
	queue := &queuedPacks{Destination: uplink.Cluster(config, r.dialer(name))}
	rec := Must(hook.Open(queue, recorder.Options{Spool: r.TempDir()}))
	r.Cleanup(func() { crash(rec) })
	return rec, queue
}

// Replica a moves, and its next run is saved before the end of its last.
func TestARunsEndThatIsOnItsWayIsNoGap(t *testing.T) {
	for _, c := range []struct {
		fate, want string
		numbered   history.Pos // 1 if a's records give their positions, or else 0
	}{
		{"shed", "agree ", 0}, {"queued", "refused unflushed", 0}, {"killed", "refused gap", 0}, {"never closed", "refused gap", 0},
		{"shed", "agree ", 1}, {"queued", "refused unflushed", 1}, {"killed", "refused gap", 1},
	} {
		withCluster(t, 3, func(r *rig) {
			old, queue := r.queuedRecorder("old")
			next, room := r.recorder("next"), roomNear(true, "moved")
			a, b := Must(old.Log(room, "a", "a", "b")), Must(next.Log(room, "b", "a", "b"))
			addOneAt(a, c.numbered, 1, 1)
			addOne(b, 1, 1)
			Check(old.Flush(r.soon()))
			if queue.isHeld.Store(c.fate == "queued" || c.fate == "killed"); c.fate == "shed" {
				defer r.overload(r.names()...)()
			}
			addOneAt(a, 2*c.numbered, 2, 2)
			if c.fate != "never closed" {
				Check(a.Close())
			}
			time.Sleep(20 * time.Second)
			a, snapshot := Must(next.Log(room, "a", "a", "b")), counterAt(2, 2)
			snapshot.Pos = 3 * c.numbered
			Check(a.Restore(snapshot))
			addOne(b, 2, 2)
			addOneAt(a, 4*c.numbered, 3, 3)
			addOne(b, 3, 3)
			Check(next.Flush(r.soon()))
			if c.fate == "killed" {
				crash(old)
			}
			time.Sleep(5 * time.Second)
			answer := Must(verdict.Bisect(r.Context(), r.reader, verdict.Query{Room: room, Reducer: kv.Reducer{}}))
			Equal(r.T, fmt.Sprint(c.fate, ", numbered: ", c.numbered), string(answer.Outcome)+" "+string(answer.Reason), c.want)
		})
	}
}

// The question has spent its time on a recorder that is behind, so the newcomer has had none to open its log.
func TestAMemberThatIsListedDuringTheQuestionIsNoGap(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		slow, queue := r.queuedRecorder("slow")
		quick := r.recorder("quick")
		a, b := Must(slow.Log("r", "a", "a", "b")), Must(quick.Log("r", "b", "a", "b"))
		addOne(a, 1, 1)
		addOne(b, 1, 1)
		Check(slow.Flush(r.soon()))
		queue.isHeld.Store(true)
		addOne(a, 2, 2)
		time.Sleep(20 * time.Second)
		time.AfterFunc(8*time.Second, func() { Must(quick.Log("r", "b", "a", "b", "c")) })
		for _, want := range []source.Reason{source.Unflushed, source.Gap} {
			answer := Must(verdict.Bisect(r.Context(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
			Equal(r.T, "the answer", []any{answer.Outcome, answer.Reason, answer.Replicas}, []any{report.Refused, want, []string{"a", "b", "c"}})
		}
	})
}
