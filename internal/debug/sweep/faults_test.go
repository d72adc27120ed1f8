package sweep

import (
	"context"
	"encoding/hex"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// driftIn shows at position 1 of a log.
func driftIn(log, blamed string) *report.Culprit {
	c := drift(blamed, 1)
	c.Positions = map[string]history.Pos{log: 1}
	return c
}

func TestDriftsAtOnePositionOfOtherLogsAreEachPosted(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		for _, found := range [][]*report.Culprit{
			{driftIn("monday", "")},
			{driftIn("monday", "monday")},
			{driftIn("tuesday", "tuesday")},
			{driftIn("x", ""), driftIn("y", "")},
		} {
			w.change("r", func(r *counters) { r.found.Splits = found })
			time.Sleep(promise)
		}
		w.wantPosted("r ", "r ", "r ", "r ")
	})
}

func TestLedgersOfLaterFormats(t *testing.T) {
	for _, value := range []string{
		"01a266466f726d61740267456e747269657382a5646b696e64656472696674677265706c696361616263706f730165666f756e641903e869416e6e6f756e636564f5a5646b696e646a6d69736170706c69656462696463613a31677265706c696361616265666f756e641903e869416e6e6f756e636564f5",
		"01a266466f726d61740367456e747269657382a6646b696e64656472696674677265706c696361616263706f7301646c6f6773703537356130623163343464383834336665666f756e641903e869416e6e6f756e636564f5a5646b696e646a6d69736170706c69656462696463613a31677265706c696361616265666f756e641903e869416e6e6f756e636564f5",
	} {
		withWorld(t, func(w *world) {
			w.marks["r/"+ledgerKey] = source.Mark{Key: ledgerKey, Version: 2, Value: Must(hex.DecodeString(value))}
			w.split("r")
			w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{driftIn("c", "c"), driftIn("b", "b")} })
			w.startSweeper()
			time.Sleep(promise)
			w.wantPosted("r ")
			Equal(t, "the replica posted", w.posts[0][0].Replica, "c")
		})
	}
}

func TestALedgerThatTheNodesLoseIsWrittenAgain(t *testing.T) {
	withWorld(t, func(w *world) {
		_, _, stop := w.startStoppable()
		w.split("r")
		time.Sleep(promise)
		w.mu.Lock()
		clear(w.marks)
		w.mu.Unlock()
		for i, stop := range w.stop {
			stop()
			w.startNode(i)
		}
		time.Sleep(promise)
		stop()
		w.startSweeper()
		time.Sleep(promise)
		w.wantPosted("r a:1")
	})
}

// link is a sweeper's way to the nodes.
type link struct {
	mu    sync.Mutex
	cut   []cluster.Node
	conns []net.Conn
}

func (l *link) connect(w *world) *wire.Client {
	return wire.NewClient(cluster.NewView(w.admin), wire.ClientOptions{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := w.network.Dial(ctx, addr)
		l.mu.Lock()
		defer l.mu.Unlock()
		if err == nil && slices.ContainsFunc(l.cut, func(n cluster.Node) bool { return n.Addr == addr }) {
			conn.Close()
			return nil, syscall.ECONNREFUSED
		} else if err == nil {
			l.conns = append(l.conns, conn)
		}
		return conn, err
	}})
}

func (l *link) cutFrom(nodes ...cluster.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		conn.Close()
	}
	l.cut, l.conns = nodes, nil
}

func TestARoomGoesToASweeperThatReachesItsHomes(t *testing.T) {
	withNodes(t, 5, func(w *world) {
		m, way := w.admin.Map, new(link)
		crippled, _, _ := w.startOn(way.connect(w))
		sound, _ := w.startSweeper()
		time.Sleep(promise)
		way.cutFrom(m.Nodes[:2]...)
		time.Sleep(promise)
		for _, name := range roomNames(200) {
			w.write(name, 3)
		}
		time.Sleep(promise)
		kept := 0
		for _, name := range roomNames(200) {
			p, visits := cluster.PartitionOf(name), w.room(name).visits
			if kept += min(visits[crippled], 1); m.IsHome(p, m.Nodes[0].Name) && m.IsHome(p, m.Nodes[1].Name) && (visits[sound] == 0 || visits[crippled] > 0) {
				t.Fatalf("%s had %d visits by the sweeper that can read it, and %d by the other", name, visits[sound], visits[crippled])
			}
		}
		if kept == 0 {
			t.Error("it kept none of the rooms that it can read")
		}
	})
}

