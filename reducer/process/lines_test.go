package process

import (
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
