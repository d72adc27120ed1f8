package archive

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// A log that begins partway is blind: it doesn't show the last use of a key that has drifted, and
// a difference that began before it may pass for none. No rule on positions says how early is early
// enough. So the starts go back until the file would show the splits that its source does.

// firstMargin is how many records earlier the logs begin at the first step back. Each further one is four times as long.
const firstMargin = 16

// widen moves the starts of a plan's ranges back as far as they must. The head is the source's own.
func (q Request) widen(ctx context.Context, src source.Source, head source.Head, marks []source.Mark, plan *Plan) error {
	window := plan.Head.Window
	query := verdict.Query{Room: q.Room, Since: window.Since, Until: window.Until, Reducer: q.Reducer}
	var want verdict.Outline
	for margin := history.Pos(firstMargin); len(head.Logs) > 1; margin = min(4*margin, history.MaxPos) {
		file, shortened, err := plan.starting(ctx, src, head)
		if !shortened || err != nil {
			return err
		}
		if margin == firstMargin {
			if want, err = survey(ctx, newFixed(src, head, marks), &query); errors.As(err, new(*source.MissingError)) {
				return nil // and the file refuses for the same ranges
			} else if err != nil {
				return err
			}
		}
		got, err := verdict.Survey(ctx, newFixed(src, file, plan.Marks), query)
		if err == nil && got.Shows(want) || err != nil && !errors.As(err, new(*source.MissingError)) {
			return err
		}
		for i := range plan.Ranges {
			plan.Ranges[i].From -= min(margin, plan.Ranges[i].From-1)
		}
	}
	return nil
}

// survey is verdict.Survey. If the range isn't whole, it narrows the query to the replicas that lack nothing.
func survey(ctx context.Context, src fixed, q *verdict.Query) (verdict.Outline, error) {
	outline, err := verdict.Survey(ctx, src, *q)
	lack, ok := errors.AsType[*source.MissingError](err)
	if !ok {
		return outline, err
	}
	for _, l := range src.head.Logs {
		if !slices.ContainsFunc(lack.Missing, func(m source.Missing) bool { return m.Replica == l.Replica }) {
			q.Replicas = append(q.Replicas, l.Replica)
		}
	}
	if len(q.Replicas) < 2 {
		return outline, err
	}
	return verdict.Survey(ctx, src, *q)
}

// starting returns a head whose logs begin where the plan's would, and reports whether any of them is the shorter for it.
func (p *Plan) starting(ctx context.Context, src source.Source, head source.Head) (_ source.Head, shortened bool, _ error) {
	m, err := p.outline(ctx, src)
	if err != nil {
		return head, false, err
	}
	window := source.Window{Through: p.Head.Window.Through}
	if head.Window != nil {
		window = *head.Window
	}
	window.Continued, head.Window, head.Logs = p.Head.Window.Continued, &window, slices.Clone(head.Logs)
	for i, kept := range m.Logs {
		l := &head.Logs[i]
		gone := func(pos history.Pos) bool { return pos <= kept.Expired }
		shortened, l.Expired, l.Restores = shortened || kept.Expired > l.Expired, kept.Expired, slices.DeleteFunc(slices.Clone(l.Restores), gone)
		l.Missing = slices.DeleteFunc(slices.Clone(l.Missing), func(m source.Missing) bool { return m.To != 0 && gone(m.To) })
	}
	return head, shortened, nil
}

// fixed is a room with a head and marks that don't change.
type fixed struct {
	source.Source
	head  source.Head
	marks map[string]source.Mark
}

func newFixed(src source.Source, head source.Head, marks []source.Mark) fixed {
	f := fixed{src, head, map[string]source.Mark{}}
	for _, m := range marks {
		f.marks[m.Key] = m
	}
	return f
}

func (f fixed) Head(context.Context, string) (source.Head, error) { return f.head, nil }

func (f fixed) FreshHead(context.Context, string, []string) (source.Head, error) { return f.head, nil }

func (f fixed) Mark(_ context.Context, _, key string, atLeast uint64) (source.Mark, error) {
	if m := f.marks[key]; m.Version >= atLeast {
		return m, nil
	}
	return source.Mark{}, nil
}
