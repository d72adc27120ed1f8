package uplink

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/flow"
)

// section is the runs that go to the same nodes under the same lead. So it is compressed
// once, and what its followers lodge is the very bytes that its lead has checked.
type section struct {
	to   []flow.Copy // in the order of the map
	runs []int32
}

// bundles reports whether the next try is made of bundles. Only the first is, so a retry never waits for a lead.
func (s *Shipment) bundles() bool {
	return !s.tried && s.routes.Map.SendsBundles() && s.routes.Homes > 1
}

// planSections is plan for a try in bundles.
func (s *Shipment) planSections() []section {
	p := s.link.Flow.Plan(s.routes.Layout, s.overdue, time.Now())
	sorter := sectionSorter{places: map[string]int{}}
	var led []flow.Copy
	for run := range int32(len(s.runs)) {
		if s.done[run] {
			continue
		}
		led = led[:0]
		for _, c := range p.ChooseWithLead(s.candidates(run)) {
			if c.Role == flow.Opens {
				sorter.add(run, c)
			} else {
				led = append(led, c)
			}
		}
		if len(led) > 0 {
			slices.SortFunc(led, func(a, b flow.Copy) int { return int(a.Node) - int(b.Node) })
			sorter.add(run, led...)
		}
	}
	return sorter.sections
}

// sectionSorter puts runs in their sections.
type sectionSorter struct {
	sections []section
	places   map[string]int
	key      []byte
}

func (s *sectionSorter) add(run int32, to ...flow.Copy) {
	s.key = s.key[:0]
	for _, c := range to {
		s.key = append(s.key, byte(c.Node), byte(c.Node>>8), byte(c.Role))
	}
	at, found := s.places[string(s.key)]
	if !found {
		at = len(s.sections)
		s.places[string(s.key)], s.sections = at, append(s.sections, section{to: slices.Clone(to)})
	}
	s.sections[at].runs = append(s.sections[at].runs, run)
}

// bundle returns each node's parcel of some sections.
func (s *Shipment) bundle(sections []section) []parcel {
	parcels, packed := make([]parcel, len(s.routes.Map.Nodes)), make([][]pack.Section, len(s.routes.Map.Nodes))
	serial := s.link.serial.Add(1)
	for _, section := range sections {
		tags := make([]byte, 0, pack.TagBytes*len(section.runs))
		for _, run := range section.runs {
			tags = pack.AppendTag(tags, &s.runs[run])
		}
		made := pack.NewSection(s.routes.LeadOf(section.to[0], section.to), s.link.sender, serial, tags, s.pack(section.runs))
		for _, c := range section.to {
			packed[c.Node] = append(packed[c.Node], made)
			parcels[c.Node].add(section.runs, c.Role)
		}
	}
	isSame := func(a, b pack.Section) bool { return a.Lead == b.Lead && &a.Pack[0] == &b.Pack[0] }
	for node, mine := range packed {
		switch {
		case len(mine) == 0:
		case node > 0 && slices.EqualFunc(mine, packed[node-1], isSame):
			parcels[node].body = parcels[node-1].body
		default:
			parcels[node].body = pack.AppendBundle(make([]byte, 0, pack.BundleBytes(mine...)), mine...)
		}
	}
	return parcels
}
