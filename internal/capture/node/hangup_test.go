package node_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// behindProxy starts the recorder "next". drop closes its connections to some nodes, and lets no more through.
func (r *rig) behindProxy() (next *recorder.Recorder, drop func(nodes ...string)) {
	var mu sync.Mutex
	conns := map[string][]net.Conn{}
	proxy := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := r.dialer("next")(ctx, addr)
		mu.Lock()
		defer mu.Unlock()
		if node := strings.TrimSuffix(addr, ":1"); err == nil {
			conns[node] = append(conns[node], conn)
		}
		return conn, err
	}
	config := Must(r.admin.Authority.Issue("next", cluster.RoleRecorder, r.admin.Map))
	next = Must(hook.Open(uplink.Cluster(config, proxy), recorder.Options{Spool: r.TempDir()}))
	r.Cleanup(func() { crash(next) })
	return next, func(nodes ...string) {
		r.cut("next", nodes...)
		mu.Lock()
		defer mu.Unlock()
		for _, node := range nodes {
			for _, conn := range conns[node] {
				_ = conn.Close()
			}
		}
	}
}

// loadAndSplit goes on with the room that unload has closed.
func loadAndSplit(rec *recorder.Recorder) {
	addOne(Must(rec.Log("r", "a")), 2, 99)
	addOne(Must(rec.Log("r", "b")), 2, 2)
}

// loadBehindClosedConnections has a closed room split on a recorder that is cut off, while its connections to some nodes are closed.
func (r *rig) loadBehindClosedConnections(nodes ...string) {
	next, drop := r.behindProxy()
	r.unload("a", "b")
	time.Sleep(time.Second)
	r.cut("next", "*")
	drop(nodes...)
	loadAndSplit(next)
	time.Sleep(15 * time.Second)
}

func TestSomeClosedConnectionsAreNoKill(t *testing.T) {
	for _, nodes := range [][]string{{"n2"}, {"n1", "n2"}} {
		withCluster(t, 3, func(r *rig) {
			r.loadBehindClosedConnections(nodes...)
			Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
			r.kill("n0")
			time.Sleep(15 * time.Second)
			Equal(r.T, "without the node whose connection timed out", r.answer(r.reader), "refused unflushed")
			r.start("n0")
			r.restartInTurn()
			Equal(r.T, "after the nodes' restart", r.answer(r.reader), "refused unflushed")
		})
	}
}

func TestConnectionsThatCloseOneByOneAreNoKill(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next, drop := r.behindProxy()
		r.unload("a", "b")
		for _, node := range r.names() {
			time.Sleep(4 * time.Second)
			drop(node)
		}
		loadAndSplit(next)
		time.Sleep(15 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestTheCloseOfARecordersLastConnectionIsNoKill(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next, drop := r.behindProxy()
		r.unload("a", "b")
		r.cut("next", "n1", "n2")
		time.Sleep(time.Minute)
		drop("n0")
		loadAndSplit(next)
		time.Sleep(15 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

func TestARecorderThatHasCalledAgainIsNoLongerKilledOnANodeThatMissedThat(t *testing.T) {
	for _, restartAll := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			next, drop := r.behindProxy()
			r.unload("a", "b")
			time.Sleep(time.Second)
			drop(r.names()...)
			time.Sleep(time.Second)
			r.kill("n2")
			r.heal()
			time.Sleep(10 * time.Second)
			Equal(r.T, "once it is back", r.answer(r.reader), "agree ")
			r.cut("next", "*")
			loadAndSplit(next)
			if time.Sleep(15 * time.Second); restartAll {
				r.kill("n0", "n1")
				r.start("n0", "n1")
			}
			r.start("n2")
			for range 3 {
				time.Sleep(4 * time.Second)
				Equal(r.T, "with the node that missed its return", r.answer(r.reader), "refused unflushed")
			}
		})
	}
}

func TestARecorderThatHasCalledAgainCanStillBeKilledOrExcused(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		next, drop := r.behindProxy()
		r.unload("a", "b")
		time.Sleep(time.Second)
		drop(r.names()...)
		time.Sleep(time.Second)
		r.kill("n2")
		r.heal()
		time.Sleep(10 * time.Second)
		crash(next)
		time.Sleep(15 * time.Second)
		r.start("n2")
		r.awaitReady("n2")
		Equal(r.T, "after its kill", r.answer(r.reader), "refused unflushed")
		r.excuseAbsent(1)
		Equal(r.T, "after its excuse", r.reader.CallRoll(r.soon(), "r"), nil)
	})
}

func TestAStaleCallAndItsCloseAreNoKill(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		session := Must(protocol.ListRoll.Call(r.soon(), r.reader.Wire().Peer("n0"), nil))[0].Session
		r.unload("a", "b")
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		addOne(Must(next.Log("r", "b")), 2, 2)
		time.Sleep(10 * time.Second)
		stale := r.client(r.admin) // as a node that resumes finds it in its socket
		Must(protocol.Vouch.Call(r.soon(), stale.Wire().Peer("n2"), protocol.VouchRequest{Session: session}))
		Check(stale.Close())
		time.Sleep(12 * time.Second)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
	})
}

