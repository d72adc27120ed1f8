package sweep

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// Kept says what the nodes keep of a proved incident.
type Kept struct {
	// Past says that sweepers have ceased to list it, as when its records have expired. Its keys, paths and payload's shape are then gone.
	Past      bool      `json:"past"`
	Replicas  []string  `json:"replicas"` // those that its proof involves
	Until     time.Time `json:"until"`
	CaseUntil time.Time `json:"case_until,omitzero"`

	unfollowed bool                   // its room has no sweeper, and its records may well be there
	label      protocol.KeepsakeLabel // of its facts
}

// IsPast reports whether only the nodes remember a finding.
func (f *Finding) IsPast() bool { return f.Kept != nil && f.Kept.Past }

// HasCase reports whether the nodes keep the incident's report and case.
func (k *Kept) HasCase() bool { return k != nil && !k.CaseUntil.IsZero() }

func caseOf(facts protocol.KeepsakeID) protocol.KeepsakeID {
	facts.IsCase = true
	return facts
}

const factsFormat = 1

// facts is the stored form of an incident, in package protocol's encoding. It
// outlives retention unasked, so it must hold nothing of a key, a payload or a value.
type facts struct {
	Format int
	Incident
	With             string
	Healed           report.Healing
	Group, Build     string
	Builds, Replicas []string
	Readings         []report.Reading
	ShownBy          string
	LastSoundCheck   *report.SoundCheck `cbor:",omitempty"`
	FirstGroup       string             `cbor:",omitempty"`
	Withdrawn        bool               `cbor:",omitempty"`
	Refuted          bool               `cbor:",omitempty"`
	Nondeterministic bool               `cbor:",omitempty"`
}

func encodeFacts(f *Finding, replicas []string) []byte {
	return protocol.Encode(facts{
		Format: factsFormat, Incident: f.Incident, With: f.With, Healed: f.Healed,
		Group: f.Group, Build: f.Build, Builds: f.Builds, Replicas: replicas, Readings: f.Readings, ShownBy: f.ShownBy,
		LastSoundCheck: f.LastSoundCheck, Withdrawn: f.withdrawn, Refuted: f.refuted, FirstGroup: f.FirstGroup, Nondeterministic: f.Nondeterministic,
	})
}

// DecodeKept returns the incidents that some keepsakes hold.
func DecodeKept(keepsakes []protocol.Keepsake, m *cluster.Map) (kept []Finding, _ error) {
	casesUntil := map[protocol.KeepsakeID]time.Time{}
	for _, k := range keepsakes {
		if k.IsCase && !k.Lapsed(m, time.Now()) {
			casesUntil[k.KeepsakeID] = time.Unix(k.Found, 0).Add(m.KeepCases)
		}
	}
	for _, k := range keepsakes {
		if k.IsCase {
			continue
		}
		var stored facts
		if err := protocol.Decode(k.Value, &stored); err != nil {
			return nil, fmt.Errorf("a kept incident of room %q: %w", k.Room, err)
		} else if stored.Format != factsFormat {
			return nil, fmt.Errorf("a kept incident of room %q has version %d, and this program reads version %d", k.Room, stored.Format, factsFormat)
		}
		f := Finding{
			Room: k.Room, Incident: stored.Incident, With: stored.With, Keys: []string{}, Healed: stored.Healed, Found: time.Unix(k.Found, 0),
			Cause: Cause{Group: stored.Group, Build: stored.Build, Builds: stored.Builds, Readings: stored.Readings}, ShownBy: stored.ShownBy,
			LastSoundCheck: stored.LastSoundCheck, withdrawn: stored.Withdrawn, refuted: stored.Refuted,
			FirstGroup: stored.FirstGroup, Nondeterministic: stored.Nondeterministic,
		}
		if f.Shown != 0 {
			f.Time = time.Unix(0, f.Shown).Truncate(time.Second) // as in a sweeper's report
		}
		f.Kept = &Kept{Replicas: stored.Replicas, Until: f.Found.Add(protocol.FactsLife), CaseUntil: casesUntil[caseOf(k.KeepsakeID)], label: k.KeepsakeLabel}
		kept = append(kept, f)
	}
	return kept, nil
}

// pairWithKept returns, for each of a room's listed findings, the kept one that is the same incident, or nil.
// A finding that later records have restated has the time at which it was first found.
func pairWithKept(listed, kept []Finding) []*Finding {
	pairs := make([]*Finding, len(listed))
	pairBy := func(isSame func(now, then *Finding) bool) {
		for i := range listed {
			for k := range kept {
				if pairs[i] == nil && isSame(&listed[i], &kept[k]) && !slices.Contains(pairs, &kept[k]) {
					pairs[i] = &kept[k]
				}
			}
		}
	}
	pairBy(func(now, then *Finding) bool { return now.Incident == then.Incident })
	pairBy(func(now, then *Finding) bool {
		return now.Found.Equal(then.Found) && (now.restates(then.Incident) || now.sharesLog(then.Incident) && then.Shown < now.Shown)
	})
	return pairs
}

// asPast is for a kept finding that nobody follows, and that may therefore have healed unseen.
func (f Finding) asPast() Finding {
	f.Kept = new(*f.Kept)
	f.Kept.Past = true
	if f.Healed == report.Unhealed {
		f.Healed = report.HealingUnknown
	}
	return f
}

