package verdict_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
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

func (copier) Apply(event reducer.Event, keys []history.Change) error {
	var op copyOp
	if err := json.Unmarshal(event.Payload, &op); err != nil {
		return err
	}
	find := func(key string) *history.Change {
		return &keys[slices.IndexFunc(keys, func(c history.Change) bool { return c.Key == key })]
	}
	if op.From != "" {
		find(op.To).After = find(op.From).Before
		return nil
	}
	n, _ := strconv.Atoi(string(find(op.To).Before))
	find(op.To).After = []byte(strconv.Itoa(n + op.N))
	return nil
}

// copyRoom applies ops on a in order, and on b in another. On b the op at wrong adds one too many.
func copyRoom(t *testing.T, ops []copyOp, orderB []int, wrong int) *memory.Source {
	src := &memory.Source{}
	for replica, order := range map[string][]int{"a": slices.Sorted(slices.Values(orderB)), "b": orderB} {
		state := map[string][]byte{}
		for _, i := range order {
			record, op := history.Record{ID: history.ID{Origin: "u" + strconv.Itoa(i), Seq: 1}}, ops[i]
			record.Payload, _ = json.Marshal(op)
			for _, key := range slices.DeleteFunc(slices.Sorted(slices.Values([]string{op.From, op.To})), func(key string) bool { return key == "" }) {
				record.Changes = append(record.Changes, history.Change{Key: key, Before: state[key], After: state[key]})
			}
			if replica == "b" && i == wrong {
				op.N++
			}
			applied, _ := json.Marshal(op)
			if err := (copier{}).Apply(reducer.Event{Payload: applied}, record.Changes); err != nil {
				t.Fatal(err)
			}
			state[op.To] = record.Change(op.To).After
			if err := src.Append(room, replica, record); err != nil {
				t.Fatal(err)
			}
		}
	}
	return src
}

func TestDamageThatPassesBetweenKeys(t *testing.T) {
	// The filler commutes with everything, and moves the windows' edges about.
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 5))
		var ops []copyOp
		story := func(op copyOp) int {
			for range dice.IntN(6) {
				ops = append(ops, copyOp{To: "filler" + strconv.Itoa(dice.IntN(3)), N: 1})
			}
			ops = append(ops, op)
			return len(ops) - 1
		}
		story(copyOp{To: "j", N: 5})
		add, copied := story(copyOp{To: "j", N: 1}), story(copyOp{From: "j", To: "k"})
		story(copyOp{From: "zero", To: "j"}) // j heals, and k keeps the damage
		story(copyOp{To: "k", N: 1})
		order, wrong, kind := make([]int, len(ops)), add, verdict.Misapplied
		for i := range order {
			order[i] = i
		}
		if seed%2 == 0 {
			order[add], order[copied], wrong, kind = copied, add, -1, verdict.Order
		}
		report, err := verdict.Bisect(t.Context(), copyRoom(t, ops, order, wrong), verdict.Query{Room: room, Reducer: copier{}, Window: 2 << dice.IntN(4)})
		if err != nil {
			t.Fatal(err)
		}
		if c := report.Culprit; c == nil || c.Kind != kind || c.ID.Origin != "u"+strconv.Itoa(add) || c.Healed {
			t.Errorf("seed %d: %s (%s), want a lasting %s of u%d", seed, gist(report), report.Detail, kind, add)
		}
	}
}
