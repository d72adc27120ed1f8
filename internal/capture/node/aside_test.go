package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// busyServer is a recorder with one room that takes a thousand records a second.
type busyServer struct {
	*recorder.Recorder
	busy    *recorder.Log
	records uint64
	packs   atomic.Int64 // with records of that room, to one node
}

func (r *rig) busyServer(interval time.Duration) *busyServer {
	s, config := new(busyServer), Must(r.admin.Authority.Issue("busy", cluster.RoleRecorder, r.admin.Map))
	counting := meddling{uplink.Cluster(config, r.dialer("busy")), func(node string, _ []protocol.Rider, packed []byte) (arrives, isAnswered bool) {
		if node == "n0" && len(packed) > 0 && slices.Contains(Must(pack.Rooms(packed)), "busy") {
			s.packs.Add(1)
		}
		return true, true
	}}
	s.Recorder = Must(hook.Open(counting, recorder.Options{Spool: r.TempDir(), FlushInterval: interval}))
	r.Cleanup(func() { crash(s.Recorder) })
	s.busy = Must(s.Log("busy", "a"))
	s.work(3 * time.Second)
	s.packs.Store(0)
	return s
}

func (s *busyServer) work(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for range 10 {
			s.records++
			Check(s.busy.Append(&recorder.Event{ID: history.ID{Origin: "a", Seq: s.records}, Payload: []byte("0")}))
		}
	}
}

func TestARunThatOpensAndClosesSendsNoOtherLogsRecordsEarly(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		server := r.busyServer(time.Second)
		for n := range 10 {
			stayFor(server.Recorder, 10*n+1, 10*n+10, "x")
			server.work(2 * time.Second)
		}
		if packs := server.packs.Load(); packs > 21 {
			r.Errorf("the busy room's records came in %d packs in 20 intervals", packs)
		}
		r.expect("r", "x1-100 closed")
	})
}

func TestAQuestionSendsNoOtherLogsRecordsEarly(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.standIns() // so that rounds are 250 ms apart
		server := r.busyServer(0)
		r.save(server.Recorder, "asked", 1, 1, "x")
		server.packs.Store(0)
		for n := 2; n <= 101; n++ {
			server.work(50 * time.Millisecond)
			give(server.Recorder, "asked", n, n, "x")
			began := time.Now()
			head := Must(r.reader.FreshHead(r.soon(), "asked", nil))
			if took := time.Since(began); took > 15*time.Millisecond || int(head.Logs[0].End) != n {
				r.Errorf("question %d saw %d records after %v", n, head.Logs[0].End, took)
			}
		}
		if packs := server.packs.Load(); packs > 40 { // a round that is nearly due goes with a question's
			r.Errorf("the busy room's records came in %d packs for 100 questions in 5 s", packs)
		}
		server.work(time.Second)
		before := server.packs.Load()
		server.work(50 * time.Millisecond)
		Check(r.reader.Muster(r.soon(), "busy", source.Now))
		Equal(r.T, "a roll call has its own room's records sent", server.packs.Load() > before, true)
	})
}
