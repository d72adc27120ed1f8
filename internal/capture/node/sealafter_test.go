package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// withServers runs a cluster that seals after some time, and five servers, each with an open log in a room of its own name.
func withServers(t *testing.T, sealAfter time.Duration, test func(r *rig, servers []*recorder.Recorder)) {
	withClusterAs(t, 3, func(m *cluster.Map) { m.Retention, m.SealAfter = time.Hour, sealAfter }, func(r *rig) {
		var servers []*recorder.Recorder
		for i := range 5 {
			servers = append(servers, r.server(fmt.Sprint("s", i), r.TempDir()))
			r.save(servers[i], fmt.Sprint("s", i), 1, 1, "x")
		}
		test(r, servers)
	})
}

// sealedServers names those of withServers whose logs are sealed.
func (r *rig) sealedServers() string {
	var sealed []string
	for i := range 5 {
		if room := fmt.Sprint("s", i); Must(r.reader.Head(r.soon(), room)).Logs[0].Tail == source.Sealed {
			sealed = append(sealed, room)
		}
	}
	return strings.Join(sealed, " ")
}

func TestTheNodesSealOnlyWhatLooksLikeAFewDeadServers(t *testing.T) {
	for name, c := range map[string]struct {
		after          time.Duration
		cutOff, killed []int
		want           string
	}{
		"it isn't set":                 {0, []int{0}, []int{1}, ""},
		"one cut off, and one killed":  {time.Minute, []int{0}, []int{1}, "s0 s1"},
		"two killed":                   {time.Minute, nil, []int{0, 1}, "s0 s1"},
		"over a fifth are cut off":     {time.Minute, []int{0, 1}, nil, ""},
		"most have lost their sockets": {time.Minute, nil, []int{0, 1, 2}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			withServers(t, c.after, func(r *rig, servers []*recorder.Recorder) {
				for _, i := range c.cutOff {
					r.cut(fmt.Sprint("s", i), "*")
				}
				for _, i := range c.killed {
					crash(servers[i])
				}
				time.Sleep(55 * time.Second)
				Equal(r.T, "sealed before the time", r.sealedServers(), "")
				r.kill("n0")
				time.Sleep(time.Minute)
				Equal(r.T, "sealed after it", r.sealedServers(), c.want)
				Equal(r.T, "some are waited for", len(Must(r.reader.Absent(r.soon(), 0))) > 0, c.want == "")
			})
		})
	}
}

func TestTheNodesSealOnlyWhatStaysSilentAfterAnOutage(t *testing.T) {
	for name, outage := range map[string]func(r *rig){
		"of most nodes": func(r *rig) {
			r.cut("n0", "*")
			r.cut("n1", "*")
		},
		"of all recorders": func(r *rig) {
			for i := range 5 {
				r.cut(fmt.Sprint("s", i), "*")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withServers(t, time.Minute, func(r *rig, servers []*recorder.Recorder) {
				outage(r)
				crash(servers[0])
				time.Sleep(3 * time.Minute)
				r.heal()
				time.Sleep(5 * time.Second)
				Equal(r.T, "sealed during it", r.sealedServers(), "")
				time.Sleep(2 * time.Minute)
				Equal(r.T, "sealed after it", r.sealedServers(), "s0")
			})
		})
	}
}

func TestASilentRecorderIsCalledByItsName(t *testing.T) {
	withClusterAs(t, 3, retainAWeek, func(r *rig) {
		away := r.server("away", r.TempDir())
		r.server("frozen", r.TempDir())
		r.unload("a", "b")
		time.Sleep(5 * time.Second)
		crash(away)
		time.Sleep(15 * time.Second)
		Equal(r.T, "a roll call", source.RecordersOf(r.reader.CallRoll(r.soon(), "r")), []string{"away"})
		r.excuseAbsent(1)
		Equal(r.T, "an answer", r.coverage(r.reader), unheardOnAway)
		r.cut("frozen", "*")
		r.kill(r.names()...)
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		time.Sleep(15 * time.Second)
		refusal := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}})).Detail
		Equal(r.T, refusal, strings.Contains(refusal, `recorder "frozen"`), true)
	})
}

// Sealing many logs takes long, and the recorders are excused last.
func TestARecorderThatCallsDuringItsSealIsStillWaitedFor(t *testing.T) {
	withServers(t, 0, func(r *rig, _ []*recorder.Recorder) {
		r.cut("s0", "*")
		time.Sleep(2 * time.Minute)
		gone := Must(r.reader.FindGone(r.soon(), time.Minute))
		Equal(r.T, "the recorders that are gone", len(gone.Recorders), 1)
		r.heal()
		time.Sleep(10 * time.Second)
		r.cut("s0", "*")
		Check(r.reader.Excuse(r.soon(), gone.Recorders))
		time.Sleep(20 * time.Second)
		Equal(r.T, "those that are waited for", len(Must(r.reader.Absent(r.soon(), 0))), 1)
	})
}

func TestANodeThatWasCutOffLengthensNoSilence(t *testing.T) {
	withServers(t, 0, func(r *rig, _ []*recorder.Recorder) {
		r.cut("n0", "n1", "n2", "s0")
		time.Sleep(2 * time.Minute)
		r.cut("s0", "*")
		time.Sleep(20 * time.Second)
		Equal(r.T, "logs silent for a minute", len(Must(r.reader.FindGone(r.soon(), time.Minute)).Logs), 0)
		Equal(r.T, "logs silent for 15 s", len(Must(r.reader.FindGone(r.soon(), 15*time.Second)).Logs), 1)
	})
}
