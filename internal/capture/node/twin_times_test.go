package node_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// allTimes is allKnown, with the times that the claims give, to the millisecond.
func (r *rig) allTimes(since time.Time) string {
	var known strings.Builder
	at := func(epoch uint64) time.Duration {
		return time.UnixMicro(int64(epoch >> 12)).Sub(since).Round(time.Millisecond)
	}
	for _, run := range Must(r.reader.Logs(r.soon(), "r"))[0].Runs {
		fmt.Fprintln(&known, at(run.Epoch), at(run.Began), run.Lasted, run.Undated, run.Rivalled, time.Unix(0, run.Last.Time).Sub(since))
	}
	return known.String() + r.allKnown()
}

// far is a connection whose answers take 50 ms or more.
type far struct{ net.Conn }

func (f far) Read(b []byte) (int, error) {
	defer time.Sleep(50 * time.Millisecond)
	return f.Conn.Read(b)
}

func (r *rig) farRecorder(name string, clockError time.Duration) *recorder.Recorder {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := r.dialer(name)(ctx, addr)
		return far{conn}, err
	}
	config := Must(r.admin.Authority.Issue(name, cluster.RoleRecorder, r.admin.Map))
	rec := Must(hook.Open(uplink.Cluster(config, dial), recorder.Options{
		Spool: r.TempDir(), Now: func() time.Time { return time.Now().Add(clockError) },
	}))
	r.Cleanup(func() { crash(rec) })
	return rec
}

// The second writer goes 20 ms before the first's last records, or 20 ms after them by a clock that is 40 ms slow.
// Its calls take longer than that, so no node's answer shows the error.
//
// Limit: Two writers with automatic positions that overlap by under 0.1 s may read as one after the other. No replica is blamed for
// that. What to do: close a log before its replica moves.
func TestNoNodeCanTellAShortOverlapFromASlowClock(t *testing.T) {
	const ms = time.Millisecond
	var known [2]string
	for i, slow := range []time.Duration{0, 40 * ms} {
		withCluster(t, 3, func(r *rig) {
			began := time.Now()
			r.cut("second", "*")
			first, second := r.recorder("first"), r.farRecorder("second", -slow)
			step(first, 1, 10, "x")
			time.AfterFunc(time.Second+slow, func() {
				Check(Must(second.Log("r", "a")).Append(&recorder.Event{
					ID: history.ID{Origin: "v", Seq: 1}, Payload: []byte(`"y"`), Changes: []history.Change{{Key: "other", After: []byte("1")}},
				}))
			})
			time.Sleep(time.Second + 20*ms)
			step(first, 11, 13, "x")
			Check(first.Close(r.soon()))
			time.Sleep(time.Second)
			r.heal()
			Check(second.Close(r.soon()))
			time.Sleep(time.Minute)
			known[i] = r.allTimes(began)
		})
	}
	Equal(t, "what the nodes know of a handover", known[1], known[0])
}

// A server dies unheard, a second before the next one's run by a clock that is 2 s fast, or a second after it.
// Its machine reboots, as a copy of its spool stands for.
//
// Limit: A run that reached no node before its machine rebooted with another clock may read in the wrong order. Reports note that,
// and `healed` is `null` unless the records bear the order out. What to do: keep clocks set, or give positions by number.
func TestNoSpoolTellsAFastClockFromALaterRunAfterAReboot(t *testing.T) {
	var known [2]string
	for i, fast := range []time.Duration{2 * time.Second, 0} {
		withCluster(t, 3, func(r *rig) {
			began, spool, copied := time.Now(), r.TempDir(), r.TempDir()
			r.wrongClocks = map[string]time.Duration{"old": fast}
			r.cut("old", "*")
			old, next := r.recorderOn("old", spool), r.recorder("next")
			time.AfterFunc(3*time.Second-fast, func() { Check(Must(old.Log("r", "a")).Restore(counterAt(1, 1))) })
			time.Sleep(2 * time.Second)
			Check(Must(next.Log("r", "a")).Restore(counterAt(2, 2)))
			Check(next.Close(r.soon()))
			time.Sleep(2 * time.Second)
			crash(old)
			Check(os.CopyFS(copied, os.DirFS(spool)))
			Check(r.recorderOn("heir", copied).Close(r.soon()))
			known[i] = r.allTimes(began)
		})
	}
	Equal(t, "what the nodes know of the later run", known[1], known[0])
}
