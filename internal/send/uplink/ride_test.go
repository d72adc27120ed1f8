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
	done := func(node int, others uint64, named protocol.Incarnations) homeReply {
		return homeReply{protocol.RiderReply{Done: true, Others: others}, m.Nodes[node], named}
	}
	for name, test := range map[string]struct {
		heard []homeReply
		want  bool
	}{
		"one":                         {[]homeReply{done(0, 1, nil)}, false},
		"two":                         {[]homeReply{done(0, 1, nil), done(1, 1, nil)}, true},
		"two that know other runs":    {[]homeReply{done(0, 1, nil), done(1, 2, nil)}, false},
		"two of three that agree":     {[]homeReply{done(0, 1, nil), done(1, 2, nil), done(2, 1, nil)}, true},
		"two that haven't":            {[]homeReply{{node: m.Nodes[0]}, {node: m.Nodes[1]}}, false},
		"one has since lost its disk": {[]homeReply{done(0, 1, nil), done(1, 1, protocol.Incarnations{"a": 2})}, false},
	} {
		_, isEnough := (&riderPoll{heard: test.heard}).agreement(m, protocol.Enter)
		Equal(t, name, isEnough, test.want)
	}
}
