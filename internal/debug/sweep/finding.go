package sweep

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// Report is what is amiss in one room.
type Report struct {
	Splits       []Finding // in order of rank
	Expected     []Finding `cbor:",omitempty"` // the first split that each expectation explains
	Suspects     []Finding `cbor:",omitempty"` // as they are posted: the present one, and those whose alerts still fire
	Behind       []Laggard
	WrongReducer bool
	Failure      string // why it can't be swept
	Outage       bool   // that is the nodes' failure, and not the room's or its reducer's
	Unexplained  string // as in verdict.Listing
	Unwatched    string // as in visit.Swept
}

func (r Report) empty() bool {
	return len(r.Splits)+len(r.Expected)+len(r.Suspects)+len(r.Behind) == 0 && !r.WrongReducer && r.Failure == "" && r.Unexplained == "" && r.Unwatched == ""
}

// Laggard is a replica that has lacked an event for minutes.
type Laggard struct {
	Room    string    `json:"room"`
	Replica string    `json:"replica"`
	First   string    `json:"first"`
	Events  uint64    `json:"events"`
	Since   time.Time `json:"since"`
}

// Finding is the first split of an incident. It is a lead: only bisect gives a verdict.
type Finding struct {
	Room string `json:"room"`
	Incident
	With   string         `json:"with,omitempty"` // order: the other event
	Keys   []string       `json:"keys"`           // the first few
	Healed report.Healing `json:"healed"`
	Time   time.Time      `json:"time,omitzero"` // of the record that shows it
	Found  time.Time      `json:"found"`
	Cause
	ShownBy string `json:"cause,omitempty"` // drift: own_hash, check or restore, unless an event showed it
	// Nondeterministic says that the reducer gave two outcomes for a disputed event.
	Nondeterministic bool `json:"nondeterministic,omitempty"`
	// LastSoundCheck is where a drifted replica was last seen sound. It is no part of the Cause, since each room has its own.
	LastSoundCheck *report.SoundCheck `json:"last_sound_check,omitempty"`
	// Unlisted counts the room's other incidents, for which its list has no place. They get no post.
	Unlisted int `json:"unlisted,omitempty"`
	// Suspect is set if it isn't proved.
	Suspect *Suspicion `json:"suspect,omitempty"`
	// FiresUntil is when its alert resolves. It is zero while that has no end.
	FiresUntil time.Time `cbor:"fires_until,omitzero" json:"-"`
	// FirstGroup is the Group that it had when it was found, and that its alert has, if later records have changed that.
	FirstGroup string `cbor:"first_group,omitempty" json:"-"`
	// Kept is set, by Annals, once the nodes keep it.
	Kept *Kept `cbor:"-" json:"kept,omitempty"`

	since     history.Pos            // drift: where its window begins
	keyless   map[string]history.Pos // as in entry
	withdrawn bool                   // it pages no more: it is a skip whose event has come, or another split that is now expected
	mended    bool                   // it is delisted since it has healed past its records
	refuted   bool                   // it is withdrawn as a drift that was none
	delisted  bool                   // it is withdrawn, or has healed since it made way for others
}

func (f Finding) isDelisted() bool { return f.delisted }

// wasNoSplit reports whether later records have shown that. An expectation explains no skip, and unmakes no split.
func (f *Finding) wasNoSplit() bool { return f.withdrawn && (f.Kind == report.Skipped || f.refuted) }

// delistedOf returns the findings that a proof has ended outside the list.
func delistedOf(room string, listing verdict.Listing) (delisted []Finding) {
	for i, c := range slices.Concat(listing.Withdrawn, listing.Crowded, listing.Mended) {
		f := findingOf(room, c)
		f.refuted = slices.ContainsFunc(listing.Refuted, func(other *report.Culprit) bool { return findingOf(room, other).Incident == f.Incident })
		f.mended = slices.Contains(listing.Mended, c)
		if f.delisted, f.withdrawn = true, i < len(listing.Withdrawn); f.withdrawn || f.Healed == report.Healed {
			delisted = append(delisted, f)
		}
	}
	return delisted
}

// Incident tells a room's findings apart.
type Incident struct {
	Kind    report.Kind `json:"kind"`
	ID      string      `json:"id,omitempty"` // empty for drift
	Replica string      `json:"replica,omitempty"`
	Pos     history.Pos `json:"pos,omitempty"`           // drift: where it showed
	Logs    string      `cbor:"logs,omitempty" json:"-"` // drift: see logsOf
	// One event can split a room more than once. Shown is the time of the record that shows
	// it, in nanoseconds, and Nth counts the earlier findings that are the same in all else.
	Shown int64 `cbor:"shown,omitempty" json:"-"`
	Nth   int   `cbor:"nth,omitempty" json:"-"`
}

