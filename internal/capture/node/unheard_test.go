package node_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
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

func TestARecorderThatIsKilledKeepsAClosedRoomFromAgreeing(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		dead := r.recorder("dead")
		r.save(dead, "other", 1, 1, "x")
		r.unload("a", "b")
		r.kill("n2")
		crash(dead)
		Equal(r.T, "at once", r.answer(r.reader), "refused unflushed")
		r.start("n2")
		time.Sleep(time.Minute)
		Equal(r.T, "with a node that missed it", r.answer(r.reader), "refused unflushed")
		r.kill(r.names()...)
		r.start(r.names()...)
		time.Sleep(5 * time.Second)
		Equal(r.T, "after a stop of all nodes", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "an export", r.answer(r.exported()), "refused unflushed")
	})
}

func TestARecorderWhoseSpoolCannotBeReadIsDeadButNotExcused(t *testing.T) {
	for name, c := range map[string]struct {
		room func(*rig)
		want string
	}{
		"a whole room":             {func(r *rig) { r.unload("a", "b") }, "refused unflushed"},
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
			Must(peers.Log("r", "b"))
			Must(peers.Log("r", "c"))
			time.Sleep(5 * time.Second) // so that only a's pause lies in the silence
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

func TestNeitherAProxysCloseNorHalfALineExcusesARecorder(t *testing.T) {
	for name, past := range map[string]func(r *rig){
		"a proxy has closed its connections": func(r *rig) { r.loadBehindClosedConnections(r.names()...) },
		"it has half a line":                 func(r *rig) { r.queueing(pump.Live); r.unload("a", "b"); time.Sleep(time.Minute) },
	} {
		withCluster(t, 3, func(r *rig) {
			past(r)
			Equal(r.T, name, r.scoped(r.reader), "refused unflushed 0")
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
	note := fmt.Sprintf(`replica "b" may lack records, which no node has heard of, from position %d`, pos)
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
			past := scope.Query{Until: source.Bound{Time: time.Now().Add(-30 * time.Second)}, Replicas: []string{"b"}}
			bounds := Must(scope.Open(Must(timeline.Open(r.soon(), src, "r")), past))[0]
			Equal(r.T, "missing ranges past the close", len(Must(bounds.Alone(Must(bounds.Room.Log("b")))).Missing), 1)
			Equal(r.T, "up to it", r.notesOn(src, source.Bound{Replica: "b", Pos: 1}), [2]string{})
		}
	})
}

func TestEveryAnswerSaysThatAKilledRecorderMayHoldARunBetweenTwo(t *testing.T) {
	for _, killedFirst := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			home, dead := r.recorder("home"), r.recorder("dead")
			addOne(Must(home.Log("r", "a", "a", "b")), 1, 1)
			r.unload("b")
			answer, notes := "agree  0", [2]string{}
			if killedFirst {
				crash(dead)
				answer, notes = "refused unflushed 0", unheardFrom(2)
			}
			time.Sleep(15 * time.Second)
			Check(Must(home.Log("r", "b")).Restore(counterAt(1, 1)))
			time.Sleep(15 * time.Second)
			crash(dead)
			time.Sleep(15 * time.Second)
			for _, open := range []func() source.Source{func() source.Source { return r.reader }, r.exported} {
				checkOnceAsked(1, Must(home.Log("r", "a")), Must(home.Log("r", "b")))
				src := open()
				Equal(r.T, "the verdict", r.scoped(src), answer)
				Equal(r.T, "the readers' notes", r.notesOn(src, source.Bound{}), notes)
			}
		})
	}
}

// The unheard run has every event before the culprit, and goes wrong by applying one of them again.
func TestASplitIsRefusedWhileAnEarlierRepeatMayLieBetweenTwoRuns(t *testing.T) {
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
		Equal(r.T, "the lead during the cut", r.leadAcrossPauses(), "misapplied on a")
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
