package kv

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

func batchOf(ops ...string) string { return `{"op":"batch","ops":[` + strings.Join(ops, ",") + `]}` }

func TestABatchWritesEachValueOnce(t *testing.T) {
	large := strings.Repeat("x", 200_000)
	payload := batchOf(`{"key":"k","op":"set","ts":1,"value":"` + large + `"}` + strings.Repeat(`,{"key":"k","n":1,"op":"add"}`, 500))
	keys := []history.Change{{Key: "k"}}
	buffer := expect.Must(AppendApply(nil, reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte(payload)}, keys))
	if want := `{"count":500,"id":"a:1","ts":1,"value":"` + large + `"}`; string(keys[0].After) != want || len(buffer) != len(want) {
		t.Errorf("it wrote %d bytes for the value %.60s", len(buffer), keys[0].After)
	}
}

func TestABatchIsItsOperationsInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var ops []string
		for range 1 + random.IntN(8) {
			op := fmt.Sprintf(`{"key":"k%d","n":%d,"op":%q,"ts":%d,"value":%d}`,
				random.IntN(2), random.IntN(3), []string{"add", "set", "put", "del"}[random.IntN(4)], random.IntN(4), random.IntN(9))
			if random.IntN(4) == 0 {
				op = batchOf(op, op)
			}
			ops = append(ops, op)
		}
		after := func(payloads ...string) string {
			keys := []history.Change{{Key: "k0", After: []byte(`{"id":"b:1","other":1,"ts":2,"value":0}`)}, {Key: "k1"}}
			for _, payload := range payloads {
				expect.Check(Reducer{}.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte(payload)}, keys))
			}
			return fmt.Sprintf("%s %s", keys[0].After, keys[1].After)
		}
		if got, want := after(batchOf(ops...)), after(ops...); got != want {
			t.Fatalf("%s gives %s, want %s", ops, got, want)
		}
	}
}
