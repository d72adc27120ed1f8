package node_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/pump"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// unload has some replicas apply one event, and close their logs.
func (r *rig) unload(replicas ...string) {
	rec := r.recorder("first")
	for _, replica := range replicas {
		addOne(Must(rec.Log("r", replica)), 1, 1)
	}
	Check(rec.Close(r.soon()))
}

func (r *rig) exported() source.Source { return r.exportedUntil(source.Bound{}) }

func (r *rig) exportedUntil(until source.Bound) source.Source {
	path := filepath.Join(r.TempDir(), "export")
	Must(archive.Export(r.soon(), path, r.reader, archive.Request{Room: "r", Until: until}))
	file := Must(archive.Open(r.Context(), path, nil))
	r.Cleanup(func() { _ = file.Close() })
	return file
}

func TestAClosedRoomMayBeLoadedOnARecorderThatIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.unload("a", "b")
		Equal(r.T, "while all are heard", r.answer(r.reader), "agree ")
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		addOne(Must(next.Log("r", "b")), 2, 2)
		for _, when := range []string{"at once", "once its connections are given up"} {
			Equal(r.T, when, r.answer(r.reader), "refused unflushed")
			time.Sleep(time.Minute)
		}
		Equal(r.T, "an export", r.answer(r.exported()), "refused unflushed")
		r.restartInTurn()
		Equal(r.T, "after the nodes' restart", r.answer(r.reader), "refused unflushed")
		r.heal()
		r.flush(next)
		Equal(r.T, "after the cut", r.answer(r.reader), "misapplied on a")
	})
}

func TestARecorderThatIsKilledKeepsNoClosedRoomFromItsVerdict(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		dead := r.recorder("dead")
		r.save(dead, "other", 1, 1, "x")
		r.unload("a", "b")
		r.kill("n2")
		crash(dead)
		Equal(r.T, "at once", r.answer(r.reader), "agree ")
		r.start("n2")
		time.Sleep(time.Minute)
		Equal(r.T, "with a node that missed it", r.answer(r.reader), "agree ")
		r.kill(r.names()...)
		r.start(r.names()...)
		time.Sleep(5 * time.Second)
		Equal(r.T, "after a stop of all nodes", r.answer(r.reader), "agree ")
		Equal(r.T, "an export", r.answer(r.exported()), "agree ")
	})
}

func TestANodeThatMissedAKillLearnsOfItBeforeTheOthersRestart(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.unload("a", "b")
		dead := r.recorder("dead")
		r.cut("dead", "n1")
		time.Sleep(time.Minute)
		crash(dead)
		time.Sleep(15 * time.Second)
		r.wipe("n0")
		r.awaitReady("n0")
		r.wipe("n2")
		r.awaitReady("n2")
		Equal(r.T, "the answer", r.answer(r.reader), "agree ")
		for _, e := range Must(protocol.ListRoll.Call(r.soon(), r.reader.Wire().Peer("n1"), nil)) {
			Equal(r.T, "the node that missed it waits for nobody", e.HungUp || e.Turn.Excused(), true)
		}
	})
}

func TestARecorderWhoseSpoolCannotBeReadIsDeadButNotExcused(t *testing.T) {
	for name, c := range map[string]struct {
		room func(*rig)
		want string
	}{
		"a whole room":             {func(r *rig) { r.unload("a", "b") }, "agree "},
		"a replica that is behind": {func(r *rig) { r.leaveBehind() }, "refused unflushed"},
	} {
		withCluster(t, 3, func(r *rig) {
			spool := r.TempDir()
			dead := r.recorderOn("dead", spool)
			r.save(dead, "other", 1, 1, "x")
			c.room(r)
			r.cut("dead", "*")
			time.Sleep(time.Minute)
			crash(dead)
			Check(os.WriteFile(Must(filepath.Glob(filepath.Join(spool, "*.spool")))[0], []byte("rotten"), 0o600))
			r.recorderOn("heir", spool)
			time.Sleep(5 * time.Second)
			r.cut("reader", "n2")
			began := time.Now()
			Equal(r.T, name, r.answer(r.reader), c.want)
			Equal(r.T, "a paused node costs little", time.Since(began) < 2*time.Second, true)
		})
	}
}

