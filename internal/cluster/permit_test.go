package cluster

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// permittedNode returns a node's file, of a cluster with a node for each letter, in the zone of that name.
func permittedNode(zones string) *Config {
	first := &Map{HealAfter: time.Minute}
	for i := range zones {
		first.Nodes = append(first.Nodes, Node{Name: fmt.Sprint("n", i), Addr: fmt.Sprint("n", i, ":1"), Zone: zones[i : i+1]})
	}
	_, nodes, err := Create(first)
	Check(err)
	return Must(Parse(nodes[0].Marshal()))
}

func TestAPermitHealsAsOftenAsItSaysAndAlwaysUndoesTheLast(t *testing.T) {
	for _, name := range []string{"n0", "n1", "n5"} {
		node := permittedNode("aabbcc")
		view, healings := NewView(node), 0
		enact := func(absent string) error {
			next := Must(view.Map().WithAbsent(absent))
			if err := node.Permit.Sign(next, node); err != nil {
				return err
			}
			return view.Adopt(next.Signed())
		}
		for ; enact(name) == nil; healings++ {
			Equal(t, "active nodes", view.Map().Count(Active), 5)
			Check(enact(""))
			Equal(t, "nodes afterwards", view.Map().Nodes, node.Map.Nodes)
		}
		Equal(t, "healings promised", node.Permit.HealingsLeft(node.Map), permitTurns)
		Equal(t, "it had as many", healings >= permitTurns, true)
		Equal(t, "all versions were reserved", view.Map().Version <= node.Map.Version+node.Map.Reserved(), true)
	}
}

func TestAPermitSignsNothingElse(t *testing.T) {
	node := permittedNode("aabbcc")
	for name, edit := range map[string]func(*Map){
		"a second node":       func(m *Map) { m.Nodes[1].State, m.Nodes[1].Absent = Draining, true },
		"a drain that lasts":  func(m *Map) { m.Nodes[0].Absent = false },
		"a shorter retention": func(m *Map) { m.Retention = time.Second },
		"a distant version":   func(m *Map) { m.Version += 7 << 40 },
	} {
		next := Must(node.Map.WithAbsent("n0"))
		edit(next)
		Equal(t, name+" is refused", errors.Is(node.Permit.Sign(next, node), ErrNotPermitted), true)
	}
}

func TestNoPermitGivesUpAZoneOrACopy(t *testing.T) {
	_, err := permittedNode("aabc").Map.WithAbsent("n2")
	Equal(t, "error", fmt.Sprint(err), "it is the only node of its zone")
	Equal(t, "the permit of three nodes", permittedNode("abc").Permit, (*Permit)(nil))
}

// A permit signs bytes, so a map that is encoded otherwise would void every one that nodes hold.
func TestAStoredPermitStillSigns(t *testing.T) {
	var stored struct {
		Root, Map []byte
		Permit    Permit
	}
	Check(json.Unmarshal(Must(os.ReadFile("testdata/permit-level-1.json")), &stored))
	node := &Config{root: Must(x509.ParseCertificate(stored.Root))}
	healed := Must(Must(verifyMap(node.root, stored.Map)).WithAbsent("n1"))
	Check(stored.Permit.Sign(healed, node))
	Check(stored.Permit.Sign(Must(healed.WithAbsent("")), node))
}
