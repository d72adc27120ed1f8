package uplink

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestWhenHomesHaveDoneAnErrand(t *testing.T) {
	m := &cluster.Map{Copies: 3}
	for _, name := range []string{"a", "b", "c"} {
		m.Nodes = append(m.Nodes, cluster.Node{Name: name, State: cluster.Active})
	}
	done := func(node int, others uint64, named protocol.Incarnations) nodeReply {
		return nodeReply{protocol.RiderReply{Saved: true, Done: true, Others: others}, m.Nodes[node], named}
	}
	for name, test := range map[string]struct {
		heard []nodeReply
		want  bool
	}{
		"one":                         {[]nodeReply{done(0, 1, nil)}, false},
		"two":                         {[]nodeReply{done(0, 1, nil), done(1, 1, nil)}, true},
		"two that know other runs":    {[]nodeReply{done(0, 1, nil), done(1, 2, nil)}, false},
		"two of three that agree":     {[]nodeReply{done(0, 1, nil), done(1, 2, nil), done(2, 1, nil)}, true},
		"two that haven't":            {[]nodeReply{{node: m.Nodes[0]}, {node: m.Nodes[1]}}, false},
		"one has since lost its disk": {[]nodeReply{done(0, 1, nil), done(1, 1, protocol.Incarnations{"a": 2})}, false},
	} {
		_, isEnough := (&riderPoll{errand: protocol.Enter, asked: m.Nodes, heard: test.heard}).agreement(m)
		Equal(t, name, isEnough, test.want)
	}
}
