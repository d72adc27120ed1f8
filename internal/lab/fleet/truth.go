package fleet

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// truth is what really happened in a room. The debugger never sees it.
type truth struct {
	Room string `json:"room"`
	// FollowsGuide says that it takes a Snapshot at each close, and restores with its provenance.
	FollowsGuide bool   `json:"follows_guide"`
	PodNames     bool   `json:"pod_names"`    // a replica is named after its server, so a move renames it
	ListsStates  bool   `json:"lists_states"` // its restores and checks give values, not a hash
	OwnHashes    bool   `json:"own_hashes"`   // it records the product's own hashes, and pages with them
	Runs         []*run `json:"runs"`
	Fault        *fault `json:"fault,omitempty"` // a room has at most one at a time, so that each difference has one cause

	// An Old room has a [Past]. Its Earlier faults were all healed, and its lost servers sealed, before SoundSince.
	Old        bool      `json:"old,omitempty"`
	Earlier    []*fault  `json:"earlier,omitempty"`
	SoundSince time.Time `json:"sound_since,omitzero"`
}

// episodes has the truth as it was during each of the room's faults, the latest first.
func (t *truth) episodes() (all []*truth) {
	if t.Fault != nil {
		all = append(all, t)
	}
	for _, f := range slices.Backward(t.Earlier) {
		then := *t
		then.Fault = f
		all = append(all, &then)
	}
	return all
}

// episodeOf returns the truth during the fault that a culprit names, or else during the last one before some time.
func (t *truth) episodeOf(c *report.Culprit, at time.Time) *truth {
	episodes := slices.DeleteFunc(t.episodes(), func(then *truth) bool { return then.Fault.Planted.After(at) })
	alike := slices.DeleteFunc(slices.Clone(episodes), func(then *truth) bool {
		f := then.Fault
		hasOtherKeys := len(c.Keys) > 0 && !slices.Contains(c.Keys, f.Key) // an incident that outlasts its records has none
		return f.Kind != c.Kind || !f.hasEvents(c) || !f.mayBlame(c.Replica) || c.Kind == report.Drift && hasOtherKeys
	})
	// Only their places tell two drifts of one key apart.
	if i := slices.IndexFunc(alike, func(then *truth) bool { return then.Fault.hasPositions(c, nil) }); i >= 0 {
		return alike[i]
	}
	return slices.Concat(alike, episodes, []*truth{t})[0]
}

// sharedTruth is a truth with the lock under which its room changes it.
type sharedTruth struct {
	*truth
	*sync.Mutex
}

// run is a replica's stay on a server.
type run struct {
	Replica string    `json:"replica"`
	Pod     string    `json:"pod"`
	Placed  time.Time `json:"placed"` // from here on the others list it as a member
	Opened  time.Time `json:"opened,omitzero"`
	Loaded  time.Time `json:"loaded,omitzero"`
	Closed  time.Time `json:"closed,omitzero"`
	Died    time.Time `json:"died,omitzero"` // when the room saw that its server had
	Chart   *chart    `json:"server"`

	records uint64        // that its log was given
	digests []digest      // theirs, in order
	ages    []age         // a few seconds apart
	saved   func() uint64 // counts those that are acknowledged, once it has a log
}

