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
		if isPrinted(exact, double, len(digits)) {
			exact.SetString(strconv.FormatFloat(double, 'e', -1, 64))
		}
	}
	return exact
}

func isPrinted(exact *big.Rat, double float64, digits int) bool {
	_, power, _ := strings.Cut(new(big.Float).SetPrec(2000).SetRat(exact).Text('e', 20), "e")
	exponent := Must(strconv.Atoi(power))
	unit, _ := new(big.Rat).SetString(fmt.Sprintf("1e%d", exponent+1-digits))
	above := new(big.Rat).Sub(new(big.Rat).Abs(exact), new(big.Rat).SetFloat64(math.Abs(double)))
	off, _ := above.Quo(above, unit).Float64()
	return math.Abs(off) < 0.525 || exponent == 25 && digits == 17 && off < 0 && off > -1.005
}

func TestOnlyWhatAPrinterGivesIsRounded(t *testing.T) {
	for _, c := range []struct{ who, literal, now, before string }{
		{"printf", "0.10000000000000001", "0.1", "0.1"},
		{"nlohmann/json", "767.1950847856521", "767.195084785652", "767.195084785652"},
		{"nlohmann/json, near a tie", "-8.501562413907296e-40", "-8.501562413907295e-40", "-8.501562413907295e-40"},
		{"one that rounds a tie up", "562949953421312.3", "562949953421312.2", "562949953421312.2"},
		{"Java 17", "3.1967831042894096E25", "3.1967831042894097e+25", "3.1967831042894097e+25"},
		{"Java 17, a subnormal", "4.9E-324", "5e-324", "5e-324"},
		{"none", "12345678901234.567", "12345678901234.567", "12345678901234.566"},
		{"none, a whole number", "9007199254740993.0", "9007199254740993", "9007199254740992"},
		{"none, below a power of ten", "0.99999999999999999", "0.99999999999999999", "1"},
	} {
		Equal(t, c.who, string(Must(Value([]byte(c.literal)))), c.now)
		Equal(t, c.who+", under Short", string(Must(Short.Append(nil, []byte(c.literal)))), c.before)
		Equal(t, c.who+", the two together", Short.MayRoundTo([]byte(c.now), []byte(c.before)), true)
	}
	Equal(t, "two ids are alike", Short.Alike([]byte("9007199254740993"), []byte("9007199254740992")), false)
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
