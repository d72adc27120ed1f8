package culprit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// Once the checker has confirmed a culprit, this file checks the reducer.
//
// The reducer then has a trial, on up to 48 events that both sides recorded alike: those just before the
// culprit and, if they are fewer, those after it. Three failures, or most, give the refusal `reducer`, and
// one does if the culprit is unwitnessed. An event for which it gives several outcomes, or only a guess, is no failure. With no such events, it must reproduce some other change nearby, if
// it fails on any. A whole state is lost to replay from the reducer's first failure until the next snapshot.
// So if no replica had a `misapplied` event's inputs, and another side's record of it can't be replayed, the
// reducer must reproduce the event at which it lost that side, on the suspect or on a third replica that
// differs from the suspect and has no split of its own, or with no snapshot there, some record nearby. If
// each side was lost before it had the other's event, it is enough that they really came to differ and that
// the reducer passed its trial on three events.
//
// If nothing else explains a stretch that begins with equal hashes, a side that replay has lost is replayed
// from the other's state.
//
// A whole state's snapshot may not hold all that its hash covers. So a record is not convicted on the
// reducer's word alone if it is replayed from a snapshot that no replay has borne out, unless the reducer has
// lost the other side too, which its trial decides. And if a loader's hash is exactly what replay gives from
// a record of its source that the reducer doesn't reproduce, that record is the culprit, not the restore. If
// such a record may have expired, since replay bears out none of the source's that are left, the refusal is
// `expired`, unless a third replica came to the source's state by itself.

const (
	trialEvents = 48 // how many events the reducer is tried on
	// One or two failures may be events that every replica got wrong alike.
	TrialFailures = 3
)

// TryReducer makes sure that the reducer is the replicas' own, on the events before a culprit that both
// sides recorded alike or, if those are too few, on those after it too. It returns how many it reproduces.
func TryReducer(in *facts.Input, room *timeline.Room, claim *proof.Claim, witnessed bool) (int, error) {
	if claim.Kind == report.Misapplied && claim.At[0].Pos == 0 {
		return tryWithNoSoundRecord(in, room, *claim)
	}
	var logs [2]*timeline.Log
	var near [2][]*timeline.Entry
	for side, at := range claim.At {
		log, err := room.Log(at.Replica)
		if err != nil || at.Pos == 0 { // a drift or a duplicate, which no reducer has a part in
			return 0, nil //nolint:nilerr // as above
		}
		logs[side] = log
		if near[side], err = facts.Around(log, at.Pos, history.Pos((1-side)*facts.TrialReach/2)); err != nil {
			return 0, err
		}
	}
	before := slices.DeleteFunc(slices.Clone(near[1]), func(e *timeline.Entry) bool { return e.Pos >= claim.At[1].Pos })
	twins := twinsOf(before, near[0], claim.ID)
	twins = twins[max(len(twins)-trialEvents, 0):]
	if len(twins) < trialEvents {
		var err error
		if near[1], err = facts.Around(logs[1], claim.At[1].Pos, facts.TrialReach/2); err != nil {
			return 0, err
		}
		twins = twinsOf(near[1], near[0], claim.ID)
		twins = twins[:min(len(twins), trialEvents)]
	}
	var failed []history.ID
	reproduced, deadline := 0, time.Now().Add(replay.RepeatFor)
	checked := in.Replayer.CheckAll(twins)
	for i, e := range twins {
		if replayed, after, err := checked(i); err != nil {
			return 0, err
		} else if replayed == replay.Wrong && !replay.MayDifferInPrint(e, after) || after[0].Threw && !after[0].Guessed {
			if varies, err := excusedByLuck(in, e, len(failed), deadline); err != nil {
				return 0, err
			} else if !varies {
				failed = append(failed, e.ID)
			}
		} else if replayed == replay.Right {
			reproduced++
		}
	}
	tooMany := len(failed) >= TrialFailures || 2*len(failed) > len(twins)
	if !witnessed {
		tooMany = len(failed) > 0
	}
	if tooMany {
		return 0, &ruling.Doubt{Reason: source.Reducer, Detail: fmt.Sprintf(
			"reducer %q is not the replicas', or reads its surroundings: it fails to reproduce %d of the %d events near the suspect that %q and %q recorded alike, such as %q",
			in.Reducer.Name(), len(failed), len(twins), claim.At[0].Replica, claim.At[1].Replica, failed[0])}
	}
	others := slices.DeleteFunc(slices.Concat(near[:]...), func(e *timeline.Entry) bool { return e.Log == logs[1] && e.Pos == claim.At[1].Pos })
	restsOnReplay := claim.Kind == report.Misapplied || claim.Kind == report.Order // a constructed end that witnesses it is the reducer's work too
	if reproduced == 0 && restsOnReplay {
		if err := tryOnAny(in, others); err != nil {
			return 0, err
		}
	}
	if !witnessed && claim.Kind == report.Misapplied {
		return reproduced, tryOnWholeState(in, room, claim.At, others, nil, false)
	}
	return reproduced, nil
}

