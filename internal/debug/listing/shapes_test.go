package listing

import (
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestShapes(t *testing.T) {
	for payload, want := range map[string]string{
		`{"op":"add","key":"likes","n":1}`:                     "{key,n,op:add}",
		`{"op":"set","type":"x","value":{"type":"rect"}}`:      "{op:set,type,value}",
		`{"action":{"type":"cards/move","to":3},"user":"kim"}`: "{action:{to,type:cards/move},user}",
		`[{"op":"replace","path":"/a/1"},{"op":"add"}]`:        "[{op:replace,path}]",
		`{"card-17":1,"type":"user-4111"}`:                     "{type,...}",
		`"AQLV"`:                                               "string",
		`[1,2]`:                                                "array",
	} {
		expect.Equal(t, payload, shapeOf([]byte(payload)), want)
	}
}

func TestALateRejectionsShapeHasNothingOfTheStateThatItRead(t *testing.T) {
	late := []byte(`{"read":{"alice":{"method":"secret"}},"rejected":{"n":1,"op":"charge"}}`)
	expect.Equal(t, "the shape", payloadShapes(report.Evidence{WithPayload: late}), "{n,op:charge}")
}
