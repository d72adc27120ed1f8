package oracle

import (
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// recognize finds the split that a report describes, and checks the description.
// Only a quick one may leave open whether it healed.
func (r *Ruling) recognize(c *verdict.Culprit, quick bool) (*split, error) {
	if c == nil || (c.ID == nil) != (c.Kind == verdict.Drift) || (c.With != nil) != (c.Kind == verdict.Order) || c.Unfollowed && (!quick || c.Healed) {
		return nil, errors.New("is malformed")
	}
	var views []*split // of the one split, from each pair that sees it
	for _, s := range slices.Concat(r.splits, r.unexcused()) {
		if s.is(c) {
			views = append(views, s)
		}
	}
	if c.Kind == verdict.Order {
		for _, p := range r.pairs {
			if s := p.orderSplit(*c.ID, *c.With); s != nil {
				views = append(views, s)
			}
		}
	}
	if len(views) == 0 {
		return nil, fmt.Errorf("is no split in the range; there are %v", r.splits[:min(8, len(r.splits))])
	}
	unknowable := len(c.Keys) == 0 && r.Expired[c.Replica] > 0 && views[0].Kind != history.Event // what a check should have listed
	slices.SortStableFunc(views, func(x, y *split) int { return int(y.real - x.real) })
	if !unknowable && !slices.ContainsFunc(views, func(s *split) bool { return s.hasKeys(c.Keys) }) {
		return nil, fmt.Errorf("has the keys %q, not %q", views[0].keys(), c.Keys)
	}
	for _, key := range c.Keys {
		if !slices.ContainsFunc(views, func(s *split) bool { return s.concerns(key) }) {
			return nil, fmt.Errorf("has nothing to do with the key %q", key)
		}
	}
	if err := r.checkPositions(c, views); err != nil {
		return nil, err
	}
	if healed := r.healed(views); !c.Unfollowed && !healed.allows(c.Healed) {
		return nil, fmt.Errorf("has healed: %v, not %v", healed, c.Healed)
	}
	return views[0], nil
}

func (r *Ruling) checkPositions(c *verdict.Culprit, views []*split) error {
	for _, replica := range r.Replicas {
		var applied []history.Pos
		for _, record := range r.Logs[replica] {
			if c.ID != nil && record.ID == *c.ID {
				applied = append(applied, record.Pos)
			}
		}
		if !slices.ContainsFunc(r.Logs[replica], func(record history.Record) bool { return record.Kind == history.Restore }) {
			applied = applied[:min(1, len(applied))]
		}
		if replica == c.Replica && c.Kind != verdict.Skipped {
			applied = nil
			for _, s := range views {
				applied = append(applied, s.Pos)
			}
		} else if _, named := c.Positions[replica]; c.Kind == verdict.Drift || replica == c.Replica && !named { // a rollback may undo a skip
			continue
		}
		pos, named := c.Positions[replica]
		if named && !slices.Contains(applied, pos) || !named && len(applied) > 0 && applied[0] > r.Expired[replica] {
			return fmt.Errorf("is at %v on replica %s, not at %d", applied, replica, pos)
		}
	}
	return nil
}

// concerns reports whether a report may name a key. A change that a snapshot hides needs a record that finds it.
func (s *split) concerns(key string) bool {
	found := slices.ContainsFunc(s.pair.sides[s.side].keys[key], func(t *touch) bool { return t.what == drifting })
	together := slices.ContainsFunc(s.pair.sides[s.side].keys[key], func(t *touch) bool { return t.what == drifting && t.entry == s.entry })
	return s.what == hiding || slices.Contains(s.keys(), key) || s.Kind != history.Event && together || s.hidden != history.StateHash{} && found
}

// hasKeys checks a report's keys. For a wrong record they are beyond doubt.
func (s *split) hasKeys(keys []string) bool {
	own := s.keys()
	switch s.kind {
	case verdict.Misapplied, verdict.Duplicate:
		return slices.Equal(keys, own)
	case verdict.Drift:
		return s.what == hiding || s.what == inheriting || slices.Contains(keys, own[0])
	}
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(own, key) })
}

// is reports whether a culprit stands for this split.
func (s *split) is(c *verdict.Culprit) bool {
	switch side := s.pair.sides[s.side]; {
	case c.Kind != s.kind:
		return false
	case s.kind == verdict.Content:
		return *c.ID == s.ID && c.Replica == ""
	case c.Replica != side.replica || !s.pair.recorded(s.side, s.step) && s.kind != verdict.Skipped:
		return false
	case s.kind != verdict.Drift:
		return *c.ID == s.ID
	case c.Between == nil || c.Between[1] != s.Pos || c.Between[0] >= s.Pos:
		return false
	default: // a check or a restore touches every key
		return s.Kind != history.Event || c.Between[0] == s.since || c.Between[0] > s.since && side.log[c.Between[0]-1].Kind != history.Event
	}
}