// tryWithNoSoundRecord is TryReducer for an event that only a snapshot shows to be misapplied. A newer build's reducer gives
// just such a snapshot, by a migration or a rebuild. Any other log that has the event stands in for the sound side.
func tryWithNoSoundRecord(in *facts.Input, room *timeline.Room, claim proof.Claim) (int, error) {
	suspect, err := room.Log(claim.At[1].Replica)
	if err != nil {
		return 0, err
	}
	for _, log := range room.Logs {
		if log == suspect {
			continue
		}
		records, err := recordsOf(log, log.End, claim.ID)
		if len(records) > 0 {
			claim.At[0] = history.Place{Replica: log.Replica, Pos: records[0].Pos}
			return TryReducer(in, room, &claim, true)
		} else if err != nil && !errors.As(err, new(*source.MissingError)) {
			return 0, err
		}
	}
	near, err := facts.Around(suspect, claim.At[1].Pos, facts.TrialReach/2)
	if err != nil {
		return 0, err
	}
	return 0, tryOnAny(in, slices.DeleteFunc(slices.Clone(near), func(e *timeline.Entry) bool { return e.Pos == claim.At[1].Pos }))
}

// excusedByLuck reports whether the reducer gives several outcomes for a record that it has failed on. It isn't asked once the trial is lost.
func excusedByLuck(in *facts.Input, e *timeline.Entry, failures int, deadline time.Time) (bool, error) {
	if failures >= TrialFailures {
		return false, nil
	}
	repeated, err := proof.Found(e).Repeat(in.Replayer, e, deadline)
	return repeated.Varied, err
}

// tryOnOthers is tryOnWholeState against every replica that a misapplied event was held against. Unless
// one had the same inputs, the records show only that something is wrong, and not that this event is.
func (d *Describer) tryOnOthers(found *finding.Finding, reproduced int) error {
	if found.Kind != judge.Misapplied || found.HasSameInputs() {
		return nil
	}
	thirds := d.soundAgainst(found)
	for _, s := range found.Sightings {
		if other := s.At[1-s.Side]; other.Replica != "" && !d.Extent.HasExpired(other) {
			if err := tryOnWholeState(d.Input, d.Extent.Room, [2]history.Place{other, s.At[s.Side]}, nil, thirds, s.Witnessed && reproduced >= TrialFailures); err != nil {
				return err
			}
		}
	}
	return nil
}

// mostBytesInAllOrders bounds a record that is tried in all orders though the records show its split too.
const mostBytesInAllOrders = 4 << 10

// tryAllOrders convicts no record whose outcome goes by the order of fields. If another record has the same inputs,
// it returns their split with no side at fault, and otherwise it refuses.
func (d *Describer) tryAllOrders(found *finding.Finding, c *report.Culprit, claim *proof.Claim) (*report.Culprit, error) {
	if c.Kind != report.Misapplied || c.Witnessed && d.Thrifty { // a bad deploy gives a sweeper thousands of those
		return nil, nil
	}
	e, err := d.Retained(claim.At[1])
	if e == nil || c.Witnessed && block.ContentBytes(e.Record) > mostBytesInAllOrders {
		return nil, err
	}
	if depends, err := d.Replayer.RarelyDependsOnOrder(e); !depends || err != nil {
		return nil, err
	} else if found.SameInputs {
		return d.Dispute(found)
	}
	return nil, ruling.Undecided("the outcome of event %s goes by the order of an object's fields, which records don't keep", e.ID).WithSuspect(c)
}

// soundAgainst returns the records of a misapplied event on the lineages that really came to differ from the suspect's, and have no split of their own.
func (d *Describer) soundAgainst(found *finding.Finding) (records []history.Place) {
	for _, s := range found.Sightings {
		end := s.Incident.Sides[1-s.Side]
		own := func(other *finding.Finding) bool {
			return slices.ContainsFunc(other.At[:], func(at history.Place) bool {
				mayBeWrong := other.Blamed.Replica == "" || at == other.Blamed
				return mayBeWrong && at.Replica != "" && d.Descends(end, at)
			})
		}
		if at := s.At[1-s.Side]; s.Witnessed && at.Replica != "" && !d.Extent.HasExpired(at) && !slices.ContainsFunc(d.All, own) {
			records = append(records, at)
		}
	}
	return records
}

