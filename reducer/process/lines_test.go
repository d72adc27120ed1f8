package process

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

func TestWholeNumbersAreSentInFull(t *testing.T) {
	event := reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte(`["1e+21",-2.5e+22,1e+300,1.5e-7]`)}
	got := string(appendRequest(nil, event, []history.Change{{Key: "k", Before: []byte(`1e+21`)}}))
	if want := `{"id":"a:1","payload":["1e+21",-25000000000000000000000,1e+300,1.5e-7],"before":{"k":1000000000000000000000}}` + "\n"; got != want {
		t.Errorf("got %swant %s", got, want)
	}
}

func TestAWholeStateKeepsTheOrderOfItsFieldsBothWays(t *testing.T) {
	r := New(t.Context(), Options{Command: `sed -e 's/.*"before"/{"after"/'`})
	defer r.Close()
	const state = `{"z":"1e+2","a":{"y":%s,"b":2}}`
	keys, err := apply(r, "1", history.Change{Key: history.WholeKey, Before: fmt.Appendf(nil, state, "1e+21")}, history.Change{Key: "hash"})
	if want := fmt.Sprintf(state, "1000000000000000000000"); err != nil || string(keys[0].After) != want {
		t.Errorf("got %s, %v; want %s", keys[0].After, err, want)
	}
}
