package typing

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// Agent 1 works on the end of the first text while agent 0 lengthens its start. Both delete the "x".
const twoPeople = `{"txns":[
	{"agent":0,"parents":[],"patches":[[0,0,"café \"x\" tea"]]},
	{"agent":0,"parents":[0],"patches":[[6,1,""],[0,0,"one "]]},
	{"agent":1,"parents":[0],"patches":[[9,3,"milk"],[6,1,""]]},
	{"agent":1,"parents":[1,2],"patches":[[8,1,"\n"],[16,0,"!"]]}]}`

func TestConcurrentEditsLandWhereTheirAuthorsMeant(t *testing.T) {
	d, err := readDocument(strings.NewReader(twoPeople))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, p := range d.paragraphs {
		got = append(got, string(p.text))
	}
	if want := "one café\n|\"\" milk!"; strings.Join(got, "|") != want {
		t.Errorf("got the paragraphs %q, want %q", got, want)
	}
}

func TestBadTracesAreRefused(t *testing.T) {
	for txn, want := range map[string]string{
		`{"agent":0}`:                 "no keystrokes",
		`{"agent":8}`:                 "agents count",
		`{"parents":[0]}`:             "parent 0",
		`{"patches":[[1,0,"a"]]}`:     "outside the text",
		`{"patches":[[0,-1,"a"]]}`:    "negative",
		`{"patches":[["a","b","c"]]}`: "cannot unmarshal",
	} {
		if _, err := ReadTrace(strings.NewReader(`{"txns":[` + txn + `]}`)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", txn, err, want)
		}
	}
}

func FuzzTheReducerReproducesATypist(f *testing.F) {
	for seed := range uint64(10) {
		f.Add(twoPeople, seed)
	}
	f.Fuzz(func(t *testing.T, text string, seed uint64) {
		trace, err := ReadTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		typist, state := NewTypist("a", trace, rand.New(rand.NewPCG(seed, 0))), reducer.Map{}
		for range 3 * len(trace) {
			payload, recorded := typist.Next()
			before := state[recorded.Key]
			replayed := []history.Change{{Key: recorded.Key, Before: before, After: before}}
			if err := Reducer.Apply(reducer.Event{Payload: payload}, replayed); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(before, recorded.Before) || !bytes.Equal(replayed[0].After, recorded.After) {
				t.Fatalf("%s: recorded %s, replayed %s", payload, recorded, replayed)
			}
			state[recorded.Key] = recorded.After
		}
	})
}
