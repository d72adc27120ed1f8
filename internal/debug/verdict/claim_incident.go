package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// IncidentName picks out one of a room's splits, as in "a:4@5e1f90c2" or, for a drift, "17@5e1f90c2".
// Later records can change a split's kind and whom it blames, but not its event. So the event
// finds it, and the tag only chooses among several splits of that event.
type IncidentName struct {
	Event history.ID  // zero for a drift
	Pos   history.Pos // of the record that showed a drift
	Tag   string      // as IncidentTag gives it; optional
}

// IncidentTag is a digest of the replica at fault, if any is, and the time of the record that shows the split.
func IncidentTag(replica string, shown time.Time) string {
	return fmt.Sprintf("%08x", xxh3.HashStringSeed(replica, uint64(shown.UnixNano()))>>32)
}

var taggedName = regexp.MustCompile(`(?s)^(.*)@([0-9a-f]{8})$`)

// ParseIncidentName reads what String writes.
func ParseIncidentName(text string) (name IncidentName, err error) {
	if parts := taggedName.FindStringSubmatch(text); parts != nil {
		text, name.Tag = parts[1], parts[2]
	}
	if pos, notNumber := strconv.ParseUint(text, 10, 64); notNumber == nil {
		name.Pos = history.Pos(pos)
	} else {
		name.Event, err = history.ParseID(text)
	}
	if err != nil || name.IsZero() {
		return IncidentName{}, errors.New("want an event such as a:4, or the position at which a drift showed")
	}
	return name, nil
}

// IncidentNameOf returns a split's.
func IncidentNameOf(c *report.Culprit) IncidentName {
	name := IncidentName{Tag: IncidentTag(c.Replica, c.Time)}
	if c.ID != nil {
		name.Event = *c.ID
	} else if c.Between != nil {
		name.Pos = c.Between[1]
	}
	return name
}

// Is reports whether a split is the one that is named, and still has the same replica at fault.
func (n IncidentName) Is(c *report.Culprit) bool { return n.Fits(c) && (n.Tag == "" || n.tags(c)) }

// IsZero reports whether no incident is named.
func (n IncidentName) IsZero() bool { return n == IncidentName{} }

func (n IncidentName) isDrift() bool { return n.Event == history.ID{} }

func (n IncidentName) String() string {
	text := n.Event.String()
	switch {
	case n.IsZero():
		return ""
	case n.isDrift():
		text = strconv.FormatUint(uint64(n.Pos), 10)
	}
	if n.Tag != "" {
		text += "@" + n.Tag
	}
	return text
}

// Fits reports whether a split may be the one that is named. A late tail can move a drift's record, which keeps its tag.
// A later record can show its key, and the window then holds the record that showed it first.
func (n IncidentName) Fits(c *report.Culprit) bool {
	switch {
	case c == nil || n.IsZero():
		return false
	case n.isDrift():
		return c.Between != nil && (c.Between[1] == n.Pos || n.tags(c) || n.Tag != "" && c.Between[0] < n.Pos && n.Pos < c.Between[1])
	}
	isNamed := func(id *history.ID) bool { return id != nil && *id == n.Event }
	return isNamed(c.ID) || isNamed(c.With)
}

func (n IncidentName) tags(c *report.Culprit) bool { return n.Tag == IncidentTag(c.Replica, c.Time) }

// nameIncident returns the split that was asked for, if a claim has a culprit and that split passes all that a culprit must.
func (d *draft) nameIncident(claim ruling.Claim) (*report.Culprit, error) {
	if d.inquiry.Incident.IsZero() || claim.Culprit == nil {
		return nil, nil
	}
	found, err := d.findIncident()
	if found == nil {
		return nil, err
	}
	incident, err := d.nameIfSure(found)
	if incident == nil {
		return nil, err
	}
	for _, named := range []*report.Culprit{claim.Lasting, claim.Culprit} {
		if named != nil && string(named.Proof) == string(incident.Proof) {
			return named, nil
		}
	}
	if d.inquiry.mayBeExplained(claim, incident) {
		return nil, nil
	}
	return incident, nil
}

// leadWithIncident makes the split that was asked for a refusal's lead, if two records from the same inputs show it.
// Any other may rest on the very guess, or the reducer, for which the room is refused.
func (d *draft) leadWithIncident(outcome error) error {
	refused, isRefusal := errors.AsType[*ruling.Doubt](outcome)
	if !isRefusal || d.inquiry.Incident.IsZero() {
		return outcome
	}
	found, err := d.findIncident()
	if found == nil || !found.SameInputs {
		return cmp.Or(err, outcome)
	}
	name := d.nameIfSure
	if refused.Reason == source.Reducer {
		name = d.Describer.Dispute
	}
	if lead, err := name(found); lead != nil && err == nil { // the refusal stands without one
		return refused.WithLead(lead)
	}
	return outcome
}

// findIncident returns the range's split that best fits the name, or nil.
func (d *draft) findIncident() (*finding.Finding, error) {
	current, _, err := d.sortOut()
	if err != nil {
		return nil, err
	}
	var untagged *finding.Finding
	for _, found := range d.inquiry.Incident.candidates(current) {
		c, _, err := d.Describer.Describe(found.Named())
		switch {
		case ruling.IsDoubt(err):
		case err != nil:
			return nil, err
		case d.inquiry.Incident.Fits(c) && d.inquiry.Incident.tags(c):
			return found, nil
		case d.inquiry.Incident.Fits(c), d.inquiry.Incident.namesAnEffect(found):
			untagged = cmp.Or(untagged, found)
		}
	}
	return untagged, nil
}

// namesAnEffect reports whether the name is of own hashes that differ, and that a drift has since explained. It may be the other log's position.
func (n IncidentName) namesAnEffect(found *finding.Finding) bool {
	return n.isDrift() && slices.ContainsFunc(found.Named().Effects, func(effect *finding.Finding) bool {
		return effect.Kind == judge.OwnDrift && (effect.At[0].Pos == n.Pos || effect.At[1].Pos == n.Pos)
	})
}

// candidates returns the findings that are worth describing: those at the name's event or position or, for a drift that has moved, all drifts.
func (n IncidentName) candidates(all []*finding.Finding) []*finding.Finding {
	var inPlace, moved []*finding.Finding
	for _, found := range all {
		split := found.Named()
		switch {
		case split.Kind == judge.Unexplained || n.isDrift() != (finding.Kinds[split.Kind] == report.Drift):
		case !n.isDrift():
			if split.ID == n.Event || split.With == n.Event {
				inPlace = append(inPlace, found)
			}
		case split.At[0].Pos == n.Pos || split.At[1].Pos == n.Pos, n.namesAnEffect(found):
			inPlace = append(inPlace, found)
		case n.Tag != "":
			moved = append(moved, found)
		}
	}
	if len(inPlace) > 0 {
		return inPlace
	}
	return moved
}
