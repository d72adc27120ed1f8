package report_test

import (
	"encoding/json"
	"testing"

	"github.com/fxamacker/cbor/v2"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestHealingKeepsItsThreeValuesAndReadsAsABoolean(t *testing.T) {
	codecs := map[string]struct {
		encode func(any) ([]byte, error)
		decode func([]byte, any) error
	}{"JSON": {json.Marshal, json.Unmarshal}, "CBOR": {cbor.Marshal, cbor.Unmarshal}}
	for name, codec := range codecs {
		for _, healing := range []report.Healing{report.Unhealed, report.Healed, report.HealingUnknown} {
			var three struct{ Healed report.Healing }
			var two struct{ Healed bool }
			data, err := codec.encode(struct{ Healed report.Healing }{healing})
			if err != nil || codec.decode(data, &three) != nil || codec.decode(data, &two) != nil {
				t.Fatalf("%s can't carry %v as %q", name, healing, data)
			}
			Equal(t, name, three.Healed, healing)
			Equal(t, name+" as a boolean", two.Healed, healing == report.Healed)
		}
	}
}
