package process

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

func TestALateRejectionsRequestHasTheEventsOwnPayload(t *testing.T) {
	event := reducer.Event{ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte(`{"read":{"k":3},"rejected":{"n":9}}`), Build: history.LateRejectionMark}
	expect.Equal(t, "the request", string(appendEvent(nil, event)), `{"id":"u:1","read":{"k":3},"payload":{"n":9}`)
}
