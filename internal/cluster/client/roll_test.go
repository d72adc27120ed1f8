package client

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestOneZoneMaySaveAloneUntilTheUpgrade(t *testing.T) {
	m := &cluster.Map{Copies: 3}
	for i := range 6 {
		m.Nodes = append(m.Nodes, cluster.Node{Name: fmt.Sprint("n", i), Zone: fmt.Sprint("z", i/2), State: cluster.Active})
	}
	Equal(t, "at level 0", maySaveAlone(m, m.Nodes[:2]), true)
	m.Level = 1
	Equal(t, "at level 1", maySaveAlone(m, m.Nodes[:2]), false)
}
