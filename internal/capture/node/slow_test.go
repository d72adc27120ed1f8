package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func (r *rig) slowNodes() (names []string) {
	for _, n := range Must(r.reader.Health(r.soon(), time.Minute)).Nodes {
		if n.Slow != "" {
			names = append(names, n.Name)
		}
	}
	return names
}

func TestStatusNamesANodeOnlyWhileItIsSlow(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.cut("n1", "*")
		time.Sleep(2 * time.Second)
		r.heal()
		time.Sleep(5 * time.Second)
		Equal(t, "after one pause", r.slowNodes(), []string(nil))
		for range 30 {
			r.cut("n1", "*")
			time.Sleep(970 * time.Millisecond)
			r.heal()
			time.Sleep(10 * time.Millisecond)
		}
		Equal(t, "while it runs for 1% of the time", r.slowNodes(), []string{"n1"})
		time.Sleep(20 * time.Second)
		Equal(t, "afterwards", r.slowNodes(), []string(nil))
	})
}
