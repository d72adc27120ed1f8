package sim

import (
	"bytes"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

func TestAStoryGivesTheGeneratorsRecords(t *testing.T) {
	config := eventful(2)
	for i, kind := range Kinds {
		config.Faults = append(config.Faults, Fault{Kind: kind, Event: 600 + 800*uint64(i), Replicas: []int{1}, Every: 7, Times: 20})
	}
	config.Listed, config.Faults = true, append(config.Faults, Fault{Kind: Misapplied, Event: 99, Replicas: []int{2}, Ignore: true})
	logs, truth, _ := Generate(config)
	room := Enact(expect.Must(Tell(config)), Style{Listed: true})
	for r, replica := range truth.Replicas {
		if !slices.EqualFunc(logs[r], room.Log(replica), func(x, y history.Record) bool { return bytes.Equal(x.AppendContent(nil), y.AppendContent(nil)) }) {
			t.Errorf("%s has other records", replica)
		}
	}
}

func TestHealthyStoriesConvergeInEveryStyle(t *testing.T) {
	config := eventful(4)
	story := expect.Must(Tell(config)).Moved(func() bool { return true })
	for name, room := range map[string]*Reality{
		"moves":   Enact(story, Style{From: true, Checked: true, Members: true, OwnHash: true}),
		"board":   Enact(story.OnBoard(9, 3), Style{Product: Board{}, Members: true}),
		"padding": Enact(story, Style{Pad: 1, Members: true}),
	} {
		expect.Equal(t, name+": members", room.Members, []string{"a2", "b2", "c2", "d"})
		var ends []history.StateHash
		for _, replica := range room.Members {
			var hash history.StateHash
			for _, r := range room.Log(replica) {
				hash = hash.After(&r)
				if r.Kind == history.Restore && room.From && room.Log(r.Extra.From.Replica)[r.Extra.From.Pos-1].Extra.State != hash {
					t.Errorf("%s: the source of %s:%d logged no check of that state", name, replica, r.Pos)
				}
			}
			ends = append(ends, hash)
		}
		expect.Equal(t, name+": states at the end", len(slices.Compact(ends)), 1)
	}
}

func TestABoardsKeysDependOnTheState(t *testing.T) {
	move := Act{ID: history.ID{Origin: "p", Seq: 1}, Payload: BoardOp{Op: "move", Card: "c", List: "l", TS: 1}.Payload()}
	rename := Act{ID: history.ID{Origin: "q", Seq: 1}, Payload: BoardOp{Op: "rename", List: "l", N: 7, TS: 2}.Payload()}
	room := Enact(Story{{Replica: "a", Acts: []Act{move, rename}}, {Replica: "b", Acts: []Act{rename, move}}}, Style{Product: Board{}})
	a, b := room.Log("a"), room.Log("b")
	expect.Equal(t, "the rename's keys", []int{len(a[1].Changes), len(b[0].Changes)}, []int{2, 1})
	expect.Equal(t, "the card", string(a[1].Change("c").After), string(b[1].Change("c").After))
}