// Annals reads a cluster's incidents: those that its sweepers list, and those that its nodes keep.
type Annals struct {
	nodes  *client.Client
	reader client.KeepsakeReader
}

// NewAnnals returns those of a cluster.
func NewAnnals(nodes *client.Client) *Annals {
	return &Annals{nodes, client.KeepsakeReader{Client: nodes}}
}

// Survey is the function of that name, with the past incidents too. Only one call may be under way.
func (a *Annals) Survey(ctx context.Context, room string) (Summary, error) {
	erasures := a.nodes.Map().Erased.Len()
	var keepsakes []protocol.Keepsake
	var whole bool
	if room == "" {
		keepsakes, whole = a.reader.All(ctx)
	} else {
		keepsakes, whole = a.nodes.Keepsakes(ctx, room)
	}
	summary, err := Survey(ctx, a.nodes.Wire(), room)
	if err != nil {
		return Summary{}, err
	}
	kept, err := DecodeKept(keepsakes, a.nodes.Map())
	if err != nil {
		return Summary{}, err
	}
	stored, now, _ := a.nodes.Expectations(ctx) // if too few nodes answer, the past is incomplete too
	summary.Expectations = rulebook.InForce(stored, now)
	past := summary.sortOutUnlisted(markKept(summary.Splits, kept), a.nodes.Map())
	markExpected(past, summary.Expectations)
	all := append(summary.Splits, past...)
	summary.Groups, summary.PastIncomplete, summary.erasures = groupsOf(all), !whole, erasures
	if room == "" {
		slices.SortStableFunc(all, byFinding)
		summary.Splits = all
	} else {
		slices.SortStableFunc(past, func(a, b Finding) int { return a.Began().Compare(b.Began()) })
		summary.Splits = slices.Insert(summary.Splits, 0, past...)
	}
	return summary, nil
}

// sortOutUnlisted takes the kept findings that no sweeper lists. Where none is at work, that says nothing of their records.
func (summary Summary) sortOutUnlisted(unlisted []Finding, m *cluster.Map) (shown []Finding) {
	for _, f := range unlisted {
		if f.isRetained(m) && len(summary.sweepersOf(f.Room)) == 0 {
			f.Kept.Past, f.Kept.unfollowed = false, true
		} else if f.isRetained(m) && time.Since(f.Found) < min(time.Minute, m.Retention/2) { // its sweeper's report may be on its way to the boards
			continue
		}
		shown = append(shown, f)
	}
	return shown
}

// isRetained reports whether the records that came as a split was found have yet to expire. A longer retention brings none back.
func (f *Finding) isRetained(m *cluster.Map) bool { return f.Found.After(m.RetainedSince(time.Now())) }

// markKept sets Kept in the listed findings that are kept, and returns the kept ones that are splits, and are not listed.
func markKept(listed, kept []Finding) (past []Finding) {
	roomOf := func(f Finding) string { return f.Room }
	keptByRoom, isListed := partition(kept, roomOf), map[*Kept]bool{}
	places := map[string][]int{}
	for i := range listed {
		places[listed[i].Room] = append(places[listed[i].Room], i)
	}
	for room, inRoom := range partition(listed, roomOf) {
		for i, pair := range pairWithKept(inRoom, keptByRoom[room]) {
			if pair != nil {
				listed[places[room][i]].Kept, isListed[pair.Kept] = pair.Kept, true
			}
		}
	}
	for _, f := range kept {
		if !isListed[f.Kept] && !f.wasNoSplit() {
			past = append(past, f.asPast())
		}
	}
	return past
}

// InRoom returns the incidents that the nodes keep of a room.
func (a *Annals) InRoom(ctx context.Context, room string) ([]Finding, error) {
	keepsakes, whole := a.nodes.Keepsakes(ctx, room)
	if !whole {
		return nil, cmp.Or(ctx.Err(), source.ErrUnavailable)
	}
	return DecodeKept(keepsakes, a.nodes.Map())
}

// Find returns the kept incident of some name as a past one, or nil. As in bisect, the tag only chooses among the splits of one event.
func (a *Annals) Find(ctx context.Context, room string, name verdict.IncidentName) (*Finding, error) {
	kept, err := a.InRoom(ctx, room)
	var untagged *Finding
	for _, f := range kept {
		switch {
		case f.wasNoSplit():
		case f.Name() == name:
			return new(f.asPast()), nil
		case untagged == nil && f.fits(name):
			untagged = new(f.asPast())
		}
	}
	return untagged, err
}

func (f *Finding) fits(name verdict.IncidentName) bool {
	if name.Event != (history.ID{}) {
		return f.ID == name.Event.String() || f.With == name.Event.String()
	}
	return f.ID == "" && (f.Pos == name.Pos || f.Name().Tag == name.Tag)
}

// Case returns the file of a kept incident that has one.
func (a *Annals) Case(ctx context.Context, kept *Kept) ([]byte, error) {
	return a.nodes.Keepsake(ctx, caseOf(kept.label.KeepsakeID))
}

// MayShowErased asks the nodes whether any room may have been erased since a survey began.
func (a *Annals) MayShowErased(ctx context.Context, survey Summary) bool {
	return a.nodes.RefreshMap(ctx) != nil || a.nodes.Map().Erased.Len() > survey.erasures
}
