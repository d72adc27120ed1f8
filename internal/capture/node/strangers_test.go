package node_test

import (
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// The room is on three of x, y and z, which are heard, and p and q, which aren't.
func TestTwoSilentRecordersHideNoSplitOfAClosedRoom(t *testing.T) {
	// A session loads the first n-1 events, applies the nth, and ends. On p that goes wrong.
	type session struct {
		servers, names string
		n              int
	}
	for name, c := range map[string]struct {
		later       []session
		cut, healed string
	}{
		"nothing":                              {[]session{{"yzx", "abc", 3}}, "refused unflushed 0", "agree  0"},
		"one replica":                          {[]session{{"xpz", "abc", 3}}, "refused unflushed 0", "misapplied on b 0"},
		"one replica of an older session":      {[]session{{"xpz", "abc", 3}, {"xyz", "abc", 4}}, "refused unflushed 0", "misapplied on b 0"},
		"the same, with new names":             {[]session{{"xpz", "def", 3}, {"xyz", "ghi", 4}}, "refused gap 0", "misapplied on e 0"},
		"a narrow session that the next loads": {[]session{{"qp", "ab", 3}, {"xyz", "abc", 4}}, "refused unflushed 0", "misapplied on b 0"},
		"a narrow last session":                {[]session{{"qp", "ab", 3}}, "refused unflushed 0", "misapplied on b 0"},
		"a narrow session that is dropped":     {[]session{{"qp", "ab", 3}, {"xyz", "abc", 3}}, "refused unflushed 0", "misapplied on b 0"},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				servers := r.threeHeardOfFive()
				for _, s := range append([]session{{"xyz", "abc", 2}}, c.later...) {
					var members []string
					for _, name := range s.names {
						members = append(members, string(name))
					}
					for i, server := range s.servers {
						log := Must(servers[server].Log("r", members[i], members...))
						Check(log.Restore(counterAt(s.n-1, s.n-1)))
						addOne(log, s.n, s.n+map[rune]int{'p': 99}[server])
						Check(log.Close())
					}
					time.Sleep(15 * time.Second)
				}
				Equal(r.T, "during the cut", r.scoped(r.reader), c.cut)
				Equal(r.T, "an export", r.scoped(r.exported()), c.cut)
				r.heal()
				time.Sleep(15 * time.Second)
				Equal(r.T, "after it", r.scoped(r.reader), c.healed)
			})
		})
	}
}

func (r *rig) threeHeardOfFive() map[rune]*recorder.Recorder {
	r.retain(time.Hour)
	servers := map[rune]*recorder.Recorder{}
	for _, name := range "xyzpq" {
		servers[name] = r.recorder(string(name))
	}
	r.cut("p", "*")
	r.cut("q", "*")
	return servers
}

func TestAStayOnASilentRecorderThatAResyncEndsGetsNoAgreement(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		servers := r.threeHeardOfFive()
		for i, server := range "ypy" {
			n, b := i+1, Must(servers[server].Log("r", "b", "a", "b", "c"))
			if n > 1 {
				Check(b.Restore(counterAt(n-1, n-1)))
			}
			addOne(Must(servers['x'].Log("r", "a", "a", "b", "c")), n, n)
			addOne(Must(servers['z'].Log("r", "c", "a", "b", "c")), n, n)
			if addOne(b, n, n+map[rune]int{'p': 99}[server]); n < 3 {
				Check(b.Close())
			}
			if time.Sleep(15 * time.Second); n == 2 {
				Equal(r.T, "while it is away", r.scoped(r.reader), "refused unflushed 0")
			}
		}
		Equal(r.T, "once it is back", r.scoped(r.reader), "refused unflushed 0")
		r.heal()
		time.Sleep(15 * time.Second)
		Equal(r.T, "after the cut", r.scoped(r.reader), "misapplied on b 0")
	})
}

func TestAnAgreementCoversASessionThatHasJustBegunUnderNewNames(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.unload("a", "b")
		r.cut("next", "*")
		for name, count := range map[string]int{"c": 2, "d": 99} {
			log := Must(next.Log("r", name, "c", "d"))
			Check(log.Restore(counterAt(1, 1)))
			addOne(log, 2, count)
		}
		time.AfterFunc(time.Second/4, r.heal)
		Equal(r.T, "the answer", r.answer(r.reader), "misapplied on d")
	})
}

