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
	var logs [2]*timeline.Log
	var near [2][]*timeline.Entry
	for side, at := range claim.At {
		log, err := room.Log(at.Replica)
		if err != nil || at.Pos == 0 { // a drift or a duplicate, which no reducer has a part in
			return 0, nil //nolint:nilerr // as above
		}
		logs[side] = log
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
		if e.Kind == history.Event && mate != nil && (mate.Log != e.Log || mate.Pos != e.Pos) && e.ID != claim.ID && e.Changed() && bytes.Equal(e.Payload, mate.Payload) &&
			slices.EqualFunc(e.Changes, mate.Changes, func(x, y history.Change) bool {
				return x.Key == y.Key && bytes.Equal(x.Before, y.Before) && bytes.Equal(x.After, y.After)
			}) {
			twins = append(twins, e)
		}
	}
	twins = twins[max(len(twins)-trialEvents, 0):]
	var failed []history.ID
	reproduced := 0
	for _, e := range twins {
		if verdict, _, err := in.replayer.Check(e); err != nil {
			return 0, err
		} else if verdict == replay.Wrong {
			failed = append(failed, e.ID)
		} else if verdict == replay.Right {
			reproduced++
		}
	}
	if len(failed) >= trialFailures || 2*len(failed) > len(twins) || len(failed) > 0 && !witnessed {
		return 0, &refusal{reason: source.Reducer, detail: fmt.Sprintf(
			"reducer %q is not the replicas': it fails to reproduce %d of the %d events before the suspect that %q and %q recorded alike, such as %q",
			in.Reducer.Name(), len(failed), len(twins), claim.At[0].Replica, claim.At[1].Replica, failed[0])}
	}
	if !witnessed && claim.Kind == Misapplied {
		return reproduced, in.tryOnWholeState(logs, claim, slices.Concat(near[:]...))
	}
	return reproduced, nil
}

// tryOnWholeState guards a culprit whose record on the other side can't be replayed. A wrong reducer loses a whole
// state at its first mistake after each snapshot, so it is seen to fail on one side alone, just as a faulty replica is.
func (in *inquiry) tryOnWholeState(logs [2]*timeline.Log, claim *claim, near []*timeline.Entry) error {
	other, err := logs[0].At(claim.At[0].Pos)
	if err != nil || !other.Whole() {
		return err
	}
	if verdict, err := in.replayer.Verify(other); err != nil || verdict != replay.Unknown {
		return err
	}
	lost, err := in.stateLostAt(other)
	if err != nil {
		return err
	}
	detail := "it reproduces no record around the suspect"
	if expired := logs[0].Lacks(1, 1); lost == nil && logs[0].Expired > 0 { // the sweeper had a snapshot that is gone
		return refuse(expired)
	}
	if lost != nil { // that is the other side's own fault only if the suspect's side got it right
		detail = fmt.Sprintf("it reproduces event %q on neither %q nor %q", lost.ID, lost.Log.Replica, claim.At[1].Replica)
		if near, err = recordsOf(logs[1], claim.At[1].Pos, lost.ID); err != nil {
			return err
		}
	}
	for _, e := range near {
		if e.Kind == history.Event && e.Changed() {
			if verdict, err := in.replayer.Verify(e); err != nil || verdict == replay.Right {
				return err
			}
		}
	}
	return &refusal{reason: source.Reducer, detail: fmt.Sprintf("reducer %q is not the replicas': %s", in.Reducer.Name(), detail)}
}

// stateLostAt returns the record that keeps replay from reaching another, or nil if there is no snapshot to start from.
func (in *inquiry) stateLostAt(e *timeline.Entry) (*timeline.Entry, error) {
	ranges, err := replay.Basis(e)
	if err != nil {
		return nil, err
	}
	for _, r := range slices.Backward(ranges) {
		log, err := e.Log.Room.Log(r.Replica)
		if err != nil {
			return nil, err
		}
		for e, err := range log.Scan(r.From, r.To) {
			if err != nil {
				return nil, err
			} else if e.Kind != history.Event || !e.Changed() {
				continue
			}
			if verdict, err := in.replayer.Verify(e); err != nil || verdict == replay.Wrong {
				return e, err
			}
		}
	}
	return nil, nil
}

// recordsOf returns where a replica applied an event, in its lives up to that of a position.
func recordsOf(log *timeline.Log, at history.Pos, id history.ID) (records []*timeline.Entry, err error) {
	for _, life := range log.Lives(log.End) {
		if life.Base >= at {
			break
		}
		pos, has, err := life.Locate(id, at, false)
		if err != nil {
			return nil, err
		} else if has && pos > life.Base {
			e, err := log.At(pos)
			if records = append(records, e); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}
