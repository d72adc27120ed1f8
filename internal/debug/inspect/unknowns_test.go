package inspect

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

func pointsIn(t *testing.T, src source.Source, replicas string, at ...source.Bound) ([]*Point, error) {
	return Match(Must(Logs(Must(Open(t.Context(), src, "r")), strings.Fields(replicas)...)), replay.New(script.Calculator), at...)
}

func fateOnB(t *testing.T, src source.Source, origin string, seq uint64) Fate {
	return Must(FindEvent(Must(Open(t.Context(), src, "r")), history.ID{Origin: origin, Seq: seq}, replay.New(script.Calculator))).Outcomes[1].Fate
}

func wantRefusal(t *testing.T, what string, err error) {
	t.Helper()
	if !IsRefusal(err) {
		t.Errorf("%s: got %v, want a refusal", what, err)
	}
}

func walkAll(t *testing.T, src source.Source, replica string, since source.Bound) error {
	list := Must(List(Must(Open(t.Context(), src, "r")), replica, since, source.Bound{}))
	return list.Walk(true, Walk, func(*timeline.Entry, history.StateHash) error { return nil })
}

func walkKey(t *testing.T, src source.Source, since source.Bound) error {
	return Must(ListKey(Must(Open(t.Context(), src, "r")), KeyQuery{Key: "x", Since: since})).Walk(func(*KeyRow) error { return nil })
}

func counting(from, to int) string {
	var steps []string
	for n := from; n <= to; n++ {
		steps = append(steps, fmt.Sprintf("p:%d x+1", n))
	}
	return strings.Join(steps, ", ")
}

func TestDiffGivesAMissingParentItsGrace(t *testing.T) {
	for after, differences := range map[time.Duration]int{2 * time.Second: 0, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			room := script.NewRoom("a: p:1 y+1, p:2 x+1, p:3 y+1\nb: p:1 y+1, p:3 y+1")
			room.Source().SetTail("r", "b", source.Silent)
			_, err := pointsIn(t, room.Source(), "a b")
			wantRefusal(t, "with a silent log", err)

			room.Source().SetTail("r", "b", source.Live)
			defer time.AfterFunc(after, func() { room.Play("b: p:2 x+1") }).Stop()
			points := Must(pointsIn(t, room.Source(), "a b"))
			Equal(t, fmt.Sprint("differences, if it takes ", after), len(Must(Diff(points[0], points[1], StateQuery{}))), differences)
		})
	}
}

func TestARangeThatBeginsPastASilentLogIsRefused(t *testing.T) {
	src := script.NewRoom("a: " + counting(1, 4) + "\nb: " + counting(1, 2)).Source()
	src.SetTail("r", "b", source.Silent)
	wantRefusal(t, "the records", walkAll(t, src, "b", source.Bound{Replica: "a", Pos: 3}))
	wantRefusal(t, "a key's history", walkKey(t, src, source.Bound{Replica: "a", Pos: 3}))
	Check(walkAll(t, src, "b", source.Bound{Replica: "a", Pos: 2}))
}

// sealed has b's second record end a sealed run.
type sealed struct{ source.Source }

func (s sealed) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Logs[1].Seals, head.Logs[1].Seams = []history.Pos{2}, []history.Pos{3}
	return head, err
}

func (s sealed) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func TestNoReaderAnswersAcrossTheEndOfASealedRun(t *testing.T) {
	src := sealed{script.NewRoom("a: p:1 x+1, p:2 y+1, p:3 x+1, p:4 y+1\nb: p:1 x+1, p:2 y+1, p:4 y+1").Source()}
	points := Must(pointsIn(t, src, "a b"))
	found, err := Diff(points[0], points[1], StateQuery{})
	wantRefusal(t, "the diff", err)
	Equal(t, "differences", len(found), 0)
	values, err := State(points[1], StateQuery{})
	wantRefusal(t, "the state", err)
	Equal(t, "known keys", fmt.Sprintf("%s", values), "[{y 2}]")
	Equal(t, "the fate", fateOnB(t, src, "p", 3), Unknown)

	src = sealed{script.NewRoom("a: p:1 x+1\nb: p:1 x+1, p:2 y+1, p:3 y+1, checksum").Source()}
	Equal(t, "keys after a check", len(Must(State(Must(pointsIn(t, src, "b"))[0], StateQuery{}))), 2)
}