// Cause is what the findings of one bug tend to share, besides their kind.
type Cause struct {
	Group   string   `json:"group"`             // a digest of the kind, the builds, and the payload or the paths
	Build   string   `json:"build,omitempty"`   // of the replica at fault
	Builds  []string `json:"builds,omitempty"`  // of all the replicas involved
	Payload string   `json:"payload,omitempty"` // its shape
	Paths   []string `json:"paths,omitempty"`   // drift: the shapes of the first few that changed
	// Readings lists, the kind first, what may have happened if the kind isn't sure. A Group has those of any of its findings.
	// They are no part of the digest, since one bad deploy is a minority in some rooms and a majority in others.
	Readings []report.Reading `json:"readings,omitempty"`
	// Tags has those that set the wrong replicas apart from a sound one. A Group has those of all its findings. They are no part of the digest.
	Tags map[string]string `json:"tags,omitempty"`
	// Expected says that an expectation explains it, whose build and path these are.
	Expected bool `json:"expected,omitempty"`
}

const maxFindingKeys, maxFindingPaths, maxFindingBuilds = 4, 4, 16

func findingOf(room string, c *report.Culprit) Finding {
	f := Finding{
		Room: room, Incident: Incident{Kind: c.Kind, Replica: c.Replica}, Healed: c.Healed, Time: c.Time,
		Keys: append([]string{}, c.Keys[:min(len(c.Keys), maxFindingKeys)]...), Cause: causeOf(c), ShownBy: c.Cause,
		LastSoundCheck: c.LastSoundCheck, Nondeterministic: c.Nondeterministic,
	}
	if !c.Time.IsZero() {
		f.Shown = c.Time.UnixNano()
	}
	if c.ID != nil {
		f.ID = c.ID.String()
	} else if c.Between != nil {
		f.since, f.Pos, f.Logs, f.keyless = c.Between[0], c.Between[1], logsOf(c), keylessPlaces(c)
	}
	if c.With != nil {
		f.With = c.With.String()
	}
	return f
}

// logsOf lists digests of the names of the logs that may be at fault for a drift. The one that it was held against changes as replicas join.
func logsOf(c *report.Culprit) string {
	var logs []string
	for replica := range c.Positions {
		if c.Replica == "" || replica == c.Replica {
			logs = append(logs, logDigest(replica))
		}
	}
	slices.Sort(logs)
	return strings.Join(logs, " ")
}

func logDigest(replica string) string { return fmt.Sprintf("%016x", xxh3.HashString(replica)) }

func keylessPlaces(c *report.Culprit) map[string]history.Pos {
	if len(c.Keys) > 0 {
		return nil
	}
	places := map[string]history.Pos{}
	for replica, pos := range c.Positions {
		places[logDigest(replica)] = pos
	}
	return places
}

func causeOf(c *report.Culprit) Cause {
	cause := Cause{Payload: c.Evidence.Shape, Paths: c.PathShapes[:min(len(c.PathShapes), maxFindingPaths)], Readings: c.Readings, Tags: c.TagsAtFault()}
	for replica, ran := range c.BuildsByReplica() {
		cause.Builds = append(cause.Builds, ran...)
		if replica == c.Replica && len(ran) == 1 && !c.BuildsUnread { // of two that it ran in turn, either may be innocent
			cause.Build = ran[0]
		}
	}
	for _, outcome := range c.Outcomes {
		cause.Builds = append(cause.Builds, outcome.Builds...)
	}
	slices.Sort(cause.Builds)
	cause.Builds = slices.Compact(cause.Builds)
	cause.Group = fmt.Sprintf("%012x", xxh3.HashString(cause.traits(c))>>16)
	cause.Builds = cause.Builds[:min(len(cause.Builds), maxFindingBuilds)]
	return cause
}

// traits spells what the findings of one Group share.
func (c Cause) traits(split *report.Culprit) string {
	if split.Kind != report.Drift {
		return fmt.Sprintf("%q %q %q %q", split.Kind, c.Build, c.Builds, c.Payload)
	}
	if c.Build != "" { // a drift is one replica's own doing, whatever the others ran
		c.Builds = nil
	}
	shownBy := split.Cause
	if shownBy == report.ByCheck { // it is chance whether a check or an event comes upon it first
		shownBy = ""
	}
	return fmt.Sprintf("%q %q %q %q %q", split.Kind, c.Build, c.Builds, c.Paths, shownBy)
}

// addTo adds f to a room's findings. All that one record shows to have drifted is one, be it keys or hashes.
func (f Finding) addTo(found []Finding) []Finding {
	for i := range found {
		if same := &found[i]; same.Incident == f.Incident && f.ID != "" {
			f.Nth++
		} else if same.Incident == f.Incident {
			keys := append(slices.Clone(same.Keys), slices.DeleteFunc(f.Keys, func(key string) bool { return slices.Contains(same.Keys, key) })...)
			same.Keys, same.Healed = keys[:min(len(keys), maxFindingKeys)], same.Healed.And(f.Healed)
			return found
		}
	}
	return append(found, f)
}