// fault is what was planted in a room.
type fault struct {
	Kind    report.Kind  `json:"kind"`
	Planted time.Time    `json:"planted"`
	Replica string       `json:"replica"` // the one that came to differ from the others
	Key     string       `json:"key"`
	Events  []history.ID `json:"events,omitempty"` // none for a drift, and two for an order
	// Applied has the positions at which each replica applied one of Events.
	Applied map[string][]history.Pos `json:"applied,omitempty"`
	// AppliedAt has when they did. A paused replica may do so long after the fault has healed.
	AppliedAt []time.Time `json:"applied_at,omitempty"`
	// A drift came right after the position DriftedAfter, and with a restore if AtLoad.
	DriftedAfter history.Pos `json:"drifted_after,omitempty"`
	AtLoad       bool        `json:"at_load,omitempty"`
	// CameLate is when Replica applied the event that it had skipped, after loading an older snapshot.
	CameLate time.Time `json:"came_late,omitzero"`
	// InStorm says that it is one of a bad build's many, for which nobody is paged.
	InStorm bool `json:"in_storm,omitempty"`
	InPast  bool `json:"in_past,omitempty"` // before the day
	// Heirs are the replicas that have loaded a snapshot with the damage.
	Heirs []string `json:"heirs,omitempty"`
	// FirstAlike is when all the room's replicas first had the damage, or none did. AlikeSince is zero while they differ.
	FirstAlike time.Time `json:"first_alike,omitzero"`
	AlikeSince time.Time `json:"alike_since,omitzero"`

	victim    *run
	carriers  []*run // all that have had the damage
	witnesses []*run // the others that were running
}

// wasOnlyLate reports whether a skip had turned out to be no split by some time: its
// replica has applied the event after all, and no other has gone on without it.
func (f *fault) wasOnlyLate(by time.Time) bool {
	return happenedBefore(f.CameLate, by) && !slices.ContainsFunc(f.Heirs, func(heir string) bool { return heir != f.Replica })
}

// period is a stretch of time, such as from a question to its answer.
type period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// sickness lasts until the nodes have all that its server held, which is for ever if the spool is lost.
type sickness struct {
	Ailment ailment   `json:"ailment"`
	Flushed time.Time `json:"flushed"` // all that the server did before this is saved
	Began   time.Time `json:"began"`
	Ended   time.Time `json:"ended,omitzero"`
}

// chart lists a server's sicknesses. It is safe for concurrent use.
type chart struct {
	mu         sync.Mutex
	sicknesses []sickness
	changes    atomic.Int64 // of its health, so odd while it is sick
}

func (c *chart) begin(s sickness) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sicknesses = append(c.sicknesses, s)
	c.changes.Add(1)
}

func (c *chart) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sicknesses[len(c.sicknesses)-1].Ended = time.Now()
	c.changes.Add(1)
}

func (c *chart) all() []sickness {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sicknesses)
}

func (c *chart) during(p period) []sickness {
	return slices.DeleteFunc(c.all(), func(s sickness) bool { return s.Began.After(p.To) || happenedBefore(s.Ended, p.From) })
}

// MarshalJSON writes the list.
func (c *chart) MarshalJSON() ([]byte, error) { return json.Marshal(c.all()) }

// touched reports whether a sick server held a log or a record of the room, at any moment of a period.
func (t *truth) touched(p period) bool {
	return slices.ContainsFunc(t.Runs, func(r *run) bool { return r.held(p) })
}

func (r *run) held(p period) bool {
	if r.Opened.IsZero() && happenedBefore(r.Died, p.From) {
		return false // it never had a log
	}
	return slices.ContainsFunc(r.Chart.during(p), func(s sickness) bool {
		leftBefore, cameAfter := happenedBefore(r.Closed, s.Flushed), happenedBefore(s.Ended, r.Placed)
		return !leftBefore && !cameAfter
	})
}

// mayBeUnheard reports whether a sickness may have kept the whole run from the nodes.
func (r *run) mayBeUnheard(p period) bool {
	return slices.ContainsFunc(r.Chart.during(p), func(s sickness) bool { return r.Opened.After(s.Flushed) })
}

// mayBeUnheard reports whether no node may know of the run that went wrong, or of any that it differs from.
func (f *fault) mayBeUnheard(p period) bool {
	someWitnessIsHeard := slices.ContainsFunc(f.witnesses, func(r *run) bool { return !r.mayBeUnheard(p) })
	return f.victim.mayBeUnheard(p) || !someWitnessIsHeard
}

// happenedBefore is Before for a time that is zero until its thing happens.
func happenedBefore(t, limit time.Time) bool { return !t.IsZero() && t.Before(limit) }
