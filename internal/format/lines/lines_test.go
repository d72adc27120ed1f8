package lines

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"example.com/splitpoint/history"
)

const (
	start = `{"room":"r/1","replica":"b","pos":7,`
	event = start + `"id":"a:4","parents":["a:3","b:2"],"payload":{"key":"likes","n":1,"op":"add"},"before":{"likes":{"count":5},"x":null},"after":{"likes":{"count":6},"x":null}}`
)

// canonical holds one line of each form, as Append writes it.
var canonical = []string{
	event,
	start + `"id":"a:b:\"é:1","parents":[],"payload":null,"before":{},"after":{},"time":"2026-01-02T03:04:05.000000006Z","reducer":"v2","own_hash":"h"}`,
	start + `"id":"a:1","parents":[],"payload":"AAE=","whole":{"before":"h1","after":"h2","state":{"text":""}}}`,
	start + `"restore":{"cut":{"a":10,"b":2},"state":{"k":1}}}`,
	start + `"restore":{"cut":{"a":10},"except":[["a:1","a:1"],["a:4","a:6"]],"hash":"000102030405060708090a0b0c0d0e0f"}}`,
	start + `"check":{"state":{}},"own_hash":"h"}`,
	start + `"restore":{"cut":{"a":4},"state":{},"from":{"replica":"c","pos":8}}}`,
	start + `"restore":{"cut":{"a":4},"whole":{"hash":"9f86","state":"AQLV"}}}`,
	start + `"restore":{"cut":{},"whole":{}}}`,
	start + `"check":{"cut":{},"whole":{"hash":"9f86"}}}`,
	start + `"check":{"cut":{"a":10},"except":[["a:4","a:6"]],"state":{"k":1}}}`,
	`{"room":"r","replica":"a","members":["a","b"]}`,
}

func format(line *Line, state *history.StateHash) string {
	if line.Members != nil {
		return string(AppendMembers(nil, line.Room, line.Replica, line.Members))
	}
	return string(Append(nil, line.Room, line.Replica, &line.Record, state))
}

func readAll(in io.Reader) (text string, err error) {
	for reader := NewReader(in); ; {
		line, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return text, nil
		} else if err != nil {
			return text, err
		}
		text += format(line, nil)
	}
}

