package render

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

func printable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return r != '\n' && !unicode.IsPrint(r) })
}

var awkward = []string{
	"", "plain", "two words", "it's", `"`, `\`, "$(touch x)", "`x`", "!!", "*", "~", "#", "a=b", "=a", "{a,b}", "-x", "é/ü",
	"line\nbreak", "\x1b]0;title\a", "\u009b2J", "\x7f1", "\u202eevil", "\U000e0001", "\xff", "<script>alert(1)</script>",
}

func TestAShellSplitsACommandIntoItsArguments(t *testing.T) {
	line := Command(append([]string{"printf", `%s\0`}, awkward...)...)
	if !printable(line) || strings.Contains(line, "\n") {
		t.Errorf("%q is not one printable line", line)
	}
	bash, err := exec.LookPath("bash")
	if err != nil {
		t.Skip(err)
	}
	got, err := exec.Command(bash, "-c", line).Output()
	if want := strings.Join(awkward, "\x00") + "\x00"; err != nil || string(got) != want {
		t.Errorf("got %q, %v\nwant %q", got, err, want)
	}
}

func FuzzEscapes(f *testing.F) {
	for _, text := range awkward {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var line bytes.Buffer
		if err := JSON(&line, text); err != nil {
			t.Fatal(err)
		}
		for _, shown := range []string{Name(text), Line(text), Lines(text), Command(text), line.String()} {
			if !printable(shown) {
				t.Errorf("%q shows as %q", text, shown)
			}
		}
		var back string
		if err := json.Unmarshal(line.Bytes(), &back); err != nil || utf8.ValidString(text) && back != text {
			t.Errorf("%q comes back from JSON as %q, %v", text, back, err)
		}
	})
}

func TestContrast(t *testing.T) {
	long := strings.Repeat("x", 500)
	for _, c := range []struct{ x, y, want string }{
		{`{"count":15}`, `{"count":16}`, `{"count":[15]}`},
		{`{"count":1}`, `{"count":10}`, `{"count":[1]}`},
		{`"é"`, `"è"`, `"[é]"`},
		{``, `1`, `[(absent)]`},
		{`"` + long + `1"`, `"` + long + `2"`, `…xxxxxxxxxx[x1]" (503 bytes)`},
	} {
		got, _ := Contrast([]byte(c.x), []byte(c.y), 30)
		if marked := got.Lead + "[" + got.Differs + "]" + got.Trail; marked != c.want {
			t.Errorf("%.20s against %.20s: got %s, want %s", c.x, c.y, marked, c.want)
		}
	}
}

func FuzzContrast(f *testing.F) {
	f.Add([]byte(`"ééééééééa"`), []byte(`"éééééééèa"`), uint8(3))
	f.Fuzz(func(t *testing.T, x, y []byte, width uint8) {
		a, b := Contrast(x, y, 12+int(width))
		if !printable(a.String()) || !printable(b.String()) {
			t.Errorf("got %q and %q", a, b)
		}
		if printable(string(x)) && printable(string(y)) && orAbsent(x) != orAbsent(y) && a == b {
			t.Errorf("%q and %q both show as %q", x, y, a)
		}
	})
}