// twinsOf returns the events, apart from the suspect, that changed the state and that another log recorded alike.
func twinsOf(records, others []*timeline.Entry, suspect history.ID) (twins []*timeline.Entry) {
	mates := map[history.Dot]*timeline.Entry{}
	for _, e := range slices.Backward(others) {
		mates[e.Dot] = e
	}
	for _, e := range records {
		mate := mates[e.Dot]
		delete(mates, e.Dot) // so that a repeat, which may rightly do nothing, finds none
		hasAMate := mate != nil && (mate.Log != e.Log || mate.Pos != e.Pos)
		worthATrial := e.Kind == history.Event && e.ID != suspect && e.Changed()
		if hasAMate && worthATrial && facts.RecordedAlike(e, mate) {
			twins = append(twins, e)
		}
	}
	return twins
}

// tryOnAny refuses a reducer that fails on some records which changed the state, and reproduces none.
func tryOnAny(in *facts.Input, records []*timeline.Entry) error {
	var failed *timeline.Entry
	for _, e := range records {
		if e.Kind != history.Event || !e.Changed() {
			continue
		}
		if replayed, err := in.Replayer.Verify(e); err != nil || replayed == replay.Right {
			return err
		} else if replayed == replay.Wrong {
			failed = e
		}
	}
	if failed == nil {
		return nil
	}
	return &ruling.Doubt{Reason: source.Reducer, Detail: fmt.Sprintf(
		"reducer %q is not the replicas', or reads its surroundings: it reproduces no change near the suspect, and fails on event %q of %q too", in.Reducer.Name(), failed.ID, failed.Log.Replica)}
}

// tryOnWholeState guards a culprit whose record on the other side can't be replayed. A wrong reducer loses a whole
// state at its first mistake after each snapshot, so it is seen to fail on one side alone, just as a faulty replica is.
// With no snapshot on that side it must reproduce one of the records near the culprit, if any are given.
// Trusted says that the sides really came to differ, and that the reducer has passed a trial on events which they share.
func tryOnWholeState(in *facts.Input, room *timeline.Room, at [2]history.Place, near []*timeline.Entry, thirds []history.Place, trusted bool) (err error) {
	var logs [2]*timeline.Log
	for side := range logs {
		if logs[side], err = room.Log(at[side].Replica); err != nil {
			return err
		}
	}
	other, err := logs[0].At(at[0].Pos)
	if err != nil || !other.Whole() {
		return err
	}
	if replayed, err := in.Replayer.Verify(other); err != nil || replayed != replay.Unknown {
		return err
	}
	lost, err := stateLostAt(in, other)
	if err != nil || lost == nil && near == nil {
		return err
	}
	detail := "it reproduces no record around the suspect"
	if expired := logs[0].Lacks(1, 1); lost == nil && logs[0].Expired > 0 { // the sweeper had a snapshot that is gone
		return ruling.ForMissing(expired)
	}
	if lost != nil { // that is the other side's own fault only if the suspect's side, or a sound third, got it right
		detail, near = fmt.Sprintf("it is seen to reproduce event %q on neither %q nor %q", lost.ID, lost.Log.Replica, at[1].Replica), nil
		for _, place := range append([]history.Place{at[1]}, thirds...) {
			log, err := room.Log(place.Replica)
			if err != nil {
				return err
			}
			records, err := recordsOf(log, place.Pos, lost.ID)
			if err != nil {
				return err
			}
			near = append(near, records...)
		}
	}
	for _, e := range near {
		if e.Kind == history.Event && e.Changed() {
			replayed, err := in.Replayer.Verify(e)
			if err != nil || replayed == replay.Right {
				return err
			}
			trusted = trusted && replayed == replay.Unknown
		}
	}
	if trusted && lost != nil { // each side went wrong before it had the other's event, unless a snapshot is at fault
		suspect, err := logs[1].At(at[1].Pos)
		if err != nil {
			return err
		}
		if doubted, err := doubtsAny(in, lost, suspect); err != nil || !doubted {
			return err
		}
	}
	return &ruling.Doubt{Reason: source.Reducer, Detail: fmt.Sprintf("reducer %q is not the replicas', or reads its surroundings: %s", in.Reducer.Name(), detail)}
}

func doubtsAny(in *facts.Input, records ...*timeline.Entry) (bool, error) {
	for _, e := range records {
		if doubts, err := in.Replayer.Doubts(e); doubts || err != nil {
			return doubts, err
		}
	}
	return false, nil
}

// stateLostAt returns the record that keeps replay from reaching another, or nil if there is no snapshot to start from.
func stateLostAt(in *facts.Input, e *timeline.Entry) (*timeline.Entry, error) {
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
			if replayed, err := in.Replayer.Verify(e); err != nil || replayed == replay.Wrong {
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
			if err != nil {
				return nil, err
			}
			records = append(records, e)
		}
	}
	return records, nil
}
