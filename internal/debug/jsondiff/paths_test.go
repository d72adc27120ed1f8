package jsondiff

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAChangeHasItsPathAndAShapeWithNoIndexOrID(t *testing.T) {
	for _, c := range []struct{ key, x, y, want string }{
		{"k", `{"a":1}`, `{"a":1}`, `[]`},
		{"k", ``, `{"a":1}`, `[{k k}]`},
		{"k", `{}`, `{"a":null}`, `[{k.a k.a}]`},
		{"k", `["\ud83d"]`, `["\ude00"]`, `[{k[0] k[]}]`},
		{"k", `{`, `1`, `[{k k}]`},
		{"list:7", `{"cards":[{"n":2},{"n":1}]}`, `{"cards":[{"n":1},{"n":2}]}`, `[{list:7.cards (reordered) list:*.cards (reordered)}]`},
		{"k", `[1,1,2]`, `[1,2,2]`, `[{k[1] k[]}]`},
		{"k", `[1]`, `[1,null]`, `[{k[1] k[]}]`},
		{"kim@example.com", `{"u7":{"seen":1}}`, `{"u7":{"seen":2}}`, `[{kim@example.com.u7.seen *.*.seen}]`},
	} {
		Equal(t, c.x+" against "+c.y, fmt.Sprint(Changes(c.key, []byte(c.x), []byte(c.y))), c.want)
	}
}

func TestAChangeCostsNoMoreForLyingDeep(t *testing.T) {
	allocations := func(depth int) float64 {
		nest := func(last string) []byte {
			return []byte(strings.Repeat("[", depth) + strings.Repeat("1,", 20_000) + last + strings.Repeat("]", depth))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Equal(t, "the paths", ChangedPaths("k", nest("2"), nest("3")), []string{"k" + strings.Repeat("[0]", depth-1) + "[20000]"})
		runtime.ReadMemStats(&after)
		return float64(after.TotalAlloc - before.TotalAlloc)
	}
	if ratio := allocations(300) / allocations(1); ratio > 2 {
		t.Errorf("300 levels take %.0f times the bytes of one", ratio)
	}
}
