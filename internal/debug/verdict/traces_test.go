package verdict_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// trace is a real causal graph, with parents before their children.
type trace struct {
	Txns []struct {
		Parents []int
		Agent   int
	}
	ids []history.ID
}

func readTrace(t *testing.T, path string) *trace {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var tr trace
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&tr)
	}
	if err != nil {
		t.Fatal(err)
	}
	seqs := map[int]uint64{}
	for _, txn := range tr.Txns {
		seqs[txn.Agent]++
		tr.ids = append(tr.ids, history.ID{Origin: fmt.Sprint("agent", txn.Agent), Seq: seqs[txn.Agent]})
	}
	return &tr
}

// order returns a causal order, in which choose picks each event from those that are ready.
func (tr *trace) order(choose func(ready int) int) (order []int) {
	waiting, children := make([]int, len(tr.Txns)), make([][]int, len(tr.Txns))
	var ready []int
	for i, txn := range tr.Txns {
		for _, parent := range txn.Parents {
			waiting[i], children[parent] = waiting[i]+1, append(children[parent], i)
		}
		if waiting[i] == 0 {
			ready = append(ready, i)
		}
	}
	for len(ready) > 0 {
		at := choose(len(ready))
		next := ready[at]
		order, ready = append(order, next), slices.Delete(ready, at, at+1)
		for _, child := range children[next] {
			if waiting[child]--; waiting[child] == 0 {
				ready = append(ready, child)
			}
		}
	}
	return order
}

// payload makes every third event an add. The others' clocks are skewed, so that some lose.
func (tr *trace) payload(i, wrongBy int) (key string, payload []byte) {
	if key = fmt.Sprint("k", i*i%37); i%3 == 0 {
		return key, fmt.Appendf(nil, `{"key":%q,"n":%d,"op":"add"}`, key, 1+wrongBy)
	}
	return key, fmt.Appendf(nil, `{"key":%q,"op":"set","ts":%d,"value":%d}`, key, i+i%7*5, i+wrongBy)
}

// replay applies the events in an order, and goes wrong at one of them.
func (tr *trace) replay(t *testing.T, order []int, fault verdict.Kind, at int) (log []history.Record) {
	state := map[string][]byte{}
	apply := func(i, claimedError, realError int) {
		key, claimed := tr.payload(i, claimedError)
		_, applied := tr.payload(i, realError)
		r := history.Record{Pos: history.Pos(len(log) + 1), ID: tr.ids[i], Payload: claimed, Changes: []history.Change{{Key: key, Before: state[key], After: state[key]}}}
		for _, parent := range tr.Txns[i].Parents {
			r.Parents = append(r.Parents, tr.ids[parent])
		}
		slices.SortFunc(r.Parents, history.ID.Compare)
		if err := (kv.Reducer{}).Apply(reducer.Event{ID: r.ID, Payload: applied}, r.Changes); err != nil {
			t.Fatal(err)
		}
		state[key], log = r.Changes[0].After, append(log, r)
	}
	for _, i := range order {
		switch {
		case i != at:
			apply(i, 0, 0)
		case fault == verdict.Misapplied:
			apply(i, 0, 1)
		case fault == verdict.Content:
			apply(i, 1, 1)
		case fault == verdict.Duplicate:
			apply(i, 0, 0)
			apply(i, 0, 0)
		}
	}
	return log
}

func TestRealCausalGraphs(t *testing.T) {
	paths, _ := filepath.Glob("../../../../shared/traces/*.json.gz")
	if len(paths) == 0 {
		t.Skip("there are no traces in ../shared/traces")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			tr, dice := readTrace(t, path), rand.New(rand.NewPCG(*firstFlag, 0))
			room := &trial{plan: &plan{Rand: dice}, logs: map[string][]history.Record{
				"oldest first": tr.replay(t, tr.order(func(int) int { return 0 }), "", -1),
				"newest first": tr.replay(t, tr.order(func(ready int) int { return ready - 1 }), "", -1),
			}}
			for _, fault := range []verdict.Kind{"", verdict.Misapplied, verdict.Content, verdict.Duplicate, verdict.Skipped} {
				at := -1
				if fault != "" {
					at = 3 * dice.IntN(len(tr.Txns)/4)
				}
				room.logs["any order"] = tr.replay(t, tr.order(dice.IntN), fault, at)
				s := setup{Sweeping: pick(room.plan, unswept, swept)}
				report, err := bisect(t.Context(), room, s)
				if err != nil {
					t.Fatal(err)
				}
				if c := report.Culprit; at < 0 && report.Outcome != verdict.Agree || at >= 0 && (c == nil || c.Kind != fault || *c.ID != tr.ids[at] || c.Healed) {
					t.Errorf("planted %q at entry %d, and got %s with %s", fault, at, gist(report), s)
				}
			}
		})
	}
}
