package aged

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
)

// answer is the part of a report that the benchmark knows beforehand.
type answer struct {
	Outcome, Reason string
	Culprit         culprit
}

type culprit struct{ ID, Kind, Replica string }

// truth is the answer while all of a room's history is kept.
func (s *story) truth() answer {
	if s.splitAt == 0 {
		return answer{Outcome: "agree"}
	}
	id := history.ID{Origin: origin, Seq: s.splitAt}
	return answer{Outcome: "split", Culprit: culprit{id.String(), "misapplied", s.logs[len(s.logs)-1].replica}}
}

func (s *site) expect(ctx context.Context, room string, want answer) error {
	report, failure := s.command(ctx, "bisect", room, "--json") // which also fails for a split or a refusal
	var got answer
	if err := json.Unmarshal(report, &got); err != nil {
		return errors.Join(failure, err)
	}
	if got != want {
		return fmt.Errorf("room %s: want %+v, got %s", room, want, report)
	}
	return nil
}

// ask holds the verdict on each room to its truth.
func (s *site) ask(rooms ...*story) step {
	return func(ctx context.Context) (err error) {
		for _, room := range rooms {
			err = errors.Join(err, s.expect(ctx, room.room, room.truth()))
		}
		return err
	}
}

// awaitListed returns once `splits` lists each room, and fails unless that is with its culprit.
func (s *site) awaitListed(rooms ...*story) step {
	type entry struct {
		Room string
		culprit
	}
	allListed := func(ctx context.Context) (bool, error) {
		output, failure := s.command(ctx, "splits", "--json") // which also fails until the sweeper has checked in
		var list struct{ Splits []entry }
		if err := json.Unmarshal(output, &list); err != nil {
			return false, errors.Join(failure, err)
		}
		for _, room := range rooms {
			i := slices.IndexFunc(list.Splits, func(e entry) bool { return e.Room == room.room })
			if i < 0 {
				return false, nil
			}
			if want := room.truth().Culprit; list.Splits[i].culprit != want {
				return false, fmt.Errorf("want %+v listed, got %+v", want, list.Splits[i])
			}
		}
		return true, nil
	}
	return func(ctx context.Context) error { return until(ctx, func() (bool, error) { return allListed(ctx) }) }
}
