package client

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/source"
)

// A reply may come after its poll has ended, or belong to a poll under an earlier map.
func TestOnlyAnAnswerInTheViewSettlesARestart(t *testing.T) {
	byNode := map[string]restarted{
		"a": {unmet: []string{"c"}, unconfirmed: map[string]protocol.Lapse{"c": {From: 1, Through: 2}}},
		"b": {},
		"c": {},
	}
	noted := func(answered ...string) *view {
		v := new(view)
		for _, node := range answered {
			v.answers = append(v.answers, succession.Answer{Node: node, Holding: protocol.Holding{Standing: protocol.Standing{Ready: true}}})
		}
		v.noteRestarts(byNode, []cluster.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}})
		return v
	}
	Equal(t, "without c's holdings", noted("a", "b").unconfirmed, source.Restart{Absent: "c", Nodes: []string{"a"}, Hides: true})
	Equal(t, "the times in doubt", len(noted("a", "b").writeOffs), 1)
	Equal(t, "with them", noted("a", "b", "c").unconfirmed, source.Restart{})
}
