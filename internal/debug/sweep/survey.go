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
	Groups       []Group   `json:"groups"`        // largest first
	Splits       []Finding `json:"splits"`        // newest first; in a survey of one room, in order of rank
	Behind       []Laggard `json:"behind"`        // longest first
	WrongReducer []string  `json:"wrong_reducer"` // rooms
	Failing      []Failure `json:"failing"`
	Sweepers     []Status  `json:"sweepers"` // those at work, by name
	// PastIncomplete says that too few nodes answered to list all the incidents that they keep.
	PastIncomplete bool `json:"past_incomplete,omitempty"`

	erasures int // the rooms that were known to be erased when Annals began it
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
		maps.DeleteFunc(notices, func(room string, _ notice) bool { return m.Erased.Has(room) }) // a node may lack the map
		return summarize(notices, sweepers, room == "")
	}
}

func summarize(notices map[string]notice, sweepers map[string]Status, newestFirst bool) (Summary, error) {
	s := Summary{Splits: []Finding{}, Behind: []Laggard{}, WrongReducer: []string{}, Failing: []Failure{}, Sweepers: []Status{}}
	for _, room := range slices.Sorted(maps.Keys(notices)) {
		var report Report
		if len(notices[room].Report) == 0 {
			continue
		}
		if err := protocol.Decode(notices[room].Report, &report); err != nil {
			return Summary{}, fmt.Errorf("the report on room %q: %w", room, err)
		}
		s.Splits, s.Behind = append(s.Splits, report.Splits...), append(s.Behind, report.Behind...)
		if report.WrongReducer {
			s.WrongReducer = append(s.WrongReducer, room)
		}
		if why := cmp.Or(report.Failure, report.Unexplained, report.Unwatched); why != "" {
			s.Failing = append(s.Failing, Failure{room, why})
		}
	}
	if s.Groups = groupsOf(s.Splits); newestFirst {
		slices.SortStableFunc(s.Splits, func(a, b Finding) int { return b.Found.Compare(a.Found) })
	}
	slices.SortStableFunc(s.Behind, func(a, b Laggard) int { return a.Since.Compare(b.Since) })
	s.Sweepers = slices.AppendSeq(s.Sweepers, maps.Values(sweepers))
	slices.SortFunc(s.Sweepers, func(a, b Status) int { return cmp.Compare(a.Name, b.Name) })
	return s, nil
}

// readBoards returns the newest notice of each room, and the newest status of each sweeper.
func readBoards(ctx context.Context, client *wire.Client, room string) (map[string]notice, map[string]Status, error) {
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
		notices  = map[string]notice{}
		sweepers = map[string]Status{}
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
			if n.Issued > notices[n.Room].Issued {
				notices[n.Room] = n
			}
		}
		for _, s := range a.Sweepers {
			if s.Visits >= sweepers[s.Name].Visits {
				sweepers[s.Name] = s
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
		all.Notices, all.Next = append(all.Notices, next.Notices...), next.Next
	}
	return all, err
}
