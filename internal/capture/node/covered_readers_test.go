package node_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/audit"
	"example.com/splitpoint/internal/debug/compare"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/rebuild"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// compared gives each room's outcome, and says if there may be more.
func (r *rig) compared(q compare.Query) string {
	var outcomes []string
	q.Reducer = kv.Reducer{}
	work := Must(compare.Rooms(r.soon(), r.reader, q, func(result compare.Result) error {
		outcomes = append(outcomes, strings.TrimSpace(fmt.Sprint(result.Outcome, " ", result.Reason)))
		return nil
	}))
	if work.Unlisted != nil {
		outcomes = append(outcomes, "unlisted")
	}
	return strings.Join(outcomes, ", ")
}

// diffed says how many keys differ between a and b, and stated how many b has.
func (r *rig) diffed(room string) string {
	return countOrRefusal(ask.ReadAt(r.soon(), &ask.Asker{Source: r.reader, Reducer: kv.Reducer{}}, ask.Cut{Room: room, Replicas: []string{"a", "b"}},
		func(at []*inspect.Point) ([]inspect.Difference, error) {
			return inspect.Diff(at[0], at[1], inspect.StateQuery{})
		}))
}

func (r *rig) stated(room string) string {
	return countOrRefusal(ask.ReadAt(r.soon(), &ask.Asker{Source: r.reader, Reducer: kv.Reducer{}}, ask.Cut{Room: room, Replicas: []string{"b"}},
		func(at []*inspect.Point) ([]inspect.Value, error) { return inspect.State(at[0], inspect.StateQuery{}) }))
}

func countOrRefusal[T any](found []T, _ []*inspect.Point, err error) string {
	if inspect.IsRefusal(err) {
		return fmt.Sprint(len(found), " and a refusal")
	}
	Check(err)
	return fmt.Sprint(len(found))
}

func TestReadersHaveAShedRoomSavedOrRefuse(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		one, two := r.recorder("one"), r.recorder("two")
		known, unknown := roomNear(true, "known"), roomNear(true, "unknown")
		addOne(Must(one.Log(known, "a")), 1, 1)
		addOne(Must(two.Log(known, "b")), 1, 1)
		r.flush(one, two)
		defer r.overload(r.names()...)()
		addOne(Must(one.Log(known, "a")), 2, 2)
		addOne(Must(two.Log(known, "b")), 2, 99)
		addOne(Must(two.Log(unknown, "b")), 1, 99)
		time.Sleep(30 * time.Second)
		Equal(r.T, "the keys that differ", r.diffed(known), "1")
		Equal(r.T, "a room that no node knows", r.compared(compare.Query{Prefix: "unknown"}), "unlisted")
	})
}

func TestReadersRefuseBesideASilentLogUntilItsSealLiesBeforeTheRange(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		one, two := r.recorder("one"), r.recorder("two")
		addOne(Must(one.Log("r", "a", "a", "b")), 1, 1)
		addOne(Must(two.Log("r", "b", "a", "b")), 1, 1)
		r.flush(one, two)
		time.Sleep(5 * time.Second)
		quiet := source.Bound{Time: time.Now()}
		r.cut("two", "*")
		addOne(Must(two.Log("r", "b")), 2, 99)
		addOne(Must(one.Log("r", "a")), 2, 2)
		time.Sleep(15 * time.Second)
		Equal(r.T, "diff", r.diffed("r"), "0 and a refusal")
		Equal(r.T, "state", r.stated("r"), "1 and a refusal")
		Equal(r.T, "compare", r.compared(compare.Query{Since: quiet}), "refused unflushed, unlisted")

		crash(two)
		Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"}))
		Equal(r.T, "compare after the seal", r.compared(compare.Query{Since: quiet}), "refused gap")
		_, flaws, err := audit.Room(r.soon(), r.reader, "r")
		Equal(r.T, "verify", fmt.Sprint(flaws, err), `[replica "b" lacks positions from 2 on (gap)] <nil>`)

		time.Sleep(5 * time.Second)
		later := source.Bound{Time: time.Now()}
		addOne(Must(one.Log("r", "a")), 3, 3)
		Equal(r.T, "compare of a later range", r.compared(compare.Query{Since: later}), "reproduced")
	})
}

func TestCompareRefusesBesideASilentLogWithNoRecord(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		one, two := r.recorder("one"), r.recorder("two")
		addOne(Must(one.Log("r", "a", "a", "b")), 1, 1)
		b := Must(two.Log("r", "b", "a", "b"))
		time.Sleep(2 * time.Second)
		r.cut("two", "*")
		addOne(b, 1, 99)
		time.Sleep(15 * time.Second)
		Equal(r.T, "compare", r.compared(compare.Query{}), "refused unflushed, unlisted")
	})
}

func TestCompareRefusesOnlyTheRoomsOfASilentRegisteredServer(t *testing.T) {
	withProduct(t, func(p *product) {
		home := p.host("home")
		addOne(Must(home.Log("other", "a")), 1, 1)
		p.members = nil
		away, snapshot := p.host("away"), p.load(home, "a", firstStored).unload()
		p.flush(home)
		p.cut("away", "*")
		p.load(away, "b", snapshot).apply(2, 100)
		time.Sleep(15 * time.Second)
		Equal(p.T, "compare", p.compared(compare.Query{}), "reproduced, refused unflushed")
	})
}

