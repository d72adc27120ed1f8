// Package report is what a verdict says: the JSON contract of `bisect`, and the culprits that cases, listings and alerts hold.
//
// It decides nothing: package ruling sets the outcome. Its JSON only gains fields, and stored culprits keep their form in CBOR too.
package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// Outcome is the verdict in one word.
type Outcome string

// The outcomes.
const (
	Agree   Outcome = "agree"
	Split   Outcome = "split"
	Refused Outcome = "refused"
)

// Report is a verdict with its evidence, as `bisect --json` prints it.
type Report struct {
	Room     string   `json:"room"`
	Replicas []string `json:"replicas"`
	Outcome  Outcome  `json:"outcome"`
	Range    *Range   `json:"range,omitempty"` // the bounds that were given, or an export's own
	// Narrowed is nil if the question was about the whole room.
	Narrowed *Narrowing `json:"narrowed,omitempty"`
	// Live is set if the question was about the running replicas.
	Live *Live `json:"live,omitempty"`

	Culprit *Culprit `json:"culprit,omitempty"`
	Lasting *Culprit `json:"lasting,omitempty"`
	// Incident is the split that the query named, if it is proved. It may be Culprit or Lasting itself.
	Incident *Culprit `json:"incident,omitempty"`
	// Behind lists the replicas in use that lack events which another has. A refusal has none.
	Behind []Behind `json:"behind,omitempty"`
	// Unheard lists where a recorder that doesn't answer may have a run which the verdict doesn't cover.
	Unheard []Missing `json:"unheard,omitempty"`
	// Unconfirmed is a node's restart that the report takes on trust.
	Unconfirmed source.Restart `json:"unconfirmed_restart,omitzero"`
	// Silence says that some recorder doesn't answer, so the verdict is only of the runs that have reached the nodes. A note says who.
	Silence bool `json:"silence,omitempty"`
	// Begins says where the range begins, if retention bounds it.
	Begins []Beginning `json:"begins,omitempty"`
	// LastChecks says, for an agreement, where each replica in use last checked its state.
	LastChecks []LastCheck `json:"last_checks,omitempty"`
	// Apart has the last states of two replicas that still differ by a split, if any two that are in use do.
	Apart []history.Place `json:"-"`
	// Unplaced has the replicas that end in records since a gap, with no cut to say which events they hold.
	Unplaced []string `json:"-"`
	// Quick says that the culprit comes from bisection alone: it is a real
	// split, but an earlier one has not been ruled out.
	Quick bool `json:"quick,omitempty"`

	Reason  source.Reason `json:"reason,omitempty"`
	Detail  string        `json:"detail,omitempty"` // the reason, as a sentence
	Missing []Missing     `json:"missing,omitempty"`
	// MayLackNothing says that those are only places at which a silent recorder may hold a run.
	MayLackNothing bool `json:"-"`
	// WaitsFor names the first few servers whose silence causes the refusal: by their recorders' names, or else by a log's host tag.
	WaitsFor []string `json:"waits_for,omitempty"`
	// Lead is the split of the newest whole range that has one. It is real, and not known to be the earliest.
	Lead *Culprit `json:"lead,omitempty"`
	// LeadIsLive says that no range has it, and that it is what the running replicas differ by.
	LeadIsLive bool `json:"-"`
	// Suspect is the split that there is if a guess holds, which Detail names. It may be none.
	Suspect *Culprit `json:"suspect,omitempty"`
	// Whole is the range that gave Lead or, with no lead, the newest whole one.
	Whole *Range `json:"whole,omitempty"`
	// Unlisted says that a recorder is silent and nothing lists the room's replicas, so only those that are named can agree.
	Unlisted bool `json:"-"`
	// Others has the replicas that lack nothing, if they can be compared by themselves. It is empty if they would agree, and a split is known.
	Others []string `json:"-"`
	// Running counts, in a refusal, the replicas asked about that are running.
	Running int `json:"-"`

	Logs   []Log    `json:"logs,omitempty"`
	Probes []Probe  `json:"probes,omitempty"`
	Notes  []string `json:"notes,omitempty"`
	// Asides are those of the Notes that say how the answer was found, which a short report leaves out.
	Asides []string `json:"-"`

	Reducer    string     `json:"reducer"`
	Replayed   int64      `json:"replayed"`
	BytesRead  int64      `json:"bytes_read"`
	Examined   int64      `json:"examined"` // events that this query compared, once for each pair of replicas
	Background Background `json:"background"`
}

