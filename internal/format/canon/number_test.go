package canon

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"

	. "example.com/splitpoint/internal/base/expect"
)

var shortExponent = regexp.MustCompile(`^(-?[\d.]+)([eE][+-]?\d{1,3})?$`)

// meaning is the rule for numbers, done naively.
func meaning(literal string) *big.Rat {
	exact, _ := new(big.Rat).SetString(literal)
	digits := strings.Trim(strings.ReplaceAll(shortExponent.FindStringSubmatch(literal)[1], ".", ""), "-0")
	if double, _ := exact.Float64(); strings.ContainsAny(literal, ".eE") && len(digits) <= 17 && double != 0 && !math.IsInf(double, 0) {
		exact.SetString(strconv.FormatFloat(double, 'e', -1, 64))
	}
	return exact
}

func checkNumbers(t *testing.T, a, b string) {
	x, y := Must(Value([]byte(a))), Must(Value([]byte(b)))
	if again := Must(Value(x)); string(again) != string(x) {
		t.Fatalf("%s becomes %s, and then %s", a, x, again)
	}
	if exact, _ := new(big.Rat).SetString(string(x)); exact.Cmp(meaning(a)) != 0 {
		t.Fatalf("%s becomes %s", a, x)
	}
	if want := meaning(a).Cmp(meaning(b)); CompareNumbers(x, y) != want || (string(x) == string(y)) != (want == 0) {
		t.Fatalf("%s and %s become %s and %s, and compare as %d", a, b, x, y, CompareNumbers(x, y))
	}
}

func TestEveryNumberHasOneSpelling(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 30_000 {
		digits := fmt.Sprint(1+random.Uint64N(1e18), random.Uint64())
		digits = strings.ReplaceAll(digits, " ", "")[:1+random.IntN(24)] + strings.Repeat("0", random.IntN(3)*random.IntN(40))
		sign, exponent := "-"[:random.IntN(2)], []int{0, random.IntN(60) - 40, random.IntN(800) - 400}[random.IntN(3)]
		spell := func() string {
			point := 1 + random.IntN(len(digits))
			if exponent >= 0 && random.IntN(2) == 0 {
				return sign + digits + strings.Repeat("0", exponent)
			}
			return fmt.Sprintf("%s%s.%s0e%d", sign, digits[:point], digits[point:], exponent+len(digits)-point)
		}
		checkNumbers(t, spell(), spell())
	}
	Equal(t, "one, at length", string(Must(Value([]byte("0."+strings.Repeat("0", 200_000)+"1e200001")))), "1")
}

// The pairs are what the first release and this one make of the same text.
func TestRoundJoinsTheOldSpellingToTheNew(t *testing.T) {
	const before = `{"a":[18446744073709552000,1798761600123456768,0.1,0],"b":"18446744073709551557","c":9007199254740993}`
	const now = `{"a":[18446744073709551557,1798761600123456800,0.10000000000000000001,-1e-400],"b":"18446744073709551557","c":9007199254740993}`
	const want = `{"a":[18446744073709552000,1798761600123456800,0.1,0],"b":"18446744073709551557","c":9007199254740993}`
	Equal(t, "old", string(Round([]byte(before))), want)
	Equal(t, "new", string(Round([]byte(now))), want)
}

func FuzzNumbers(f *testing.F) {
	f.Add("1.7987616001234568e+18", "1798761600123456800")
	f.Add("-0.10000000000000000001", "1e-400")
	f.Fuzz(func(t *testing.T, a, b string) {
		if shortExponent.MatchString(a) && shortExponent.MatchString(b) && json.Valid([]byte(a)) && json.Valid([]byte(b)) {
			checkNumbers(t, a, b)
		}
	})
}

// FuzzSurrogates holds that any UTF-16 text keeps its units.
func FuzzSurrogates(f *testing.F) {
	f.Add([]byte("\xd8\x3c\x00!\xdf\x89\xd8\x3c\xdf\x89\x00\\\x00\n"))
	escape := regexp.MustCompile(`\\u....|\\.|(?s:.)`)
	f.Fuzz(func(t *testing.T, raw []byte) {
		var want, got []uint16
		var src strings.Builder
		for ; len(raw) > 1; raw = raw[2:] {
			want = append(want, uint16(raw[0])<<8|uint16(raw[1]))
			fmt.Fprintf(&src, `\u%02X%02x`, raw[0], raw[1])
		}
		out := Must(Value([]byte(`"` + src.String() + `"`)))
		for _, token := range escape.FindAllString(string(out[1:len(out)-1]), -1) {
			if strings.HasPrefix(token, `\u`) {
				got = append(got, uint16(Must(strconv.ParseUint(token[2:], 16, 16))))
			} else {
				got = append(got, utf16.Encode([]rune(Must(strconv.Unquote(`"`+token+`"`))))...)
			}
		}
		Equal(t, "units", got, want)
		Equal(t, "unescaped and escaped again", AppendText(nil, Text(out)), out)
	})
}
