package verdict

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// proof is what it takes to prove a culprit again: where to look, not what is there.
type proof struct {
	Version  int
	Replicas [2]string
	Finding  *examine.Finding
}

const proofVersion = 1

// errUnproved says that the records and the reducer don't bear a finding out.
var errUnproved = errors.New("the split could not be proved again")

var kinds = map[examine.Kind]Kind{
	examine.Opening: Drift, examine.Drift: Drift, examine.Content: Content, examine.Misapplied: Misapplied,
	examine.Skipped: Skipped, examine.Duplicate: Duplicate, examine.Order: Order,
}

// name proves a lead, and writes it up.
func (in *inquiry) name(l *lead) (*Culprit, error) {
	logs := [2]*timeline.Log{l.thread.logs[0].Log, l.thread.logs[1].Log}
	if l.Kind == examine.Unexplained {
		reason := source.Reducer
		if l.thread.start != nil && !in.Since.IsZero() {
			reason = source.Earlier // the cause may lie in the gap
		} else if l.thread.partlyExpired() {
			reason = source.Expired
		}
		return nil, &refusal{reason: reason, detail: fmt.Sprintf("replicas %q and %q differ on key %q at event %q, and replay can't say why",
			logs[0].Replica, logs[1].Replica, l.Keys[0], l.ID)}
	}
	f := l.Finding
	err := l.refuseSharedRepeat()
	if err != nil {
		return nil, err
	}
	if l.Kind == examine.Opening {
		if err = in.refuseOlderSnapshot(l); err == nil {
			f, err = l.asBlamed()
		}
		if err != nil {
			return nil, err
		}
	}
	c, err := in.prove(logs, f)
	if errors.Is(err, errUnproved) && l.Clock < l.thread.swept() {
		return nil, fmt.Errorf("%w: %w", marks.ErrUnusable, err)
	} else if errors.Is(err, errUnproved) {
		return nil, fmt.Errorf("event %q: the reducer isn't deterministic: %w", l.ID, err)
	} else if err != nil {
		return nil, err
	}
	if c.Healed, err = in.healed(l); err != nil || c.Kind == Drift {
		return c, err
	}
	for _, twin := range in.twins(l) {
		in.remember(twin.thread, []*examine.Finding{twin.Finding})
	}
	c.Positions, err = in.positions(l, l.ID, l.At)
	if err == nil && c.With != nil {
		c.WithPositions, err = in.positions(l, l.With, l.WithAt)
	}
	return c, err
}

// Prove proves a culprit from an earlier report again, reading only near it.
// The outcome is a split if it stands, and agree if under this reducer its
// events are no split. That it is the earliest, and whether it healed, are taken as given.
func Prove(ctx context.Context, src source.Source, q Query, culprit *Culprit) (*Report, error) {
	var p proof
	if err := json.Unmarshal(culprit.Proof, &p); err != nil || p.Version != proofVersion || p.Finding == nil || p.Finding.Side&^1 != 0 {
		return nil, errors.New("the culprit's proof is missing, or from another version")
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		var logs [2]*timeline.Log
		for side, replica := range p.Replicas {
			if logs[side], err = room.Log(replica); err != nil {
				return err
			}
		}
		proved, err := in.prove(logs, p.Finding)
		if errors.Is(err, errUnproved) {
			in.report.Outcome, in.report.Detail = Agree, err.Error()
			return nil
		} else if err != nil {
			return err
		}
		proved.Positions, proved.WithPositions, proved.Healed = culprit.Positions, culprit.WithPositions, culprit.Healed
		proved.Unfollowed = culprit.Unfollowed
		in.report.Outcome, in.report.Culprit = Split, proved
		return nil
	})
}

// prove rereads a finding's records, and replays what shows it.
func (in *inquiry) prove(logs [2]*timeline.Log, f *examine.Finding) (*Culprit, error) {
	c := &Culprit{Kind: kinds[f.Kind], Keys: append([]string{}, f.Keys...), Positions: map[string]history.Pos{}}
	c.Evidence = Evidence{Pair: [2]string{logs[1-f.Side].Replica, logs[f.Side].Replica}}
	var entries [2]*timeline.Entry
	var err error
	if c.Kind != Drift {
		c.ID, c.Evidence.Payloads, c.Evidence.Builds = &f.ID, map[string]json.RawMessage{}, map[string]string{}
		if entries, err = readEvent(logs, f.ID, f.At); err != nil {
			return nil, err
		}
		for side, e := range entries {
			if e != nil {
				c.Evidence.Payloads[logs[side].Replica], c.Evidence.Builds[logs[side].Replica] = e.Payload, e.Build()
			}
		}
	}
	if c.Kind == Order || c.Kind == Content {
		c.Evidence.Pair = [2]string{logs[0].Replica, logs[1].Replica}
	} else {
		c.Replica = logs[f.Side].Replica
	}

	show := func() (values []Value, err error) {
		switch c.Kind {
		case Misapplied:
			return in.showMisapplied(entries[f.Side])
		case Content:
			return in.showContent(f, entries)
		case Order:
			return in.showOrder(logs, f, entries, c)
		case Drift:
			return showDrift(logs[f.Side], f, c)
		}
		if len(f.Witness) > 0 && entries[1-f.Side] != nil {
			return in.showWitness(f, "the event changes nothing", []*timeline.Entry{entries[1-f.Side]}, nil)
		}
		return showExtra(logs, f, entries, c)
	}
	if c.Evidence.Values, err = show(); err != nil {
		return nil, err
	}
	again, err := show()
	if err != nil || !slices.EqualFunc(again, c.Evidence.Values, func(x, y Value) bool { return bytes.Equal(x.Expected, y.Expected) && bytes.Equal(x.Actual, y.Actual) }) {
		return nil, errors.Join(fmt.Errorf("the reducer isn't deterministic: two replays of event %q differ", f.ID), err)
	}
	if c.Evidence.Reproduced, err = in.tryReducer(logs, f, entries); err != nil {
		return nil, err
	}
	kept := *f
	kept.Damage = nil
	c.Proof, err = json.Marshal(proof{proofVersion, [2]string{logs[0].Replica, logs[1].Replica}, &kept})
	return c, err
}

func readEvent(logs [2]*timeline.Log, id history.ID, at [2]history.Pos) (entries [2]*timeline.Entry, err error) {
	for side, log := range logs {
		if at[side] == 0 || len(log.Lacks(at[side], at[side])) > 0 && at[1-side] > 0 {
			continue
		}
		e, err := log.At(at[side])
		if err != nil {
			return entries, err
		}
		if e.ID == id {
			entries[side] = e
		} else if e.Kind != history.Restore { // which held the event
			return entries, fmt.Errorf("%w: position %d of %q is not event %q", errUnproved, at[side], log.Replica, id)
		}
	}
	return entries, nil
}
