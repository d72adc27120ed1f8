package reducer_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

func TestAReplicaReadsNullAsItsReplayDoes(t *testing.T) {
	measure := func(_ reducer.Event, state reducer.State) error {
		stored := len(state.Get("k"))
		state.Set("k", []byte("null\n"))
		state.Set("k", fmt.Append(nil, stored+len(state.Get("k"))))
		return nil
	}
	changes, err := reducer.Track(reducer.Map{"k": []byte("null")}, reducer.Event{}, measure)
	replayed := []history.Change{{Key: "k"}} // null is recorded as absent
	if failed := reducer.Func("measure", measure).Apply(reducer.Event{}, replayed); err != nil || failed != nil || string(changes[0].After) != string(replayed[0].After) {
		t.Errorf("the replica got %s, %v, and the replay %s, %v", changes[0].After, err, replayed[0].After, failed)
	}
}
