package verdict_test

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func prove(t *testing.T, w *world, c *report.Culprit) (*report.Report, error) {
	return verdict.Prove(t.Context(), w, verdict.Query{Room: room, Reducer: calculator}, c)
}

func TestTheCheckerRejectsAFalseClaimOfEachKind(t *testing.T) {
	places := func(x, y string) [2]verdict.Bound { return [2]verdict.Bound{at(x), at(y)} }
	type edit = map[string]any
	for _, c := range []struct {
		kind report.Kind
		edit edit
		want string
	}{
		{report.Misapplied, edit{"At": places("b:2", "a:2")}, "the reducer gives what the replica recorded"},
		{report.Misapplied, edit{"At": places("b:2", "a:2"), "Faint": true}, "the reducer gives what the replica recorded"},
		{report.Misapplied, edit{"ID": "p:3"}, `a record is not event "p:3"`},
		{report.Disputed, edit{"ID": "p:3", "At": places("a:3", "b:3")}, "the replicas recorded the same outcome"},
		{report.Order, edit{"At": places("a:1", "a:1"), "WithAt": places("a:2", "a:2")}, "the replicas applied the two events in the same order"},
		{report.Order, edit{"With": "p:2"}, `a record is not event "p:2"`},
		{report.Content, edit{"ID": "p:3", "At": places("a:3", "b:3")}, "the two records have one payload"},
		{report.Duplicate, edit{"At": places("a:1", "b:1")}, "the event was not applied before"},
		{report.Duplicate, edit{"Original": at("b:2")}, `a record is not event "p:1"`},
		{report.Skipped, edit{"ID": "p:1", "At": places("a:1", "b:1")}, "the replica applied the event"},
		{report.Drift, edit{"At": places("a:3", "a:3")}, "the key held its value"},
		{report.Drift, edit{"Left": []verdict.Bound{at("b:2")}}, "the earlier record left another value"},
	} {
		w := newWorld(kinds[c.kind].script)
		culprit := ask(t, w, verdict.Query{}).Culprit
		Equal(t, "the true claim", spell(Must(prove(t, w, culprit)).Culprit), spell(culprit))

		var claim edit
		Check(json.Unmarshal(culprit.Proof, &claim))
		maps.Copy(claim, c.edit)
		culprit.Proof = Must(json.Marshal(claim))
		if report := Must(prove(t, w, culprit)); report.Culprit != nil || !strings.HasSuffix(report.Detail, c.want) {
			t.Errorf("%s gives %s (%s), want %q", culprit.Proof, report.Outcome, report.Detail, c.want)
		}
	}
}

// Whatever a proof says, it finds no fault with a reducer's own records, and nothing panics.
func FuzzProof(f *testing.F) {
	for kind, c := range kinds {
		report := Must(verdict.Bisect(f.Context(), newWorld(c.script), verdict.Query{Room: room, Reducer: calculator}))
		f.Add(string(kind), []byte(report.Culprit.Proof))
		f.Add(string(kind), []byte(`{"Version":1,"Replicas":["a","b"],"Finding":{"Side":1,"ID":"p:2","At":[2,2],"Since":1,"Keys":["x"]}}`))
	}
	w := newWorld(`
		a: p:1 x+1, p:2 x+1, check, q:1 x?y own h
		b: p:1 x+1, from a:3, q:1 x?y own h`)
	f.Fuzz(func(t *testing.T, kind string, proof []byte) {
		var claim struct {
			Kind report.Kind
			From []any
		}
		_ = json.Unmarshal(proof, &claim)
		r, err := prove(t, w, &report.Culprit{Kind: report.Kind(kind), Proof: proof})
		if err == nil && r.Culprit != nil && claim.Kind == report.Misapplied && claim.From == nil {
			t.Errorf("it proves %s", spell(r.Culprit))
		}
	})
}
