package inspect

import (
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/script"
)

func askPage(t *testing.T, room *script.Room, x, y string) Answer {
	t.Helper()
	return Must(AnswerPage(t.Context(), room.Source(), AlertQuery{Room: "r", Hashes: [2]string{x, y}}, verdict.Query{Reducer: script.Calculator}))
}

// gist spells the places of an answer and what lies behind them, and then the same of its others.
func gist(a Answer) string {
	var parts []string
	for _, o := range append([]OtherPlace{a.asOther()}, a.Alert.Others...) {
		what := string(o.Reason)
		if o.Split != nil {
			what = fmt.Sprint(o.Split.Kind, " ", o.Split.ID, " on ", o.Split.Replica)
		} else if o.Lacks != nil {
			what = fmt.Sprint("lacks ", o.Lacks.First)
		}
		parts = append(parts, fmt.Sprintf("%s:%d %s:%d %s", o.Hashes[0].Replica, o.Hashes[0].Pos, o.Hashes[1].Replica, o.Hashes[1].Pos, what))
	}
	return strings.Join(parts, "; or ")
}

func TestAPageWhoseHashRecursMeansThePlacesThatAProductCompared(t *testing.T) {
	for name, c := range map[string]struct{ room, want string }{
		"a resync undoes a repeat, and the next event redoes it": {`
			a: q:1 y=1, p:1 x+1 own A, p:2 x+1 own B
			b: q:1 y=1, p:1 x+1 own A, p:1 x+1 own B, restore a:2 own A, p:2 x+1 own B`,
			"a:2 b:3 duplicate p:1 on b; or a:2 b:5 lacks p:2"},
		"a resync brings a state that another event made as wrong": {`
			a: q:1 y=1, p:1 x+1, p:2 x+1 own A
			c: q:1 y=1, p:1 x+1, p:2 x+1 as x+2 own B
			b: q:1 y=1, p:1 x+1 as x+2, p:2 x+1 own B, restore c:3 own B, check own B`,
			"a:3 b:3 misapplied p:1 on b; or a:3 b:5 misapplied p:2 on c"},
		"a resync brings a state that the same event made as wrong": {`
			a: q:1 y=1, p:1 x+1 own A
			c: q:1 y=1, p:1 x+1 as x+2 own B
			b: q:1 y=1, p:1 x+1 as x+2 own B, restore c:2 own B`,
			"a:2 b:2 misapplied p:1 on b"},
		"two faults give the same two states": {`
			a: q:1 y=1, p:1 x=1 own A, p:2 x=0, p:3 x=1 own A
			b: q:1 y=1, p:1 x=1 as x=2 own B, p:2 x=0, p:3 x=1 as x=2 own B`,
			"a:4 b:4 misapplied p:3 on b; or a:2 b:2 misapplied p:1 on b"},
		"the compared place follows a gap": {`
			a: q:1 y=1, p:1 x+1 own A, p:2 x+1 own B
			b: q:1 y=1, p:1 x+1 own A, p:1 x+1 lost, check own B, restore a:2 own A, p:2 x+1 own B`,
			"a:2 b:4 gap; or a:2 b:6 lacks p:2"},
		"no two places have the same events": {`
			a: q:1 y=1, p:1 x=1 own A, p:2 x=2 own B, p:3 x=1 own A
			b: q:1 y=1, p:1 x=1 own A, p:2 x=2 own B`,
			"a:4 b:3 lacks p:3; or a:2 b:3 lacks p:2"},
	} {
		t.Run(name, func(t *testing.T) {
			room := script.NewRoom(c.room)
			answer := askPage(t, room, "a=A", "b=B")
			Equal(t, "the answer", gist(answer), c.want)
			for i, other := range answer.Alert.Others {
				there := askPage(t, room, other.Hashes[0].Argument(), other.Hashes[1].Argument())
				Equal(t, "by position", gist(there), strings.Split(c.want, "; or ")[i+1])
			}
		})
	}
}

func events(origin string, n int, operation string) string {
	var steps []string
	for seq := 1; seq <= n; seq++ {
		steps = append(steps, fmt.Sprintf("%s:%d %s", origin, seq, operation))
	}
	return strings.Join(steps, ", ")
}

func TestAPageIsFoundLongBeforeItsHashRecursAndSaysHowFarItLooked(t *testing.T) {
	before, between := events("q", 9000, "y+1"), events("s", 3000, "z=1")
	room := script.NewRoom(fmt.Sprintf(`
		a: %s, p:1 x+1 own A, %s, p:2 x+1 own B
		b: %[1]s, p:1 x+1, p:1 x+1 own B, restore a:9001, %[2]s, p:2 x+1 own B`, before, between))
	answer := askPage(t, room, "a=A", "b=B")
	Equal(t, "the answer", gist(answer), "a:9001 b:9002 duplicate p:1 on b; or a:9001 b:12004 lacks s:1")
	Equal(t, "sought from", fmt.Sprint(answer.Alert.SoughtFrom), "map[a:7977 b:7908]")
}

func TestAPageCountsThePlacesThatItDidNotJudge(t *testing.T) {
	room := script.NewRoom("a: q:1 y=1, p:1 x+1 own A \n b: q:1 y=1, p:1 x+1 as x+2 own B" + strings.Repeat(", restore b:2 own B", 20))
	answer := askPage(t, room, "a=A", "b=B")
	Equal(t, "the answer", gist(answer), "a:2 b:2 misapplied p:1 on b")
	Equal(t, "unjudged", answer.Alert.Unjudged, 21-mostChoices)
}

func TestHashesWithNoReplicaAreJudgedOnEachWrongReplicaButOneSoundOne(t *testing.T) {
	answer := askPage(t, script.NewRoom(`
		a: q:1 y=1, p:1 x+1, p:2 x+1 own A
		b: q:1 y=1, p:1 x+1 as x+2, p:2 x+1 own B
		c: q:1 y=1, p:1 x+1, p:2 x+1 as x+2 own B
		d: q:1 y=1, p:1 x+1, p:2 x+1 own A`), "A", "B")
	Equal(t, "the answer", gist(answer), "a:3 b:3 misapplied p:1 on b; or a:3 c:3 misapplied p:2 on c")
	Equal(t, "unjudged", answer.Alert.Unjudged, 1)
}

func FuzzAHashThatNamesItsPlaceReadsBack(f *testing.F) {
	f.Add("eu:1", uint64(7), "bWluZQ==")
	f.Add("a=", uint64(1), ":2=x\n")
	f.Fuzz(func(t *testing.T, replica string, pos uint64, hash string) {
		if pos == 0 || hash == "" {
			t.Skip()
		}
		seen := Sighting{Replica: replica, Pos: history.Pos(pos), Hash: hash}
		w := want([]string{replica}, seen.Argument())
		Equal(t, "the place", Sighting{Replica: w.replica, Pos: w.pos, Hash: w.text}, seen)
	})
}
