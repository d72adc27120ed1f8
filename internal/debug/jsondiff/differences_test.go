package jsondiff

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestDifferencesLineListsUp(t *testing.T) {
	for _, c := range []struct{ x, y, want string }{
		{`1`, `2`, ``},
		{``, `{"a":1}`, ``},
		{`{"a":{"b":1},"c":2}`, `{"a":{"b":3},"d":null}`, `k.a.b 1>3, k.c 2>, k.d >null`},
		{`[4,4,4,4,4,4]`, `[4,5,4,4,5,4]`, `k[1] 4>5, k[4] 4>5`},
		{`[1,2,3,4]`, `[0,1,2,3,4]`, `k[0] >0`},
		{`[1,2,3,4]`, `[1,3,4]`, `k[1] 2>`},
		{`[1,2,3,4,5]`, `[1,3,4,5,2]`, `k[4] 2>2 from 1`},
		{`[1,2,{"n":1},3,4]`, `[0,1,2,{"n":2},3,4]`, `k[0] >0, k[3].n 1>2`},
		{`[1,2,3,4]`, `[5,6,7,8]`, `k[0] 1>5, k[1] 2>6, k[2] 3>7, more`},
	} {
		found, more := Differences("k", []byte(c.x), []byte(c.y), 3)
		var got []string
		for _, d := range found {
			text := fmt.Sprintf("%s %s>%s", d.Path, []byte(d.Expected), []byte(d.Actual))
			if d.MovedFrom != nil {
				text += fmt.Sprint(" from ", *d.MovedFrom)
			}
			got = append(got, text)
		}
		if more {
			got = append(got, "more")
		}
		Equal(t, c.x+" against "+c.y, strings.Join(got, ", "), c.want)
	}
}

func TestWhatNoEditNamesIsTheSameInBothLists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (items [][]byte) {
		for range random.IntN(12) {
			items = append(items, []byte{byte(random.IntN(6))})
		}
		return items
	}
	for range 5000 {
		x, y := draw(), draw()
		xLeft, yLeft := slices.Clone(x), slices.Clone(y)
		for _, e := range editsOf(x, y) {
			if e.from != nowhere {
				xLeft[e.from] = nil
			}
			if e.to != nowhere {
				yLeft[e.to] = nil
			}
		}
		if !bytes.Equal(slices.Concat(xLeft...), slices.Concat(yLeft...)) {
			t.Fatalf("%v against %v gives %v", x, y, editsOf(x, y))
		}
	}
}
