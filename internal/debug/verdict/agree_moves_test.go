package verdict_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// moveCard puts a card in a column, which lists it. The last writer wins, so all moves commute, and their keys depend on the state.
func moveCard(event reducer.Event, state reducer.State) error {
	move, card := words(event), strings.Fields(strings.Trim(string(state.Get("card")), `"`))
	if len(card) > 0 && number(card[1]) > number(move[1]) {
		return nil
	} else if len(card) > 0 {
		state.Set(card[0], nil)
	}
	state.Set(move[0], []byte(`"card"`))
	state.Set("card", event.Payload)
	return nil
}

// moves has each replica apply concurrent moves in its own order. Its log opens with a restore after some of them.
func moves(columns []int, form string, orders [2][]int, unrecorded [2]int) *play {
	p, _, _ := newPlay()
	p.rule = moveCard
	for side, a := range p.actors {
		for n, i := range orders[side] {
			if a.apply(deed{id: history.ID{Origin: fmt.Sprint("u", i), Seq: 1}, payload: fmt.Sprintf("col%d %d", columns[i], i+1)}); n+1 == unrecorded[side] {
				beginCapture(a)
				a.log("restore", form)
			}
		}
	}
	return p
}

func TestMovesThatCommuteAgreeAfterRestoresAtOtherCuts(t *testing.T) {
	moves([]int{4, 3, 0, 0, 2}, "hash", [2][]int{{3, 1, 2, 4, 0}, {1, 4, 0, 2, 3}}, [2]int{1, 1}).want(t, "agree")
}

func TestMovesThatCommuteAgreeThoughALateLogIsBehind(t *testing.T) {
	moves([]int{2, 3, 0, 4}, "state", [2][]int{{1, 2, 0}, {0, 3, 1, 2}}, [2]int{2, 0}).want(t, "agree")
}

func TestMovesThatCommuteAgreeThoughOneSideHasLostTheirRecords(t *testing.T) {
	moves([]int{4, 3, 1, 4}, "hash", [2][]int{{3, 0, 1}, {1, 2, 3, 0}}, [2]int{1, 1}).want(t, "agree")
}

// Where one is behind, the other's state at that cut may take a key that no record lists, and then they can't be compared.
func TestMovesThatCommuteNeverSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		columns := make([]int, 3+dice.IntN(5))
		for i := range columns {
			columns[i] = dice.IntN(5)
		}
		var orders [2][]int
		var unrecorded [2]int
		for side := range orders {
			orders[side] = dice.Perm(len(columns))[dice.IntN(2)*dice.IntN(2):]
			unrecorded[side] = dice.IntN(len(orders[side]) - 1)
		}
		p := moves(columns, []string{"hash", "state"}[dice.IntN(2)], orders, unrecorded)
		r, err := verdict.Bisect(t.Context(), p.capture(), verdict.Query{Room: room, Reducer: p.reducer()})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		} else if r.Outcome == report.Split || r.Outcome == report.Refused && len(orders[0]) == len(columns) && len(orders[1]) == len(columns) {
			t.Errorf("seed %d: %s (%s)\n%v %v %v", seed, gist(r), r.Detail, columns, orders, unrecorded)
		}
	}
}

// TestAHiddenWriteLeavesTheRecordsOfASpoiledSnapshot has the two pasts.
func TestMovesWithHiddenWritesAreRefusedUntilTheLateLogCatchesUp(t *testing.T) {
	for want, order := range map[string][]int{"earlier": {1, 2, 0}, "agree": {1, 2, 0, 3}} {
		p := moves([]int{2, 3, 0, 4}, "state", [2][]int{order, {0, 3, 1, 2}}, [2]int{2, 0})
		p.want(t, want, verdict.Query{Reducer: hidesWrites{p.reducer()}})
	}
}

// hidesWrites is a reducer that answers only with the keys that it was given, as a command may.
type hidesWrites struct{ reducer.Reducer }

func (r hidesWrites) Apply(event reducer.Event, keys []history.Change) error {
	event.Beyond = nil
	return r.Reducer.Apply(event, keys)
}
