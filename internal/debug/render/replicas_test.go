package render

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
)

func TestEqualWholeStatesHaveNotDriftedThoughOneLogHasNoCheck(t *testing.T) {
	src, event := new(memory.Source), `"pos":1,"id":"p:1","payload":0,"whole":{"before":"0","after":"1"}`
	for _, r := range [][2]string{{"a", event}, {"b", event}, {"b", `"pos":2,"check":{"whole":{"hash":"1"}}`}} {
		Check(src.Append("r", r[0], Must(new(lines.Parser).Parse([]byte(`{"room":"r","replica":"`+r[0]+`",`+r[1]+`}`))).Record))
	}
	points := Must(inspect.Match(Must(inspect.Open(t.Context(), src, "r")).Logs, replay.New(nil)))
	Equal(t, "differences", len(Must(inspect.Diff(points[0], points[1], inspect.StateQuery{}))), 0)
	Equal(t, "the note", SameKeys(points[0], points[1], inspect.StateQuery{}), "no key differs")
}