func TestAnExportMissesAMemberJustIfItsSourceDoes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, until := r.leaveBehind("a", "b"), source.Bound{Replica: "b", Pos: 2}
		for n := 3; n < 100; n++ {
			addOne(Must(rec.Log("r", "b")), n, n)
		}
		r.flush(rec)
		Equal(r.T, "while the peer runs", r.answer(r.exportedUntil(until)), "refused unflushed")
		Check(rec.Close(r.soon()))
		Equal(r.T, "once it has closed", r.answer(r.exportedUntil(until)), "agree ")
	})
}

func TestASplitIsNotTheEarliestWhileACutOffRecorderMayHoldOneBeforeIt(t *testing.T) {
	for wrongAt, want := range map[int]string{2: "misapplied on c", 3: "refused unflushed"} {
		withCluster(t, 3, func(r *rig) {
			next, peers := r.recorder("next"), r.recorder("peers")
			r.unload("a", "b", "c")
			r.cut("next", "*")
			addOne(Must(next.Log("r", "a")), 2, 99)
			for n := 2; n <= wrongAt; n++ {
				addOne(Must(peers.Log("r", "b")), n, n)
				addOne(Must(peers.Log("r", "c")), n, n+n/wrongAt)
			}
			r.flush(peers)
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}

func TestEveryReaderWaitsForARecorderThatIsCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		next := r.recorder("next")
		r.leaveBehind()
		r.cut("next", "*")
		addOne(Must(next.Log("r", "a")), 2, 99)
		until := source.Bound{Time: time.Now().Add(time.Second)}
		time.Sleep(12 * time.Second)
		room := Must(timeline.Open(r.soon(), r.reader, "r"))

		bounds := Must(scope.Open(room, scope.Query{Until: until, Replicas: []string{"a"}}))[0]
		part := Must(bounds.Alone(Must(bounds.Room.Log("a"))))
		Equal(r.T, "missing ranges", len(part.Missing), 1)

		replayer := replay.New(kv.Reducer{})
		defer replayer.Close()
		event := Must(inspect.FindEvent(room, history.ID{Origin: "u", Seq: 2}, replayer))
		Equal(r.T, "the event on a", event.Outcomes[0].Fate, inspect.Unknown)

		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(2, count).Values))).String() }
		_, err := inspect.FindHashes(r.soon(), r.reader, inspect.AlertQuery{Room: "r", Hashes: [2]string{"a=" + hash(99), "b=" + hash(2)}})
		if !errors.As(err, new(*source.MissingError)) {
			r.Errorf("a hash of the unheard run gives: %v", err)
		}
	})
}

// dying is a connection that closes after its next write, once it is told to.
type dying struct {
	net.Conn
	told *atomic.Bool
}

func (d dying) Write(b []byte) (int, error) {
	if d.told.Load() {
		defer d.Close()
	}
	return d.Conn.Write(b)
}

func TestARecorderThatIsKilledAsItCallsHasHungUp(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		for i := range 100 {
			var told atomic.Bool
			killed := wire.NewClient(cluster.NewView(r.admin), wire.ClientOptions{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := r.dialer("killed")(ctx, addr)
				return dying{conn, &told}, err
			}})
			request := protocol.VouchRequest{Session: protocol.Session{byte(i), 1}}
			Must(protocol.Vouch.Call(r.soon(), killed.Peer("n0"), request))
			told.Store(true)
			_, _ = protocol.Vouch.Call(r.soon(), killed.Peer("n0"), request)
			Check(killed.Close())
		}
		time.Sleep(time.Second)
		if err := r.reader.CallRoll(r.soon(), "r"); !errors.Is(err, source.ErrUnheard) || errors.Is(err, source.ErrCutOff) {
			r.Errorf("cut off: %v, in %v", errors.Is(err, source.ErrCutOff), err)
		}
	})
}

func TestAnAgreementSaysWhatARecorderThatIsNotWaitedForMayHold(t *testing.T) {
	for name, past := range map[string]func(r *rig){
		"a proxy has closed its connections": func(r *rig) { r.loadBehindClosedConnections(r.names()...) },
		"it has half a line":                 func(r *rig) { r.queueing(pump.Live); r.unload("a", "b"); time.Sleep(time.Minute) },
	} {
		withCluster(t, 3, func(r *rig) {
			past(r)
			Equal(r.T, name, r.scoped(r.reader), "agree  2")
		})
	}
}

