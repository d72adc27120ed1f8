package membership

import (
	"errors"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// inZone names a node's zone by its first letter.
func inZone(name string) cluster.Node {
	return cluster.Node{Name: name, Addr: name + ":1", Zone: name[:1], State: cluster.Active, Credential: name}
}

func mapOf(names string) *cluster.Map {
	m := &cluster.Map{Version: 1, Copies: 3, Retention: cluster.DefaultRetention, Level: cluster.TopLevel}
	for name := range strings.FieldsSeq(names) {
		m.Nodes = append(m.Nodes, inZone(name))
	}
	return m
}

func TestNoChangeLetsOneZoneSaveAloneUnlessItIsAskedTo(t *testing.T) {
	for name, c := range map[string]struct {
		nodes   string
		edit    Edit
		refused bool
	}{
		"draining a zone's last node":   {"a1 a2 b1 b2 c1", SetState("c1", cluster.Draining), true},
		"losing it":                     {"a1 a2 b1 b2 c1", RemoveLost(inZone("c1")), true},
		"two copies":                    {"a1 a2 b1 b2 c1", SetCopies(2), false},
		"a second node in one of two":   {"a1 b1", Add(inZone("a2")), true},
		"draining another":              {"a1 a2 b1 b2 c1", SetState("a1", cluster.Draining), false},
		"leaving one node in each zone": {"a1 b1 c1", RemoveLost(inZone("c1")), false},
		"where one zone saves already":  {"a1 a2 b1", SetCopies(2), false},
	} {
		_, err := Admin{}.draft(mapOf(c.nodes), c.edit)
		Equal(t, name, errors.Is(err, ErrGivesUpZones), c.refused)
		Must(Admin{GivesUpZones: true}.draft(mapOf(c.nodes), c.edit))
	}
	old := mapOf("a1 a2 b1 b2 c1")
	old.Level = 1
	_, err := Admin{}.draft(old, SetCopies(2))
	Equal(t, "two copies at level 1", errors.Is(err, ErrGivesUpZones), true)
}