// NoteAside adds a note that is among the Asides.
func (r *Report) NoteAside(note string) {
	r.Notes, r.Asides = append(r.Notes, note), append(r.Asides, note)
}

// HasDiverged reports whether the report names a split that isn't known to have healed.
func (r *Report) HasDiverged() bool {
	return r.Lasting != nil || r.Culprit != nil && r.Culprit.Healed != Healed
}

// IsOfRunningStates reports whether only the running replicas' newest states were compared.
func (r *Report) IsOfRunningStates() bool { return r.Live != nil && r.Live.Compared }

// ListMissing puts ranges in a report's form.
func ListMissing(ranges []source.Missing) (list []Missing) {
	for _, m := range ranges {
		entry := Missing{Replica: m.Replica, From: m.From, Reason: m.Reason}
		if m.To != 0 {
			entry.To = &m.To
		}
		list = append(list, entry)
	}
	return list
}

// Range is a pair of bounds, each a time, REPLICA:POS or empty.
type Range struct {
	Since string `json:"since,omitempty"`
	Until string `json:"until,omitempty"`
}

// Behind is a replica that lacks events. A lost message looks just like this.
type Behind struct {
	Replica string     `json:"replica"`
	First   history.ID `json:"first"` // ranks as culprits do
	Events  uint64     `json:"events"`
	Since   time.Time  `json:"since"` // when another replica first applied First
	// Failed is set if it isn't merely late: it has applied one of those events wrongly, and rolled that back.
	Failed *Failure `json:"failed,omitempty"`
}

// Failure is an event that a replica has misapplied, with the position of each attempt.
type Failure struct {
	ID        history.ID    `json:"id"`
	Positions []history.Pos `json:"positions"`
}

// Background is the sweeper's earlier work that the verdict rests on.
type Background struct {
	Examined int64 `json:"examined"`
	Replayed int64 `json:"replayed"`
}

// Missing is a range that stands in the way of a verdict.
type Missing struct {
	Replica string        `json:"replica"`
	From    history.Pos   `json:"from"`
	To      *history.Pos  `json:"to"` // nil where the end is unknown
	Reason  source.Reason `json:"-"`
	// Recorders names, for a place under Report.Unheard, the first few of those that may hold a run there.
	Recorders []string `json:"recorders,omitempty"`
}

// Log is the extent of one compared replica's log.
type Log struct {
	Replica string      `json:"replica"`
	From    history.Pos `json:"from"`
	To      history.Pos `json:"to"`
	Sealed  bool        `json:"sealed,omitempty"` // the replica has left, and may have gone on past To
	// SealedAfter is as source.Log.Seals.
	SealedAfter []history.Pos `json:"sealed_after,omitempty"`
}

// Probe is one comparison of two replicas' state hashes at a constructed cut.
type Probe struct {
	Replicas [2]string            `json:"replicas"`
	Events   uint64               `json:"events"` // the size of the cut
	Hashes   [2]history.StateHash `json:"hashes"`
}

// LastCheck is where a replica in use last gave its whole state, or the hash of that.
// A drift after it shows only once a record gives the key.
type LastCheck struct {
	Replica string       `json:"replica"`
	Pos     *history.Pos `json:"pos"` // nil if there is none, as far back as Unchecked reaches
	// Unchecked is the first and the last of the range's records that no check follows.
	Unchecked *[2]history.Pos `json:"unchecked,omitempty"`
}

// Beginning is the position by which a replica has every event that has expired on another.
// The range begins at the first match at which each side is that far.
type Beginning struct {
	Replica string       `json:"replica"`
	Pos     *history.Pos `json:"pos"` // nil if it doesn't get that far in the range
}

// NoteSilence says that some recorder doesn't answer, and what is known of it.
func (r *Report) NoteSilence(silent error) {
	r.Silence = true
	if note := "this covers only what has reached the nodes: " + silent.Error(); !slices.Contains(r.Notes, note) {
		r.Notes = append(r.Notes, note)
	}
}

// AddUnheard lists places at which a silent recorder may hold a run, and notes what is known of it. Each replica keeps its first.
func (r *Report) AddUnheard(places []Missing, silent error) {
	for _, place := range places {
		r.NoteSilence(silent)
		place.Recorders = source.RecordersOf(silent)
		r.Unheard = append(r.Unheard, place)
	}
	slices.SortStableFunc(r.Unheard, func(a, b Missing) int {
		return cmp.Or(strings.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	r.Unheard = slices.CompactFunc(r.Unheard, func(a, b Missing) bool { return a.Replica == b.Replica })
}
