package inspect

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// diffOf counts the keys on which a and b differ, unless that is refused.
func diffOf(t *testing.T, src source.Source, at ...source.Bound) string {
	points := Must(pointsIn(t, src, "a b", at...))
	found, err := Diff(points[0], points[1], StateQuery{})
	if IsRefusal(err) {
		return "refused"
	}
	return fmt.Sprint(len(Must(found, err)))
}

func TestNoKeyIsAbsentThatALogMayHaveBegunWith(t *testing.T) {
	for text, want := range map[string]string{
		"a: secretly old=5, p:1 x+1, check\nb: secretly old=5, p:1 x+1":    "refused",
		"a: secretly old=5, p:1 x+1, check\nb: p:1 x+1, check":             "1",
		"a: secretly old=5, p:1 x+1, check\nb: p:1 x+1, p:2 x+1, checksum": "1",
		"a: secretly old=5, p:1 x+1, check\nb: p:1 x+1, p:2 old+1":         "1",
		"a: p:1 y+1, p:2 x+1\nb: p:1 y+1 uncaptured, p:2 x+1":              "refused",
		"a: p:1 y+1, p:2 x+1\nb: p:2 x+1, p:3 y+1":                         "1",
		"a: secretly y=5, q:1 y+1, p:1 x+1\nb: secretly y=5, p:1 x+1":      "refused",
		"a: p:1 x+1, check, secretly old=5, check\nb: p:1 x+1":             "1",
		"a: p:1 x+1, p:2 y+1, p:3 x+1, check\nb: p:1 x+1, p:3 x+1":         "1",
	} {
		Equal(t, text, diffOf(t, script.NewRoom(text).Source()), want)
	}
}

func TestAStateLacksNoKeyThatAPeerOpenedWith(t *testing.T) {
	for last, refused := range map[string]bool{"p:2 x+1": true, "p:2 old+1": false, "p:2 x+1, checksum": false} {
		src := script.NewRoom("a: p:1 x+1, " + last).Source()
		Check(src.Append("r", "b", Must(new(lines.Parser).Parse([]byte(`{"room":"r","replica":"b","pos":1,"restore":{"cut":{},"state":{"old":5}}}`))).Record))
		values, err := State(Must(pointsIn(t, src, "a", source.Bound{Replica: "a", Pos: 1}))[0], StateQuery{})
		Equal(t, "the known keys", len(values), 1)
		Equal(t, "refused before "+last, IsRefusal(err), refused)
	}
}

// wholeLogs takes each record as its replica, its event, its parents, and its hashes before and after.
func wholeLogs(records ...[5]string) source.Source {
	src, ends := new(memory.Source), map[string]int{}
	for _, r := range records {
		ends[r[0]]++
		line := fmt.Appendf(nil, `{"room":"r","replica":%q,"pos":%d,"id":%q,"parents":[%s],"payload":0,"whole":{"before":%q,"after":%q}}`, r[0], ends[r[0]], r[1], r[2], r[3], r[4])
		Check(src.Append("r", r[0], Must(new(lines.Parser).Parse(line)).Record))
	}
	return src
}

func TestALateLogDiffersOnlyWhereItsEventsAreKnown(t *testing.T) {
	src := wholeLogs(
		[5]string{"a", "p:2", "", "1", "1p"}, [5]string{"a", "q:1", "", "1p", "1pq"}, [5]string{"a", "q:2", "", "1pq", "right"},
		[5]string{"b", "p:2", "", "1q", "1pq"}, [5]string{"b", "q:2", "", "1pq", "wrong"})
	Equal(t, "before an event that b began with", diffOf(t, src, source.Bound{Replica: "a", Pos: 1}), "refused")
	Equal(t, "at that event", diffOf(t, src, source.Bound{Replica: "a", Pos: 2}), "0")
	Equal(t, "after it", diffOf(t, src), "1")

	src = wholeLogs([5]string{"a", "p:2", "", "1", "2"}, [5]string{"b", "p:3", "", "3", "3"})
	Equal(t, "before one that came again", diffOf(t, src), "refused")

	src = wholeLogs([5]string{"a", "p:1", "", "0", "1"}, [5]string{"a", "q:1", "", "1", "1q"}, [5]string{"b", "p:1", "", "1q", "1q"})
	Equal(t, "in a log that opens with one that came again", diffOf(t, src), "refused")
}

func TestReplayBeginsWithAnOpeningCheck(t *testing.T) {
	log := Must(Open(t.Context(), script.NewRoom("a: secretly x=5, check, p:1 x+1").Source(), "r")).Logs[0]
	Check(Replay(log, 1, 2, replay.New(script.Calculator), func(e *timeline.Entry, hash history.StateHash) error {
		Equal(t, "the hash", hash, Must(log.ProgressAt(e.Pos)).State)
		return nil
	}))
}

func TestWholeStatesThatOpenAlikeDifferThoughTheirFirstEventIsIdle(t *testing.T) {
	src := wholeLogs(
		[5]string{"a", "p:1", "", "0", "0"}, [5]string{"a", "p:2", "", "0", "right"}, [5]string{"a", "q:1", "", "right", "later"},
		[5]string{"b", "p:1", "", "0", "0"}, [5]string{"b", "p:2", "", "0", "wrong"})
	Equal(t, "the keys that differ", diffOf(t, src), "1")
}

func TestAStateLacksNoStoredKeyThatLaterRecordsGive(t *testing.T) {
	for text, refused := range map[string]bool{
		"a: secretly x=5, secretly old=5, p:1 x+1, p:2 old+1":        true,
		"a: secretly x=5, secretly old=5, p:1 x+1, p:2 x+1, check":   true,
		"a: secretly x=5, p:1 x+1, p:2 new+1, p:3 new+1, check":      false,
		"a: secretly x=5, p:1 x+1, check, secretly old=5, p:2 old+1": false,
		"a: secretly old=5, p:1 x+1, p:2 old+1":                      true,
		"a: secretly old=5, p:1 x+1, p:2 x+1, check":                 true,
		"a: p:1 x+1, p:2 new+1, p:3 new+1, check":                    false,
	} {
		_, err := State(Must(pointsIn(t, script.NewRoom(text).Source(), "a", source.Bound{Replica: "a", Pos: 1}))[0], StateQuery{})
		Equal(t, text+" is refused", IsRefusal(err), refused)
	}
}
