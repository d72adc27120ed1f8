package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/format/source"
)

// What a survey lists:
//
//   - Groups: splits of one kind, builds and shape of payload, largest first. A bad deploy is usually one
//     row. The build at fault comes first, but a skip has only builds that applied the event. `SERVERS`
//     counts the splits that blame each replica's name.
//   - Splits: the first split of each incident, newest first. A room has at most 64: its earliest, its newest
//     31, and of the others first those that last. The rest get no row and no post, and are counted as
//     `unlisted`. `KIND` gives both readings where there are two, and `HEALED` may be `unknown`. An event
//     that a live replica seems to have skipped is listed once it has been missing for 10 seconds, on its
//     recorder's word. Names of keys and builds are cut at 256 bytes.
//   - Suspects: those that are posted, each with its post's event and group, while the room has it or its alert fires.
//   - Replicas behind: those in use that have lacked an event for two minutes, at most 64 in a room. A lost
//     message looks just like this. One that has left the room isn't listed, if its log is sealed, or is
//     closed and ends with a `check` from before it had lacked the event for a minute.
//   - Rooms with another reducer: the sweepers' reducer doesn't reproduce what their replicas agree on. Only
//     splits that the records show are listed there.
//   - Rooms that can't be swept: with the reason, usually the reducer. A room that its nodes have failed for
//     30 seconds is here too. So is one whose replicas still differ, by a key or by hashes that they stated,
//     though no split can be named, as when the culprit has expired or is only a suspect: a Prometheus rule
//     pages for those, and the webhook only for a suspect. So is one with a replica that has had no restore,
//     or check with a cut, since a gap: of its splits only `misapplied` can be seen, and a rule raises a
//     ticket.
//
// A payload's shape is its fields and its operation: a word in the first of `op`, `operation`, `action`,
// `cmd`, `command`, `method`, `type`, `_type`, `kind`, `event` and `t`. It is looked for two levels further
// down if the top has none. Fields whose names look like ids are shown as `...`.

// Survey waits for nodes that it can do without as long again as for the others, and stragglerWait more.
const stragglerWait = 100 * time.Millisecond

// Summary is what the sweepers have found, and how far they have got.
type Summary struct {
	Groups       []Group   `json:"groups"`             // largest first
	Splits       []Finding `json:"splits"`             // newest first; in a survey of one room, in order of rank
	Suspects     []Finding `json:"suspects,omitempty"` // in no group, until WithSuspects
	Behind       []Laggard `json:"behind"`             // longest first
	WrongReducer []string  `json:"wrong_reducer"`      // rooms
	Failing      []Failure `json:"failing"`
	Sweepers     []Status  `json:"sweepers"` // those at work, by name
	// Expectations are the cluster's, as far as the nodes that answered know them.
	Expectations []rulebook.Expectation `json:"expectations,omitempty"`
	// PastIncomplete says that too few nodes answered to list all the incidents that they keep.
	PastIncomplete bool `json:"past_incomplete,omitempty"`

	all      map[string]narrowSweeper // by name; those in Sweepers have no prefix here
	cutOff   bool                     // no sweeper reaches a quorum of the nodes
	unswept  int                      // the partitions most of whose homes no sweeper reaches
	erasures int                      // the rooms that were known to be erased when Annals began it
}

// Failure is why a room can't be swept, or says that its replicas differ for no reason on record.
type Failure struct {
	Room  string `json:"room"`
	Error string `json:"error"`
}

// Survey gathers the nodes' Boards, for one room or, if that is empty, for all. It visits none, so its
// cost follows the number of splits. It fails with source.ErrUnavailable unless it hears from a home of every room.
func Survey(ctx context.Context, client *wire.Client, room string) (Summary, error) {
	for {
		m := client.View().Map()
		notices, sweepers, err := readBoards(ctx, client, room)
		if client.View().Map() != m {
			continue
		} else if err != nil {
			return Summary{}, err
		}
		if room != "" && m.Erased.Has(room) {
			return Summary{}, source.ErrErased
		}
		maps.DeleteFunc(notices, func(of subject, _ notice) bool { return m.Erased.Has(of.room) }) // a node may lack the map
		summary, err := summarize(notices, sweepers, room == "")
		hasQuorum := func(s Status) bool { return m.IsQuorum(cluster.Without(m.Nodes, s.Unreached...)) }
		summary.cutOff = len(summary.Sweepers) > 0 && !slices.ContainsFunc(summary.Sweepers, hasQuorum)
		if summary.unswept = summary.countUnswept(m, room); summary.cutOff {
			summary.addOutOfReach()
		}
		return summary, err
	}
}

// countUnswept looks at one room's partition or, if that is empty, at all. Two nodes of five leave a quorum, but are most homes of some rooms.
func (summary Summary) countUnswept(m *cluster.Map, room string) (count int) {
	for p := range cluster.Partition(cluster.Partitions) {
		isSurveyed := room == "" || p == cluster.PartitionOf(room)
		if isSurveyed && !slices.ContainsFunc(summary.Sweepers, func(s Status) bool { return reachesMostHomes(m, p, s.Unreached) }) {
			count++
		}
	}
	return count
}

// addOutOfReach lists the failing rooms that only the sweepers' statuses name.
func (summary *Summary) addOutOfReach() {
	for _, sweeper := range summary.Sweepers {
		for _, room := range sweeper.OutOfReach {
			summary.Failing = append(summary.Failing, Failure{room, source.ErrUnavailable.Error()})
		}
	}
	slices.SortStableFunc(summary.Failing, func(a, b Failure) int { return cmp.Compare(a.Room, b.Room) })
	summary.Failing = slices.CompactFunc(summary.Failing, func(a, b Failure) bool { return a.Room == b.Room })
}

