package oracle

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// step is one thing that happened, or should have, on one side of a pair.
type step struct {
	entry
	what    happening
	index   int               // among the side's steps
	witness history.ID        // skipping: the first descendant that the replica applied
	since   history.Pos       // drifting: the position before it that touches the key
	floats  bool              // no event of its own says which cuts it belongs to
	hidden  history.StateHash // hiding: what no record explains
	touches []*touch
}

type happening int

const (
	applying   happening = iota // an event, for the first time
	repeating                   // an event, again
	skipping                    // where the event should have been applied at the latest; entry is the other side's
	drifting                    // one key, just before the entry that found it
	hiding                      // a check or restore shows that some key changed, but not which
	inheriting                  // a restore brings in damage from a peer
)

// touch is what a step did to one key. Values are JSON, and "" is absent.
type touch struct {
	*step
	key                   string
	before, after, proper string
}

func (t *touch) faulty() bool { return t.after != t.proper }

// side is a run, as it compares with another.
type side struct {
	*run
	steps []*step
	event map[history.ID]*step // applying or skipping
	keys  map[string][]*touch
	// unexplained is the part of a check's or restore's state hash that no record explains, where the one before showed the same.
	unexplained map[entry]history.StateHash
}

func firstApplications(r *run) map[history.ID]entry {
	applied := map[history.ID]entry{}
	for _, e := range slices.Backward(r.entries) {
		if e.Kind == history.Event {
			applied[e.ID] = e
		}
	}
	return applied
}

func newSide(g graph, own, other *run) *side {
	s := &side{run: own, event: map[history.ID]*step{}, keys: map[string][]*touch{}, unexplained: map[entry]history.StateHash{}}
	mine, theirs := firstApplications(own), firstApplications(other)
	implied := events{}
	var hidden history.StateHash
	for _, e := range own.entries {
		if e.Kind != history.Event {
			earlier := hidden
			if hidden = s.check(e, hidden); hidden == earlier {
				s.unexplained[e] = hidden
			}
			continue
		}
		for _, ancestor := range g.addAncestors(implied, e.ID) {
			if skipped, known := theirs[ancestor]; known && mine[ancestor].Record == nil {
				skip := s.add(&step{entry: skipped, what: skipping, witness: e.ID})
				for _, c := range skipped.Changes {
					s.touch(skip, c.Key, s.value(c.Key))
				}
			}
		}
		repeat := mine[e.ID] != e
		for _, c := range e.Changes {
			s.find(e, c.Key, string(c.Before), repeat)
		}
		next := &step{entry: e}
		if repeat {
			next.what, next.floats = repeating, true
		}
		s.add(next)
		for _, c := range e.Changes {
			s.touch(next, c.Key, string(c.After))
		}
		if twin, known := theirs[e.ID]; known && !repeat { // other content may name other keys
			for _, c := range twin.Changes {
				if next.touchOf(c.Key) == nil {
					s.touch(next, c.Key, s.value(c.Key))
				}
			}
		}
	}
	return s
}

func (s *side) add(next *step) *step {
	next.index, s.steps = len(s.steps), append(s.steps, next)
	if next.what == applying || next.what == skipping {
		s.event[next.ID] = next
	}
	return next
}

func (s *side) value(key string) string {
	if touches := s.keys[key]; len(touches) > 0 {
		return touches[len(touches)-1].after
	}
	return ""
}

func (s *side) touch(by *step, key, after string) {
	t := &touch{step: by, key: key, before: s.value(key), after: after}
	t.proper = t.replay(t.before)
	by.touches, s.keys[key] = append(by.touches, t), append(s.keys[key], t)
}

func (s *step) touchOf(key string) *touch {
	if i := slices.IndexFunc(s.touches, func(t *touch) bool { return t.key == key }); i >= 0 {
		return s.touches[i]
	}
	return nil
}

// find notes a drift if a record finds a key other than it was left.
func (s *side) find(by entry, key, found string, floats bool) {
	if found == s.value(key) {
		return
	}
	drift := &step{entry: by, what: drifting, floats: floats}
	for _, t := range s.keys[key] {
		if t.what != skipping && t.replica == by.replica {
			drift.since = t.Pos
		}
	}
	s.touch(s.add(drift), key, found)
}

// check compares a statement of the whole state with what the records left. It
// returns the part of the state hash that they don't explain.
func (s *side) check(e entry, hidden history.StateHash) history.StateHash {
	if e.Extra.Listed {
		listed := map[string]string{}
		for key := range s.keys {
			listed[key] = ""
		}
		for _, c := range e.Changes {
			listed[c.Key] = string(c.After)
		}
		for _, key := range slices.Sorted(maps.Keys(listed)) {
			s.find(e, key, listed[key], true)
		}
	}
	unexplained := e.Extra.State
	for key := range s.keys {
		unexplained = unexplained.Sub(history.KeyHash(key, []byte(s.value(key))))
	}
	if unexplained != hidden && unexplained != (history.StateHash{}) {
		s.add(&step{entry: e, what: hiding, floats: true, hidden: unexplained})
	}
	return unexplained
}

// replay returns what the step should make of a value of the key. In kv no key's
// outcome depends on another key.
func (t *touch) replay(value string) string {
	if t.what != applying && t.what != skipping {
		return value
	}
	keys, named := slices.Clone(t.Changes), -1
	for i := range keys {
		if keys[i].Key == t.key {
			keys[i].Before, named = []byte(value), i
		}
		keys[i].After = keys[i].Before
	}
	if named < 0 {
		return value
	}
	if err := (kv.Reducer{}).Apply(reducer.Event{ID: t.ID, Payload: t.Payload}, keys); err != nil {
		return `{"rejected":true}`
	}
	return string(keys[named].After)
}

// differingFields names the top-level fields in which two values differ.
func differingFields(a, b string) (fields []string) {
	if a == b {
		return nil
	}
	for _, value := range []string{a, b} {
		for name := range canon.Members([]byte(value)) {
			if !slices.Contains(fields, string(name)) && !equalIn([]string{string(name)}, a, b) {
				fields = append(fields, string(name))
			}
		}
	}
	return fields
}

func equalIn(fields []string, a, b string) bool {
	return a == b || !slices.ContainsFunc(fields, func(name string) bool {
		return string(canon.Member([]byte(a), name)) != string(canon.Member([]byte(b), name))
	})
}
