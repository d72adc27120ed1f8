package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/send/flow"
)

// stockedSection is a section that is packed ahead. Package flow names its lead as it is sent, as it does for a recorder's run.
type stockedSection struct {
	copies     []flow.Copy // on its homes
	tags, pack []byte
}

// packSections makes a section of the runs that have the same homes and the same first one. A fault hits the last node,
// whose rooms then go to their second homes. So if one is planned, that node's sections are split by those.
func (s *clusterShipper) packSections(next []PackedRun, runs []pack.Run) (sections []stockedSection) {
	var homes [][]int
	var members [][]*pack.Run
	var key []int
	for i := range runs {
		key = append(key[:0], s.logs[next[i].Log].homes...)
		ordered := 1
		if s.expectsFault && key[0] == len(s.m.Nodes)-1 {
			ordered = 2
		}
		slices.Sort(key[ordered:])
		at := slices.IndexFunc(homes, func(other []int) bool { return slices.Equal(other, key) })
		if at < 0 {
			at, homes, members = len(homes), append(homes, slices.Clone(key)), append(members, nil)
		}
		members[at] = append(members[at], &runs[i])
	}
	scratch := packScratches.Get().(*packScratch)
	defer packScratches.Put(scratch)
	for i, runs := range members {
		section := stockedSection{pack: scratch.pack(runs), tags: make([]byte, 0, pack.TagBytes*len(runs))}
		for _, run := range runs {
			section.tags = pack.AppendTag(section.tags, run)
		}
		for _, home := range homes[i] {
			section.copies = append(section.copies, flow.Copy{Node: uint16(home)})
		}
		sections = append(sections, section)
	}
	return sections
}

// bundleAnswer is a node's answer for some copies, with the role in which each was sent.
type bundleAnswer struct {
	appendAnswer
	copies []*flow.Copy
	roles  []flow.Role
}

// sendSections returns once every section is saved.
func (s *clusterShipper) sendSections(ctx context.Context, sections []stockedSection) (toAll bool, err error) {
	s.begun.Add(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan bundleAnswer)
	toAll = s.offerSections(ctx, sections, true, answers) == len(sections)*s.layout.Homes
	retry := time.NewTicker(flow.MinHedge)
	defer retry.Stop()
	for slices.ContainsFunc(sections, func(section stockedSection) bool { return !s.layout.Saves(section.copies) }) {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-retry.C:
			s.offerSections(ctx, sections, false, answers)
		case answer := <-answers:
			if len(answer.reply.Refused) > 0 {
				return false, fmt.Errorf("%s refuses records: %s", s.m.Nodes[answer.node].Name, answer.reply.Refused[0].Detail)
			}
			answer.count()
		}
	}
	s.saved.Add(1)
	return toAll, nil
}

func (a *bundleAnswer) count() {
	for i, c := range a.copies {
		switch {
		case c.Role != a.roles[i]: // it has been sent again
		case a.err != nil:
			c.State = flow.Unsent
		default:
			c.State = flow.Synced
		}
	}
}

// offerSections makes one try, and returns how many copies that sends.
func (s *clusterShipper) offerSections(ctx context.Context, sections []stockedSection, first bool, answers chan<- bundleAnswer) (sent int) {
	plan, serial := s.flow.Plan(s.layout, !first, time.Now()), s.serial.Add(1)
	bundles, awaited := make([][]pack.Section, len(s.m.Nodes)), make([]bundleAnswer, len(s.m.Nodes))
	for _, section := range sections {
		choose := plan.Choose
		if first {
			choose = plan.ChooseWithLead
		}
		chosen := choose(section.copies)
		for _, c := range chosen {
			kept := &section.copies[slices.IndexFunc(section.copies, func(other flow.Copy) bool { return other.Node == c.Node })]
			*kept = c
			bundles[c.Node] = append(bundles[c.Node], pack.NewSection(s.layout.LeadOf(c, chosen), s.sender, serial, section.tags, section.pack))
			a := &awaited[c.Node]
			a.copies, a.roles = append(a.copies, kept), append(a.roles, c.Role)
		}
		sent += len(chosen)
	}
	for node, bundle := range bundles {
		if len(bundle) == 0 {
			continue
		}
		s.running.Go(func() {
			awaited[node].appendAnswer = s.appendBundle(node, bundle)
			select {
			case answers <- awaited[node]:
			case <-ctx.Done():
			}
		})
	}
	return sent
}

func (s *clusterShipper) appendBundle(node int, sections []pack.Section) appendAnswer {
	body := pack.AppendBundle(make([]byte, 0, pack.BundleBytes(sections...)), sections...)
	name, began := s.m.Nodes[node].Name, time.Now()
	s.flow.Sent(name, len(body), began)
	s.unanswered[node].Add(1)
	answer := s.append(node, body)
	if now := time.Now(); answer.err == nil {
		s.flow.Answered(name, len(body), now.Sub(began), now)
		s.flow.SetLoaded(name, answer.reply.Loaded)
	} else {
		s.flow.Failed(name, len(body), now)
	}
	return answer
}
