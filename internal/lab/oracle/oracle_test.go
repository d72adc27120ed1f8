package oracle_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/oracle"
)

// Each event of these rooms is written "id parent payload before after", on the one key k.
func room(t *testing.T, logs map[string][]string) map[string][]history.Record {
	records := map[string][]history.Record{}
	for replica, log := range logs {
		for i, event := range log {
			f := strings.Fields(event)
			parents := strings.ReplaceAll(fmt.Sprintf("[%q]", f[1]), `"-"`, "")
			line, err := lines.NewReader(strings.NewReader(fmt.Sprintf(
				`{"room":"r","replica":%q,"pos":%d,"id":%q,"parents":%s,"payload":%s,"before":{"k":%s},"after":{"k":%s}}`,
				replica, i+1, f[0], parents, f[2], f[3], f[4]))).Next()
			if err != nil && !errors.Is(err, io.EOF) {
				t.Fatal(err)
			}
			records[replica] = append(records[replica], line.Record)
		}
	}
	return records
}

func add(id, parent string, before, after int) string {
	return strings.Replace(fmt.Sprintf(`%s %s {"op":"add","key":"k","n":1} {"count":%d} {"count":%d}`, id, parent, before, after), `{"count":0}`, "null", 1)
}

func put(id, parent, before string) string {
	value := func(id string) string { return fmt.Sprintf(`{"id":%q,"ts":1,"value":0}`, id) }
	return strings.Replace(fmt.Sprintf(`%s %s {"op":"put","key":"k","ts":1,"value":0} %s %s`, id, parent, value(before), value(id)), value("-"), "null", 1)
}

func culprit(kind verdict.Kind, id, replica string, a, b history.Pos, healed bool) *verdict.Culprit {
	c := &verdict.Culprit{Kind: kind, Replica: replica, Keys: []string{"k"}, Positions: map[string]history.Pos{"a": a, "b": b}, Healed: healed}
	ids := strings.Fields(id)
	for i, to := range []**history.ID{&c.ID, &c.With}[:len(ids)] {
		parsed, _ := history.ParseID(ids[i])
		*to = &parsed
	}
	if b == 0 {
		delete(c.Positions, "b")
	}
	return c
}

func TestRulings(t *testing.T) {
	type verdicts []*verdict.Culprit // nil is agreement
	healthy := []string{add("x:1", "-", 0, 1), add("x:2", "x:1", 1, 2), add("x:3", "x:2", 2, 3)}
	offByOne := []string{add("x:1", "-", 0, 2), add("x:2", "x:1", 2, 3)}
	drift := culprit(verdict.Drift, "", "b", 0, 2, false)
	drift.Between = &[2]history.Pos{1, 2}
	for _, c := range []struct {
		name         string
		a, b         []string
		right, wrong verdicts
	}{
		{"only behind", healthy, healthy[:1], verdicts{nil}, verdicts{culprit(verdict.Skipped, "x:2", "b", 2, 0, false)}},
		{"wrong alike", offByOne, offByOne, verdicts{nil}, verdicts{culprit(verdict.Misapplied, "x:1", "b", 1, 1, false)}},
		{"misapplied", healthy, offByOne, verdicts{culprit(verdict.Misapplied, "x:1", "b", 1, 1, false)}, verdicts{
			nil, culprit(verdict.Misapplied, "x:1", "a", 1, 1, false), culprit(verdict.Misapplied, "x:2", "b", 2, 2, false),
			culprit(verdict.Misapplied, "x:1", "b", 1, 1, true), culprit(verdict.Misapplied, "x:1", "b", 1, 2, false),
		}},
		{"errors that cancel", healthy, []string{offByOne[0], add("x:2", "x:1", 2, 2)},
			verdicts{culprit(verdict.Misapplied, "x:1", "b", 1, 1, true)},
			verdicts{nil, culprit(verdict.Misapplied, "x:1", "b", 1, 1, false), culprit(verdict.Misapplied, "x:2", "b", 2, 2, true)}},
		{"duplicate", healthy, []string{healthy[0], add("x:1", "-", 1, 2), add("x:2", "x:1", 2, 3)},
			verdicts{culprit(verdict.Duplicate, "x:1", "b", 1, 2, false)}, verdicts{nil}},
		{"harmless repeat", healthy, []string{healthy[0], add("x:1", "-", 1, 1)}, verdicts{nil}, verdicts{culprit(verdict.Duplicate, "x:1", "b", 1, 2, false)}},
		{"two skipped", healthy, []string{add("x:3", "x:2", 0, 1)},
			verdicts{culprit(verdict.Skipped, "x:1", "b", 1, 0, false)}, verdicts{nil, culprit(verdict.Skipped, "x:2", "b", 2, 0, false)}},
		{"parent comes late", healthy[:2], []string{add("x:2", "x:1", 0, 1), add("x:1", "-", 1, 2)}, verdicts{nil}, nil},
		{"drift", healthy, []string{healthy[0], add("x:2", "x:1", 7, 8)}, verdicts{drift}, verdicts{nil, culprit(verdict.Misapplied, "x:2", "b", 2, 2, false)}},
		{"order", []string{put("x:1", "-", "-"), put("y:1", "-", "x:1")}, []string{put("y:1", "-", "-"), put("x:1", "-", "y:1")},
			verdicts{culprit(verdict.Order, "x:1 y:1", "", 1, 2, false), culprit(verdict.Order, "y:1 x:1", "", 2, 1, false)},
			verdicts{nil, culprit(verdict.Order, "x:1 y:1", "", 1, 2, true)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			ruling := oracle.Judge(oracle.Case{Logs: room(t, map[string][]string{"a": c.a, "b": c.b})})
			for i, culprit := range append(c.right, c.wrong...) {
				report := &verdict.Report{Replicas: []string{"a", "b"}, Outcome: verdict.Agree, Culprit: culprit}
				if culprit != nil {
					report.Outcome = verdict.Split
				}
				if err := ruling.Check(report); (err == nil) != (i < len(c.right)) {
					t.Errorf("verdict %d, %+v: got %v", i, culprit, err)
				}
			}
		})
	}
}