func TestAnEventThatALogCannotShowHasAnUnknownFate(t *testing.T) {
	late := script.NewRoom("a: " + counting(1, 4) + "\nb: p:1 x+1 uncaptured, " + counting(2, 3)).Source()
	Equal(t, "before the log", fateOnB(t, late, "p", 1), Unknown)
	Equal(t, "after it", fateOnB(t, late, "p", 4), NotApplied)
	lost := script.NewRoom("a: " + counting(1, 60) + "\nb: p:1 x+1, p:2 x+1 lost, " + counting(3, 60)).Source()
	lost.Expire("r", "b", 40)
	Equal(t, "in a gap that has expired", fateOnB(t, lost, "p", 2), Unknown)
}

func TestALogThatHasWhollyExpiredIsNotListedAsEmpty(t *testing.T) {
	src := script.NewRoom("a: " + counting(1, 16)).Source()
	Equal(t, "expired", src.Expire("r", "a", 16), history.Pos(16))
	wantRefusal(t, "the records", walkAll(t, src, "a", source.Bound{}))
	wantRefusal(t, "a key's history", walkKey(t, src, source.Bound{}))
}

func TestAJoinersSourceMayLieInAnotherLogsGap(t *testing.T) {
	src := script.NewRoom("a: p:1 x+1, p:2 x+1 lost, p:3 x+1 lost, p:4 x+1 lost, p:5 x+1\nb: copy a:3, p:4 x+1").Source()
	_, err := pointsIn(t, src, "b", source.Bound{Replica: "a", Pos: 1})
	wantRefusal(t, "the state before it joined", err)
}

func TestAHashIsFoundAfterManyKeysDriftedAtOnce(t *testing.T) {
	r := newIndexedRoom(t, 16)
	keys := strings.Split("abcdefghijkl", "")
	for _, key := range keys {
		r.set(key, 1)
	}
	for _, key := range keys {
		r.both[1].state[key] = 7
	}
	r.fill(1)
	q := AlertQuery{Room: "room", Hashes: [2]string{"a=" + r.both[0].hash().String(), "b=" + r.both[1].hash().String()}}
	for _, key := range keys {
		r.set(key, 2)
	}
	r.save()
	_, err := FindHashes(t.Context(), r.src, q)
	Equal(t, "the error", fmt.Sprint(err), "<nil>")
	q.Hashes[1] = "b=" + history.KeyHash("z", []byte("1")).String()
	_, err = FindHashes(t.Context(), r.src, q)
	wantRefusal(t, "a hash that not every set of drifts was tried for", err)
}

func TestTheHashOfALogThatMayHaveBegunLateIsNoWrongCall(t *testing.T) {
	src := script.NewRoom("a: p:1 y+1, p:2 x+1\nb: p:1 y+1 uncaptured, p:2 x+1 as x+2").Source()
	hash := func(x string) string {
		return history.KeyHash("y", []byte("1")).Add(history.KeyHash("x", []byte(x))).String()
	}
	_, err := FindHashes(t.Context(), src, AlertQuery{Room: "r", Hashes: [2]string{"a=" + hash("1"), "b=" + hash("2")}})
	wantRefusal(t, "the search", err)

	src = script.NewRoom("a: p:1 x+1, q:1 y+1 after p:1, q:2 z+1\nb: p:1 x+1, q:2 z+1").Source()
	_, err = FindHashes(t.Context(), src, AlertQuery{Room: "r", Hashes: [2]string{"a=" + hash("1"), "b=" + hash("2")}})
	Equal(t, "a wrong call, if what it lacks follows its first record", err != nil && !IsRefusal(err), true)
}
