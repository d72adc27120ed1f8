package canon

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

var spellings = map[string]string{
	` { "b" : [ 1 , {"z":1,"y":2} ] , "a" : null } `:                                    `{"a":null,"b":[1,{"y":2,"z":1}]}`,
	`[1.0,1e3,-0,-0.0,0.10,1E-7,1e21,1e18]`:                                             `[1,1000,0,0,0.1,1e-7,1e+21,1000000000000000000]`,
	`[9223372036854775807,-9223372036854775808]`:                                        `[9223372036854775807,-9223372036854775808]`,
	`[9007199254740993,9007199254740993.0]`:                                             `[9007199254740993,9007199254740993]`,
	`[9223372036854775808,-18446744073709551557]`:                                       `[9223372036854775808,-18446744073709551557]`,
	`[0.10000000000000001,0.100000000000000010000,0.10000000000000000001]`:              `[0.1,0.1,0.10000000000000000001]`,
	`[1.7987616001234568e+18,1798761600123456800,1798761600123456768]`:                  `[1798761600123456800,1798761600123456800,1798761600123456768]`,
	`[100000000000000000000000,1e23,100000000000000010000000,100000000000000020000000]`: `[1e+23,1e+23,1.0000000000000001e+23,100000000000000020000000]`,
	`[1.23456789012345678901e25,123456789012345678e100,-0.000000123456789012345678]`:    `[12345678901234567890100000,1.23456789012345678e+117,-1.23456789012345678e-7]`,
	`[10e998,1e-999,3e-324,0e99999999999999999999]`:                                     `[1e+999,1e-999,3e-324,0]`,
	`"\uD83C!\udf89\ud83c\ud83c\udf89\\ud800\u00e9"`:                                    `"\ud83c!\udf89\ud83c🎉\\ud800é"`,
	`{"\ufffd":1,"\udc00":2,"\ud800":3,"z":4}`:                                          `{"z":4,"\ud800":3,"\udc00":2,"�":1}`,
	`"\u0041\/\u00e9\ud83d\ude00\u000a\u001F<"`:                                         `"A/é😀\n\u001f<"`,
	`{"a b":1,"a":2,"a\n":3,"a\"":4,"":5,"é":6}`:                                        `{"":5,"a":2,"a\n":3,"a b":1,"a\"":4,"é":6}`,
	`[[],{},true,false]`: `[[],{},true,false]`,
}

func TestSpellings(t *testing.T) {
	for src, want := range spellings {
		if got, err := Append([]byte("x"), []byte(src)); err != nil || string(got) != "x"+want {
			t.Errorf("%s: got %s, %v; want x%s", src, got, err, want)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for src, want := range map[string]string{
		``:                        "ends early",
		`{"a":1,"\u0061":2}`:      `"a" occurs twice`,
		"\"\xff\"":                "invalid UTF-8",
		`"\ud800\x"`:              "bad escape",
		"\"\xed\xa0\x80\"":        "invalid UTF-8",
		`{"\ud800":1,"\uD800":2}`: "occurs twice",
		`"abc\`:                   "ends inside the string",
		`[1,]`:                    "want a value",
		`{a:1}`:                   "double quotes",
		`01`:                      "text after",
		"1\x00":                   "text after",
		`1.`:                      "want a digit",
		`1e9999999999999999999`:   "exponent past",
		`NaN`:                     "want a value",

		strings.Repeat("[", MaxDepth+1): "nested",
	} {
		if _, err := Append(nil, []byte(src)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", src, err, want)
		}
	}
}

func TestReadingDoesNotAllocate(t *testing.T) {
	src, buffer := []byte(`{"a":{"x":["}",2]},"b":"c,d","n":-7}`), make([]byte, 0, 100)
	allocations := testing.AllocsPerRun(100, func() {
		value, _ := Append(buffer, src)
		if n, _ := Int(Member(value, "n")); n != -7 || string(Text(Member(value, "b"))) != "c,d" {
			t.Fatalf("misread %s", value)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

// FuzzAppend holds the parser to the standard decoders: it accepts what they
// accept, keeps the meaning, and its output is a fixed point that reads back.
func FuzzAppend(f *testing.F) {
	for src := range spellings {
		f.Add([]byte(src))
	}
	f.Fuzz(func(t *testing.T, src []byte) {
		if len(src) > 2*MaxDepth {
			t.Skip("may pass the depth limit")
		}
		rebuild(src) // must not panic, whatever src is
		valid := utf8.Valid(src) && jsontext.Value(src).IsValid(jsontext.AllowInvalidUTF8(true))
		out, err := Value(src)
		// The standard decoders take all lone surrogates for one character, and any exponent.
		if hasHalf := bytes.Contains(bytes.ToLower(src), []byte(`\ud`)); valid && err != nil && !strings.Contains(err.Error(), "exponent") ||
			!valid && err == nil && (!hasHalf || !json.Valid(src)) {
			t.Fatalf("valid is %v, but the error is %v", valid, err)
		}
		if err != nil {
			return
		}
		var want, got any
		if valid && json.Unmarshal(src, &want) == nil && (json.Unmarshal(out, &got) != nil || !reflect.DeepEqual(got, want)) {
			t.Fatalf("%s changed its meaning", out)
		}
		if again, _ := Value(out); !bytes.Equal(again, out) || !bytes.Equal(rebuild(out), out) {
			t.Fatalf("%s became %s, and reads back as %s", out, again, rebuild(out))
		}
	})
}

// rebuild takes a value apart and puts it together again.
func rebuild(value []byte) []byte {
	var parts [][]byte
	switch {
	case IsObject(value):
		for name, member := range Members(value) {
			parts = append(parts, slices.Concat(AppendText(nil, name), []byte(":"), rebuild(member)))
		}
	case IsArray(value):
		for element := range Elements(value) {
			parts = append(parts, rebuild(element))
		}
	default:
		return value
	}
	return slices.Concat(value[:1], bytes.Join(parts, []byte(",")), value[len(value)-1:])
}

func BenchmarkLine(b *testing.B) {
	line := []byte(`{"room":"r1","replica":"b","pos":7,"id":"a:4","parents":["a:3","b:2"],"payload":{"op":"add","key":"likes","n":1},"before":{"likes":{"count":5}},"after":{"likes":{"count":6}}}`)
	var out []byte
	b.Run("canon", func(b *testing.B) {
		for b.Loop() {
			out, _ = Append(out[:0], line)
		}
	})
	b.Run("jsontext", func(b *testing.B) {
		for b.Loop() {
			out, _ = jsontext.AppendFormat(out[:0], line, jsontext.ReorderRawObjects(true), jsontext.CanonicalizeRawFloats(true))
		}
	})
}

func TestPlainEndStopsAtEachKindOfByteInEachPlace(t *testing.T) {
	for c := range 256 {
		for at := range 20 {
			text, want := bytes.Repeat([]byte("!"), 20), at
			if text[at] = byte(c); plain[c] {
				want = len(text)
			}
			if got := plainEnd(text, 0); got != want {
				t.Fatalf("%q: got %d, want %d", text, got, want)
			}
		}
	}
}