func TestASweeperThatReturnsWithdrawsWhatAnotherListedMeanwhile(t *testing.T) {
	withWorld(t, func(w *world) {
		way := new(link)
		first, _, _ := w.startOn(way.connect(w))
		other, _ := w.startSweeper()
		its := slices.DeleteFunc(roomNames(100), func(name string) bool {
			p := cluster.PartitionOf(name)
			return p.Weight(first.Status().Name) < p.Weight(other.Status().Name)
		})
		time.Sleep(promise)
		way.cutFrom(w.admin.Map.Nodes...)
		time.Sleep(promise)
		for _, name := range its {
			w.change(name, func(r *counters) {
				r.found.Lagging = []report.Behind{{Replica: "b", Events: 1, Since: time.Unix(1, 0)}}
			})
		}
		time.Sleep(behindAfter + promise)
		Equal(t, "listed by the other", other.Status().Behind, len(its))
		w.mu.Lock()
		for _, r := range w.rooms {
			r.found.Lagging = nil // after the other's last visit
		}
		w.mu.Unlock()
		way.cutFrom()
		time.Sleep(promise)
		Equal(t, "still listed", len(w.survey().Behind), 0)
	})
}

func TestRoomsWithNoVerdictAreListedButSpoilNoHealth(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		w.change("cut off", func(r *counters) { r.failure = source.ErrUnavailable })
		w.change("differs", func(r *counters) { r.found.Unexplained = "they differ" })
		w.change("gap", func(r *counters) { r.found.Unwatched = "it has a gap" })
		time.Sleep(2 * hungAfter)
		if failing := w.survey().Failing; len(failing) != 3 || s.Status().Unexplained != 1 || s.Status().Unwatched != 1 || s.Healthy() != nil {
			t.Errorf("it lists %+v, and its health is %v", failing, s.Healthy())
		}
		for _, name := range []string{"cut off", "differs", "gap"} {
			w.change(name, func(r *counters) { r.failure, r.found = nil, visit.Swept{} })
		}
		time.Sleep(promise)
		Equal(t, "still listed", len(w.survey().Failing), 0)
	})
}

func TestAStopWaitsForASlowReceiver(t *testing.T) {
	withWorld(t, func(w *world) {
		begun := make(chan struct{}, 2)
		w.hook = func([]Finding) error { begun <- struct{}{}; return nil }
		w.answerAfter = callTimeout - time.Second
		_, _, stop := w.startStoppable()
		w.split("r")
		<-begun
		stop()
		w.startSweeper()
		time.Sleep(2 * promise)
		w.wantPosted("r a:1")
	})
}

func TestADriftIsPostedOnceWhateverItIsHeldAgainst(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		for _, other := range []string{"n", "c", "b"} {
			c := driftIn("m", map[bool]string{false: "m"}[other == "n"])
			c.Positions[other] = 1
			w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{c} })
			time.Sleep(promise)
		}
		w.wantPosted("r ")
	})
}

func TestADriftIsPostedOnceThoughALaterRecordShowsWhoseItIs(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		hashes, key := driftIn("m", ""), driftIn("m", "m")
		hashes.Time, key.Time, key.Between[1] = time.Unix(1, 0), time.Unix(2, 0), 6
		for _, c := range []*report.Culprit{hashes, key} {
			w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{c} })
			time.Sleep(promise)
		}
		w.wantPosted("r ")
	})
}

func TestADriftIsPostedOnceThoughALateTailMovesIt(t *testing.T) {
	withWorld(t, func(w *world) {
		for _, at := range []struct {
			pos     history.Pos
			written int64
		}{{5, 1001}, {9, 1001}, {12, 1002}} {
			c := driftIn("m", "m")
			c.Between[1], c.Time = at.pos, time.UnixMilli(at.written)
			_, _, stop := w.startStoppable()
			w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{c} })
			time.Sleep(promise)
			stop()
		}
		w.wantPosted("r ", "r ")
	})
}

func TestASweeperThatReturnsAloneWithdrawsWhatAnotherListed(t *testing.T) {
	withWorld(t, func(w *world) {
		way := new(link)
		w.startOn(way.connect(w))
		time.Sleep(promise)
		way.cutFrom(w.admin.Map.Nodes...)
		_, _, stop := w.startStoppable()
		w.change("r", func(r *counters) {
			r.found.Lagging = []report.Behind{{Replica: "b", Events: 1, Since: time.Unix(1, 0)}}
		})
		time.Sleep(behindAfter + promise)
		stop()
		Equal(t, "listed by the other", len(w.survey().Behind), 1)
		w.change("r", func(r *counters) { r.found.Lagging = nil })
		way.cutFrom()
		time.Sleep(promise)
		Equal(t, "still listed", len(w.survey().Behind), 0)
	})
}

