package cli

import (
	"context"

	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// withAsker opens a source and a reducer for the length of work, whose answers stand only if it returns nil.
func withAsker(ctx context.Context, from *sourceFlags, reducers *reducerFlags, work func(context.Context, *ask.Asker) error) error {
	return from.with(ctx, func(src source.Source) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel() // ends the reading ahead
		return reducers.with(ctx, func(r reducer.Reducer) error {
			return work(ctx, &ask.Asker{
				Source: src, OnCluster: from.cluster != "", Reducer: r, ReducerGiven: reducers.command != "" || len(reducers.builds) > 0,
				Shell: ask.Shell{Program: reducers.app.program(), SourceFlags: from.args(), ReducerFlags: reducers.args()},
			})
		})
	})
}
