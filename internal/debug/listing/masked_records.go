package listing

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// A masked fault may heal before any listing sees the key's values. So each event's records are also compared once,
// without the expected paths. Where they differ even so, and the reducer gives some of them but for those paths, the others are suspects.
// So are those of two builds that found the same and left otherwise, whatever the reducer gives.

const (
	// heldEvents is how many events' records wait for those of other logs, which are read in order of time.
	heldEvents = 1 << 16
	// clockSlack is how long before the first expected split the reading begins, by each log's own clock.
	clockSlack = time.Minute
	// maskedFor is how long a listing keeps such a suspect, which is the time that its post has.
	maskedFor = time.Hour
)

// maskedFault is the last that the records have shown.
type maskedFault struct {
	Suspect
	Until time.Time
}

// listMaskedRecords reads on from the last listing.
func (r *lister) listMaskedRecords() error {
	l := r.listed
	if l.Masked != nil && (time.Now().After(l.Masked.Until) || hasLost(r.Extent, l.Masked.Split)) {
		l.Masked = nil
	}
	if len(r.excused) > 0 && !r.InBacklog {
		if err := r.compareNewRecords(); err != nil {
			return err
		}
	}
	if l.Suspect == nil && l.Masked != nil {
		l.Suspect = &l.Masked.Suspect
	}
	return nil
}

func (r *lister) compareNewRecords() error {
	cursors, next, err := r.unreadRecords()
	if err != nil {
		return err
	}
	c := recordComparison{masking: masking{lister: r, rules: r.rulesOfOutcomes()}, masks: map[string]expected.Mask{}, held: map[history.Dot]heldEvent{}}
	for len(c.rules) > 0 && !c.hasFound {
		e, err := takeOldest(cursors)
		if err != nil {
			return err
		} else if e == nil {
			break
		} else if err := c.take(e); err != nil {
			return err
		}
	}
	r.listed.Unread = next
	return nil
}

// rulesOfOutcomes returns those that explain more than a drift, and so may account for a record that the reducer doesn't give.
func (r *lister) rulesOfOutcomes() expected.Set {
	return r.Expected.Where(func(rule expected.Rule) bool {
		return slices.ContainsFunc(r.excused, func(found *finding.Finding) bool {
			return found.Kind != judge.Drift && found.Kind != judge.UnequalStart && *r.ruleFor(found) == rule
		})
	})
}

// unreadRecords also returns where the next listing begins: at what still waits for some other log.
func (r *lister) unreadRecords() (cursors []*timeline.Cursor, next map[string]history.Pos, _ error) {
	next = map[string]history.Pos{}
	for _, life := range r.Extent.Lives {
		next[life.Log.Replica] = max(next[life.Log.Replica], life.Stop+1)
	}
	var began time.Time
	if first, err := r.Retained(slices.MinFunc(r.excused, r.compareAges).Shown()); err != nil {
		return nil, nil, err
	} else if first != nil {
		began = time.Unix(0, first.Time).Add(-clockSlack)
	}
	for _, log := range r.Extent.Room.Logs {
		from, end := r.listed.Unread[log.Replica], next[log.Replica]
		if from == 0 && !began.IsZero() {
			var err error
			if from, err = log.SeekTime(began); err != nil {
				return nil, nil, err
			}
		}
		if from = max(from, 1); from < end {
			for _, saved := range log.Saved(from, end-1) {
				cursors = append(cursors, log.Cursor(saved.From, saved.To))
			}
		}
	}
	for _, at := range r.Waiting {
		next[at.Replica] = min(next[at.Replica], at.Pos)
	}
	return cursors, next, nil
}

// takeOldest returns nil once all cursors have ended.
func takeOldest(cursors []*timeline.Cursor) (oldest *timeline.Entry, _ error) {
	var from *timeline.Cursor
	for _, cursor := range cursors {
		if e, err := cursor.Peek(); err != nil {
			return nil, err
		} else if e != nil && (oldest == nil || e.Time < oldest.Time) {
			oldest, from = e, cursor
		}
	}
	if from != nil {
		from.Skip()
	}
	return oldest, nil
}

// recordComparison holds each record against its event's first.
type recordComparison struct {
	masking
	masks    map[string]expected.Mask
	held     map[history.Dot]heldEvent
	older    map[history.Dot]heldEvent // the last that held was, once full
	hasFound bool
}