func TestALostLedgerIsWrittenAgainAlsoIfItsRoomChangesHands(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		var want []string
		for _, name := range roomNames(20) {
			w.split(name)
			want = append(want, name+" a:1")
		}
		time.Sleep(promise)
		w.mu.Lock()
		clear(w.marks)
		w.mu.Unlock()
		w.startSweeper()
		time.Sleep(promise)
		w.wantPosted(want...)
	})
}

func TestASweeperThatIsFirstAtRestartedNodesDoesNotPostForTheOther(t *testing.T) {
	withWorld(t, func(w *world) {
		way := new(link)
		w.answerAfter = callTimeout - time.Second
		quick, _ := w.startSweeper()
		slow, _, _ := w.startOn(way.connect(w))
		its := roomNames(100)[slices.IndexFunc(roomNames(100), func(name string) bool {
			p := cluster.PartitionOf(name)
			return p.Weight(slow.Status().Name) > p.Weight(quick.Status().Name)
		})]
		time.Sleep(promise)
		w.split(its)
		time.Sleep(2 * time.Second) // its post is under way
		way.cutFrom(w.admin.Map.Nodes...)
		for i, stop := range w.stop {
			stop()
			w.startNode(i)
		}
		time.Sleep(rosterTTL - checkInEvery)
		way.cutFrom()
		time.Sleep(2 * promise)
		w.wantPosted(its + " a:1")
	})
}

func TestASweeperThatKeepsCrashingHoldsUpNoPost(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		var want []string
		for life := range 30 {
			_, crash := w.startSweeper()
			time.Sleep(time.Second)
			if life == 1 {
				for _, name := range roomNames(200) {
					w.split(name)
					want = append(want, name+" a:1")
				}
			}
			time.Sleep(2 * time.Second)
			crash()
			time.Sleep(5 * time.Second / 2)
		}
		w.wantPosted(want...)
	})
}

func TestADriftWithAKeyIsAnOlderOneOnlyIfItsWindowHoldsThat(t *testing.T) {
	for _, blamed := range []string{"", "m"} {
		for since, posts := range map[history.Pos]int{2: 1, 30: 2} {
			withWorld(t, func(w *world) {
				hashes, key := driftIn("m", blamed), driftIn("m", "m")
				hashes.Time, hashes.Between[1], hashes.Positions["m"] = time.Unix(1, 0), 4, 4
				key.Time, *key.Between, key.Keys, key.PathShapes = time.Unix(2, 0), [2]history.Pos{since, 40}, []string{"x"}, []string{"x"}
				for _, c := range []*report.Culprit{hashes, key} {
					w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{c} })
					_, _, stop := w.startStoppable()
					time.Sleep(promise)
					stop()
				}
				Equal(t, "posts", len(w.posts), posts)
				Equal(t, "splits in the first alert's group", len(Filter{Group: w.posts[0][0].Group}.Apply(w.survey()).Splits), 2-posts)
			})
		}
	}
}

func TestAnAlertsNameFitsItsDriftOnceTheKeyShows(t *testing.T) {
	posted, key := findingOf("r", drift("", 4)), drift("m", 6)
	Equal(t, "within its window", posted.Name().Fits(key), true)
	key.Between[0] = 5
	Equal(t, "before it", posted.Name().Fits(key), false)
}

func TestAListSaysWhenTooFewNodesAnswerForNewSplits(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		for caveats, stop := range w.stop[:2] {
			stop()
			time.Sleep(promise)
			Equal(t, "caveats", len(w.survey().Caveats()), caveats)
		}
	})
}

func TestAListSaysWhenTwoNodesOfFiveAreDown(t *testing.T) {
	withNodes(t, 5, func(w *world) {
		w.startSweeper()
		for caveats, stop := range w.stop[:2] {
			stop()
			time.Sleep(promise)
			Equal(t, "caveats", len(w.survey().Caveats()), caveats)
		}
	})
}

func TestAListNamesItsFailingRoomsWhileMostNodesAreDown(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		w.change("cut off", func(r *counters) { r.failure = source.ErrUnavailable })
		time.Sleep(hungAfter / 2)
		w.stop[0]()
		w.stop[1]()
		time.Sleep(2 * hungAfter)
		if counted, named := s.Status().Failing, len(w.survey().Failing); counted != 1 || named != 1 {
			t.Errorf("it counts %d and names %d, want one of each", counted, named)
		}
		Equal(t, "named to a tenant", len(Must(Survey(w.t.Context(), w.connectFor("a/"), "")).Failing), 0)
	})
}
