package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/render"
)

// fewHealings is the number from which status asks for a new permit.
const fewHealings = 3

// healing is what status says of the nodes' taking over a silent one's rooms.
type healing struct {
	HealAfter    time.Duration `json:"heal_after_ns,omitempty"` // zero if it is off, or there is no node to spare
	HealingsLeft int           `json:"healings_left,omitempty"`
	Absent       string        `json:"absent,omitempty"`      // the node whose rooms they take over
	TakenOver    bool          `json:"taken_over,omitempty"`  // all others that answer have fetched them
	NotHealing   string        `json:"not_healing,omitempty"` // why, though a node has been silent for so long
}

func (s *clusterStatus) addHealing(ctx context.Context, c *client.Client) {
	m := c.Map()
	statuses, up := membership.Statuses{}, m.Nodes
	for _, n := range s.Nodes {
		if n.Status == nil {
			up = cluster.Without(up, n.Name)
		} else {
			statuses[n.Name] = n.Status
		}
	}
	if s.Undecided = membership.Undecided(ctx, c.Wire(), up); m.Reserved() == 0 {
		return
	}
	absent, _ := m.AbsentNode()
	if m.Heals() {
		s.HealAfter, s.HealingsLeft = m.HealAfter, membership.HealingsLeft(ctx, c.Wire(), up)
	}
	s.Absent = absent.Name
	s.TakenOver = s.Absent != "" && statuses.HaveSettled(m)
	if _, err := membership.PlanHealing(m, statuses); err != nil {
		s.NotHealing = err.Error()
	}
}

func (s clusterStatus) printHealing(w io.Writer) {
	if len(s.Undecided) > 0 {
		fmt.Fprintf(w, "a change is undecided: %s. Run its command again, or have `admin set` decide it.\n", render.Line(strings.Join(s.Undecided, "; ")))
	}
	if s.Absent != "" && !s.TakenOver {
		fmt.Fprintf(w, "%s: fell silent, and the others have yet to finish taking over its rooms.\n", render.Name(s.Absent))
	} else if s.Absent != "" {
		fmt.Fprintf(w, "%s: fell silent, so the others have its rooms until it returns. If it won't, run `admin replace` or `admin remove --lost`.\n", render.Name(s.Absent))
	}
	if s.NotHealing != "" {
		fmt.Fprintln(w, render.Line(s.NotHealing))
	}
	answered := slices.ContainsFunc(s.Nodes, func(n client.NodeHealth) bool { return n.Status != nil })
	if answered && s.HealAfter > 0 && s.HealingsLeft <= fewHealings {
		fmt.Fprintf(w, "healings that the nodes' permit still allows: %d. `admin set` renews it.\n", s.HealingsLeft)
	}
}
