package membership

import (
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAMoveThatWouldOverflowADiskIsRefused(t *testing.T) {
	drain := func(*standIns) Edit { return SetState("n0", cluster.Draining) }
	aMinuteLonger := func(*standIns) Edit {
		return func(m *cluster.Map) error { m.Retention = cluster.DefaultRetention + time.Minute; return nil }
	}
	for name, c := range map[string]struct {
		disk    protocol.Disk
		edit    func(*standIns) Edit
		refused bool
	}{
		"a drain that fits":                      {protocol.Disk{Held: 100, Left: 150}, drain, false},
		"one that doesn't":                       {protocol.Disk{Held: 100, Left: 90}, drain, true},
		"one that won't by the week's end":       {protocol.Disk{Held: 20, Growth: 70, Left: 120}, drain, true},
		"one beside disks that fill in any case": {protocol.Disk{Held: 20, Growth: 700, Left: 120}, drain, false},
		"the removal of a lost node":             {protocol.Disk{Held: 100, Left: 90}, func(s *standIns) Edit { return RemoveLost(s.node("n0")) }, true},
		"a fourth copy":                          {protocol.Disk{Held: 100, Left: 20}, func(*standIns) Edit { return SetCopies(4) }, true},
		"a longer retention that fits":           {protocol.Disk{Held: 100, Growth: 50, Inflow: 2, Left: 200}, aMinuteLonger, false},
		"one that overflows":                     {protocol.Disk{Held: 100, Growth: 90, Inflow: 2, Left: 200}, aMinuteLonger, true},
		"one copy fewer":                         {protocol.Disk{Held: 100}, func(*standIns) Edit { return SetCopies(2) }, false},
	} {
		withStandIns(t, 6, func(_ cluster.Node, status *protocol.NodeStatus) { status.Disk = &c.disk }, func(s *standIns) {
			s.putInZones("aabbcc")
			before := s.admin.View().Map()
			err := s.move(UnlessOverflow(s.ctx, s.admin, c.edit(s)))
			Equal(t, name+": refused, and unchanged", []bool{errors.Is(err, ErrOverflow), s.admin.View().Map() == before}, []bool{c.refused, c.refused})
		})
	}
}
