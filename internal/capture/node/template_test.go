package node_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestARoomThatStartsFromAnothersSnapshotHasEventsOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		first int
		cut   map[string]uint64
	}{
		"the origin numbers from 1":          {first: 1},
		"it counts on":                       {first: 6},
		"it counts on, and the host says so": {6, map[string]uint64{"kim": 5}},
	} {
		for last, want := range map[int]string{7: "agree ", 99: "misapplied on b"} {
			withCluster(t, 3, func(r *rig) {
				rec, state := r.recorder("recorder"), counterAt(5, 5)
				state.Cut = map[string]uint64{"kim": 5}
				state.Provenance, state.Cut = Must(Must(rec.Log("template", "a")).Snapshot(state)), c.cut
				for replica, counts := range map[string][]int{"a": {5, 6, 7, 8}, "b": {5, 6, last}} {
					log := Must(rec.Log("r", replica))
					Check(log.Restore(state))
					for i, count := range counts[1:] {
						Check(log.Append(&recorder.Event{
							ID: history.ID{Origin: "kim", Seq: uint64(c.first + i)}, Payload: []byte(`{"op":"add","key":"k","n":1}`),
							Changes: []history.Change{{Key: "k", Before: counterAt(0, counts[i]).Values["k"], After: counterAt(0, count).Values["k"]}},
						}))
					}
				}
				Check(rec.Close(r.soon()))
				Equal(r.T, name, r.answer(r.reader), want)
			})
		}
	}
}
