package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// step spells out a command on the same source, ready to paste.
func (b *bisectCall) step(why, verb string, names []string, flags ...string) render.Step {
	flags = slices.Concat(b.from.args(), flags)
	if verb != "replicas" {
		flags = append(flags, b.reducers.args()...)
	}
	args := slices.Concat(names, flags)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "-") }) {
		args = slices.Concat(flags, []string{"--"}, names)
	}
	return render.Step{Why: why, Command: render.Command(slices.Concat([]string{b.app.program(), verb}, args)...)}
}

func (b *bisectCall) bisectStep(why string, replicas []string, r inspect.Range) render.Step {
	var flags []string
	if !r.Since.IsZero() {
		flags = append(flags, "--since", (*boundFlag)(&r.Since).String())
	}
	if !r.Until.IsZero() {
		flags = append(flags, "--until", (*boundFlag)(&r.Until).String())
	}
	return b.step(why, "bisect", slices.Concat([]string{b.query.Room}, replicas), flags...)
}

// stepsAfter suggests what follows from the report alone.
func (b *bisectCall) stepsAfter(report *render.Verdict) (steps []render.Step) {
	if c := report.Culprit; c != nil && c.ID != nil {
		steps = append(steps, b.step("the event on every replica", "show", []string{report.Room, c.ID.String()}))
	}
	if c := cmp.Or(report.Lasting, report.Culprit); c != nil && !c.Healed && report.Case == nil {
		var flags []string
		if !b.query.Until.IsZero() {
			flags = []string{"--at", (*boundFlag)(&b.query.Until).String()}
		}
		steps = append(steps, b.step("the keys that still differ", "diff", []string{report.Room, c.Evidence.Pair[0], c.Evidence.Pair[1]}, flags...))
	}
	if report.Reason == source.Earlier {
		steps = append(steps, b.bisectStep("the range before this one", b.query.Replicas, inspect.Range{Until: b.query.Since}))
	}
	if len(report.Missing) > 0 {
		steps = append(steps, b.step("what is saved of each replica", "replicas", []string{report.Room}))
	}
	return steps
}

// stepsAround suggests the queries that the missing ranges don't stand in the way of.
func (b *bisectCall) stepsAround(logs []*timeline.Log, report *verdict.Report) (steps []render.Step) {
	asked, whole := inspect.Range{Since: b.query.Since, Until: b.query.Until}, slices.Clone(report.Replicas)
	var missing []source.Missing
	for _, m := range report.Missing {
		lacks := render.Unpack(m)
		if m.Reason == source.Unflushed {
			lacks.To = 0 // nothing is saved after it
		}
		missing = append(missing, lacks)
		whole = slices.DeleteFunc(whole, func(replica string) bool { return replica == m.Replica })
	}
	if len(logs) == len(report.Replicas) { // or else one was never captured
		for _, r := range inspect.WholeRanges(logs, asked, missing) {
			side := "between missing ones"
			if r.Since == asked.Since {
				side = "before what is missing"
			} else if r.Until == asked.Until {
				side = "after what is missing"
			}
			steps = append(steps, b.bisectStep("the whole range "+side, b.query.Replicas, r))
		}
	}
	if len(whole) >= 2 {
		steps = append(steps, b.bisectStep(fmt.Sprintf("only the %d replicas that are whole", len(whole)), whole, asked))
	}
	return steps
}