func summarize(notices map[subject]notice, sweepers map[string]narrowSweeper, newestFirst bool) (Summary, error) {
	s := Summary{Splits: []Finding{}, Behind: []Laggard{}, WrongReducer: []string{}, Failing: []Failure{}}
	byRoom := partition(slices.Collect(maps.Values(notices)), notice.room)
	for _, room := range slices.Sorted(maps.Keys(byRoom)) {
		report, err := jointReport(byRoom[room])
		if err != nil {
			return Summary{}, fmt.Errorf("the report on room %q: %w", room, err)
		}
		s.Splits, s.Behind = append(append(s.Splits, report.Splits...), report.Expected...), append(s.Behind, report.Behind...)
		if s.Suspects = append(s.Suspects, report.Suspects...); report.WrongReducer {
			s.WrongReducer = append(s.WrongReducer, room)
		}
		if why := cmp.Or(report.Failure, report.Unexplained, report.Unwatched); why != "" {
			s.Failing = append(s.Failing, Failure{room, why})
		}
	}
	if s.Groups = groupsOf(s.Splits); newestFirst {
		slices.SortStableFunc(s.Splits, byFinding)
	}
	slices.SortStableFunc(s.Behind, func(a, b Laggard) int { return a.Since.Compare(b.Since) })
	s.all = sweepers
	s.Sweepers = s.sweepersOf("")
	return s, nil
}

// sweepersOf returns those that cover all the surveyed rooms with some prefix, by name.
func (summary Summary) sweepersOf(prefix string) []Status {
	covering := []Status{}
	for _, name := range slices.Sorted(maps.Keys(summary.all)) {
		if summary.all[name].Prefix.Covers(prefix) {
			covering = append(covering, summary.all[name].Status)
		}
	}
	return covering
}

// jointReport has all that the sweepers of any prefix say of one room. Where they differ, the widest prefix's word counts.
func jointReport(notices []notice) (joint Report, _ error) {
	slices.SortFunc(notices, func(a, b notice) int { return len(a.by) - len(b.by) })
	for _, n := range notices {
		var r Report
		if len(n.Report) == 0 {
			continue
		} else if err := protocol.Decode(n.Report, &r); err != nil {
			return Report{}, err
		}
		joint.Splits = append(joint.Splits, slices.DeleteFunc(r.Splits, func(f Finding) bool {
			return slices.ContainsFunc(joint.Splits, func(known Finding) bool { return f.restates(known.Incident) })
		})...)
		if len(joint.Expected) == 0 {
			joint.Expected = r.Expected
		}
		if len(joint.Suspects) == 0 {
			joint.Suspects = r.Suspects
		}
		if len(joint.Behind) == 0 {
			joint.Behind = r.Behind
		}
		joint.WrongReducer, joint.Failure = joint.WrongReducer || r.WrongReducer, cmp.Or(joint.Failure, r.Failure)
		joint.Unexplained, joint.Unwatched = cmp.Or(joint.Unexplained, r.Unexplained), cmp.Or(joint.Unwatched, r.Unwatched)
	}
	return joint, nil
}

// readBoards returns the newest notice of each room, and the newest status of each sweeper.
func readBoards(ctx context.Context, client *wire.Client, room string) (map[subject]notice, map[string]narrowSweeper, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := client.View().Map()
	type answer struct {
		page
		node string
		err  error
	}
	answers := make(chan answer, len(m.Nodes))
	for _, node := range m.Nodes {
		go func() {
			board, err := readBoard(ctx, client.Peer(node.Name), room)
			answers <- answer{board, node.Name, err}
		}()
	}
	var (
		notices  = map[subject]notice{}
		sweepers = map[string]narrowSweeper{}
		failures []error
		unheard  = m.Nodes
		began    = time.Now()
	)
	for range m.Nodes {
		a := <-answers
		if a.err != nil {
			failures = append(failures, a.err)
			continue
		}
		for _, n := range a.Notices {
			if n.Issued > notices[n.subject()].Issued {
				notices[n.subject()] = n
			}
		}
		for _, s := range a.Sweepers {
			a.Narrower = append(a.Narrower, narrowSweeper{Status: s})
		}
		for _, s := range a.Narrower {
			if s.Status.Visits >= sweepers[s.Status.Name].Status.Visits {
				sweepers[s.Status.Name] = s
			}
		}
		unheard = cluster.Without(unheard, a.node)
		// A node that knows no sweeper may have just started, with an empty Board.
		if !m.MayBeAllHomes(unheard) && len(sweepers) > 0 {
			impatience := time.AfterFunc(stragglerWait+time.Since(began), cancel)
			defer impatience.Stop()
		}
	}
	if err := errors.Join(failures...); errors.Is(err, wire.ErrDenied) {
		return nil, nil, failures[0]
	} else if m.MayBeAllHomes(unheard) {
		return nil, nil, fmt.Errorf("%w:\n%w", source.ErrUnavailable, err)
	}
	return notices, sweepers, nil
}

// readBoard joins a Board's pages. The sweepers are as of the first, so that they claim no more than the notices show.
func readBoard(ctx context.Context, peer *wire.Peer, room string) (page, error) {
	all, err := call(ctx, peer, surveyMethod, surveyRequest{Room: room})
	for err == nil && all.Next != 0 {
		var next page
		next, err = call(ctx, peer, surveyMethod, surveyRequest{From: all.Next})
		all.Notices, all.By, all.Next = append(all.Notices, next.Notices...), append(all.By, next.By...), next.Next
	}
	if len(all.By) == len(all.Notices) { // an earlier release gives none
		for i, by := range all.By {
			all.Notices[i].by = by
		}
	}
	return all, err
}
