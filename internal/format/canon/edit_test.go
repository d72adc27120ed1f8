package canon

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var edited = []string{
	`{"z":1,"b":{"y":[1, 2.50,"x"] ,"a":"\u0041b"},"a":[{"d":null,"c":[]},{}]}`,
	` [ 10 , {"h":1,"g":2,"f":3,"e":4,"d":5,"c":6,"b":{"b":1e2,"a":true},"\u0061":"é"} ] `,
	`{"a":{"b":1,"a":2},"b":"text","c":{"b":1,"a":2}}`,
	`12`,
}

// checkPair holds AppendPair to Append, with and without room to spare.
func checkPair(t *testing.T, before, after []byte) {
	for _, room := range []int{0, 4096} {
		dst := append(make([]byte, 0, room), "kept"...)
		first, firstErr := Append([]byte("kept"), before)
		want, secondErr := Append(first, after)
		valid := firstErr == nil && secondErr == nil
		if !valid {
			first, want = nil, []byte("kept")
		}
		got, middle, ok := AppendPair(dst, before, after)
		if ok != valid || middle != len(first) || !bytes.Equal(got, want) {
			t.Fatalf("%s and %s gave %s, %d, %v: want %s", before, after, got, middle, ok, want)
		}
	}
}

func TestAPairIsSpeltAsItsValuesAreAfterEverySmallEdit(t *testing.T) {
	for _, before := range edited {
		for from := range len(before) + 1 {
			for to := from; to <= min(from+12, len(before)); to++ {
				for _, text := range []string{"", " ", "0", "a", "e1", `"`, `\`, ",3", `,"a":1`, `,"q":1`, `{"b":1.0,"a":2}`, "null", "],["} {
					after := before[:from] + text + before[to:]
					checkPair(t, []byte(before), []byte(after))
					checkPair(t, []byte(after), []byte(before))
				}
			}
		}
	}
}

func TestAnEditCannotPassTheDepthLimit(t *testing.T) {
	nested := func(inside string) []byte {
		return []byte(strings.Repeat("[", MaxDepth-1) + inside + strings.Repeat("]", MaxDepth-1))
	}
	checkPair(t, nested("1"), nested("[1]"))
	checkPair(t, nested("1"), nested("[[1]]"))
}

func TestNestedObjectsOfEverySizeAreSorted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	src, want := "0", "0"
	for size := 1; size < 100; size++ {
		sorted, shuffled := []string{`"":` + want}, []string{`"":` + src}
		for i := 1; i < size; i++ {
			member := fmt.Sprintf(`"%02d":%d`, i, size)
			sorted, shuffled = append(sorted, member), slices.Insert(shuffled, random.IntN(i+1), member)
		}
		src, want = "{"+strings.Join(shuffled, ",")+"}", "{"+strings.Join(sorted, ",")+"}"
		if got, err := Append(nil, []byte(src)); string(got) != want {
			t.Fatalf("%s gave %s, %v", src, got, err)
		}
		checkPair(t, []byte(src), []byte(strings.Replace(src, `"":0`, `"":1.50`, 1)))
	}
}

func FuzzAppendPair(f *testing.F) {
	for _, before := range edited {
		f.Add([]byte(before), uint(5), uint(1), []byte("7"))
	}
	f.Fuzz(func(t *testing.T, before []byte, from, length uint, text []byte) {
		from %= uint(len(before)) + 1
		to := from + length%(uint(len(before))-from+1)
		checkPair(t, before, slices.Concat(before[:from], text, before[to:]))
	})
}
