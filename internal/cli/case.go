package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/debug/casefile"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// recheck is bisect on a case, whose question was settled when it was written.
func (b *bisectCall) recheck(ctx context.Context, c *casefile.Case, args []string) (*render.Verdict, error) {
	original := &c.Report
	if len(args) > 0 && args[0] != original.Room {
		return nil, fmt.Errorf("room %q: %w; this case is of room %q", args[0], source.ErrNoRoom, original.Room)
	}
	if len(args) > 1 && !slices.Equal(slices.Compact(slices.Sorted(slices.Values(args[1:]))), original.Replicas) {
		return nil, usagef("this case is of the replicas %s; name all or none", render.Names(original.Replicas))
	}
	if !b.query.Since.IsZero() || !b.query.Until.IsZero() || b.query.Quick || b.query.Exhaustive || len(b.hashes) > 0 || b.casePath != "" {
		return nil, usagef("a case holds only its culprit, so --since, --until, --quick, --exhaustive, --hash and --case don't apply")
	}
	b.query.Room = original.Room
	report, recheck, err := c.Recheck(ctx, b.query.Reducer)
	if err != nil {
		return nil, err
	}
	return &render.Verdict{Report: report, Case: recheck, TriesFix: b.checkFix || report.Reducer != original.Reducer}, nil
}

// fixStatus is the exit status under --check-fix.
func fixStatus(recheck *casefile.Recheck) error {
	switch {
	case recheck.Fixed == nil:
		return errors.New("this case can't test a fix: " + recheck.Fix)
	case *recheck.Fixed:
		return exitOK
	default:
		return exitSplit
	}
}

func (b *bisectCall) writeCase(ctx context.Context, src source.Source, report *verdict.Report) error {
	if b.casePath == "" {
		return nil
	}
	if report.Culprit == nil {
		fmt.Fprintln(b.app.Stderr, "there is no culprit, so no case was written")
		return nil
	}
	size, err := casefile.Write(ctx, b.casePath, src, report, b.query.Reducer)
	if err != nil {
		return fmt.Errorf("writing the case: %w", err)
	}
	fmt.Fprintf(b.app.Stderr, "wrote %s (%s)\n", render.Name(b.casePath), humanize.Bytes(uint64(size)))
	return nil
}
