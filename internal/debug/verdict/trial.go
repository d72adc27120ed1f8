package verdict

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

const (
	trialEvents = 48  // how many events the reducer is tried on
	trialReach  = 192 // how far from the culprit they are sought
	// One or two failures may be events that every replica got wrong alike.
	trialFailures = 3
)

// tryReducer makes sure that the reducer is the replicas' own, on the events
// before a culprit, or after it where those are few. It returns how many reproduce.
func (in *inquiry) tryReducer(logs [2]*timeline.Log, f *examine.Finding, culprit [2]*timeline.Entry) (int, error) {
	events, err := trialSample(logs, f)
	if err != nil {
		return 0, err
	}
	var failed []history.ID
	for _, records := range events {
		wrong, err := in.wrongOnBoth(records)
		if err != nil {
			return 0, err
		}
		if wrong {
			failed = append(failed, records[0].ID)
		}
	}
	if len(failed) == 0 {
		return len(events), nil
	}
	condemned := len(failed) >= trialFailures || 2*len(failed) > len(events)
	if !condemned && f.Kind == examine.Misapplied && culprit[0] != nil && culprit[1] != nil {
		if condemned, err = in.wrongOnBoth(culprit); err != nil {
			return 0, err
		}
	}
	if condemned {
		return 0, &refusal{reason: source.Reducer, detail: fmt.Sprintf(
			"reducer %q is not the replicas': it fails to reproduce %d of %d events near the suspect, such as %q, on %q and on %q",
			in.Reducer.Name(), len(failed), len(events), failed[0], logs[0].Replica, logs[1].Replica)}
	}
	return len(events) - len(failed), nil
}

func (in *inquiry) wrongOnBoth(records [2]*timeline.Entry) (bool, error) {
	verdict, first, err := in.prover.Check(records[0])
	if verdict != replay.Wrong {
		return false, err
	}
	_, second, err := in.prover.Check(records[0])
	if err != nil {
		return false, err
	}
	if !slices.EqualFunc(first, second, func(x, y replay.Value) bool { return bytes.Equal(x.Seen, y.Seen) }) {
		return false, fmt.Errorf("the reducer isn't deterministic: two replays of event %q differ", records[0].ID)
	}
	verdict, _, err = in.prover.Check(records[1])
	return verdict == replay.Wrong, err
}

// trialSample picks events near a finding that both replicas applied, with the same payload.
func trialSample(logs [2]*timeline.Log, f *examine.Finding) ([][2]*timeline.Entry, error) {
	var near [2][]*timeline.Entry
	var at [2]history.Pos
	for side, log := range logs {
		at[side] = min(cmp.Or(f.At[side], f.At[1-side]), log.End)
		from, to := at[side]-min(at[side], trialReach)+1, min(at[side]+trialReach/2, log.End)
		for _, m := range log.Lacks(from, to) {
			if m.To != 0 && m.To <= at[side] {
				from = m.To + 1
			} else {
				to = min(to, m.From-1)
			}
		}
		var err error
		if near[side], err = log.Range(from, to); err != nil {
			return nil, err
		}
	}
	mates := map[history.Dot]*timeline.Entry{}
	for _, e := range slices.Backward(near[1]) {
		mates[e.Dot] = e
	}
	var earlier, later [][2]*timeline.Entry
	for _, e := range near[0] {
		mate := mates[e.Dot]
		delete(mates, e.Dot) // so that a repeat, which may rightly do nothing, finds none
		switch {
		case e.Kind != history.Event || mate == nil || e.ID == f.ID || !bytes.Equal(e.Payload, mate.Payload) || !e.Changed() && !mate.Changed():
		case e.Pos < at[0]:
			earlier = append(earlier, [2]*timeline.Entry{e, mate})
		default:
			later = append(later, [2]*timeline.Entry{e, mate})
		}
	}
	if len(earlier) >= trialEvents/4 {
		return earlier[max(len(earlier)-trialEvents, 0):], nil
	}
	return append(earlier, later[:min(len(later), trialEvents/4)]...), nil
}
