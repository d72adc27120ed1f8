package verdict

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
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
// before a culprit that both sides recorded alike. It returns how many it reproduces.
func (in *inquiry) tryReducer(room *timeline.Room, claim *claim, witnessed bool) (int, error) {
	var near [2][]*timeline.Entry
	for side, at := range claim.At {
		log, err := room.Log(at.Replica)
		if err != nil || at.Pos == 0 { // a drift or a duplicate, which no reducer has a part in
			return 0, nil //nolint:nilerr // as above
		}
		from, to := at.Pos-min(at.Pos, trialReach)+1, min(at.Pos+history.Pos((1-side)*trialReach/2), log.End)
		for _, m := range log.Lacks(from, to) {
			if m.To != 0 && m.To < at.Pos {
				from = m.To + 1
			} else {
				to = min(to, m.From-1)
			}
		}
		if near[side], err = log.Range(from, min(to, at.Pos-1+history.Pos((1-side)*trialReach))); err != nil {
			return 0, err
		}
	}
	mates := map[history.Dot]*timeline.Entry{}
	for _, e := range slices.Backward(near[0]) {
		mates[e.Dot] = e
	}
	var twins []*timeline.Entry
	for _, e := range near[1] {
		mate := mates[e.Dot]
		delete(mates, e.Dot) // so that a repeat, which may rightly do nothing, finds none
		if e.Kind == history.Event && mate != nil && e.ID != claim.ID && e.Changed() && bytes.Equal(e.Payload, mate.Payload) &&
			slices.EqualFunc(e.Changes, mate.Changes, func(x, y history.Change) bool {
				return x.Key == y.Key && bytes.Equal(x.Before, y.Before) && bytes.Equal(x.After, y.After)
			}) {
			twins = append(twins, e)
		}
	}
	twins = twins[max(len(twins)-trialEvents, 0):]
	var failed []history.ID
	for _, e := range twins {
		if verdict, _, err := in.replayer.Check(e); err != nil {
			return 0, err
		} else if verdict == replay.Wrong {
			failed = append(failed, e.ID)
		}
	}
	if len(failed) >= trialFailures || 2*len(failed) > len(twins) || len(failed) > 0 && !witnessed {
		return 0, &refusal{reason: source.Reducer, detail: fmt.Sprintf(
			"reducer %q is not the replicas': it fails to reproduce %d of the %d events before the suspect that %q and %q recorded alike, such as %q",
			in.Reducer.Name(), len(failed), len(twins), claim.At[0].Replica, claim.At[1].Replica, failed[0])}
	}
	return len(twins) - len(failed), nil
}