// restates reports whether f may be an incident that was known as old. Later
// records can change whom a split blames, and its kind, but not its event. A late
// tail can move a drift's record, but not change its time.
func (f Finding) restates(old Incident) bool {
	if old.ID != "" {
		// But a skip or a repeat is one replica's own, and no other split.
		own := func(i Incident) bool { return i.Kind == report.Skipped || i.Kind == report.Duplicate }
		return (old.ID == f.ID || old.ID == f.With) && (!own(old) && !own(f.Incident) || old.Kind == f.Kind && old.Replica == f.Replica)
	}
	switch {
	case f.ID != "":
		return false
	case old.Pos == 0: // the first format of the ledger kept no position
		return old.Replica == f.Replica
	case old.Logs == "": // and the second no logs
		return old.Pos == f.Pos && (old.Replica == f.Replica || old.Replica == "")
	}
	moved := old.Shown != 0 && old.Shown == f.Shown
	return (old.Pos == f.Pos || moved) && f.sharesLog(old)
}

// explains reports whether f is the key of a drift that only hashes had shown: its window holds the record that showed that.
func (f Finding) explains(old *entry) bool {
	shown, isKeyless := old.Keyless[f.Logs]
	if old.Keyless == nil && old.Replica == "" { // an earlier release noted one position
		shown, isKeyless = old.Pos, true
	}
	saysMore := f.Replica != "" && (old.Replica == "" || len(f.Keys) > 0)
	return isKeyless && saysMore && f.sharesLog(old.Incident) && f.since <= shown && shown <= f.Pos
}

func (f Finding) sharesLog(old Incident) bool {
	return slices.ContainsFunc(strings.Fields(old.Logs), func(log string) bool { return strings.Contains(f.Logs, log) })
}

// Group is the findings of one kind and cause.
type Group struct {
	Kind report.Kind `json:"kind"`
	Cause
	Tally
	Servers []Server `json:"servers"` // those with the most splits first
}

// Server is the part of a Group that blames one replica's name, or none.
type Server struct {
	Replica string `json:"replica,omitempty"`
	Tally
}

// Tally counts findings.
type Tally struct {
	Splits int       `json:"splits"`
	Rooms  int       `json:"rooms"`
	First  time.Time `json:"first"` // found
	Room   string    `json:"room"`  // of the first: the one to start from
}

// groupsOf returns the largest group first, and the expected ones last.
func groupsOf(findings []Finding) []Group {
	groups := []Group{}
	for _, members := range partition(findings, func(f Finding) string { return f.Group }) {
		// The nodes keep no shapes and no tags.
		described := slices.DeleteFunc(slices.Clone(members), func(f Finding) bool { return f.Kept != nil && (f.Kept.Past || f.Kept.unfollowed) })
		if len(described) == 0 {
			described = members
		}
		g := Group{Kind: members[0].Kind, Cause: described[0].Cause, Tally: tallyOf(members)}
		g.Readings, g.Builds, g.Tags = readingsOf(members), buildsOf(members), sharedTags(described)
		for replica, blaming := range partition(members, func(f Finding) string { return f.Replica }) {
			g.Servers = append(g.Servers, Server{replica, tallyOf(blaming)})
		}
		slices.SortFunc(g.Servers, func(a, b Server) int { return cmp.Or(b.Splits-a.Splits, cmp.Compare(a.Replica, b.Replica)) })
		groups = append(groups, g)
	}
	slices.SortFunc(groups, func(a, b Group) int {
		return cmp.Or(expectedLast(a.Cause, b.Cause), b.Splits-a.Splits, cmp.Compare(a.Group, b.Group))
	})
	return groups
}

func buildsOf(findings []Finding) (builds []string) {
	for i := range findings {
		builds = append(builds, findings[i].Builds...)
	}
	slices.Sort(builds)
	builds = slices.Compact(builds)
	return builds[:min(len(builds), maxFindingBuilds)]
}

func sharedTags(findings []Finding) map[string]string {
	shared := maps.Clone(findings[0].Tags)
	for i := range findings {
		maps.DeleteFunc(shared, func(name, value string) bool { return findings[i].Tags[name] != value })
	}
	return shared
}

func readingsOf(findings []Finding) (readings []report.Reading) {
	for i := range findings {
		for _, reading := range findings[i].Readings {
			if !slices.Contains(readings, reading) {
				readings = append(readings, reading)
			}
		}
	}
	return readings
}

// CountUnlisted counts the incidents for which the lists of some findings' rooms have no place.
func CountUnlisted(findings []Finding) (total int) {
	for _, inRoom := range partition(findings, func(f Finding) string { return f.Room }) {
		total += slices.MaxFunc(inRoom, func(a, b Finding) int { return a.Unlisted - b.Unlisted }).Unlisted
	}
	return total
}

func tallyOf(findings []Finding) Tally {
	first := slices.MinFunc(findings, func(a, b Finding) int {
		return cmp.Or(a.Found.Compare(b.Found), a.Time.Compare(b.Time), cmp.Compare(a.Room, b.Room))
	})
	return Tally{len(findings), len(partition(findings, func(f Finding) string { return f.Room })), first.Found, first.Room}
}

func partition[T any](items []T, key func(T) string) map[string][]T {
	parts := map[string][]T{}
	for _, item := range items {
		parts[key(item)] = append(parts[key(item)], item)
	}
	return parts
}