// heldEvent is a first record, with the hashes of what it found and left.
type heldEvent struct {
	at          history.Place
	found, left uint64
}

func (c *recordComparison) take(e *timeline.Entry) error {
	if e.Kind != history.Event || e.Whole() {
		return nil
	}
	record := c.hash(e)
	first := cmp.Or(c.held[e.Dot], c.older[e.Dot])
	switch {
	case first == heldEvent{} && len(c.held) == heldEvents:
		c.older, c.held = c.held, map[history.Dot]heldEvent{e.Dot: record}
	case first == heldEvent{}:
		c.held[e.Dot] = record
	case first.at.Replica != e.Log.Replica && (first.found != record.found || first.left != record.left):
		other, err := c.Retained(first.at)
		if other == nil {
			return err
		}
		return c.judge([2]*timeline.Entry{other, e}, first.found == record.found)
	}
	return nil
}

func (c *recordComparison) hash(e *timeline.Entry) heldEvent {
	record := heldEvent{at: placeOfEntry(e)}
	for _, change := range e.Changes {
		mask, isKnown := c.masks[change.Key]
		if !isKnown {
			mask = c.rules.MaskOf(change.Key)
			c.masks[change.Key] = mask
		}
		hashOf := func(value []byte) uint64 { return xxh3.HashStringSeed(change.Key, mask.Hash(value)) }
		record.found, record.left = record.found+hashOf(change.Before), record.left+hashOf(change.After)
	}
	return record
}

// judge is for two records of an event that differ by more than is expected.
func (c *recordComparison) judge(pair [2]*timeline.Entry, foundTheSame bool) error {
	var wrong [2]bool
	mayBeRepeat := false // one has changed nothing, and its build isn't known to do so
	for side, e := range pair {
		var err error
		if wrong[side], err = c.errsUnexpectedly(e); err != nil {
			return err
		}
		if !e.Changed() {
			verdict, err := c.Replayer.Verify(e)
			if err != nil {
				return err
			}
			mayBeRepeat = mayBeRepeat || verdict != replay.Right
		}
	}
	isRepeat := wrong[0] && !pair[0].Changed() || wrong[1] && !pair[1].Changed() // or else a fault that the values show
	isKnown := func(found *finding.Finding) bool {                               // it is listed, or is part of an incident that is
		return found.ID == pair[0].ID && c.ruleFor(found) == nil && len(c.listed.Splits) > 0
	}
	isSuspected := c.listed.Suspect != nil && c.listed.Suspect.Split.ID != nil && *c.listed.Suspect.Split.ID == pair[0].ID
	keys := c.keysLeftOtherwise(pair)
	buildsDispute := pair[0].Build() != pair[1].Build() && len(keys) > 0 && !mayBeRepeat // though each may give its own record
	if shows := wrong[0] != wrong[1] || foundTheSame && (wrong[0] || buildsDispute); !shows || isRepeat || isSuspected || slices.ContainsFunc(c.All, isKnown) {
		return nil
	}
	if len(keys) == 0 { // one is wrong though it left what the other did, from other values
		for _, change := range pair[1].Changes {
			keys = append(keys, change.Key)
		}
	}
	suspect, err := suspectIn(pair, wrong, keys)
	if err != nil {
		return err
	}
	// Had it lasted, the key's values would have given the suspect, unless another split has kept those from being compared.
	if suspect.Split.Healed = report.Healed; c.listed.Suspect != nil || slices.ContainsFunc(c.listed.Splits, lasts) {
		suspect.Split.Healed = report.HealingUnknown
	}
	c.listed.Masked, c.hasFound = &maskedFault{*suspect, time.Now().Add(maskedFor).Truncate(time.Second).UTC()}, true
	return nil
}

// keysLeftOtherwise returns those in which two records' outcomes differ by more than is expected.
func (c *recordComparison) keysLeftOtherwise(pair [2]*timeline.Entry) (keys []string) {
	for _, outcomes := range outcomesOf(pair[0].Record, pair[1].Record) {
		if _, wholly := c.rules.Explain(outcomes); !wholly {
			keys = append(keys, outcomes.Key)
		}
	}
	slices.Sort(keys)
	return keys
}
