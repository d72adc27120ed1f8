package inspect

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
)

// afterChecks returns the ends of two logs, each of which has a restore and then a check of a whole state.
func afterChecks(t *testing.T, a, b string) []*Point {
	src := new(memory.Source)
	for replica, check := range map[string]string{"a": a, "b": b} {
		for i, fields := range []string{`"restore":{"cut":{},"whole":{"hash":"one","state":{"n":1}}}`, `"check":{"cut":{},"whole":` + check + `}`} {
			line := fmt.Appendf(nil, `{"room":"r","replica":%q,"pos":%d,%s}`, replica, i+1, fields)
			Check(src.Append("r", replica, Must(new(lines.Parser).Parse(line)).Record))
		}
	}
	return Must(pointsIn(t, src, "a b"))
}

func TestAWholeStateWithNoHashIsRead(t *testing.T) {
	for state, differences := range map[string]int{`{"n":1}`: 0, `{"n":99}`: 1} {
		points := afterChecks(t, `{"hash":"one"}`, `{"state":`+state+`}`)
		Equal(t, "the state", string(Must(State(points[1], StateQuery{}))[0].Value), state)
		Equal(t, "differences", len(Must(Diff(points[0], points[1], StateQuery{}))), differences)
	}
}

func TestAKeyDoesNotClearWholeStatesThatDiffer(t *testing.T) {
	points := afterChecks(t, `{"hash":"one"}`, `{"hash":"two","state":{"n":2}}`)
	Equal(t, "differences", len(Must(Diff(points[0], points[1], StateQuery{Keys: []string{"n"}}))), 1)
}
