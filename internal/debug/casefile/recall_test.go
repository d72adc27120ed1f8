package casefile

import (
	"bytes"
	"encoding/json"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer/kv"
)

func TestARecalledCaseDoesNotQuoteItsReducer(t *testing.T) {
	c := caseOf(t, lastWins, "12", "21")
	c.Report.Reducer = "cmd KEY=hunter2 ./reducer"
	report, recheck, err := c.Recall(t.Context(), kv.Reducer{})
	Check(err)
	Equal(t, "the secret shows", bytes.Contains(Must(json.Marshal([]any{report, *recheck})), []byte("hunter2")), false)
}
