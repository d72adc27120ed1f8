package lines

import (
	"errors"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

func TestLimitsHoldAtTheirEdges(t *testing.T) {
	with := func(payload string) string {
		return `{"room":"r","replica":"a","pos":1,"id":"a:1","parents":[],"payload":` + payload + `,"before":{},"after":{}}`
	}
	sized := func(n int) string { return with(`"` + strings.Repeat("x", n-len(with(`""`))) + `"`) }
	members := func(n int) string {
		return `{"room":"r","replica":"a","members":["a"` + strings.Repeat(`,"a"`, n-1) + `]}`
	}
	longest := Must(NewReader(strings.NewReader(sized(MaxBytes))).Next())
	for name, c := range map[string]struct {
		line  string
		taken bool
	}{
		"the longest line":       {sized(MaxBytes) + "\r\n", true},
		"that, as cat prints it": {string(Append(nil, "r", "a", &longest.Record, new(history.StateHash))), true},
		"a byte more":            {sized(MaxBytes+1) + "\n", false},
		"the highest exponent":   {with("1e1000000000000000000"), true},
		"one more":               {with("1e1000000000000000001"), false},
		"the most members":       {members(10_000), true},
		"a member more":          {members(10_001), false},
	} {
		if _, err := NewReader(strings.NewReader(c.line)).Next(); (err == nil) != c.taken || err != nil && !errors.As(err, new(*Error)) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
