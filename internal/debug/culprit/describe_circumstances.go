package culprit

import (
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file says what surrounds a drift or a skip, where the replica at fault has no record of an event to blame.
// It decides nothing, so a record that can't be read, or lies too far off, only leaves a fact out.

const (
	// buildSearch is how many records from a check or a restore an event is sought, for its build.
	buildSearch = 32
	// driftSearch is how many records before a drift a sound check is sought, and after it the values that a hash stood for.
	driftSearch = 4096
	// longestWindow is the most records of a drift's window that are read for their builds.
	longestWindow = 1 << 16
	mostPaths     = 16
)

func (d *Describer) noteCircumstances(c *report.Culprit, claim *proof.Claim) {
	d.NoteTags(c)
	shown := claim.At[1]
	switch c.Kind {
	case report.Skipped:
		noteBuild(c, shown.Replica, d.BuildAt(shown))
	case report.Drift:
		if c.Cause != report.ByOwnHash { // checks don't cover state that isn't recorded
			c.LastSoundCheck = d.lastSoundCheck(c, shown)
		}
		d.noteDriftBuilds(c, claim)
		d.noteCamps(c, claim)
		notePaths(c, slices.Concat(c.Evidence.Values, d.valuesUnderHash(claim)))
	}
}

func noteBuild(c *report.Culprit, replica, build string) {
	if build == "" || slices.Contains(c.Builds[replica], build) {
		return
	}
	if c.Builds == nil {
		c.Builds = map[string][]string{}
	}
	c.Builds[replica] = append(c.Builds[replica], strings.Clone(build))
}

func notePaths(c *report.Culprit, values []report.Value) {
	paths, shapes := map[string]bool{}, map[string]bool{}
	for _, value := range values {
		if value.Key == history.WholeKey { // its values are hashes
			continue
		}
		for _, change := range jsondiff.Changes(value.Key, value.Expected, value.Actual) {
			paths[change.Path], shapes[change.Shape] = true, true
		}
	}
	c.Paths = slices.Sorted(maps.Keys(paths))[:min(len(paths), mostPaths)]
	c.PathShapes = slices.Sorted(maps.Keys(shapes))[:min(len(shapes), mostPaths)]
}

func (d *Describer) noteDriftBuilds(c *report.Culprit, claim *proof.Claim) {
	shown, peer := claim.At[1], claim.At[0]
	build := d.BuildAt(shown)
	if build == "" { // any other would pass for the one at fault
		return
	}
	sound := history.Place{Replica: shown.Replica, Pos: c.Between[0]}
	if c.LastSoundCheck != nil {
		sound.Pos = max(sound.Pos, c.LastSoundCheck.Pos)
	}
	noteBuild(c, shown.Replica, d.BuildAt(sound))
	c.BuildsUnread = !d.noteBuildsBetween(c, sound.Pos, shown)
	noteBuild(c, shown.Replica, build)
	if peer.Replica == "" {
		peer = d.sameEventOn(c.Evidence.Pair[0], shown)
	}
	noteBuild(c, peer.Replica, d.BuildAt(peer))
}

// noteBuildsBetween notes the build of each event in a drift's window, and reports whether it has read them all.
func (d *Describer) noteBuildsBetween(c *report.Culprit, sound history.Pos, shown history.Place) bool {
	life := d.Extent.At(shown)
	if life == nil || shown.Pos <= sound+1 {
		return true
	}
	if shown.Pos-sound > longestWindow {
		return false
	}
	for e, err := range life.Log.Scan(sound+1, shown.Pos-1) {
		if err != nil {
			return false
		}
		if facts.IsEvent(e) {
			noteBuild(c, shown.Replica, e.Build())
		}
	}
	return true
}

// BuildAt returns the build that a replica ran at a record, or "". A check or a restore need not name one.
func (d *Describer) BuildAt(at history.Place) string {
	naming := d.nearest(at, func(e *timeline.Entry) bool { return facts.IsEvent(e) || e.Build() != history.DefaultBuild })
	if naming == nil {
		return ""
	}
	return naming.Build()
}

// RunningBuildAt is BuildAt, but passes over what a restore names, which may be a label of that load alone.
func (d *Describer) RunningBuildAt(at history.Place) string {
	naming := d.nearest(at, func(e *timeline.Entry) bool {
		return facts.IsEvent(e) || e.Kind == history.Check && e.Build() != history.DefaultBuild
	})
	if naming == nil {
		return ""
	}
	return naming.Build()
}

// nearest returns the last wanted record up to a place, or else the first after it, or nil.
// It stays within one life, since a new build begins with a restore.
func (d *Describer) nearest(at history.Place, wanted func(*timeline.Entry) bool) *timeline.Entry {
	at.Pos = max(at.Pos, 1)
	life := d.Extent.At(at)
	if life == nil || d.Extent.HasExpired(at) {
		return nil
	}
	for e, err := range life.Log.Backward(max(life.FirstRecord(), at.Pos-min(at.Pos, buildSearch)), at.Pos) {
		if err != nil || wanted(e) {
			return e
		}
	}
	for e, err := range life.Log.Scan(at.Pos+1, min(life.Stop, at.Pos+buildSearch)) {
		if err != nil || wanted(e) {
			return e
		}
	}
	return nil
}

// sameEventOn returns where a replica applied the event that is nearest to a place in another's log, or no place.
func (d *Describer) sameEventOn(replica string, at history.Place) history.Place {
	event := d.nearest(at, facts.IsEvent)
	for _, e := range d.Extent.Ends {
		if event == nil || e.Life.Log.Replica != replica {
			continue
		}
		pos, has, err := e.Life.Locate(event.ID, event.Pos, false)
		if err == nil && has && pos > e.Life.Base {
			return e.Life.Place(pos)
		}
	}
	return history.Place{}
}

// lastSoundCheck returns the last before any check in a drift's window that found a change, or nil.
func (d *Describer) lastSoundCheck(c *report.Culprit, shown history.Place) (sound *report.SoundCheck) {
	last := history.Place{Replica: shown.Replica, Pos: max(shown.Pos, 1) - 1}
	if c.Checked != nil && *c.Checked == c.Between[0] { // however far back that is
		last.Pos = *c.Checked
	}
	life := d.Extent.At(last)
	if life == nil || last.Pos < life.FirstRecord() {
		return nil
	}
	records, err := life.Log.Suffix(max(life.FirstRecord(), last.Pos-min(last.Pos, driftSearch)), last.Pos)
	if err != nil {
		return nil
	}
	first := slices.IndexFunc(records, func(e *timeline.Entry) bool { return !facts.IsEvent(e) })
	if first < 0 || slices.ContainsFunc(records, (*timeline.Entry).Whole) { // each whole record is a check, so the window says it all
		return nil
	}
	before, err := life.Log.ProgressAt(records[first].Pos - 1)
	if err != nil {
		return nil
	}
	state := before.State
	for _, e := range records[first:] {
		isRestore := e.Kind == history.Restore
		switch {
		case facts.IsEvent(e):
		case (isRestore || e.Extra.State == state) && !d.isBlamed(life.Place(e.Pos)):
			sound = &report.SoundCheck{Pos: e.Pos, Time: facts.TimeOf(e), IsRestore: isRestore}
		case e.Pos > c.Between[0]: // it may have taken this drift in, and later ones would then find nothing new
			return sound
		}
		state = state.After(e.Record)
	}
	return sound
}

func (d *Describer) isBlamed(at history.Place) bool {
	return slices.ContainsFunc(d.All, func(found *finding.Finding) bool { return found.Blamed == at })
}

// valuesUnderHash is for a drift that a hash showed. It sets what its keys had held against what the next events found there.
func (d *Describer) valuesUnderHash(claim *proof.Claim) (values []report.Value) {
	at := claim.At[1]
	shown, _ := d.Retained(at)
	life := d.Extent.At(at)
	if shown == nil || life == nil || len(claim.From) == 0 {
		return nil
	}
	if facts.IsEvent(shown) || shown.Extra.Listed || shown.Whole() {
		return nil
	}
	sought := map[string][]byte{}
	for _, left := range claim.From {
		sought[left.Key] = left.Value
	}
	for e, err := range life.Log.Scan(at.Pos+1, min(life.Stop, at.Pos+driftSearch)) {
		if err != nil || len(sought) == 0 {
			break
		}
		for _, change := range e.Changes {
			if left, isSought := sought[change.Key]; isSought {
				found := append([]byte(nil), proof.ValueFound(e, change.Key)...) // nil if it is absent
				values = append(values, report.Value{Key: strings.Clone(change.Key), Expected: left, Actual: found})
				delete(sought, change.Key)
			}
		}
	}
	return values
}
