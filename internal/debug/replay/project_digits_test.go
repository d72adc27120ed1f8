package replay

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOnlyAFieldsOwnRoundingExplainsItsDifference(t *testing.T) {
	values := [2][]byte{[]byte(`{"at":1799613659123.456,"x":10.5015}`), []byte(`{"at":1799613659123.456,"x":10.5}`)}
	for field, want := range map[string]bool{`"at":`: false, `"x":`: true} {
		Equal(t, field, MayDifferByRounding(values, nil, &Projected{rounded: largest{field: 1799613659123.456}}), want)
	}
}
