package fleet

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheProductsTimeRunsFasterOnlyDuringASurge(t *testing.T) {
	d := &day{Options: Options{WarmUp: 10 * time.Second, Duration: 20 * time.Second, Surge: 2}, began: time.Now()}
	for _, c := range []struct{ from, span, ends time.Duration }{{0, 8, 8}, {0, 14, 12}, {12, 10, 17}, {25, 13, 33}, {5, 50, 35}, {31, 4, 35}} {
		Equal(t, "the end", d.after(d.began.Add(c.from*time.Second), c.span*time.Second).Sub(d.began), c.ends*time.Second)
	}
}
