package objects_test

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/reducer"
)

// applyByParsing is the naive twin of Edit.Apply.
func applyByParsing(edit objects.Edit, value []byte) []byte {
	var object map[string]any
	Check(json.Unmarshal(value, &object))
	switch edit.Op {
	case objects.Add:
		object["count"] = object["count"].(float64) + float64(edit.N)
	case objects.Write:
		object[edit.Field] = max(object[edit.Field].(string), edit.Text)
	case objects.Claim:
		object["owner"] = edit.Text
	}
	return Must(canon.Append(nil, Must(json.Marshal(object))))
}

func replay(payload []byte, key string, value []byte, build string) ([]byte, error) {
	changes := []history.Change{{Key: key, Before: value, After: value}}
	err := objects.Reducer.Apply(reducer.Event{Payload: payload, Build: build}, changes)
	return changes[0].After, err
}

func TestAnEditChangesOneFieldAndKeepsTheValueCanonicalAndInSize(t *testing.T) {
	const keys = 300
	g := objects.NewGenerator(rand.New(rand.NewPCG(1, 1)), keys)
	smallest, largest := objects.LargestValue, 0
	for key := range keys {
		value := g.Value(key)
		for _, edit := range []objects.Edit{g.Add(key), g.Write(key), g.Claim(key), g.Write(key)} {
			after := Must(edit.Apply(value, objects.Stable))
			Equal(t, "the replica's value", string(after), string(applyByParsing(edit, value)))
			Equal(t, "the reducer's", string(Must(replay(objects.Payload(edit), edit.Key, value, objects.Stable))), string(after))
			value, smallest, largest = after, min(smallest, len(after)), max(largest, len(after))
		}
	}
	Equal(t, "the smallest value, in hundreds of bytes", smallest/100, objects.SmallestValue/100)
	Equal(t, "the largest, in thousands rounded up", (largest+999)/1000, objects.LargestValue/1000)
}

func TestOnlyClaimsDependOnTheirOrder(t *testing.T) {
	g := objects.NewGenerator(rand.New(rand.NewPCG(2, 2)), 1)
	value := g.Value(0)
	commute := func(x, y objects.Edit) bool {
		xy := Must(y.Apply(Must(x.Apply(value, objects.Stable)), objects.Stable))
		yx := Must(x.Apply(Must(y.Apply(value, objects.Stable)), objects.Stable))
		return string(xy) == string(yx)
	}
	for range 2000 {
		Equal(t, "ordinary edits commute", commute(g.Edits()[0], g.Edits()[0]), true)
	}
	Equal(t, "claims commute", commute(g.Claim(0), g.Claim(0)), false)
}

func TestTheCanaryCountsTwice(t *testing.T) {
	payload := objects.Payload(objects.Edit{Op: objects.Add, Key: "k", N: 3})
	after := Must(replay(payload, "k", []byte(`{"count":1,"owner":"x"}`), objects.Canary))
	Equal(t, "the value", string(after), `{"count":7,"owner":"x"}`)
}

// A sweeper may meet another product's rooms, and any error but a rejection would end its visit.
func FuzzTheReducerRejectsWhatItCannotApply(f *testing.F) {
	f.Add(`{"edits":[{"op":"add","key":"k","n":1}]}`, `{"count":"x","owner":"y"}`)
	f.Add(`{"edits":[{"op":"write","key":"k","field":"f00","text":"b"}]}`, `{"f00":"a`)
	f.Add(`{"edits":[{"op":"claim","key":"other"},{"op":"new"}]}`, `null`)
	f.Add(`[1]`, ``)
	f.Fuzz(func(t *testing.T, payload, value string) {
		if _, err := replay([]byte(payload), "k", []byte(value), objects.Stable); err != nil && !errors.Is(err, reducer.ErrRejected) {
			t.Fatal(err)
		}
	})
}
