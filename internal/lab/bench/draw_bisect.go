package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/splitpoint/internal/lab/sim"
)

func (d *drawer) aboutWholeRoom(flags ...string) *question {
	return &question{args: append([]string{d.Room}, flags...), want: d.Expect(sim.Range{})}
}

// callIfSure returns nil for a question that has no one right answer.
func (q *question) callIfSure() *call {
	if q.want.Unsure {
		return nil
	}
	return new(q.call())
}

// callWith is callIfSure with one more check of a right report.
func (q *question) callWith(check func(context.Context, Debugger, *answer) error) *call {
	c := q.callIfSure()
	if c != nil {
		c.judge = func(ctx context.Context, debugger Debugger, a *answer) error {
			if err := q.judge(&a.report.Report); err != nil {
				return err
			}
			return check(ctx, debugger, a)
		}
	}
	return c
}

func (d *drawer) whole() *call { return d.aboutWholeRoom().callIfSure() }

func (d *drawer) untilPositionInPartition() *call {
	s, found := d.spotIn(inPartition)
	if !found || d.straddled(s.Point) {
		return nil
	}
	q := question{args: []string{d.Room, "--until", s.bound()}, want: d.Expect(sim.Range{Until: &s.Point})}
	return q.callIfSure()
}

func (d *drawer) straddled(p sim.Point) bool {
	return slices.ContainsFunc(d.Splits, func(s *sim.Split) bool { return (s.Kind == sim.Order || s.Kind == sim.Duplicate) && straddles(s, p) })
}

func (d *drawer) untilTimeInPartition() *call {
	s, found := d.spotIn(inPartition)
	if !found {
		return nil
	}
	// The time stands for a cut on each replica, which lies between two of its landmarks.
	var around []sim.Point
	for _, replica := range d.Replicas {
		own := slices.DeleteFunc(slices.Clone(d.Landmarks), func(p sim.Point) bool { return p.Replica != replica })
		after := slices.IndexFunc(own, func(p sim.Point) bool { return p.Time.After(s.Time) })
		if after < 1 {
			return nil
		}
		around = append(around, own[after-1], own[after])
	}
	q := question{args: []string{d.Room, "--until", s.Time.Format(time.RFC3339Nano)}, want: d.expectAround(nil, around...)}
	return q.callIfSure()
}

// quick may name any split that is real.
func (d *drawer) quick() *call {
	q := d.aboutWholeRoom("--quick")
	c := q.callIfSure()
	if c == nil {
		return nil
	}
	c.judge = func(_ context.Context, _ Debugger, a *answer) error {
		if !a.report.Quick {
			return q.judge(&a.report.Report)
		}
		if !slices.ContainsFunc(d.Splits, func(s *sim.Split) bool { return s.Effect && matches(a.report.Culprit, s) }) {
			return fmt.Errorf("%s is no split", describe(a.report.Culprit))
		}
		return nil
	}
	return c
}

func (d *drawer) html() *call {
	return d.aboutWholeRoom("--html", d.file).callWith(func(_ context.Context, _ Debugger, a *answer) error {
		text, err := os.ReadFile(d.file)
		if err != nil {
			return err
		}
		subject := d.Room
		if c := a.report.Culprit; c != nil && c.ID != nil {
			subject = c.ID.String()
		}
		if !bytes.Contains(text, []byte(subject)) {
			return fmt.Errorf("the page doesn't name %s", subject)
		}
		return os.Remove(d.file)
	})
}

func (d *drawer) caseFile() *call {
	q := d.aboutWholeRoom("--case", d.file)
	if q.group() != groupSplit {
		return nil
	}
	again := d.aboutWholeRoom().call()
	again.judge = func(_ context.Context, _ Debugger, a *answer) error {
		if !slices.ContainsFunc(q.want.Earliest, func(s *sim.Split) bool { return matches(a.report.Culprit, s) }) {
			return fmt.Errorf("want %s, got %s", q.wanted(), describe(a.report.Culprit))
		}
		return nil
	}
	return q.callWith(d.fileAnswers(again))
}

func (d *drawer) export() *call { return d.exportAnswering(d.whole()) }

func (d *drawer) exportSince() *call {
	s, found := d.spotIn(recent)
	if !found || d.straddled(s.Point) {
		return nil
	}
	q := question{args: []string{d.Room}, want: d.Expect(sim.Range{Since: &s.Point})}
	return d.exportAnswering(q.callIfSure(), "--since", s.bound())
}

func (d *drawer) exportAnswering(c *call, flags ...string) *call {
	if c == nil {
		return nil
	}
	return &call{args: append([]string{"export", d.Room, "--out", d.file}, flags...), read: ignoreOutput, judge: d.fileAnswers(*c)}
}

// fileAnswers judges the file that a command wrote by putting a question to it.
func (d *drawer) fileAnswers(c call) func(context.Context, Debugger, *answer) error {
	return func(ctx context.Context, debugger Debugger, _ *answer) error {
		debugger.Source, debugger.BisectFlags = []string{"--local", d.file}, nil
		if err := errors.Join(debugger.answer(ctx, c).miss, os.Remove(d.file)); err != nil {
			return fmt.Errorf("asking its file: %w", err)
		}
		return nil
	}
}