func TestOrdinaryFileHabits(t *testing.T) {
	want := strings.Join(canonical, "\n") + "\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(want)
	for name, text := range map[string]string{
		"plain": want, "UTF-16": utf16,
		"CRLF":            strings.ReplaceAll(want, "\n", "\r\n"),
		"marks":           "\ufeff" + strings.ReplaceAll(want, "\n", "\n\ufeff"),
		"blank lines":     "\n" + strings.ReplaceAll(want, "\n", "\n \t\r\n\n"),
		"no last newline": strings.TrimSpace(want),
	} {
		if got, err := readAll(iotest.OneByteReader(strings.NewReader(text))); err != nil || got != want {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
}

func TestSpellingNeverMatters(t *testing.T) {
	for text, want := range map[string]string{
		`{"after": {"x":null,"likes":{"count":6.0}}, "before":{"likes":{"count":5e0},"\u0078":null}, "payload":{"op":"add","key":"likes","n":1},` +
			`"parents":["b:2","a:3","b:2"],"id":"a:4","pos":7.0,"replica":"b","room":"r\/1","reducer":"kv","time":null,"end":true,"hash":"ignored"}`: strings.Replace(event, `"count":5`, `"count":5.0`, 1), // which a replay may need
		start + `"check":{"state":{"gone":null}},"time":"2016-12-31 23:59:60+01:00"}`: start + `"check":{"state":{}},"time":"2016-12-31T22:59:59Z"}`,
		start + `"check":{"state":{}},"time":"2026-03-01T02:54:05.5+0100"}`:           start + `"check":{"state":{}},"time":"2026-03-01T01:54:05.5Z"}`,
		start + `"restore":{"cut":{"a":0},"state":{}},"time":"9999-01-01t00:00:00z"}`: start + `"restore":{"cut":{},"state":{}},"time":"2262-04-11T23:47:16.854775807Z"}`,
	} {
		if got, err := readAll(strings.NewReader(text)); err != nil || got != want+"\n" {
			t.Errorf("got %s, %v; want %s", got, err, want)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{event, `[1]`, "want an object"},
		{`null}}`, `null}`, "ends early"},
		{`"room":"r/1",`, ``, `"room" is missing`},
		{`"b","pos"`, `"","pos"`, `"replica" has ""`},
		{`"pos":7`, `"pos":0`, `"pos" has 0`},
		{`"pos":7`, `"pos":"7"`, `"pos" has "7"`},
		{`"pos":7`, `"pos":7,"pos":8`, `"pos" occurs twice`},
		{`"a:4"`, `"a4"`, `"id" has "a4"`},
		{`"b:2"`, `"b:0"`, `"parents" has "b:0"`},
		{`["a:3","b:2"]`, `"a:3"`, `"parents" has "a:3"`},
		{`"payload"`, `"paylod"`, `"payload" is missing`},
		{`"before"`, `"befor"`, `"before" is missing`},
		{`5},"x":null`, `5}`, `"before" lacks the key "x"`},
		{`6},"x":null`, `6}`, `"after" lacks the key "x"`},
		{`"id"`, `"time":"noon","id"`, `"time" has "noon"`},
		{`"id"`, `"check":{},"id"`, "only one of"},
		{`"id"`, `"whole":{},"id"`, "takes the place of"},
		{`"id":"a:4"`, `"check":{}`, `either "state" or "hash"`},
		{`"id":"a:4"`, `"restore":{"state":{}}`, `"restore.cut" is missing`},
		{`"id":"a:4"`, `"restore":{"cut":{},"state":{},"from":"b:8"}`, `"restore.from.replica" is missing`},
		{`"id":"a:4"`, `"restore":{"cut":{},"state":{},"from":{"replica":"b","pos":0}}`, `"restore.from.pos" has 0`},
		{`"id":"a:4"`, `"restore":{"cut":{},"whole":{"hash":1}}`, `"restore.whole" has`},
		{`"id":"a:4"`, `"check":{"cut":[],"state":{}}`, `"check.cut" has []`},
		{`"id":"a:4"`, `"end":true`, `"end" has true`},
		{event, `{"room":"r","end":true}`, `"replica" is missing`},
		{event, `{"room":null,"replica":null,"end":true}`, `"room" has null`},
		{`"id":"a:4"`, `"members":[]`, `"members" has []`},
		{`"add"`, `"` + strings.Repeat("x", MaxBytes) + `"`, "limit of 32 MiB"},
	} {
		text, err := readAll(strings.NewReader(event + "\n\n" + strings.Replace(event, c[0], c[1], 1) + "\n" + event))
		if text != event+"\n" || err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %s on line 3", err, c[2])
		}
	}
}

func TestABadLineNamesItsLogOnlyIfThatIsSure(t *testing.T) {
	const names = `"pos":7,"replica":"b","room":"r/1"}`
	long := `{"payload":["` + strings.Repeat(`\"},`, MaxBytes/2) + `"],`
	for text, want := range map[string]string{
		`{"payload":{"x":NaN,"room":"x","replica":"y"}, ` + names: "r/1 b 7",
		"{\"payload\":\"\xff\"," + names:                          "r/1 b 7",
		long + names:                                              "r/1 b 7",
		start + `"id":"a`:                                         "r/1 b 7",
		`{"room":"r/1","replica":"b","pos":7`:                     "r/1 b 0", // it may have been 70
		`{"room":"r/1","replica":"b`:                              "  0",
		`{"room":"x",` + names:                                    "  0",
		start + `"payload":{"n":` + event:                         "  0",
		start + `"x":` + long + event:                             "  0",
		event + event:                                             "  0",
		"panic: oh":                                               "  0",
	} {
		reader := NewReader(strings.NewReader(text + "\n" + event))
		_, err := reader.Next()
		if bad, ok := errors.AsType[*Error](err); !ok || fmt.Sprint(bad.Room, " ", bad.Replica, " ", bad.Pos) != want {
			t.Errorf("%.80s: got %#v, want %q", text, err, want)
		}
		if line, err := reader.Next(); err != nil || format(line, nil) != event+"\n" || reader.Number() != 2 {
			t.Errorf("%.80s: the next line is lost: %v", text, err)
		}
	}
}

// FuzzReader checks that no bad line costs the next, and that salvage reads a good line as the parser does.
func FuzzReader(f *testing.F) {
	for _, line := range canonical {
		f.Add(line)
		f.Add(line[:len(line)/2])
	}
	f.Fuzz(func(t *testing.T, text string) {
		last := ""
		for reader := NewReader(strings.NewReader(" " + text + "\n" + event)); ; {
			line, err := reader.Next()
			if errors.Is(err, io.EOF) {
				break
			} else if last = ""; err == nil && !line.End {
				last = format(line, nil)
			}
		}
		if last != event+"\n" {
			t.Fatalf("the last line is %q", last)
		}
		if line, err := new(Parser).Parse([]byte(text)); err == nil && line.Record.Pos != 0 && len(text) < maxMemberBytes {
			var s salvage
			s.scan([]byte(text))
			if room, replica, pos := s.place(); !s.balanced() || room != line.Room || replica != line.Replica || pos != line.Record.Pos {
				t.Fatalf("salvaged %q, %q, %d", room, replica, pos)
			}
		}
	})
}

// FuzzParse checks that what `cat` prints for any line records the same content.
func FuzzParse(f *testing.F) {
	for _, line := range canonical {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		line, err := new(Parser).Parse(text)
		if err != nil || line.Members != nil || line.End {
			return
		}
		line.Record.Pos = max(line.Record.Pos, 1) // a line with none has been given one by the time it is printed
		content, printed := line.Record.AppendContent(nil), format(line, new(history.StateHash))
		again, err := new(Parser).Parse([]byte(printed))
		if err != nil || !slices.Equal(again.Record.AppendContent(nil), content) || new(history.Record).ReadContent(content) != nil {
			t.Fatalf("%s doesn't read back: %v", printed, err)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	text := []byte(`{"room":"r1","replica":"b","pos":7,"id":"a:4","parents":["a:3","b:2"],"payload":{"op":"add","key":"likes","n":1},"before":{"likes":{"count":5}},"after":{"likes":{"count":6}}}`)
	var parser Parser
	b.ReportAllocs()
	for b.Loop() {
		if _, err := parser.Parse(text); err != nil {
			b.Fatal(err)
		}
	}
}
