package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// examine asks the questions one after another, prints the figures, and fails if any answer was wrong.
func (d Debugger) examine(ctx context.Context, out Output, title string, questions []question) error {
	const listed = 5
	groups := map[string][]answer{}
	var all, missed []answer
	late := 0
	for i, q := range questions {
		a := d.answer(ctx, q.call())
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		all, groups[q.group()] = append(all, a), append(groups[q.group()], a)
		if a.miss != nil {
			missed = append(missed, a)
		}
		if errors.Is(a.miss, errLate) {
			late++
		}
		if late == mostLate {
			break
		}
		if (i+1)%50 == 0 || a.elapsed > 5*time.Second {
			fmt.Fprintf(out.Narration, "%d of %d queries, %d missed\n", i+1, len(questions), len(missed))
		}
	}
	out.heading("%s: %d cold queries, %d wrong, late or needlessly refused; p50 / p99 / max", title, len(all), len(missed))
	for _, group := range []string{groupSplit, groupAgreeOpen, groupAgree, groupEarlier} {
		if answers := groups[group]; len(answers) > 0 {
			out.figure(fmt.Sprintf("%s (%d)", group, len(answers)), "%s", summary(answers))
		}
	}
	worst := func(title string, count int, cost func(answer) int64) {
		slices.SortStableFunc(all, func(a, b answer) int { return cmp.Compare(cost(b), cost(a)) })
		for _, a := range all[:min(count, len(all))] {
			out.figure(fmt.Sprintf("%s: %d ms", title, a.elapsed.Milliseconds()), "%s: %s, %d replayed, %d examined, %s MB",
				strings.Join(a.args, " "), cmp.Or(describe(a.report.Culprit), string(a.report.Outcome)), a.report.Replayed, a.report.Examined, megabytes(a.report.BytesRead))
		}
	}
	worst("slowest", listed, func(a answer) int64 { return int64(a.elapsed) })
	worst("most replays", 1, func(a answer) int64 { return a.report.Replayed })
	worst("most bytes", 1, func(a answer) int64 { return a.report.BytesRead })
	for _, a := range missed[:min(4*listed, len(missed))] {
		out.figure("MISS", "%s: %v", strings.Join(a.args, " "), a.miss)
	}
	if len(missed) > 0 {
		return fmt.Errorf("%d of %d queries were missed, and %d more not asked", len(missed), len(all), len(questions)-len(all))
	}
	return nil
}

func summary(answers []answer) string {
	var times []time.Duration
	var replays, read []int64
	for _, a := range answers {
		times = append(times, a.elapsed)
		if a.report.Outcome != "" {
			replays, read = append(replays, a.report.Replayed), append(read, a.report.BytesRead)
		}
	}
	if len(replays) == 0 {
		return formatTimes(SpreadOf(times))
	}
	return fmt.Sprintf("%s, %s, %s", formatTimes(SpreadOf(times)),
		SpreadOf(replays).format("replayed", func(n int64) string { return strconv.FormatInt(n, 10) }),
		SpreadOf(read).format("MB read", megabytes))
}

// healthyQuestions asks about rooms of a load, from the busiest down to the
// hundredth part of them, which all have events.
func healthyQuestions(rooms []string, count int) []question {
	var questions []question
	for i := 0; i < len(rooms) && len(questions) < count; i += 1 + len(rooms)/100/count {
		questions = append(questions, question{args: []string{rooms[i]}})
	}
	return questions
}
