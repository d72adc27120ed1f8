package truth_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
	"example.com/splitpoint/reducer"
)

// In kv no key's outcome depends on another's. In this reducer it does: an event
// adds to one number, or copies one number to another, which doesn't commute with that.
type copier struct{}

type copyOp struct {
	From string `json:"from,omitempty"`
	N    int    `json:"n,omitempty"`
	To   string `json:"to"`
}

func (copier) Name() string { return "copier" }

func (copier) Keys(payload []byte, _ sim.State) (named, reached []string) {
	var op copyOp
	expect.Check(json.Unmarshal(payload, &op))
	return slices.DeleteFunc([]string{op.From, op.To}, func(key string) bool { return key == "" }), nil
}

func (copier) Apply(event reducer.Event, keys []history.Change) error {
	var op copyOp
	expect.Check(json.Unmarshal(event.Payload, &op))
	listed := history.Record{Changes: keys}
	if to := listed.Change(op.To); op.From != "" {
		to.After = listed.Change(op.From).Before
	} else {
		n, _ := strconv.Atoi(string(to.Before)) // zero if it is absent
		to.After = []byte(strconv.Itoa(n + op.N))
	}
	return nil
}

// j goes wrong, is copied to k, and heals. The split lasts all the same.
func TestDamageThatPassesBetweenKeys(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 5))
		var acts []sim.Act
		tell := func(op copyOp) int {
			for filler := dice.IntN(6); filler >= 0; filler-- {
				next := map[bool]copyOp{true: op, false: {To: fmt.Sprint("filler", dice.IntN(3)), N: 1}}[filler == 0]
				acts = append(acts, sim.Act{ID: history.ID{Origin: fmt.Sprint("u", len(acts)), Seq: 1}, Payload: expect.Must(json.Marshal(next))})
			}
			return len(acts) - 1
		}
		tell(copyOp{To: "j", N: 5})
		add, copied := tell(copyOp{To: "j", N: 1}), tell(copyOp{From: "j", To: "k"})
		tell(copyOp{From: "zero", To: "j"})
		tell(copyOp{To: "k", N: 1})
		other, kind := slices.Clone(acts), report.Misapplied
		if seed%2 == 0 {
			other[add], other[copied], kind = acts[copied], acts[add], report.Order
		} else {
			other[add].Slip, other[add].Other = sim.Mistaken, []byte(`{"n":2,"to":"j"}`)
		}
		room := &trial{plan: &plan{Rand: dice, style: sim.Style{Product: copier{}}}, story: sim.Story{{Replica: "a", Acts: acts}, {Replica: "b", Acts: other}}}
		room.enact()
		r, failed := room.askEach(t.Context(), truth.View{}, exhaustive, unswept, following)
		if failed != nil {
			t.Fatalf("seed %d: %s", seed, failed.String())
		}
		if c := r.Culprit; c.Kind != kind || c.Healed != report.Unhealed {
			t.Errorf("seed %d: %s, want a lasting %s", seed, answer(r), kind)
		}
	}
}

// trace is a real causal graph, with parents before their children.
type trace struct {
	Txns []struct {
		Parents []int
		Agent   int
	}
	ids []history.ID
}

func readTrace(path string) *trace {
	file := expect.Must(os.Open(path))
	defer file.Close()
	var tr trace
	expect.Check(json.NewDecoder(expect.Must(gzip.NewReader(file))).Decode(&tr))
	seqs := map[int]uint64{}
	for _, txn := range tr.Txns {
		seqs[txn.Agent]++
		tr.ids = append(tr.ids, history.ID{Origin: fmt.Sprint("agent", txn.Agent), Seq: seqs[txn.Agent]})
	}
	return &tr
}

// acts applies the events in a causal order, in which choose picks each from those that are ready.
func (tr *trace) acts(choose func(ready int) int) (acts []sim.Act) {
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
		a := sim.Act{ID: tr.ids[next], Payload: tracePayload(next, 0)}
		for _, parent := range tr.Txns[next].Parents {
			a.Parents = append(a.Parents, tr.ids[parent])
		}
		slices.SortFunc(a.Parents, history.ID.Compare)
		acts, ready = append(acts, a), slices.Delete(ready, at, at+1)
		for _, child := range children[next] {
			if waiting[child]--; waiting[child] == 0 {
				ready = append(ready, child)
			}
		}
	}
	return acts
}

// tracePayload makes every third event an add. The others' clocks are skewed, so that some lose.
func tracePayload(i, wrongBy int) []byte {
	if i%3 == 0 {
		return fmt.Appendf(nil, `{"key":"k%d","n":%d,"op":"add"}`, i*i%37, 1+wrongBy)
	}
	return fmt.Appendf(nil, `{"key":"k%d","op":"set","ts":%d,"value":%d}`, i*i%37, i+i%7*5, i+wrongBy)
}

// These are too large for the judge, so each has one fault that no write erases.
func TestRealCausalGraphs(t *testing.T) {
	paths, _ := filepath.Glob("../../../../shared/traces/*.json.gz")
	if len(paths) == 0 {
		t.Skip("there are no traces in ../shared/traces")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			tr, dice := readTrace(path), rand.New(rand.NewPCG(*firstFlag, 0))
			for _, fault := range []report.Kind{"", report.Misapplied, report.Content, report.Duplicate, report.Skipped} {
				acts, e := tr.acts(dice.IntN), 3*dice.IntN(len(tr.Txns)/4)
				switch at := slices.IndexFunc(acts, func(a sim.Act) bool { return a.ID == tr.ids[e] }); fault {
				case report.Misapplied:
					acts[at].Slip, acts[at].Other = sim.Mistaken, tracePayload(e, 1)
				case report.Content:
					acts[at].Payload = tracePayload(e, 1)
				case report.Duplicate:
					acts = slices.Insert(acts, at, acts[at])
				case report.Skipped:
					acts = slices.Delete(acts, at, at+1)
				default:
				}
				room := &trial{plan: &plan{Rand: dice}, room: sim.Enact(sim.Story{
					{Replica: "oldest first", Acts: tr.acts(func(int) int { return 0 })},
					{Replica: "newest first", Acts: tr.acts(func(ready int) int { return ready - 1 })},
					{Replica: "any order", Acts: acts},
				}, sim.Style{})}
				how := pick(room.plan, unswept, swept)
				r := expect.Must(verdict.Bisect(t.Context(), expect.Must(room.capture(t.Context(), truth.View{}, how)), query(room.room, truth.View{})))
				if c := r.Culprit; fault == "" && r.Outcome != report.Agree || fault != "" && (c == nil || c.Kind != fault || *c.ID != tr.ids[e] || c.Healed != report.Unhealed) {
					t.Errorf("planted %q at %s, and got %s: %s", fault, tr.ids[e], how, answer(r))
				}
			}
		})
	}
}
