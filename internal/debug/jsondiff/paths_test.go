package jsondiff

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAChangeHasItsPathAndAShapeWithNoIndexOrID(t *testing.T) {
	for _, c := range []struct{ key, x, y, want string }{
		{"k", `{"a":1}`, `{"a":1}`, `[]`},
		{"k", ``, `{"a":1}`, `[{k k}]`},
		{"k", `{}`, `{"a":null}`, `[{k.a k.a}]`},
		{"k", `{`, `1`, `[{k k}]`},
		{"list:7", `{"cards":[{"n":2},{"n":1}]}`, `{"cards":[{"n":1},{"n":2}]}`, `[{list:7.cards (reordered) list:*.cards (reordered)}]`},
		{"k", `[1,1,2]`, `[1,2,2]`, `[{k[1] k[]}]`},
		{"k", `[1]`, `[1,null]`, `[{k[1] k[]}]`},
		{"kim@example.com", `{"u7":{"seen":1}}`, `{"u7":{"seen":2}}`, `[{kim@example.com.u7.seen *.*.seen}]`},
	} {
		Equal(t, c.x+" against "+c.y, fmt.Sprint(Changes(c.key, []byte(c.x), []byte(c.y))), c.want)
	}
}
