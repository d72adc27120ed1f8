package report

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
)

// These parts of a culprit are the checker's.
type (
	// Kind is what happened at a split.
	Kind = proof.Kind
	// Evidence is what the proof of a culprit saw.
	Evidence = proof.Evidence
	// Value is one key at a split.
	Value = proof.Value
)

// The kinds of split.
const (
	Misapplied = proof.Misapplied
	Disputed   = proof.Disputed
	Order      = proof.Order
	Content    = proof.Content
	Duplicate  = proof.Duplicate
	Skipped    = proof.Skipped
	Drift      = proof.Drift
)

// What can show a drift, other than an event that finds a key changed.
const (
	ByOwnHash = proof.ByOwnHash
	ByCheck   = proof.ByCheck
	ByRestore = proof.ByRestore
)

// Culprit is one split.
type Culprit struct {
	ID      *history.ID `json:"id"` // nil for drift
	Kind    Kind        `json:"kind"`
	Replica string      `json:"replica,omitempty"`
	Keys    []string    `json:"keys"`
	// Positions says where each replica applied the event. On the replica of a
	// duplicate that is the repeat, and for drift it is the end of Between.
	Positions map[string]history.Pos `json:"positions"`
	Healed    Healing                `json:"healed"`
	// Witnessed is false where only the reducer shows the split, and the records alone don't.
	Witnessed bool      `json:"witnessed"`
	Outcomes  []Result  `json:"outcomes,omitempty"` // misapplied and disputed
	Time      time.Time `json:"time,omitzero"`      // of the record that shows it
	Command   string    `json:"command,omitempty"`  // in a lead: the command that proves it
	// Readings lists, the kind first, what may have happened if the event is sure and the kind isn't.
	Readings []Reading `json:"readings,omitempty"`
	// Assumed says that a misapplied event rests on the value of a key which its record doesn't list.
	Assumed bool `json:"assumed,omitempty"`
	// Nondeterministic says that the reducer gave two outcomes from one input of a disputed event.
	Nondeterministic bool `json:"nondeterministic,omitempty"`
	// Rounded says that the room's decimals were all read as v0.5 rounded them, since that recorded part of it.
	Rounded bool `json:"rounded,omitempty"`
	// Unfollowed says that nobody looked whether it healed, which is why that is unknown.
	Unfollowed bool `json:"unfollowed,omitempty"`

	With          *history.ID            `json:"with,omitempty"`           // order: the other event
	WithPositions map[string]history.Pos `json:"with_positions,omitempty"` // order
	Between       *[2]history.Pos        `json:"between,omitempty"`        // drift; 0 is the log's start
	Original      history.Pos            `json:"original,omitempty"`       // duplicate: the first application
	Cause         string                 `json:"cause,omitempty"`          // drift: ByOwnHash, ByCheck, ByRestore or nothing
	// Checked is, for a drift that a check showed, the replica's last check or restore before Between, or else where its records begin.
	Checked *history.Pos `json:"checked,omitempty"`
	// HeldSince is, for a drift at a restore that left its keys as they were, the position since which the replica's own log has had those values.
	HeldSince history.Pos `json:"held_since,omitempty"`
	Circumstances
	// Tags has, by name and then by replica, those that differ among the replicas compared. A replica with no tags is left out.
	Tags map[string]map[string]string `json:"tags,omitempty"`

	Evidence Evidence `json:"evidence"`
	// Proof tells Prove where to look. Its form is private.
	Proof json.RawMessage `json:"proof,omitempty"`
}

// Result is what some replicas recorded for an event, from the same inputs.
type Result struct {
	Replicas []string                   `json:"replicas"`
	Builds   []string                   `json:"builds"`
	After    map[string]json.RawMessage `json:"after"` // null where a key is absent
}

// Circumstances point to the cause of a drift or a skip.
type Circumstances struct {
	// Builds has what the replicas ran at the time. One that changed its build within a drift's window has each, the oldest first.
	Builds map[string][]string `json:"builds,omitempty"`
	// BuildsUnread says that a drift's window is too long to read, so its replica may have run other builds too.
	BuildsUnread bool `json:"builds_unread,omitempty"`
	// Paths says where a drift changed its keys' values, and PathShapes the same without indexes and ids. Each has the first few.
	Paths      []string `json:"paths,omitempty"`
	PathShapes []string `json:"path_shapes,omitempty"`
	// Camps has, for a drift that blames nobody, the replicas whose records give the same state at the same events as each of Evidence.Pair,
	// which are among them. It is empty if no other replica is known to.
	Camps [][]string `json:"camps,omitempty"`
	// LastSoundCheck lies in the log that Between refers to.
	LastSoundCheck *SoundCheck `json:"last_sound_check,omitempty"`
}

// SoundCheck is a check that found no change since the one before but those of events, or else the restore that a state began with.
type SoundCheck struct {
	Pos       history.Pos `json:"pos"`
	Time      time.Time   `json:"time"`
	IsRestore bool        `json:"restore,omitempty"`
}

// BuildsByReplica returns the builds that had a part in a split of any kind.
func (c *Culprit) BuildsByReplica() map[string][]string {
	builds := map[string][]string{}
	for replica, build := range c.Evidence.Builds {
		builds[replica] = []string{build}
	}
	maps.Copy(builds, c.Builds)
	return builds
}

// TagsAtFault returns the tags that all of a split's wrong replicas share, and that the sound one of its pair lacks.
func (c *Culprit) TagsAtFault() (shared map[string]string) {
	wrong := []string{c.Replica}
	for _, outcome := range c.Outcomes {
		if slices.Contains(outcome.Replicas, c.Replica) {
			wrong = outcome.Replicas
		}
	}
	for name, byReplica := range c.Tags {
		value := byReplica[c.Replica]
		hasAnother := func(replica string) bool { return cmp.Or(byReplica[replica], value) != value }
		if value == "" || byReplica[c.Evidence.Pair[0]] == value || slices.ContainsFunc(wrong, hasAnother) {
			continue
		}
		if shared == nil {
			shared = map[string]string{}
		}
		shared[name] = value
	}
	return shared
}

// ShownAt returns a record that has the split's event, or else shows its drift.
func (c *Culprit) ShownAt() history.Place {
	replica := c.Evidence.Pair[1]
	if c.Kind == Skipped {
		replica = c.Evidence.Pair[0]
	}
	return history.Place{Replica: replica, Pos: c.Positions[replica]}
}