func TestAReplicaThatLoadsAnUnheardFaultIsNotBlamed(t *testing.T) {
	for want, err := range map[string]func(b *recorder.Log) *recorder.State{
		"skipped on b [skipped]": func(b *recorder.Log) *recorder.State {
			applyFound(b, 3, 1)
			state := &recorder.State{Values: counterAt(0, 2).Values}
			state.Provenance = Must(b.Snapshot(state))
			return state
		},
		"misapplied on b [misapplied]": func(b *recorder.Log) *recorder.State { addOne(b, 2, 2); addOne(b, 3, 2); return counterAt(3, 2) },
	} {
		withCluster(t, 3, func(r *rig) {
			servers := r.threeHeardOfFive()
			config := Must(r.admin.Authority.Issue("t", cluster.RoleRecorder, r.admin.Map))
			servers['t'] = Must(hook.Open(uplink.Cluster(config, r.dialer("t")), recorder.Options{Spool: r.TempDir(), TrackCuts: true}))
			defer crash(servers['t'])
			time.Sleep(time.Second)
			r.cut("t", "*")
			time.Sleep(pastTheLease)
			a, b, c := Must(servers['x'].Log("r", "a")), Must(servers['t'].Log("r", "b")), Must(servers['z'].Log("r", "c"))
			for n := 1; n <= 3; n++ {
				addOne(a, n, n)
				addOne(c, n, n)
			}
			Check(c.Close())
			Check(b.Restore(counterAt(1, 1)))
			c = Must(servers['y'].Log("r", "d", "a", "d"))
			Must(servers['x'].Log("r", "a", "a", "d"))
			Check(c.Restore(err(b)))
			time.Sleep(15 * time.Second)
			addOne(a, 4, 4)
			applyFound(b, 4, 2)
			applyFound(c, 4, 2)
			Equal(r.T, "during the cut", strings.Replace(r.watch()(), "earlier", "unflushed", 1), "refused unflushed []")
			r.heal()
			Equal(r.T, "after it", r.watch()(), want)
		})
	}
}

func TestASilentStrangerHidesNoReplicaThatHasJustBegun(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, next := r.recorder("home"), r.recorder("next")
		r.freeze()
		addOne(Must(home.Log("r", "a")), 1, 1)
		time.Sleep(15 * time.Second)
		r.cut("next", "*")
		addOne(Must(next.Log("r", "b")), 1, 99)
		time.AfterFunc(time.Second/4, r.heal)
		Equal(r.T, "the answer", r.answer(r.reader), "misapplied on b")
	})
}

func TestAStrangerThatHasJustFrozenHoldsUpNoSplitOfAReloadedRoom(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		r.freeze()
		for replica, count := range map[string]int{"a": 2, "b": 99} {
			Check(Must(home.Log("r", replica)).Restore(counterAt(1, 1)))
			addOne(Must(home.Log("r", replica)), 2, count)
		}
		r.flush(home)
		began := time.Now()
		Equal(r.T, "the answer", r.scoped(r.reader), "misapplied on b 2")
		Equal(r.T, "it took under a second on the fake clock", time.Since(began) < time.Second, true)
	})
}

func TestASilentStrangerRefusesNoSkipForARoomsFirstRestores(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		r.freeze()
		a, b := Must(home.Log("r", "a")), Must(home.Log("r", "b"))
		Check(a.Restore(counterAt(1, 1)))
		Check(b.Restore(counterAt(1, 1)))
		addOne(a, 2, 2)
		addOne(a, 3, 3)
		applyFound(b, 3, 1)
		Equal(r.T, "the answers", r.watch()(), "skipped on b [skipped]")
	})
}

func TestARoomMayBeLoadedOnAKilledRecorderHoweverItWasUnloaded(t *testing.T) {
	const want = "refused unflushed 0"
	for _, apart := range []time.Duration{time.Second, time.Minute} {
		withCluster(t, 3, func(r *rig) {
			home := r.recorder("home")
			crash(r.recorder("dead"))
			for i, replica := range []string{"a", "b"} {
				log := Must(home.Log("r", replica))
				for n := 1; n <= i+1; n++ {
					addOne(log, n, n)
				}
				Must(log.Snapshot(counterAt(i+1, i+1)))
				Check(log.Close())
				time.Sleep(apart)
			}
			Equal(r.T, "the answer", r.scoped(r.reader), want)
		})
	}
}

func TestSilentStrangersLeaveALeadInALiveRoomThatWasReloaded(t *testing.T) {
	for count, want := range map[int]string{3: "none", 99: "misapplied on b"} {
		withCluster(t, 3, func(r *rig) {
			home := r.threeHeardOfFive()['x']
			for n := 2; n <= 3; n++ {
				time.Sleep(15 * time.Second)
				a, b := Must(home.Log("r", "a", "a", "b")), Must(home.Log("r", "b", "a", "b"))
				Check(a.Restore(counterAt(n-1, n-1)))
				Check(b.Restore(counterAt(n-1, n-1)))
				addOne(a, n, n)
				if n == 3 {
					addOne(b, n, count)
					break
				}
				addOne(b, n, n)
				Check(a.Close())
				Check(b.Close())
			}
			r.flush(home)
			Equal(r.T, "the lead", r.leadAcrossPauses(), want)
			Equal(r.T, "an export", r.leadIn(r.exported()), want)
		})
	}
}
