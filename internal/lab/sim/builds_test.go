package sim

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

// The second build's reducer goes by the event's id, so its replica must too, or the reducer wouldn't be the replica's.
func TestTheSecondBuildRepeatsItsBugUnderAnotherPayload(t *testing.T) {
	ignored := Act{ID: history.ID{Origin: "x", Seq: 1}, Payload: []byte(`{"key":"k","n":1,"op":"add"}`), Slip: Ignored}
	annotated := Act{ID: ignored.ID, Payload: []byte(`{"a":1,"key":"k","n":1,"op":"add"}`), Slip: Corrupt, Other: ignored.Payload}
	room := Enact(Story{{Replica: "a", Acts: []Act{{Kind: Save}, ignored, {Kind: Load}, annotated}}}, Style{TwoBuilds: true})
	again := room.At(history.Place{Replica: "a", Pos: 3})
	expect.Equal(t, "its payload", string(again.Record.Payload), string(annotated.Payload))
	expect.Equal(t, "it changed the state", again.Record.Changed(), false)
	expect.Equal(t, "its fault", again.Fault, Misapplied)
}
