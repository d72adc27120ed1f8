package finding

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// The judge replays most records once. If the reducer gives two outcomes from one input, it is luck whether that convicts
// a replica, finds two events that don't commute, or explains nothing. This file takes the luck out, by one rule:
//
// A split whose events vary under replay stands only where the records show a new difference. It is then a dispute, at
// the first event of its stretch that varies and that the two sides recorded differently.
//
// Repeats cost too much for every split. So only one that is to be named gets them, until the reducer is seen to vary.
// The findings are then collected again, each by this rule.

// withoutLuck returns a split as it is, the dispute that stands in its place, or nil if only a replay's luck showed it.
func (f *findings) withoutLuck(s *judge.Split) (*judge.Split, error) {
	if s.Kind != judge.Unexplained {
		if done, err := Repeatable(s).Repeat(f.Extent.Room, f.Replayer); !done.Varied || err != nil {
			return s, err
		} else if !s.Witnessed {
			return nil, nil
		}
	}
	x, err := f.Retained(s.At[0])
	if x == nil {
		return s, err
	}
	y, err := f.Retained(s.At[1])
	if y == nil {
		return s, err
	}
	if s.SameInputs && !facts.RecordedAlike(x, y) {
		dispute := *s
		dispute.Kind, dispute.Side = judge.Disputed, judge.Neither
		return &dispute, nil
	}
	stretch, err := readStretch([2]*timeline.Entry{x, y}, s.Keys)
	if err != nil {
		return nil, err
	}
	return f.disputeIn(stretch, s)
}

// SeekLuckIn repeats the events of a difference that replay didn't explain, so that RestsOnLuck tells if the reducer varies there.
func (f *findings) SeekLuckIn(found *Finding) error {
	if found.Kind != judge.Unexplained {
		return nil
	}
	_, err := f.withoutLuck(found.Split)
	return err
}

// Repeatable returns as much of a split's claim as it takes to repeat its events.
func Repeatable(s *judge.Split) *proof.Claim {
	claim := &proof.Claim{Kind: Kinds[s.Kind], At: s.At, WithAt: s.WithAt}
	if s.Side == 0 {
		slices.Reverse(claim.At[:])
	}
	for _, given := range s.From {
		claim.From = append(claim.From, proof.Witness(given))
	}
	return claim
}

// disputeIn is withoutLuck for a split of events that the two sides applied to different values.
func (f *findings) disputeIn(stretch *keyStretch, s *judge.Split) (*judge.Split, error) {
	unexplained := &judge.Split{Kind: judge.Unexplained, Side: judge.Neither, ID: s.ID, At: s.At, Keys: s.Keys, Witnessed: true}
	hasItsOwnSplit := func(pair [2]*timeline.Entry) bool {
		return slices.EqualFunc(pair[0].Changes, pair[1].Changes, facts.FoundAlike)
	}
	switch beginsEqual := stretch.beginsEqual(facts.KeysOf(stretch.records[0])); {
	case s.Kind == judge.Unexplained:
		unexplained = s
		if !beginsEqual {
			return s, nil
		}
	case !beginsEqual && stretch.mayBeginEarlier:
		return unexplained, nil
	case !beginsEqual, slices.ContainsFunc(stretch.unlike, hasItsOwnSplit): // another split is why it ends unequal
		return nil, nil
	}
	deadline := time.Now().Add(replay.RepeatFor)
	for _, pair := range stretch.unlike {
		for _, e := range pair {
			if done, err := proof.Found(e).Repeat(f.Replayer, e, deadline); err != nil {
				return nil, err
			} else if done.Varied {
				at := [2]history.Place{{Replica: pair[0].Log.Replica, Pos: pair[0].Pos}, {Replica: pair[1].Log.Replica, Pos: pair[1].Pos}}
				return &judge.Split{Kind: judge.Disputed, Side: judge.Neither, ID: e.ID, At: at, Keys: facts.KeysOf(pair[:]), Witnessed: true}, nil
			}
		}
	}
	return unexplained, nil
}

// keyStretch is two logs' events on some keys, from one match to the next.
type keyStretch struct {
	records         [2][]*timeline.Entry
	unlike          [][2]*timeline.Entry // both records of each event that the sides recorded differently, in the first side's order
	mayBeginEarlier bool                 // no match before it was read
}

// readStretch returns the stretch around two records of an event, as far as it lies within TrialReach.
func readStretch(event [2]*timeline.Entry, keys []string) (*keyStretch, error) {
	var near [2][]*timeline.Entry
	var index [2]map[history.ID]int
	var first, last [2]int
	for side, at := range event {
		records, err := facts.Around(at.Log, at.Pos, facts.TrialReach)
		if err != nil {
			return nil, err
		}
		index[side] = map[history.ID]int{}
		for _, e := range records {
			if _, isRepeat := index[side][e.ID]; facts.IsEvent(e) && !isRepeat && (e.ID == at.ID || facts.Touches(e, keys)) {
				index[side][e.ID], near[side] = len(near[side]), append(near[side], e)
			}
		}
		first[side], last[side] = index[side][at.ID], index[side][at.ID]
	}
	// An event that isn't on the same side of a bound in both logs moves that bound.
	for was := [2][2]int{{-1}}; was != [2][2]int{first, last}; {
		was = [2][2]int{first, last}
		for i, e := range near[0] {
			j, shared := index[1][e.ID]
			if shared && (i >= first[0] || j >= first[1]) {
				first = [2]int{min(first[0], i), min(first[1], j)}
			}
			if shared && (i <= last[0] || j <= last[1]) {
				last = [2]int{max(last[0], i), max(last[1], j)}
			}
		}
	}
	s := &keyStretch{mayBeginEarlier: min(first[0], first[1]) == 0}
	for side := range near {
		s.records[side] = near[side][min(first[side], len(near[side])):min(last[side]+1, len(near[side]))]
	}
	for _, e := range s.records[0] {
		if j, shared := index[1][e.ID]; shared && !facts.RecordedAlike(e, near[1][j]) {
			s.unlike = append(s.unlike, [2]*timeline.Entry{e, near[1][j]})
		}
	}
	return s, nil
}

// beginsEqual reports whether both sides first find the same in each of some keys.
func (s *keyStretch) beginsEqual(keys []string) bool {
	firstFound := func(side int, key string) uint64 {
		if i := slices.IndexFunc(s.records[side], func(e *timeline.Entry) bool { return e.Change(key) != nil }); i >= 0 {
			return facts.HashFound(s.records[side][i], key)
		}
		return 0
	}
	return !slices.ContainsFunc(keys, func(key string) bool { return firstFound(0, key) != firstFound(1, key) })
}
