package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer/kv"
)

func TestABadLoadByHashNamesAKeyOnlyIfThatMakesUpTheWholeDifference(t *testing.T) {
	hash := func(k, other int) string {
		count := func(n int) []byte { return fmt.Appendf(nil, `{"count":%d}`, n) }
		return history.KeyHash("k", count(k)).Add(history.KeyHash("other", count(other))).String()
	}
	for loaded, want := range map[[2]int]string{{9, 1}: "[k]", {9, 9}: "[]", {1, 9}: "[]"} {
		w := newWorld("")
		w.write("a", 1, `"restore":{"cut":{"p":5},"hash":%q}`, hash(1, 1))
		w.write("a", 2, `"check":{"cut":{"p":5},"hash":%q}`, hash(1, 1))
		w.write("b", 1, `"restore":{"cut":{"p":5},"hash":%q,"from":{"replica":"a","pos":2}}`, hash(loaded[0], loaded[1]))
		const add = `"id":"p:6","payload":{"op":"add","key":"k","n":1},"before":{"k":{"count":%d}},"after":{"k":{"count":%d}}`
		w.write("a", 3, add, 1, 2)
		w.write("b", 2, add, loaded[0], loaded[0]+1)
		c := ask(t, w, verdict.Query{Reducer: kv.Reducer{}}).Culprit
		Equal(t, "the culprit", fmt.Sprint(c.Kind, " on ", c.Replica, " ", *c.Between), "drift on b [0 1]")
		Equal(t, fmt.Sprint("its keys after loading ", loaded), fmt.Sprint(c.Keys), want)
		Equal(t, "they are null in JSON", c.Keys == nil, false)
	}
}