// unseenClose is a connection whose close a cut keeps from the other end.
type unseenClose struct{ *link }

func (c unseenClose) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.SetDeadline(time.Now())
}

// Each pair of pasts leaves the nodes the same, so whatever they answer is wrong or needless in one of them.
//
// Limit: A recorder that is paused, cut off or killed keeps closed rooms, and those with no `members` list, from `agree`, and
// refuses some others. `status` lists it. What to do: set `--seal-after`, or run `seal --silent-for`. Answers then say where its
// runs may be lost.
func TestNoNodeCanTellAnEndThatItMissedFromACut(t *testing.T) {
	for name, past := range map[string]func(r *rig, ends bool){
		"a kill, or a proxy that closes every connection": func(r *rig, ends bool) {
			next, drop := r.behindProxy()
			r.unload("a", "b")
			if time.Sleep(time.Second); ends {
				crash(next)
			} else {
				drop(r.names()...)
				loadAndSplit(next)
			}
		},
		"a kill just after one node has lost it, or a cut with its other connections closed": func(r *rig, ends bool) {
			config := Must(r.admin.Authority.Issue("next", cluster.RoleRecorder, r.admin.Map))
			var others sync.Map
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := r.dialer("next")(ctx, addr)
				if err == nil && addr == "n0:1" {
					r.Cleanup(func() { _ = conn.Close() })
					return unseenClose{conn.(*link)}, nil
				} else if err == nil {
					others.Store(addr, conn)
				}
				return conn, err
			}
			next := Must(hook.Open(uplink.Cluster(config, dial), recorder.Options{Spool: r.TempDir()}))
			r.Cleanup(func() { crash(next) })
			r.unload("a", "b")
			time.Sleep(time.Second)
			if r.cut("next", "*"); ends {
				crash(next)
				return
			}
			for _, conn := range others.Range {
				_ = conn.(net.Conn).Close()
			}
			loadAndSplit(next)
		},
		"a close or a cut, while all nodes are down": func(r *rig, ends bool) {
			next := r.recorder("next")
			r.unload("a", "b")
			time.Sleep(time.Second)
			if r.kill(r.names()...); ends {
				Check(next.Close(r.soon()))
			} else {
				r.cut("next", "*")
				loadAndSplit(next)
			}
			r.start(r.names()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var known [2]string
			for i := range known {
				withCluster(t, 3, func(r *rig) {
					past(r, i == 0)
					time.Sleep(time.Minute)
					known[i] = r.allKnown()
					r.heal()
					time.Sleep(10 * time.Second)
					Equal(r.T, "the room has split", r.answer(r.reader) == "misapplied on a", i == 1)
				})
			}
			Equal(t, "what the nodes know of a recorder that lives", known[1], known[0])
		})
	}
}

func TestFewClosedConnectionsAreNoKillOfOneThatHasLivedLongerOrHasOthers(t *testing.T) {
	for name, c := range map[string]struct {
		reaches, closed int
		lives           time.Duration
	}{
		"its only one":       {reaches: 1, closed: 1, lives: time.Second},
		"two of three":       {reaches: 3, closed: 2, lives: time.Second},
		"both, after a time": {reaches: 2, closed: 2, lives: time.Minute},
	} {
		withCluster(t, 5, func(r *rig) {
			r.unload("a", "b")
			r.cut("next", r.names()[c.reaches:]...)
			_, drop := r.behindProxy()
			time.Sleep(c.lives)
			r.cut("next", "*")
			drop(r.names()[:c.closed]...)
			time.Sleep(time.Minute)
			Equal(r.T, name, r.answer(r.reader), "refused unflushed")
		})
	}
}

func TestAKilledRecorderThatCouldNotOpenALogIsWaitedFor(t *testing.T) {
	withCluster(t, 6, func(r *rig) {
		r.retain(time.Hour)
		spool, homes := r.TempDir(), r.order("r")[:2]
		dead := r.recorderOn("dead", spool)
		r.unload("a", "b")
		r.awaitWhole()
		r.kill(homes...)
		loadAndSplit(dead)
		time.Sleep(15 * time.Second)
		crash(dead)
		time.Sleep(2 * time.Second)
		r.start(homes...)
		r.awaitReady(homes...)
		Equal(r.T, "once the homes are back", r.answer(r.reader), "refused unflushed")
		r.restartInTurn()
		Equal(r.T, "after the nodes' restart", r.answer(r.reader), "refused unflushed")
		Check(r.recorderOn("heir", spool).Close(r.soon()))
		Equal(r.T, "once its spool is sent", r.answer(r.reader), "misapplied on a")
	})
}