// notesOn returns what cat and replay, and what state and diff, note of replica b.
func (r *rig) notesOn(src source.Source, until source.Bound) [2]string {
	room := Must(timeline.Open(r.soon(), src, "r"))
	replayer := replay.New(kv.Reducer{})
	defer replayer.Close()
	point := Must(inspect.Match([]*timeline.Log{Must(room.Log("b"))}, replayer, until))[0]
	gist := func(notes []string) string {
		said, _, _ := strings.Cut(strings.Join(notes, "; "), ":")
		return said
	}
	return [2]string{gist(Must(inspect.List(room, "b", source.Bound{}, until)).Notes), gist(point.Notes)}
}

func unheardFrom(pos int) [2]string {
	note := fmt.Sprintf(`replica "b" may have an unheard run from position %d`, pos)
	return [2]string{note, note}
}

func TestEveryAnswerSaysThatAKilledRecorderMayHoldARunPastAClose(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("first")
		addOne(Must(rec.Log("r", "a")), 1, 1)
		addOne(Must(rec.Log("r", "b")), 1, 99)
		Check(rec.Close(r.soon()))
		Equal(r.T, "with all heard", r.notesOn(r.reader, source.Bound{}), [2]string{})
		crash(r.recorder("dead"))
		time.Sleep(time.Minute)
		for _, src := range []source.Source{r.reader, r.exported()} {
			Equal(r.T, "the verdict", r.scoped(src), "misapplied on b 2")
			Equal(r.T, "with no bound", r.notesOn(src, source.Bound{}), unheardFrom(2))
			Equal(r.T, "past the close", r.notesOn(src, source.Bound{Time: time.Now().Add(-30 * time.Second)}), unheardFrom(2))
			Equal(r.T, "up to it", r.notesOn(src, source.Bound{Replica: "b", Pos: 1}), [2]string{})
		}
	})
}

func TestEveryAnswerSaysThatAKilledRecorderMayHoldARunBetweenTwo(t *testing.T) {
	for _, killedFirst := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			home, dead := r.recorder("home"), r.recorder("dead")
			addOne(Must(home.Log("r", "a")), 1, 1)
			r.unload("b")
			answer, notes := "agree  0", [2]string{}
			if killedFirst {
				crash(dead)
				answer, notes = "agree  1", unheardFrom(2)
			}
			time.Sleep(15 * time.Second)
			Check(Must(home.Log("r", "b")).Restore(counterAt(1, 1)))
			time.Sleep(15 * time.Second)
			crash(dead)
			time.Sleep(15 * time.Second)
			for _, src := range []source.Source{r.reader, r.exported()} {
				Equal(r.T, "the verdict", r.scoped(src), answer)
				Equal(r.T, "the readers' notes", r.notesOn(src, source.Bound{}), notes)
			}
		})
	}
}

// The unheard run has every event before the culprit, and goes wrong by applying one of them again.
func TestASplitSaysThatAnEarlierRepeatMayLieBetweenTwoRuns(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, away := r.recorder("home"), r.recorder("away")
		addOne(Must(home.Log("r", "a")), 1, 1)
		r.unload("b")
		r.cut("away", "*")
		applyFound(Must(away.Log("r", "b")), 1, 1)
		Check(Must(away.Log("r", "b")).Close())
		time.Sleep(15 * time.Second)
		Check(Must(home.Log("r", "b")).Restore(counterAt(1, 1)))
		addOne(Must(home.Log("r", "b")), 2, 2)
		addOne(Must(home.Log("r", "a")), 2, 99)
		r.flush(home)
		Equal(r.T, "during the cut", r.scoped(r.reader), "misapplied on a 1")
		r.heal()
		time.Sleep(15 * time.Second)
		Equal(r.T, "after it", r.scoped(r.reader), "duplicate on b 0")
	})
}

// Its last vouch keeps its log live for ten seconds, in any head that doesn't ask it again.
func TestAHashMayLieWithAServerThatHasJustBeenCutOff(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		next, drop := r.behindProxy()
		addOne(Must(home.Log("r", "a")), 1, 1)
		addOne(Must(next.Log("r", "b")), 1, 1)
		time.Sleep(15 * time.Second)
		drop(r.names()...)
		addOne(Must(home.Log("r", "a")), 2, 2)
		addOne(Must(next.Log("r", "b")), 2, 99)
		hash := func(count int) string { return Must(recorder.HashState(maps.All(counterAt(2, count).Values))).String() }
		_, err := inspect.FindHashes(r.soon(), r.reader, inspect.AlertQuery{Room: "r", Hashes: [2]string{hash(2), hash(99)}})
		if !errors.As(err, new(*source.MissingError)) {
			r.Errorf("a hash that it has yet to send gives: %v", err)
		}
	})
}