func TestCompareRefusesWhatARestoreOfAllNodesMayHaveLost(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		stay := func(n, after int) {
			rec := r.recorder(fmt.Sprint("server ", n))
			addOne(Must(rec.Log("r", "a")), n, after)
			Check(rec.Close(r.soon()))
			time.Sleep(5 * time.Second)
		}
		stay(1, 1)
		r.awaitWhole()
		restore := r.putAllBack(true)
		stay(2, 99)
		r.reboot(r.names()...)
		restore()
		Equal(r.T, "compare", r.compared(compare.Query{}), "refused gap, unlisted")
	})
}

func TestAServerThatHasJustFallenSilentCostsCompareOneWait(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		const rooms = 400
		sound, frozen := r.recorder("sound"), r.recorder("frozen")
		for i := range rooms {
			addOne(Must(sound.Log(fmt.Sprint("r", i), "a")), 1, 1)
			log := Must(frozen.Log(fmt.Sprint("r", i), "b"))
			if addOne(log, 1, 1); i%2 == 0 {
				Check(log.Close())
			}
		}
		r.flush(sound, frozen)
		r.cut("frozen", "*")
		began := time.Now()
		Equal(r.T, "the rooms that are refused", strings.Count(r.compared(compare.Query{}), "refused unflushed"), rooms)
		if took := time.Since(began); took > protocol.MaxLag+2*time.Second {
			r.Errorf("it took %v", took)
		}
	})
}

func TestNoReaderAnswersPastWhatARestoreOfAllNodesMayHaveLost(t *testing.T) {
	for _, isLoadedAgain := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			stay := func(n, before, after int) {
				rec := r.recorder(fmt.Sprint("server ", n))
				for _, replica := range []string{"a", "b"} {
					log := Must(rec.Log("r", replica))
					Check(log.Restore(counterAt(n-1, before)))
					change := history.Change{Key: "k", Before: counterAt(0, before).Values["k"], After: counterAt(0, after).Values["k"]}
					Check(log.Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: uint64(n)}, Payload: []byte(`{"op":"add","key":"k","n":1}`), Changes: []history.Change{change}}))
				}
				Check(rec.Close(r.soon()))
				time.Sleep(5 * time.Second)
			}
			stay(2, 1, 2)
			r.awaitWhole()
			restore := r.putAllBack(true)
			stay(3, 2, 99)
			r.reboot(r.names()...)
			if restore(); isLoadedAgain {
				stay(4, 99, 100)
			}
			Equal(r.T, "diff", r.diffed("r"), "0 and a refusal")
			_, err := rebuild.Replica(r.soon(), r.reader, rebuild.Query{Room: "r", Replica: "b", Replayer: replay.New(kv.Reducer{})})
			Equal(r.T, fmt.Sprint("rebuild refuses: ", err), inspect.IsRefusal(err), true)
			list := Must(inspect.List(Must(inspect.Open(r.soon(), r.reader, "r")), "b", source.Bound{}, source.Bound{}))
			err = list.Walk(true, inspect.Walk, func(*timeline.Entry, history.StateHash) error { return nil })
			Equal(r.T, "cat", fmt.Sprint(err), `replica "b" lacks positions from 3 on (gap)`)
		})
	}
}

func TestAnExportKeepsARestoreOfAllNodesForAsLongAsItsSourceDoes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home := r.recorder("home")
		loadNew(home, "a", "b")
		r.flush(home)
		time.Sleep(15 * time.Second)
		r.awaitWhole()
		r.putAllBack(true)()
		time.Sleep(2 * retention) // and nothing expires, since nobody has confirmed it
		Equal(r.T, "the cluster", r.answer(r.reader), "refused gap")
		Equal(r.T, "its export", r.answer(r.exported()), "refused gap")
	})
}

func TestAnExportWithAStartNamesAQuietRoomsSkip(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		rec, since := r.recorder("server"), source.Bound{Time: time.Now()}
		a, b := Must(rec.Log("r", "a", "a", "b")), Must(rec.Log("r", "b", "a", "b"))
		for n := 1; n <= 3; n++ {
			addOne(a, n, n)
		}
		addOne(b, 1, 1)
		Check(b.Append(&recorder.Event{ID: history.ID{Origin: "u", Seq: 3}, Payload: []byte(`{"op":"add","key":"k","n":1}`),
			Changes: []history.Change{{Key: "k", Before: counterAt(1, 1).Values["k"], After: counterAt(2, 2).Values["k"]}}}))
		time.Sleep(15 * time.Second)
		path := filepath.Join(r.TempDir(), "r.split")
		Must(archive.Export(r.soon(), path, r.reader, archive.Request{Room: "r", Since: since}))
		file := Must(archive.Open(r.soon(), path, nil))
		defer file.Close()
		Equal(r.T, "the file", r.answer(file), "skipped on b")
	})
}
