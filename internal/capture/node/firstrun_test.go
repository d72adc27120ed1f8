package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestNoAgreementPassesOverAnUnheardRunBeforeALogWithNoRestore(t *testing.T) {
	for _, blank := range []bool{true, false} {
		t.Run(fmt.Sprint("blank ", blank), func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				servers := r.threeHeardOfFive()
				home, away := servers['x'], Must(servers['p'].Log("r", "b"))
				addOne(Must(home.Log("r", "a", "a", "b", "c")), 1, 1)
				addOne(Must(home.Log("r", "c")), 1, 1)
				addOne(away, 1, 99)
				Check(away.Close())
				time.Sleep(5 * time.Second)
				Must(home.Log("r", "b"))
				if !blank {
					for _, replica := range []string{"a", "b", "c"} {
						addFirstOf(home, replica, "concurrent")
					}
				}
				time.Sleep(15 * time.Second)
				const want = "refused unflushed 0"
				Equal(r.T, "during the cut", r.scoped(r.reader), want)
				Equal(r.T, "an export", r.scoped(r.exported()), want)
				r.heal()
				time.Sleep(15 * time.Second)
				Equal(r.T, "after it", r.scoped(r.reader), "misapplied on b 0")
			})
		})
	}
}
