package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestASealsGapOutlastsAnEndAndShowsToEveryReader(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, dead := r.recorder("home"), r.recorder("dead")
		addOne(Must(dead.Log("r", "b")), 1, 1)
		r.flush(dead)
		crash(dead)
		time.Sleep(time.Second)
		lost := source.Bound{Time: time.Now()}
		time.Sleep(14 * time.Second)
		Must(r.client(r.admin).Seal(r.soon(), protocol.LogID{Room: "r", Replica: "b"}))
		lacks := func() string {
			r.flush(home)
			return render.ReplicaRows(Must(r.reader.Head(r.soon(), "r")))[0].Lacks()
		}
		Equal(r.T, "after the seal", lacks(), "2 on (gap)")
		Check(Must(home.Log("r", "b")).End())
		Equal(r.T, "after an end", lacks(), "2 on (gap)")
		Check(Must(home.Log("r", "b")).Restore(counterAt(1, 1)))
		Equal(r.T, "after a load", lacks(), "2 on (gap)")
		for bounds, refused := range map[[2]source.Bound]bool{{}: true, {lost, {}}: true, {{}, lost}: true, {{Replica: "b", Pos: 2}, {}}: false} {
			list := Must(inspect.List(Must(inspect.Open(r.soon(), r.reader, "r")), "b", bounds[0], bounds[1]))
			err := list.Walk(true, inspect.Walk, func(*timeline.Entry, history.StateHash) error { return nil })
			Equal(r.T, fmt.Sprint("refused between ", bounds), inspect.IsRefusal(err), refused)
		}
	})
}

func TestNoStateIsReadAcrossARunThatMayBeUnheard(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		withCluster(t, 3, func(r *rig) {
			home, away := r.recorder("home"), r.recorder("away")
			for n, server := range []*recorder.Recorder{home, away} {
				if time.Sleep(2 * time.Second); cutOff && server == away {
					r.cut("away", "*")
				}
				b := Must(server.Log("r", "b"))
				addOne(b, n+1, n+1)
				Check(b.Close())
			}
			stay := source.Bound{Time: time.Now()}
			time.Sleep(2 * time.Second)
			Check(Must(home.Log("r", "b")).Append(&recorder.Event{ID: history.ID{Origin: "v", Seq: 1}, Payload: []byte(`{"op":"noop"}`)}))
			r.flush(home)
			asker := &ask.Asker{Source: r.reader, Reducer: kv.Reducer{}}
			values, _, err := ask.ReadAt(r.soon(), asker, ask.Cut{Room: "r", Replicas: []string{"b"}}, func(at []*inspect.Point) ([]inspect.Value, error) {
				return inspect.State(at[0], inspect.StateQuery{})
			})
			Equal(r.T, fmt.Sprint("refused, with ", err), inspect.IsRefusal(err), cutOff)
			Equal(r.T, "no key is known", len(values) == 0, cutOff)
			err = inspect.Read(r.soon(), r.reader, "r", func(_ *scope.View, room *timeline.Room) error {
				list := Must(inspect.List(room, "b", source.Bound{}, stay))
				return list.Walk(true, inspect.Walk, func(*timeline.Entry, history.StateHash) error { return nil })
			})
			Equal(r.T, fmt.Sprint("up to the stay it is refused, with ", err), inspect.IsRefusal(err), cutOff)
		})
	}
}

func TestAStrangersSealGetsAReaderOnlyANote(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, stranger := r.recorder("home"), r.recorder("stranger")
		r.save(stranger, "other", 1, 1, "x")
		r.unload("a", "b")
		time.Sleep(time.Second)
		closed := source.Bound{Time: time.Now()}
		crash(stranger)
		time.Sleep(15 * time.Second)
		Must(r.reader.Seal(r.soon(), protocol.LogID{Room: "other", Replica: "a"}))
		Check(Must(home.Log("r", "a")).Restore(counterAt(1, 1)))
		r.flush(home)
		time.Sleep(15 * time.Second)
		Check(inspect.Read(r.soon(), r.reader, "r", func(_ *scope.View, room *timeline.Room) error {
			list := Must(inspect.List(room, "a", source.Bound{Replica: "a", Pos: 1}, closed))
			Equal(r.T, "the refusal", list.Walk(true, inspect.Walk, func(*timeline.Entry, history.StateHash) error { return nil }), nil)
			Equal(r.T, "notes", len(list.Notes), 1)
			return nil
		}))
	})
}
